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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    private Expressions() {}

    /** Returns the placeholders of a call's template from startIndex, inclusive, to endIndex. */
    public static String joinPlaceholders(int startIndex, int endIndex, String separator) {
        return IntStream.range(startIndex, endIndex)
                .mapToObj(index -> "{" + index + "}")
                .collect(Collectors.joining(separator));
    }

    public static Expression isNotNull(Expression value) {
        return new Call("is_not_null", "({0} IS NOT NULL)", List.of(value), SqlType.BOOLEAN, false);
    }

    /** Returns the distinct expressions in canonical order. */
    public static List<Expression> toCanonicalList(Collection<Expression> expressions) {
        return expressions.size() < 2
                ? List.copyOf(expressions)
                : expressions.stream().distinct().sorted(CANONICAL_ORDER).toList();
    }

    public static boolean canFail(Expression expression) {
        for (Expression child : expression.getChildren()) {
            if (canFail(child)) {
                return true;
            }
        }
        return expression instanceof Call call && call.canFail();
    }

    public static Stream<Column> streamColumns(Expression expression) {
        return expression.streamNodes().filter(Column.class::isInstance).map(Column.class::cast);
    }

    public static Expression replaceColumns(Expression expression, Function<Column, Expression> replacement) {
        return expression instanceof Column column
                ? replacement.apply(column)
                : expression.mapChildren(child -> replaceColumns(child, replacement));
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
            case Call call -> fillTemplate(call, argument -> toSql(argument, columnSql, lookupSql));
        };
    }

    private static String fillTemplate(Call call, Function<Expression, String> argumentSql) {
        String template = call.template();
        StringBuilder sql = new StringBuilder();
        int copiedLength = 0;
        for (int open = template.indexOf('{'); open >= 0; open = template.indexOf('{', open + 1)) {
            int close = open + 1;
            while (close < template.length() && Character.isDigit(template.charAt(close))) {
                close++;
            }
            if (close > open + 1 && template.startsWith("}", close)) {
                sql.append(template, copiedLength, open)
                        .append(argumentSql.apply(
                                call.arguments().get(Integer.parseInt(template, open + 1, close, 10))));
                copiedLength = close + 1;
            }
        }
        return sql.append(template, copiedLength, template.length()).toString();
    }
}
