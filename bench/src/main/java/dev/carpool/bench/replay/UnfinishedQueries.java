package dev.carpool.bench.replay;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The trace times of the queries in flight. It pauses the trace's clock for one that lags. It is thread-safe. */
final class UnfinishedQueries {
    private final TraceClock clock;
    private final long maxLagMs;

    @GuardedBy("this")
    private final NavigableMap<Long, Integer> countsByTime = new TreeMap<>();

    /** The trace time since which a hub has been copying columns. */
    @GuardedBy("this")
    private long copyStartMs = Long.MAX_VALUE;

    UnfinishedQueries(TraceClock clock, long maxLagMs) {
        this.clock = clock;
        this.maxLagMs = maxLagMs;
    }

    /** Blocks, with the clock paused, while a query that was due over maxLagMs before timeMs is unfinished. */
    synchronized void addQuery(long timeMs) throws InterruptedException {
        if (hasLaggingQuery(timeMs)) {
            clock.pause();
            try {
                while (hasLaggingQuery(timeMs)) {
                    wait();
                }
            } finally {
                clock.resume();
            }
        }
        countsByTime.merge(timeMs, 1, Integer::sum);
    }

    synchronized void removeQuery(long timeMs) {
        countsByTime.computeIfPresent(timeMs, (_, count) -> count == 1 ? null : count - 1);
        notifyAll();
    }

    /** A copy of columns counts as a query, since each read before its end transfers an aggregate. */
    synchronized void setCopying(boolean isCopying) {
        copyStartMs = isCopying ? Math.min(copyStartMs, clock.getTraceTimeMs()) : Long.MAX_VALUE;
        notifyAll();
    }

    @GuardedBy("this")
    private boolean hasLaggingQuery(long timeMs) {
        return timeMs - Math.min(copyStartMs, countsByTime.isEmpty() ? timeMs : countsByTime.firstKey()) > maxLagMs;
    }
}
