package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.planner.QueryDemand;
import dev.carpool.protocol.Confirmation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One execution of a compiled query at one version. Identical queries are members of the same attempt. */
final class Attempt {
    final Key key;
    /** The id under which the planner knows the attempt: that of its first member. */
    final long queryId;

    final Set<PendingQuery> members = new LinkedHashSet<>();
    /** An instant before which no source that the attempt has read committed anything that the version omits. */
    long completeAtNanos;

    IntRanges unreachableSites = IntRanges.EMPTY;
    /** One slice for each fragment, once the filters are resolved. */
    List<Slice> slices = List.of();

    @Nullable
    DispatchedWindow window;

    @Nullable
    ResultHandle result;

    boolean isFinished;
    /** The planner's estimate of the bytes that one member would transfer alone. */
    long unsharedBytes;

    /** Queries with equal keys have the same answer. {@code allowsRerun} lets an outdated attempt give up. */
    record Key(CompiledQuery compiled, ExplainMode explainMode, long version, boolean allowsRerun) {}

    Attempt(Key key, long queryId, long chosenAtNanos) {
        this.key = key;
        this.queryId = queryId;
        completeAtNanos = chosenAtNanos;
    }

    /** Applies the confirmation in the reply to a request that was sent at {@code sentAtNanos}. */
    void applyConfirmation(Confirmation confirmation, long sentAtNanos) {
        long confirmedNanos = sentAtNanos + confirmation.completeAtOffsetNanos();
        if (confirmedNanos - completeAtNanos < 0) {
            completeAtNanos = confirmedNanos;
        }
        unreachableSites = unreachableSites.union(confirmation.unreachableSites());
    }

    /** Returns what the planner must provide. A fragment without a site or a date reads nothing. */
    QueryDemand toDemand() {
        return new QueryDemand(
                queryId,
                slices.stream().filter(Attempt::readsData).toList(),
                !key.compiled().reductions().isEmpty());
    }

    static boolean readsData(Slice slice) {
        return !slice.sites().isEmpty() && !slice.dates().isEmpty();
    }
}
