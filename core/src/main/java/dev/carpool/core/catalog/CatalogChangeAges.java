package dev.carpool.core.catalog;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Bounds how long ago the latest catalog versions were committed, on a hub's monotonic clock. It is thread-safe. */
public final class CatalogChangeAges {
    private static final int MAX_VERSION_COUNT = 64;

    /** Heartbeats that follow each other more closely may have queued while the hub was paused. */
    private static final long MIN_HEARTBEAT_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final LongSupplier nanoClock;
    private final TreeMap<Long, Interval> intervalsByVersion = new TreeMap<>();
    private @Nullable Long heartbeatNanos;
    /** An instant at which the leader had no newer catalog than this node. */
    private @Nullable Long currentAtNanos;

    /** The age of a version. {@code maxNanos} is null if the hub had heard from no leader before it. */
    public record Age(long minNanos, @Nullable Long maxNanos) {}

    private record Interval(@Nullable Long startNanos, long endNanos) {
        Age toAge(long nowNanos) {
            return new Age(nowNanos - endNanos, startNanos == null ? null : nowNanos - startNanos);
        }
    }

    CatalogChangeAges(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** The leader publishes its catalog before each heartbeat, which it sends after the previous one has arrived. */
    public synchronized void observeHeartbeat() {
        long nowNanos = nanoClock.getAsLong();
        if (heartbeatNanos != null && nowNanos - heartbeatNanos >= MIN_HEARTBEAT_GAP_NANOS) {
            currentAtNanos = heartbeatNanos;
        }
        heartbeatNanos = nowNanos;
    }

    /** Returns the ages of the versions that this process has received, by version. */
    public synchronized Map<Long, Age> getAges() {
        long nowNanos = nanoClock.getAsLong();
        return intervalsByVersion.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().toAge(nowNanos)));
    }

    /** Records the arrival of the versions above {@code oldVersion}, up to {@code newVersion}. */
    synchronized void addVersions(long oldVersion, long newVersion) {
        Interval interval = new Interval(currentAtNanos, nanoClock.getAsLong());
        for (long version = oldVersion + 1; version <= newVersion; version++) {
            intervalsByVersion.put(version, interval);
        }
        intervalsByVersion.headMap(newVersion - MAX_VERSION_COUNT, true).clear();
    }
}
