package dev.carpool.transport.codec.multiset;

import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.RangeCoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The latest model and mapping of each column, which a codec keeps when its transfers have different columns. */
final class LearnedModels {
    /** The index of an input that a transfer lacks. */
    private static final int ABSENT = Stage.NONE - 1;

    private final RangeCoder coder;
    private final Map<Column, Entry> entries = new HashMap<>();
    private final Map<MappingKey, ColumnMapping> mappings = new HashMap<>();

    /** The model's plan indexes {@code columns}. Only the encoder knows the row count on which it was chosen. */
    private record Entry(List<Column> columns, PartitionModel model, int plannedRowCount) {}

    /** The decoder derives the mapping of a given column and reads that of an added one, so they are separate. */
    private record MappingKey(Column column, boolean isGiven) {}

    LearnedModels(RangeCoder coder) {
        this.coder = coder;
    }

    ColumnMapping getMapping(MultisetCodec.Schema schema, int index) {
        return mappings.computeIfAbsent(
                new MappingKey(schema.columns().get(index), index < schema.givenCount()),
                key -> new ColumnMapping(
                        key.column().type(),
                        StagePlan.getCapacity(schema.columns().size()) / 2));
    }

    /** Returns the plan of the model that a stage's column has, if it has that stage and at least minRowCount. */
    Optional<StagePlan> findPlan(List<Column> columns, Stage stage, int minRowCount) {
        return Optional.ofNullable(entries.get(columns.get(stage.column())))
                .filter(entry -> entry.plannedRowCount() >= minRowCount)
                .map(entry -> entry.model()
                        .plan
                        .mapColumns(
                                index -> renumberColumn(index, entry.columns(), columns),
                                StagePlan.getCapacity(columns.size())))
                .filter(plan -> plan.stage().equals(stage));
    }

    /** Returns the column's model if its plan is unchanged, and otherwise a new one that replaces it. */
    PartitionModel getModel(List<Column> columns, StagePlan plan, int plannedRowCount) {
        boolean isKept = findPlan(columns, plan.stage(), 0).filter(plan::equals).isPresent();
        PartitionModel model = entries.compute(
                        columns.get(plan.stage().column()),
                        (_, entry) -> isKept
                                ? new Entry(columns, entry.model(), Math.max(plannedRowCount, entry.plannedRowCount()))
                                : new Entry(columns, plan.createModel(coder), plannedRowCount))
                .model();
        model.plan = plan;
        return model;
    }

    long estimateHeapBytes() {
        return entries.values().stream()
                        .mapToLong(entry -> entry.model().estimateHeapBytes())
                        .sum()
                + mappings.values().stream()
                        .mapToLong(ColumnMapping::estimateHeapBytes)
                        .sum();
    }

    private static int renumberColumn(int index, List<Column> oldColumns, List<Column> newColumns) {
        return index == Stage.NONE
                ? index
                : newColumns.contains(oldColumns.get(index)) ? newColumns.indexOf(oldColumns.get(index)) : ABSENT;
    }
}
