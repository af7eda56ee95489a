package dev.carpool.sql;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.sql.bind.Binder;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.value.TimeZones;
import dev.carpool.sql.value.Values;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Evaluates a SELECT of constants by binding it, which folds them. */
public final class ConstantRows {
    private static final Binder BINDER = new Binder(Catalog.of(List.of()));

    /** It leaves out -0, whose text a float would read differently. */
    private static final Pattern SIMPLE_CONSTANT = Pattern.compile(
            "(?i)(?<null>null)|(?!-[0.]+$)(?:(?<integer>-?\\d{1,18})|(?<numeric>-?\\d{1,99}\\.\\d{1,99}))|\\$(?<parameter>\\d{1,5})|'(?<string>[^']*+)'");

    /** The text of a value of a type. An untyped literal has the type text. */
    public record Constant(@Nullable String text, SqlType type) {}

    private ConstantRows() {}

    /** Returns the value of a plain literal or parameter, without the cost of binding it. */
    public static Optional<Constant> findSimpleConstant(String sql, QueryContext context) {
        Matcher matcher = SIMPLE_CONSTANT.matcher(sql);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        if (matcher.group("parameter") == null) {
            boolean isNumber = matcher.group("integer") != null || matcher.group("numeric") != null;
            return Optional.of(
                    isNumber
                            ? new Constant(
                                    sql,
                                    matcher.group("integer") != null
                                            ? SqlType.BIGINT
                                            : SqlType.numeric(0, SqlType.VARIABLE_SCALE))
                            : new Constant(matcher.group("string"), SqlType.TEXT));
        }
        int index = Integer.parseInt(matcher.group("parameter")) - 1;
        return index < 0 || index >= context.parameters().size()
                ? Optional.empty()
                : Optional.of(context.parameters().get(index))
                        .map(parameter -> new Constant(
                                parameter.text(), Objects.requireNonNullElse(parameter.type(), SqlType.TEXT)));
    }

    /** Returns the values of a select list in PostgreSQL's text format, unless a query must compute one of them. */
    public static Optional<List<@Nullable String>> evaluateRow(String selectList, QueryContext context) {
        if (!(bindSelectList(selectList, context) instanceof Relation.Project project)) {
            return Optional.empty();
        }
        ZoneId zone = TimeZones.parseSessionZone(context.timeZone());
        List<@Nullable String> row = new ArrayList<>();
        for (Relation.Assignment assignment : project.assignments()) {
            if (!(assignment.value() instanceof Expression.Literal literal)) {
                return Optional.empty();
            }
            Object value = Literals.findValue(literal);
            row.add(value == null ? null : Values.formatOutput(value, literal.type(), zone));
        }
        return Optional.of(row);
    }

    /** Returns the types of a select list, or an empty list if they depend on the cluster's catalog. */
    public static List<SqlType> findTypes(String selectList, QueryContext context) {
        Relation relation = bindSelectList(selectList, context);
        return relation == null
                ? List.of()
                : relation.getOutput().stream().map(Expression::type).toList();
    }

    /** Returns null if selectList has a subquery, refers to the user, or names a type that only the cluster's catalog can resolve. */
    private static @Nullable Relation bindSelectList(String selectList, QueryContext context) {
        if (Lexer.tokenize(selectList).stream()
                .anyMatch(token ->
                        token.isAnyOf("select", "table", "current_user", "current_role", "user", "session_user"))) {
            return null;
        }
        try {
            return BINDER.bind("SELECT " + selectList, context).root();
        } catch (CarpoolException e) {
            if (e.getCode() == ErrorCode.UNDEFINED_OBJECT) {
                return null;
            }
            throw e;
        }
    }
}
