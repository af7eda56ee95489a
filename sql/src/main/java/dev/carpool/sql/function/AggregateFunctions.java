package dev.carpool.sql.function;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.value.Interval;
import dev.carpool.sql.value.Types;
import dev.carpool.sql.value.Values;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Renders the primitive aggregates of a bound query. */
public final class AggregateFunctions {

    private AggregateFunctions() {}

    /** DuckDB cannot call aggregates written in Java, so these functions sum the list that string_agg collects. */
    static void register(FunctionRegistry registry) {
        registry.define(
                "$sum_numerics(text, bool) numeric",
                call -> streamList(call, Types.NUMERIC)
                        .map(BigDecimal.class::cast)
                        .reduce(BigDecimal.ZERO, BigDecimal::add));
        registry.define(
                "$sum_squares(text, bool) numeric",
                call -> streamList(call, Types.NUMERIC)
                        .map(value -> ((BigDecimal) value).pow(2))
                        .reduce(BigDecimal.ZERO, BigDecimal::add));
        registry.define(
                "$sum_intervals(text, bool) interval",
                call -> streamList(call, Types.INTERVAL)
                        .map(Interval.class::cast)
                        .reduce(Interval.ZERO, Interval::plus));
        registry.define("$keyed_mode(text[], bool) text", AggregateFunctions::findKeyedMode)
                .neverFails();
    }

    /**
     * The arguments are texts of a sort key, a space and a value, and whether the order is descending. Among the most
     * frequent keys, the first one in that order wins.
     */
    private static String findKeyedMode(Arguments call) {
        NavigableMap<String, List<String>> textsByKey = call.getArray(0).stream()
                .map(String.class::cast)
                .collect(Collectors.groupingBy(
                        text -> text.substring(0, text.indexOf(' ')), TreeMap::new, Collectors.toList()));
        return Collections.min((call.getBoolean(1) ? textsByKey.descendingMap() : textsByKey)
                .values().stream()
                        .reduce((first, second) -> second.size() > first.size() ? second : first)
                        .orElseThrow());
    }

    /** The arguments are a comma-separated list, and whether to remove duplicates. */
    private static Stream<Object> streamList(Arguments call, SqlType type) {
        Stream<Object> values =
                Pattern.compile(",").splitAsStream(call.getText(0)).map(text -> Values.parseStored(text, type));
        return call.getBoolean(1) ? values.filter(new TreeSet<>(Values::compare)::add) : values;
    }

    /** Returns DuckDB SQL of the type of the call's output. */
    public static String toSql(AggregateCall call, Function<Expression, String> expressionSql) {
        return toSql(call, expressionSql, "");
    }

    /** The same with an OVER clause, which is empty or starts with a space. */
    public static String toSql(AggregateCall call, Function<Expression, String> expressionSql, String overSql) {
        List<String> arguments = call.arguments().stream().map(expressionSql).toList();
        Expression filter = call.filter();
        String suffix = (filter == null ? "" : " FILTER (WHERE " + expressionSql.apply(filter) + ")") + overSql;
        String sql = switch (call.name()) {
            case "percentile_cont", "percentile_disc" ->
                toPercentileSql(call, arguments.getFirst(), expressionSql, suffix);
            // DuckDB takes a constant argument of mode for a percentile fraction.
            case String name
            when name.equals("mode")
                    && Expressions.streamColumns(call.arguments().getFirst())
                            .findAny()
                            .isEmpty() -> "min(" + arguments.getFirst() + ")" + suffix;
            // DuckDB evaluates a filtered count(*) by visiting each row of each frame.
            case String name
            when name.equals("count") && arguments.isEmpty() && filter != null && !overSql.isEmpty() ->
                "count(CASE WHEN " + expressionSql.apply(filter) + " THEN 1 END)" + overSql;
            // A list that is only summed, so the decomposition may multiply an addend instead of repeating it.
            case "$addends" -> "string_agg(CAST(" + arguments.getFirst() + " AS VARCHAR), ',')" + suffix;
            default -> {
                String list = String.join(", ", arguments);
                if (call.name().equals("count") && arguments.size() != 1) {
                    list = arguments.isEmpty() || !call.isDistinct() ? "*" : "row(" + list + ")";
                }
                String orderBy =
                        call.orderBy().isEmpty() ? "" : " ORDER BY " + toOrderSql(call.orderBy(), expressionSql);
                String prefix = call.isDistinct() ? "DISTINCT " : "";
                String nativeSql = call.name() + "(" + prefix + list + orderBy + ")" + suffix;
                yield Types.isFloat(call.output().type())
                        ? new FloatAggregates(prefix, suffix)
                                .findSql(call.name(), arguments)
                                .orElse(nativeSql)
                        : nativeSql;
            }
        };

        return "CAST(" + sql + " AS " + call.output().type().getDuckDbType() + ")";
    }

    /** Renders the items of an ORDER BY clause. */
    public static String toOrderSql(List<SortKey> keys, Function<Expression, String> expressionSql) {
        return keys.stream()
                .map(key -> expressionSql.apply(key.value())
                        + (key.isDescending() ? " DESC" : " ASC")
                        + (key.isNullsFirst() ? " NULLS FIRST" : " NULLS LAST"))
                .collect(Collectors.joining(", "));
    }

    /** Indexes the sorted values, since DuckDB's quantiles round and interpolate differently. */
    private static String toPercentileSql(
            AggregateCall call, String fraction, Function<Expression, String> expressionSql, String suffix) {
        SortKey key = call.orderBy().getFirst();
        String value = expressionSql.apply(key.value());
        String sorted = "list_sort(list(%s)%s, '%s', 'NULLS LAST')"
                .formatted(value, suffix, key.isDescending() ? "DESC" : "ASC");
        String count = "count(" + value + ")" + suffix;
        if (call.name().equals("percentile_disc")) {
            return "%s[greatest(1, CAST(ceil(%s * %s) AS BIGINT))]".formatted(sorted, fraction, count);
        }
        String position = "(%s * (%s - 1))".formatted(fraction, count);
        String lower = "%s[CAST(floor(%s) AS BIGINT) + 1]".formatted(sorted, position);
        String upper = "%s[CAST(ceil(%s) AS BIGINT) + 1]".formatted(sorted, position);
        return "(CASE WHEN %3$s = floor(%3$s) THEN %1$s ELSE %1$s + (%3$s - floor(%3$s)) * (%2$s - %1$s) END)"
                .formatted(lower, upper, position);
    }
}
