package dev.carpool.engine.scan;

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
public final class PartialAggregateRows {

    private final Map<Input, Aggregation> aggregations = new LinkedHashMap<>();
    private final long flushBytes;
    private final long maxSharedBytes;
    private final Runnable cancellationCheck;
    private final Output output;

    /** Receives blocks, within each of which the keys are unique. */
    public interface Output {
        /** Signed aggregate rows are valid only after they have been added to all other aggregate rows with their keys. */
        void addAggregateRows(ColumnBlock aggregateRows, boolean isSigned);
    }

    private record Input(AggregationPlan plan, boolean isSigned) {}

    public PartialAggregateRows(long flushBytes, long maxSharedBytes, Runnable cancellationCheck, Output output) {
        this.flushBytes = flushBytes;
        this.maxSharedBytes = maxSharedBytes;
        this.cancellationCheck = cancellationCheck;
        this.output = output;
    }

    /** {@code isSigned} tells whether the rows of this or another block of the plan may subtract from others. */
    void addBlock(AggregationPlan plan, Block block, IntRanges dates, boolean isSigned) {
        cancellationCheck.run();
        Input input = new Input(plan, isSigned);
        Aggregation aggregation = aggregations.computeIfAbsent(input, _ -> plan.start());
        aggregation.add(block, dates);
        // A distinct count must see all of a site's values at once.
        if (aggregation.getByteCount() > flushBytes && !plan.countsDistinctValues()) {
            flush(input);
        }
    }

    void finishSite() {
        List.copyOf(aggregations.entrySet()).stream()
                .filter(entry -> entry.getValue().getByteCount() > Math.min(flushBytes, maxSharedBytes))
                .forEach(entry -> flush(entry.getKey()));
    }

    public void finish() {
        List.copyOf(aggregations.keySet()).forEach(this::flush);
    }

    private void flush(Input input) {
        cancellationCheck.run();
        Objects.requireNonNull(aggregations.remove(input))
                .finishUndatedBlocks()
                .forEach(aggregateRows -> output.addAggregateRows(aggregateRows, input.isSigned()));
    }
}
