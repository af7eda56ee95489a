package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.Sized;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Returns the aggregate rows of one view for each split, at one request's reference tables. It is thread-safe. */
final class ViewReader {
    final View view;

    private final ScanSource source;
    private final ComputeCaches caches;
    private final AggregationPlan plan;
    private final ReferenceVersions references;
    private final Map<ReferenceVersions, ReferenceCorrection> corrections = new ConcurrentHashMap<>();

    private record CorrectionKey(Summary.Key summary, ReferenceVersions earlier, ReferenceVersions later) {}

    /** {@code keepsExtremes} tells whether no subtracted row has the minimum or maximum of its aggregate row. */
    record SignedAggregateRows(List<ColumnBlock> blocks, boolean keepsExtremes) implements Sized {
        @Override
        public long getByteCount() {
            return blocks.stream().mapToLong(ColumnBlock::getByteCount).sum();
        }
    }

    ViewReader(ScanSource source, View view) {
        this.source = source;
        this.view = view;
        caches = source.context().caches();
        plan = source.plan(view.definition, source.context().references());
        references = ReferenceVersions.of(
                plan.getRollup().streamExpressions(), source.context().references());
    }

    BlockLayout getLayout() {
        return plan.getOutputLayout();
    }

    ReferenceVersions getReferences() {
        return references;
    }

    /**
     * Returns blocks whose sum is a summary's aggregate rows at this request's reference tables. It scans the split again unless
     * signed aggregate rows can correct the summary.
     *
     * @param rollup the reader of the aggregate rows; null to get one block
     */
    List<ColumnBlock> readAggregateRows(Summary summary, Split split, @Nullable Rollup rollup) {
        if (summary.references().equals(references)) {
            return List.of(summary.aggregateRows());
        }
        CorrectionKey key = new CorrectionKey(summary.key(), summary.references(), references);
        SignedAggregateRows signed = (SignedAggregateRows) caches.temporary.getIfPresent(key);
        if (signed == null) {
            signed = corrections
                    .computeIfAbsent(
                            summary.references(),
                            earlier -> new ReferenceCorrection(source, view, plan, earlier, references))
                    .findSignedAggregateRows(summary, split);
            if (signed != null) {
                caches.temporary.put(key, signed);
            }
        }
        return (signed != null
                        && (signed.blocks().isEmpty() || (rollup != null && canCancel(rollup, signed.keepsExtremes()))))
                ? Stream.concat(Stream.of(summary.aggregateRows()), signed.blocks().stream())
                        .toList()
                : List.of(computeAggregateRows(split, summary.key().dates()));
    }

    /** Returns aggregate rows that include those of a split's dates, from the cache if possible. */
    ColumnBlock getAggregateRows(Split split) {
        Summary summary = view.findSummary(caches, split);
        return summary == null
                ? computeAggregateRows(split, view.getDates(split))
                : readAggregateRows(summary, split, null).getFirst();
    }

    /** Scans some dates of a split's block, and caches their summary if that is small. */
    ColumnBlock computeAggregateRows(Split split, IntRanges dates) {
        Block block = split.block().get();
        int rowCount = block.getDateRuns().countRows(dates);
        ComputeMetrics.SCANNED_ROWS.increment(rowCount);
        ColumnBlock aggregateRows = plan.aggregateBlock(block, dates).finishBlock(1);
        if (view.recordSummary(rowCount, aggregateRows.getRowCount())) {
            Summary.Key key = new Summary.Key(split.blockId(), view.id, dates);
            view.putSummary(caches, new Summary(key, aggregateRows, references, new AtomicLong()));
        }
        return aggregateRows;
    }

    /** A key whose aggregate rows cancel would still reach a minimum or a distinct count of the keys. */
    private static boolean canCancel(Rollup rollup, boolean keepsExtremes) {
        return rollup.terms().stream().allMatch(term -> switch (term.kind()) {
            case SUM, COUNT -> true;
            case COUNT_DISTINCT -> term.partial() != null;
            case MIN, MAX -> term.partial() != null && keepsExtremes;
        });
    }
}
