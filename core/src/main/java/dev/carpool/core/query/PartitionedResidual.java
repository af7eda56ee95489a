package dev.carpool.core.query;

import dev.carpool.core.expression.Expression.Column;
import java.util.List;

/**
 * A residual whose large operators run on several hubs, each on one hash partition of the aggregate rows.
 *
 * @param finalSql like a residual. It reads the fragments in {@code finalFragmentIndexes}, and after the query's
 *     fragments one more for each step, with the union of that step's results.
 */
public record PartitionedResidual(List<Step> steps, String finalSql, List<Integer> finalFragmentIndexes) {
    /** Returns whether the steps are faster than the whole residual even if one hub has all aggregate rows. */
    public boolean gainsOnOneHub() {
        return steps.stream().allMatch(Step::isDistinctCount);
    }

    /**
     * A SELECT of the given columns, which reads input {@code i} as fragment {@code i}, and reference tables.
     *
     * @param isDistinctCount whether it groups its only input by the other read columns than its one integer key, and returns
     *     those columns and the number of distinct keys. A hub computes that without SQL.
     */
    public record Step(List<Input> inputs, String sql, List<Column> columns, boolean isDistinctCount) {}

    /**
     * One fragment of the query.
     *
     * @param keyIndexes the columns whose equal values must be in one partition; empty if any partitioning is valid
     * @param readIndexes the columns that the step reads
     * @param isRequired whether the aggregate rows of the other inputs matter only if this input has an aggregate row
     *     with the same key
     */
    public record Input(int fragmentIndex, List<Integer> keyIndexes, List<Integer> readIndexes, boolean isRequired) {}
}
