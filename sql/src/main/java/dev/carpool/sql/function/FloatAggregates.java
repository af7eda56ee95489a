package dev.carpool.sql.function;

import java.util.List;
import java.util.Optional;

/**
 * Renders the sums and statistics of floats. DuckDB raises an error for NaN and infinite inputs, where PostgreSQL returns
 * NaN. So DuckDB's function gets 0 in their place, and its result is added to a sum that is NaN if there was such an
 * input, and else 0.
 *
 * @param prefix {@code DISTINCT} and a space, or nothing
 * @param suffix the FILTER and OVER clauses
 */
record FloatAggregates(String prefix, String suffix) {
    /** Returns the SQL of the aggregate function with the given name, if it differs from DuckDB's for floats. */
    Optional<String> findSql(String name, List<String> arguments) {
        String y = arguments.getFirst();
        String x = arguments.getLast();
        String finitePair = toFinite(y) + ", " + toFinite(x);
        String pairNan = toCall("sum", "%1$s - %1$s + (%2$s - %2$s)".formatted(y, x));
        String sxx = "(%s + %s)".formatted(toCall("regr_sxx", finitePair), toNanSum(x, y));
        String syy = "(%s + %s)".formatted(toCall("regr_syy", finitePair), toNanSum(y, x));
        String bivariate = "(%s + %s)".formatted(toCall(name, finitePair), pairNan);
        return Optional.ofNullable(
                switch (name) {
                    case "sum" -> toSum(x);
                    // The count is that of the original values, since DISTINCT merges the replaced ones.
                    case "var_pop", "var_samp", "stddev_pop", "stddev_samp" ->
                        "(CASE WHEN %s >= %d THEN coalesce(%s, 0) + %s END)"
                                .formatted(
                                        toCall("count", x),
                                        name.endsWith("_samp") ? 2 : 1,
                                        toCall(name, toFinite(x)),
                                        toNanSum(x, x));
                    case "regr_sxx" -> sxx;
                    case "regr_syy" -> syy;
                    case "covar_pop", "regr_sxy" -> bivariate;
                    case "covar_samp" ->
                        "(CASE WHEN %s >= 2 THEN coalesce(%s, 0) + %s END)"
                                .formatted(toCall("regr_count", y + ", " + x), toCall(name, finitePair), pairNan);
                    case "corr" ->
                        "(CASE WHEN %s <> 0 AND %s <> 0 THEN %s END)"
                                .formatted(sxx, syy, replaceNullWithNan(bivariate));
                    case "regr_slope", "regr_intercept" ->
                        "(CASE WHEN %s <> 0 THEN %s END)".formatted(sxx, replaceNullWithNan(bivariate));
                    case "regr_r2" ->
                        "(CASE WHEN %s <> 0 THEN CASE WHEN %s = 0 THEN 1 ELSE %s END END)"
                                .formatted(sxx, syy, replaceNullWithNan(bivariate));
                    default -> null;
                });
    }

    /** DuckDB starts a sum at 0, which loses the sign of -0, and does not report an overflow. */
    private String toSum(String value) {
        return ("(CASE WHEN %1$s = 0 AND %2$s THEN CAST('-0' AS DOUBLE)"
                        + " WHEN NOT isfinite(%1$s) AND %3$s = 0 THEN error('22003: value out of range: overflow') ELSE %1$s END)")
                .formatted(toCall("sum", value), toCall("bool_and", "signbit(" + value + ")"), toNanSum(value, value));
    }

    private String toCall(String name, String arguments) {
        return name + "(" + prefix + arguments + ")" + suffix;
    }

    /** Returns NaN if value is not finite in some row where other is not NULL, and else 0. */
    private String toNanSum(String value, String other) {
        return toCall("sum", "CASE WHEN %2$s IS NOT NULL THEN %1$s - %1$s END".formatted(value, other));
    }

    private static String toFinite(String value) {
        return "CASE WHEN NOT isfinite(%1$s) THEN 0 ELSE %1$s END".formatted(value);
    }

    /** The replaced values can all be equal, for which DuckDB's function has no result. */
    private static String replaceNullWithNan(String value) {
        return "coalesce(" + value + ", CAST('NaN' AS DOUBLE))";
    }
}
