package dev.carpool.hub.compute;

import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnBlock;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Returns the cells of one view for each split, at one request's reference tables. It is thread-safe. */
final class ViewReader {
    final View view;

    private final ScanSource source;
    private final ComputeCaches caches;
    private final AggregationPlan plan;
    private final ReferenceVersions references;
    private final boolean isDated;
    private final Map<ReferenceVersions, ReferenceCorrection> corrections = new ConcurrentHashMap<>();

    ViewReader(ScanSource source, View view) {
        this.source = source;
        this.view = view;
        caches = source.context().caches();
        plan = source.plan(view.definition, source.context().references());
        references = ReferenceVersions.of(
                view.definition, source.context().catalog(), source.context().references());
        isDated = source.date() != null && view.definition.keys().contains(source.date());
    }

    BlockLayout getLayout() {
        return plan.getOutputLayout();
    }

    ReferenceVersions getReferences() {
        return references;
    }

    /** A summary by date serves any dates of its block. */
    @Nullable
    Summary findSummary(Split split) {
        Object summary = caches.summaries.getIfPresent(new Summary.Key(split.blockId(), view.id, split.summaryDates()));
        if (summary == null && isDated && !split.summaryDates().equals(split.span())) {
            summary = caches.summaries.getIfPresent(new Summary.Key(split.blockId(), view.id, split.span()));
        }
        return (Summary) summary;
    }

    /**
     * Returns blocks whose sum is the view's cells, or none if that needs a scan of the split.
     *
     * @param acceptsSignedCells whether the result may have several blocks, of which one cancels cells of another
     */
    List<ColumnBlock> findCells(Split split, boolean acceptsSignedCells) {
        Summary summary = findSummary(split);
        if (summary == null) {
            return List.of();
        }
        if (summary.references().equals(references)) {
            return List.of(summary.cells());
        }
        List<ColumnBlock> blocks = corrections
                .computeIfAbsent(
                        summary.references(),
                        earlier -> new ReferenceCorrection(source, view, plan, earlier, references))
                .correctCells(summary, split);
        return (acceptsSignedCells || blocks.size() == 1) ? blocks : List.of();
    }

    /** Scans a split, and caches its summary if that is small. */
    ColumnBlock computeCells(Split split) {
        Block block = split.block().get();
        int rowCount = block.getDateRuns().countRows(split.summaryDates());
        ComputeMetrics.SCANNED_ROWS.increment(rowCount);
        ColumnBlock cells = plan.aggregateBlock(block, split.summaryDates()).finishBlock(1);
        if (view.recordSummary(rowCount, cells.getRowCount())) {
            caches.summaries.put(
                    new Summary.Key(split.blockId(), view.id, split.summaryDates()),
                    new Summary(cells, split.summaryDates(), references, new AtomicLong()));
        }
        return cells;
    }
}
