package dev.carpool.sql.decompose;

/** How an aggregate call is computed from partial rows. */
enum CallStrategy {
    /** The sites compute sums, counts, minimums and maximums. */
    MEASURE,
    /** Each site finishes a distinct count, and the residual adds the counts. */
    SITE_DISTINCT_COUNT,
    /** The operands are keys, and the call ignores how often a value occurs. */
    DISTINCT_VALUES,
    /** The operand is a key, and a running total of the weights locates the percentile. */
    WEIGHTED_PERCENTILE,
    /** The operand, a double or a numeric of variable scale, is a key, and is multiplied by its weight. */
    WEIGHTED_SUM,
    /** The operands are keys, and each row is repeated as often as its weight says. */
    EXPANDED_ROWS;

    boolean needsOneGroupingSet() {
        return this == SITE_DISTINCT_COUNT || this == WEIGHTED_PERCENTILE;
    }
}
