package dev.carpool.core.expression;

import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Construction, analysis and rendering of expressions.
 *
 * <p>Call names that code outside the SQL binder relies on: {@code and}, {@code or} (any number of arguments),
 * {@code not}, {@code = <> < <= > >=}, {@code in} (the value, then the list), {@code is_null}, {@code is_not_null},
 * {@code + - * /}, {@code cast}, {@code coalesce}, and {@code case} (condition and result pairs, then the ELSE result).
 * BETWEEN is expanded into comparisons. Other calls carry their PostgreSQL function name.
 */
public final class Expressions {
    /** A total order that gives sets of expressions one canonical sequence. */
    public static final Comparator<Expression> CANONICAL_ORDER = Comparator.comparing(Expressions::toSql);

    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\d+)}");

    private Expressions() {}

    public static Expression isNotNull(Expression value) {
        return new Call("is_not_null", "({0} IS NOT NULL)", List.of(value), SqlType.BOOLEAN, false);
    }

    /** Returns the distinct expressions in canonical order. */
    public static List<Expression> toCanonicalList(Collection<Expression> expressions) {
        return expressions.stream().distinct().sorted(CANONICAL_ORDER).toList();
    }

    public static boolean canFail(Expression expression) {
        return expression.streamNodes().anyMatch(node -> node instanceof Call call && call.canFail());
    }

    public static Stream<Column> streamColumns(Expression expression) {
        return expression.streamNodes().filter(Column.class::isInstance).map(Column.class::cast);
    }

    public static Stream<Lookup> streamLookups(Expression expression) {
        return expression.streamNodes().filter(Lookup.class::isInstance).map(Lookup.class::cast);
    }

    /** Renders DuckDB SQL. A lookup is rendered in a notation for display, which is not valid SQL. */
    public static String toSql(Expression expression) {
        return toSql(
                expression,
                column -> SqlText.quoteIdentifier(column.name()),
                lookup -> "%s[%s].%s"
                        .formatted(
                                lookup.table(),
                                lookup.key().stream().map(Expressions::toSql).collect(Collectors.joining(", ")),
                                lookup.column()));
    }

    /** Renders DuckDB SQL, with the given renderings of columns and lookups. */
    public static String toSql(
            Expression expression, Function<Column, String> columnSql, Function<Lookup, String> lookupSql) {
        return switch (expression) {
            case Column column -> columnSql.apply(column);
            case Lookup lookup -> lookupSql.apply(lookup);
            case Literal(String text, SqlType type) ->
                "CAST(" + (text == null ? "NULL" : SqlText.quoteLiteral(text)) + " AS " + type.getDuckDbType() + ")";
            case Call call ->
                PLACEHOLDER
                        .matcher(call.template())
                        .replaceAll(match -> Matcher.quoteReplacement(
                                toSql(call.arguments().get(Integer.parseInt(match.group(1))), columnSql, lookupSql)));
        };
    }
}
