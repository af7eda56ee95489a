package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.ColumnBlock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The running aggregations of one task, one for each plan. It passes on their aggregate rows whenever they grow large. */
final class PartialAggregateRows {

    private final Map<Input, Aggregation> aggregations = new LinkedHashMap<>();
    private final long flushBytes;
    private final long maxSharedBytes;
    private final Runnable cancellationCheck;
    private final Output output;

    /** Receives blocks, within each of which the keys are unique. */
    interface Output {
        /** Signed aggregate rows are valid only after they have been added to all other aggregate rows with their keys. */
        void addAggregateRows(ColumnBlock aggregateRows, boolean isSigned);
    }

    private record Input(AggregationPlan plan, boolean isSigned) {}

    PartialAggregateRows(long flushBytes, long maxSharedBytes, Runnable cancellationCheck, Output output) {
        this.flushBytes = flushBytes;
        this.maxSharedBytes = maxSharedBytes;
        this.cancellationCheck = cancellationCheck;
        this.output = output;
    }

    /** The blocks are never flushed apart, so one of them may subtract rows of another. */
    void addBlocks(AggregationPlan plan, List<? extends Block> blocks, IntRanges dates) {
        aggregateBlocks(new Input(plan, false), blocks, dates);
    }

    void addChanges(AggregationPlan plan, List<? extends Block> changes, IntRanges dates) {
        if (!changes.isEmpty()) {
            aggregateBlocks(new Input(plan, true), changes, dates);
        }
    }

    void finishSite() {
        List.copyOf(aggregations.entrySet()).stream()
                .filter(entry -> entry.getValue().getByteCount() > Math.min(flushBytes, maxSharedBytes))
                .forEach(entry -> flush(entry.getKey()));
    }

    void finish() {
        List.copyOf(aggregations.keySet()).forEach(this::flush);
    }

    private void aggregateBlocks(Input input, List<? extends Block> blocks, IntRanges dates) {
        cancellationCheck.run();
        Aggregation aggregation =
                aggregations.computeIfAbsent(input, _ -> input.plan().start());
        blocks.forEach(block -> aggregation.add(block, dates));
        // A distinct count must see all of a site's values at once.
        if (aggregation.getByteCount() > flushBytes && !input.plan().countsDistinctValues()) {
            flush(input);
        }
    }

    private void flush(Input input) {
        cancellationCheck.run();
        Objects.requireNonNull(aggregations.remove(input))
                .finishUndatedBlocks()
                .forEach(aggregateRows -> output.addAggregateRows(aggregateRows, input.isSigned()));
    }
}
