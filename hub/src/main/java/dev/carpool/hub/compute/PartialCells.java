package dev.carpool.hub.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.ColumnBlock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** The running aggregations of one task, one for each plan. It passes on their cells whenever they grow large. */
final class PartialCells {

    private final Map<AggregationPlan, Aggregation> aggregations = new LinkedHashMap<>();
    private final long flushBytes;
    private final long maxSharedBytes;
    private final Runnable cancellationCheck;
    private final Consumer<ColumnBlock> output;

    PartialCells(long flushBytes, long maxSharedBytes, Runnable cancellationCheck, Consumer<ColumnBlock> output) {
        this.flushBytes = flushBytes;
        this.maxSharedBytes = maxSharedBytes;
        this.cancellationCheck = cancellationCheck;
        this.output = output;
    }

    void add(AggregationPlan plan, Block block, IntRanges dates) {
        cancellationCheck.run();
        Aggregation aggregation = aggregations.computeIfAbsent(plan, AggregationPlan::start);
        aggregation.add(block, dates);
        // A distinct count must see all of a site's values at once.
        if (aggregation.getByteCount() > flushBytes && !plan.countsDistinctValues()) {
            flush(plan);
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

    void addFinished(ColumnBlock cells) {
        cancellationCheck.run();
        if (cells.getRowCount() > 0) {
            output.accept(cells);
        }
    }

    private void flush(AggregationPlan plan) {
        addFinished(Objects.requireNonNull(aggregations.remove(plan)).finishUndatedBlock());
    }
}
