package dev.carpool.core.query;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.expression.Expression.Column;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A residual whose large operators run on several hubs, each on one hash partition of the aggregate rows.
 *
 * @param finalSql like a residual. It reads the fragments in {@code finalFragmentIndexes}, and after the query's
 *     fragments one more for each step, with the union of that step's results.
 */
public record PartitionedResidual(List<Step> steps, String finalSql, List<Integer> finalFragmentIndexes) {
    /** Returns whether the steps are faster than the whole residual at any size, even if one hub has all aggregate rows. */
    public boolean gainsOnOneHub() {
        return steps.stream().noneMatch(step -> step.operator() instanceof Operator.Sql);
    }

    /** Returns what the query needs of one of its inputs, given that steps which {@link #gainsOnOneHub} always run. */
    public FragmentUse findUse(int fragmentIndex, AggregateDefinition definition) {
        List<Step> readers = steps.stream()
                .filter(step -> step.inputs().stream().anyMatch(input -> input.fragmentIndex() == fragmentIndex))
                .toList();
        if (!gainsOnOneHub() || finalFragmentIndexes.contains(fragmentIndex) || readers.size() != 1) {
            return FragmentUse.ALL_ROWS;
        }
        Step step = readers.getFirst();
        Input first = step.inputs().getFirst();
        boolean isCounted = step.isDistinctCount()
                && first.readIndexes()
                        .equals(IntStream.range(0, definition.keys().size())
                                .boxed()
                                .toList());
        return new FragmentUse(
                isCounted ? first.keyIndexes().getFirst() : -1,
                step.findDeferredInput()
                        .filter(input -> input.fragmentIndex() == fragmentIndex)
                        .isPresent(),
                isCounted);
    }

    /** A SELECT of the given columns, which reads input {@code i} as fragment {@code i}, and reference tables. */
    public record Step(List<Input> inputs, String sql, List<Column> columns, Operator operator) {
        @JsonIgnore
        public boolean isDistinctCount() {
            return operator instanceof Operator.DistinctCount;
        }

        /** Returns the input that a join pulls only with the keys of its other input. */
        public Optional<Input> findDeferredInput() {
            return operator instanceof Operator.Join join && join.deferredInput() >= 0
                    ? Optional.of(inputs.get(join.deferredInput()))
                    : Optional.empty();
        }
    }

    /** How a hub runs a step. The step's SQL is an equally valid way. */
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "@")
    public sealed interface Operator {
        /** Runs the SQL. */
        record Sql() implements Operator {}

        /** Groups the only input by the other read columns than its one integer key, and counts the distinct keys. */
        record DistinctCount() implements Operator {}

        /** Keeps those rows of the only input that percentiles of its one key need. The merge hub runs it, without partitions. */
        record RankSelection(List<Double> fractions) implements Operator {}

        /**
         * Joins and aggregates the inputs in the columnar engine, or else runs the SQL.
         *
         * @param deferredInput the index of an input that is likely to be mostly outside the key ranges of the other, so that
         *     it should not be computed before those are known; otherwise -1
         */
        record Join(RowPlan.Query query, int deferredInput) implements Operator {}
    }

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
