package dev.carpool.storage.version;

import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Maps versions to the monotonic time of their commits, in bounded memory. Commits that are close in time share the
 * time of the first, so an age can be overstated but never understated. It is not thread-safe.
 */
final class CommitTimeline {
    /** The age that is reported for a commit whose time is unknown, such as one from before a restart. */
    static final long UNKNOWN_AGE_NANOS = TimeUnit.DAYS.toNanos(1);

    private static final long RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int MAX_INTERVAL_COUNT = 8192;

    /** The time of each interval's first commit, by the version of its last commit. */
    private final TreeMap<Long, Long> startNanosByLastVersion = new TreeMap<>();

    void record(long version, long commitNanos) {
        Map.Entry<Long, Long> last = startNanosByLastVersion.lastEntry();
        long startNanos = commitNanos;
        if (last != null && commitNanos - last.getValue() < RESOLUTION_NANOS) {
            startNanosByLastVersion.remove(last.getKey());
            startNanos = commitNanos - last.getValue() < 0 ? commitNanos : last.getValue();
        }
        startNanosByLastVersion.put(version, startNanos);
        if (startNanosByLastVersion.size() > MAX_INTERVAL_COUNT) {
            long oldestNanos = startNanosByLastVersion.pollFirstEntry().getValue();
            startNanosByLastVersion.put(startNanosByLastVersion.firstKey(), oldestNanos);
        }
    }

    /** Returns a lower bound of the time of the first commit above {@code version}; empty if there is none. */
    OptionalLong findFirstCommitNanosAfter(long version) {
        Map.Entry<Long, Long> interval = startNanosByLastVersion.higherEntry(version);
        return interval == null ? OptionalLong.empty() : OptionalLong.of(interval.getValue());
    }
}
