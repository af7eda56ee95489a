package dev.carpool.hub.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * The last versions of the cluster's offline sites, at which the hub keeps its other sites readable, and the checkpoint to
 * which it moves the aggregates that are read at those versions. It is thread-safe.
 */
public final class HeldVersions {
    /** A new leader names no version until the hubs have replied, so this many heartbeats must omit one. */
    private static final int RELEASE_HEARTBEAT_COUNT = 50;

    private static final long CHECKPOINT_INTERVAL_MICROS = TimeUnit.MINUTES.toMicros(1);

    @GuardedBy("this")
    private final Map<Long, Integer> omissionCounts = new HashMap<>();

    private volatile NavigableSet<Long> versions = new TreeSet<>();
    private volatile long checkpointVersion;

    synchronized void applyHeartbeat(Collection<Long> heldVersions, long announcedVersion) {
        omissionCounts.replaceAll((_, count) -> count + 1);
        heldVersions.forEach(version -> omissionCounts.put(version, 0));
        omissionCounts.values().removeIf(count -> count >= RELEASE_HEARTBEAT_COUNT);
        versions = new TreeSet<>(omissionCounts.keySet());
        if (announcedVersion != 0 && getIntervalStart(announcedVersion) != getIntervalStart(checkpointVersion)) {
            checkpointVersion = announcedVersion;
        }
    }

    /** Returns the oldest held version, or Long.MAX_VALUE. */
    long getOldestVersion() {
        NavigableSet<Long> current = versions;
        return current.isEmpty() ? Long.MAX_VALUE : current.first();
    }

    /** Returns the first announced version of the current minute, which is the same at all hubs, or 0. */
    public long getCheckpointVersion() {
        return checkpointVersion;
    }

    /** Returns whether a site has been offline since {@code version} or a later one. */
    public boolean hasVersionFrom(long version) {
        return versions.ceiling(version) != null;
    }

    /**
     * Returns whether an offline site may have an aggregate at the earlier checkpoint, and lack it at the later. That includes the
     * checkpoint of the minute in which it went offline.
     */
    public boolean separatesCheckpoints(long earlierVersion, long laterVersion) {
        Long held = versions.ceiling(earlierVersion);
        return held != null && getIntervalStart(held) <= laterVersion;
    }

    private static long getIntervalStart(long version) {
        return version - version % CHECKPOINT_INTERVAL_MICROS;
    }
}
