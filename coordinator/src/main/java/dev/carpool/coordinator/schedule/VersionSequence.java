package dev.carpool.coordinator.schedule;

import java.time.Duration;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Chooses snapshot versions, and remembers on the monotonic clock when each was chosen. */
final class VersionSequence {
    private static final int MAX_REMEMBERED_VERSIONS = 16_384;

    private final EventLoop loop;
    private final Duration interval;
    private final TreeMap<Long, Long> chosenAtNanos = new TreeMap<>();
    private long latestCommitVersion;

    VersionSequence(EventLoop loop, Duration interval) {
        this.loop = loop;
        this.interval = interval;
    }

    /** Records a commit that a site reported. Later versions include it, whatever the clocks say. */
    void observeCommit(long commitVersion) {
        latestCommitVersion = Math.max(latestCommitVersion, commitVersion);
    }

    /** Returns the current version, or a new one if that is older than the interval or below minVersion. */
    long chooseVersion(long minVersion) {
        long current = getCurrentVersion();
        long ageNanos = current == 0 ? 0 : loop.getNanos() - getChosenAtNanos(current);
        if (current != 0 && current >= minVersion && ageNanos < interval.toNanos()) {
            return current;
        }
        // After a version ahead of the clocks, sites number their commits just above it. Advancing at half speed
        // includes those commits, and lets the clocks catch up.
        long advanced = current + 1 + TimeUnit.NANOSECONDS.toMicros(ageNanos) / 2;
        long version = Math.max(Math.max(loop.getEpochMicros(), advanced), Math.max(latestCommitVersion, minVersion));
        chosenAtNanos.put(version, loop.getNanos());
        if (chosenAtNanos.size() > MAX_REMEMBERED_VERSIONS) {
            chosenAtNanos.pollFirstEntry();
        }
        return version;
    }

    /** Returns the newest version, or 0 before the first. */
    long getCurrentVersion() {
        return chosenAtNanos.isEmpty() ? 0 : chosenAtNanos.lastKey();
    }

    /**
     * Returns when a version was chosen. For another leader's version it is estimated from the number. That can only
     * add to an answer's age, because the sites' confirmations bound the age independently.
     */
    long getChosenAtNanos(long version) {
        Long nanos = chosenAtNanos.get(version);
        return nanos != null
                ? nanos
                : loop.getNanos() - TimeUnit.MICROSECONDS.toNanos(Math.max(0, loop.getEpochMicros() - version));
    }
}
