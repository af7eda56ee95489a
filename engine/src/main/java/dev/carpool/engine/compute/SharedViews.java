package dev.carpool.engine.compute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.Sized;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The views of one source that serve many fragments. Such a view groups by what its fragments filter on, so that the view
 * by supplier serves every supplier's dashboard, and it has the sums that are in common use. It is thread-safe.
 */
final class SharedViews implements Sized {
    private static final int MAX_VIEW_COUNT = 512;
    private static final int MAX_VIEW_BYTES = 6144;
    private static final int MAX_COMMON_SUM_COUNT = 6;

    /** A view that has never been built is a candidate for fragments with other keys once this many fragments have proposed it. */
    private static final int MIN_PROPOSAL_COUNT = 5;

    /** A rarely proposed view has been built for few blocks, so it ranks as if it had more aggregate rows for each row. */
    private static final double POPULARITY_WEIGHT = 0.5;

    /** In the order of their last proposals. */
    @GuardedBy("this")
    private final SequencedMap<Long, Entry> entriesByViewId = new LinkedHashMap<>(16, 0.75f, true);

    @GuardedBy("this")
    private final Set<Column> summedColumns = new LinkedHashSet<>();

    private record Entry(View view, int proposalCount) {}

    /** Records the columns that a fragment sums, and returns those that any fragment has summed. */
    synchronized List<Column> addSummedColumns(AggregateDefinition fragment) {
        for (Measure measure : fragment.measures()) {
            if (measure.kind() == Measure.Kind.SUM
                    && measure.arguments().getFirst() instanceof Column column
                    && summedColumns.size() < MAX_COMMON_SUM_COUNT) {
                summedColumns.add(column);
            }
        }
        return List.copyOf(summedColumns);
    }

    synchronized void proposeView(View proposal) {
        if (proposal.getByteCount() <= MAX_VIEW_BYTES) {
            entriesByViewId.merge(
                    proposal.id, new Entry(proposal, 1), (old, _) -> new Entry(proposal, old.proposalCount() + 1));
        }
        if (entriesByViewId.size() > MAX_VIEW_COUNT) {
            entriesByViewId.pollFirstEntry();
        }
    }

    /** Returns the compact ones among a proposal and the common views that may cover it, the smallest first. */
    synchronized List<View> findCandidates(View proposal) {
        Map<View, Double> ranks = new LinkedHashMap<>();

        for (Entry entry : entriesByViewId.values()) {
            if (entry.view().mayCover(proposal)
                    && entry.proposalCount() >= (entry.view().isMeasured() ? 1 : MIN_PROPOSAL_COUNT)) {
                ranks.put(
                        entry.view(),
                        entry.view().getAggregateRowsPerRow() + POPULARITY_WEIGHT / entry.proposalCount());
            }
        }
        ranks.put(proposal, 0.0);
        return ranks.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .filter(View::isCompact)
                .toList();
    }

    @Override
    public long getByteCount() {
        return MAX_VIEW_COUNT * 64L;
    }
}
