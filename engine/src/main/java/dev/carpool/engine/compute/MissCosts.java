package dev.carpool.engine.compute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.Sized;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The reads of one block that a shared view would have made cheaper. It is thread-safe. */
final class MissCosts implements Sized {
    private static final int MAX_ENTRY_COUNT = 256;
    private static final int ENTRY_BYTES = 96;

    /** A larger view has conditions of its own, which a shared view would not serve, and must not stay on the heap. */
    private static final int MAX_PROPOSAL_BYTES = 16 << 10;

    /** Building a shared view costs about as much as this many scans, which are mostly filtered and have fewer sums. */
    private static final double BUILD_COST_PER_ROW = 4;

    /** This includes the summaries that a large one displaces from the cache. */
    private static final double BUILD_COST_PER_AGGREGATE_ROW = 100;

    private static final double READ_COST_PER_AGGREGATE_ROW = 1.5;

    /** In the order of their last reads. */
    @GuardedBy("this")
    private final SequencedMap<Summary.Key, Reads> readsByProposal = new LinkedHashMap<>(4, 0.75f, true);

    /** The key of a block's instance. */
    record Key(Object blockId) {}

    /** The reads that proposed one view: the rows on their dates, and the rows or aggregate rows that they had to read. */
    private record Reads(View proposal, long sourceRowCount, long readRowCount) {}

    /** Records a read when it is queued, so that the first scan of a burst already knows of the others. */
    synchronized void addRead(Split split, View proposal, int sourceRowCount, int readRowCount) {
        if (proposal.getByteCount() > MAX_PROPOSAL_BYTES) {
            return;
        }
        readsByProposal.merge(
                proposal.getSharedKey(split),
                new Reads(proposal, sourceRowCount, readRowCount),
                (old, _) ->
                        new Reads(proposal, old.sourceRowCount() + sourceRowCount, old.readRowCount() + readRowCount));
        if (readsByProposal.size() > MAX_ENTRY_COUNT) {
            readsByProposal.pollFirstEntry();
        }
    }

    /**
     * Returns the view whose savings exceed the cost of building it the most, and forgets the reads that it serves. That
     * is the break-even rule of the ski-rental problem. Returns null if no view has reached its cost.
     */
    synchronized @Nullable View takeDueView(Split split, List<View> candidates) {
        DateRuns runs = split.block().get().getDateRuns();
        View best = null;
        double bestSurplus = 0;
        for (View view : candidates) {
            double aggregateRowsPerRow = view.getAggregateRowsPerRow();
            double surplus = -(BUILD_COST_PER_ROW + BUILD_COST_PER_AGGREGATE_ROW * aggregateRowsPerRow)
                    * runs.countRows(view.getSharedKey(split).dates());
            for (Map.Entry<Summary.Key, Reads> entry : readsByProposal.entrySet()) {
                if (serves(view, split, entry)) {
                    surplus += Math.max(
                            0,
                            (double) entry.getValue().readRowCount()
                                    - READ_COST_PER_AGGREGATE_ROW
                                            * aggregateRowsPerRow
                                            * (double) entry.getValue().sourceRowCount());
                }
            }
            if (surplus > bestSurplus && view.isCompact()) {
                best = view;
                bestSurplus = surplus;
            }
        }
        View due = best;
        if (due != null) {
            readsByProposal.entrySet().removeIf(entry -> serves(due, split, entry));
        }
        return due;
    }

    /** Most blocks have few entries. */
    @Override
    public long getByteCount() {
        return MAX_ENTRY_COUNT * ENTRY_BYTES / 2;
    }

    private static boolean serves(View view, Split split, Map.Entry<Summary.Key, Reads> entry) {
        return view.mayCover(entry.getValue().proposal())
                && (view.isDated || entry.getKey().dates().equals(split.dates()));
    }
}
