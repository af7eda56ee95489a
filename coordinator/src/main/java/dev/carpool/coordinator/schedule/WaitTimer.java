package dev.carpool.coordinator.schedule;

import dev.carpool.core.IntRanges;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Divides the time of one query among the phases of {@link Waits}. It is thread-safe. */
public final class WaitTimer {
    private static final int MAX_SITE_COUNT = 32;

    private final Map<Phase, Long> nanosByPhase = new EnumMap<>(Phase.class);
    private Phase phase = Phase.PLANNING;
    private long phaseStartNanos = System.nanoTime();
    private @Nullable IntRanges awaitedSites;

    enum Phase {
        QUEUE,
        PLANNING,
        TRANSFER,
        EXECUTION,
        SITE_WAIT,
        RETRY
    }

    /** Returns the waits until now. A later call may count the current phase as a wait for sites. */
    public synchronized Waits getWaits() {
        return new Waits(
                getMillis(Phase.QUEUE),
                getMillis(Phase.PLANNING),
                getMillis(Phase.TRANSFER),
                getMillis(Phase.EXECUTION),
                getMillis(Phase.SITE_WAIT),
                getMillis(Phase.RETRY),
                awaitedSites == null
                        ? null
                        : awaitedSites.stream().limit(MAX_SITE_COUNT).boxed().toList());
    }

    synchronized void startPhase(Phase next) {
        long nowNanos = System.nanoTime();
        nanosByPhase.merge(phase, nowNanos - phaseStartNanos, Long::sum);
        phaseStartNanos = nowNanos;
        phase = next;
    }

    /** Starts the phase that a state has. */
    void followState(QueryState state) {
        startPhase(
                switch (state) {
                    case QueryState.Running(Attempt attempt) ->
                        attempt.execution == null ? Phase.PLANNING : Phase.EXECUTION;
                    case QueryState.ReadingKeys _, QueryState.Finished _ -> Phase.EXECUTION;
                    case QueryState.WaitingForSites _ -> Phase.SITE_WAIT;
                    case QueryState.BackingOff _, QueryState.Suspected _ -> Phase.RETRY;
                    case QueryState.Submitted _, QueryState.Gathering _, QueryState.WaitingForSlot _ -> Phase.QUEUE;
                });
    }

    /** Counts up to transferNanos of the current phase as the wait for transfers. */
    synchronized void recordTransfer(long transferNanos) {
        long nanos = Math.min(transferNanos, System.nanoTime() - phaseStartNanos);
        nanosByPhase.merge(Phase.TRANSFER, nanos, Long::sum);
        phaseStartNanos += nanos;
    }

    /** Counts all of the current phase as a wait for sites. */
    synchronized void recordUnavailableSites(IntRanges sites) {
        phase = Phase.SITE_WAIT;
        awaitedSites = awaitedSites == null ? sites : awaitedSites.union(sites);
    }

    private int getMillis(Phase measured) {
        long currentNanos = measured == phase ? System.nanoTime() - phaseStartNanos : 0;
        return Math.clamp(
                TimeUnit.NANOSECONDS.toMillis(nanosByPhase.getOrDefault(measured, 0L) + currentNanos),
                0,
                Integer.MAX_VALUE);
    }
}
