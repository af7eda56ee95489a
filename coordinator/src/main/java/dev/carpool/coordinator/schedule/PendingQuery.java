package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.coordinator.schedule.QueryScheduler.ScheduledQuery;
import dev.carpool.core.IntRanges;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.protocol.Failure;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A query from its submission until its outcome, across attempts. Only the event loop touches its mutable fields. */
final class PendingQuery {
    final ScheduledQuery request;
    final CompletableFuture<QueryOutcome> outcome = new CompletableFuture<>();

    /** The request's query, until EXPLAIN replaces it with the query that returns the plan's text. */
    CompiledQuery compiled;

    ExplainMode explainMode;
    /** The lowest acceptable version for a fresh attempt: the request's, or higher after an outdated attempt. */
    long minVersion;
    /** The older version to read because sites are unavailable, or 0. */
    long fallbackVersion;

    IntRanges laggingSites = IntRanges.EMPTY;
    /** The sites that the latest attempt was known to need. */
    IntRanges requiredSites = IntRanges.EMPTY;

    @Nullable
    Attempt attempt;

    @Nullable
    Failure lastFailure;

    /** Whether the query waits for its lagging sites to reconnect, or for a slot. Any thread may read it. */
    volatile boolean isBlocked;

    /** The query to run once {@link #compiled} has found that its result is not too large. */
    @Nullable
    CompiledQuery deferred;

    /** Set from the query's first key query until its outcome or its next failed attempt. */
    KeyRounds.@Nullable State rounds;

    /** Whether the query runs only with one of its user's {@link LargeResultSlots}. */
    boolean needsLargeResultSlot;

    int retryCount;
    int errorCount;
    int rerunCount;
    boolean hasRetriedUnavailableSites;

    PendingQuery(ScheduledQuery request) {
        this.request = request;
        compiled = request.compiled();
        explainMode = request.explainMode();
        minVersion = request.minVersion();
    }

    /** Returns the exact version that the next attempt must read, or 0 for the newest. */
    long getFixedVersion() {
        if (rounds != null) {
            return rounds.version();
        }
        return request.pinnedVersion() != 0 ? request.pinnedVersion() : fallbackVersion;
    }

    /** Returns whether the query may start again at a newer version. */
    boolean canAdvanceVersion() {
        return request.pinnedVersion() == 0 && fallbackVersion == 0;
    }
}
