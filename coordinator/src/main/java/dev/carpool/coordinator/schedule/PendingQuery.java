package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.schedule.QueryScheduler.ScheduledQuery;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.IntRanges;
import dev.carpool.core.fairness.Cost;
import dev.carpool.core.fairness.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A query from its submission until its outcome, across attempts. Only the event loop changes it. */
final class PendingQuery {
    final ScheduledQuery request;
    final CompletableFuture<QueryScheduler.Completion> outcome = new CompletableFuture<>();
    final long submittedAtNanos;
    final Share share;
    final QueryStages stages;
    final RetryPolicy retries;

    /** In their order. {@link PoisonQueryDetector} maintains them. */
    final List<PoisonQueryDetector.Loss> hubLosses = new ArrayList<>();

    /** The hub that must merge it, because it has lost that one before. */
    @Nullable
    String quarantineHub;

    /** The sites that the latest attempt was known to need. */
    volatile IntRanges requiredSites = IntRanges.EMPTY;

    /** Its share of the bytes that its completed stages caused on site links. */
    long siteLinkBytes;

    /** The sites that its attempts leave out. Like the version, they are fixed while it has the results of earlier stages. */
    IntRanges excludedSites = IntRanges.EMPTY;

    private final UserLoads loads;

    private volatile QueryState state = new QueryState.Submitted();

    PendingQuery(ScheduledQuery request, UserLoads loads, long nowNanos) {
        this.request = request;
        this.loads = loads;
        submittedAtNanos = nowNanos;
        share = Share.forUser(request.userName(), request.limits().priority());
        stages = new QueryStages(request.compiled(), request.explainMode());
        retries = new RetryPolicy(request, nowNanos);
    }

    /** Any thread may call it. */
    QueryState getState() {
        return state;
    }

    void transitionTo(QueryState next) {
        if (!state.canTransitionTo(next)) {
            throw new IllegalStateException(
                    "Illegal transition: query_id=%d, state=%s, next=%s".formatted(request.queryId(), state, next));
        }
        if (state.isRunnable() != next.isRunnable()) {
            loads.addRunnableQueries(request.userName(), next.isRunnable() ? 1 : -1);
        }
        if (next instanceof QueryState.Finished) {
            loads.costs.addFinishedQuery(request);
        }
        request.meter().waits().followState(next);
        state = next;
    }

    /** Fails the query if it now exceeds a limit of its user. */
    void addCost(Cost added) {
        Cost cost = request.meter().cost().accumulateAndGet(added, Cost::add);

        loads.costs.addCost(request, added.estimateMicros());
        try {
            request.limits().checkCost(cost);
        } catch (CarpoolException e) {
            outcome.completeExceptionally(e);
        }
    }

    /** Returns the recent cost of the query's user, for its priority. */
    double getUserUsage() {
        return loads.costs.getRecentMicros(request.userName()) / share.weight();
    }

    /** Returns the exact version that the next attempt must read, or 0 for the newest. */
    long getFixedVersion() {
        return stages.getKeyVersion() != 0 ? stages.getKeyVersion() : retries.getFixedVersion();
    }
}
