package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterClock;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Chooses snapshot versions, and remembers on the monotonic clock when each was chosen. Queries use the current version.
 * The next one may be announced before they do, so that the hubs reach it in the background.
 */
final class VersionSequence {
    private static final int MAX_REMEMBERED_VERSIONS = 16_384;
    private static final Duration MAX_ANNOUNCEMENT_WAIT = Duration.ofSeconds(4);

    /** A hub needs 5 s to detect a silent site, and queries exclude that a second later. */
    private static final Duration MAX_OUTAGE_WAIT = Duration.ofSeconds(7);

    /** An announcement that takes up to this fraction of the interval does not make versions more frequent. */
    private static final int TOLERATED_DELAY_DIVISOR = 5;

    private final EventLoop loop;
    private final ClusterClock clock;
    private final long intervalNanos;
    private final long announcementWaitNanos;
    private final TreeMap<Long, Long> chosenAtNanos = new TreeMap<>();
    private long latestCommitVersion;
    private long commitObservedAtNanos;
    private long announcedVersion;
    private long expiredVersion;
    private boolean isOutageStarting;

    /**
     * The time from the last completed announcement until queries moved to its version, by whether it included a commit to the
     * reference tables. Hubs then correct their aggregates, so such an announcement says little about the others.
     */
    private final Map<Boolean, Long> announcementNanos = new HashMap<>();

    private long referenceCommitVersion;

    private volatile long currentVersion;

    /** The version that the next window takes whatever its age, if one of its queries requests it; or 0. */
    private long mergeEndVersion;

    VersionSequence(EventLoop loop, ClusterClock clock, Duration interval) {
        this.clock = clock;
        this.loop = loop;
        commitObservedAtNanos = loop.getNanos();
        intervalNanos = interval.toNanos();
        announcementWaitNanos = Math.min(MAX_ANNOUNCEMENT_WAIT.toNanos(), intervalNanos / 2);
    }

    /** Records a commit that a site reported. Later versions include it, unless it is implausible. Returns whether they do. */
    boolean observeCommit(long commitVersion) {
        if (commitVersion > latestCommitVersion && clock.isPlausible(commitVersion)) {
            latestCommitVersion = commitVersion;
            commitObservedAtNanos = loop.getNanos();
        }
        return commitVersion <= latestCommitVersion;
    }

    /** Records the latest commit that site 0 has reported to some hub. It only affects when the next version is announced. */
    void observeReferenceCommit(long commitVersion) {
        if (commitVersion <= latestCommitVersion) {
            referenceCommitVersion = Math.max(referenceCommitVersion, commitVersion);
        }
    }

    /** Makes the next window take a new version, since results at the earlier ones may have rows that a site has lost. */
    void expireVersions() {
        expiredVersion = Math.max(currentVersion, announcedVersion);
    }

    /**
     * Makes the end of a site's merge the current version, unless that is later already. A new version could lie inside the
     * site's next merge, and so on for as long as its DDL lasts. Returns false if {@code endVersion} is implausible.
     */
    boolean advanceToMergeEnd(long endVersion) {
        if (!observeCommit(endVersion)) {
            return false;
        }
        if (endVersion >= currentVersion) {
            currentVersion = endVersion;
            mergeEndVersion = endVersion;
        }
        return true;
    }

    /** Makes later windows take a version of at least {@code minVersion}, unless it is implausible. Returns whether they do. */
    boolean requireVersion(long minVersion) {
        boolean isPlausible = observeCommit(minVersion);
        if (isPlausible) {
            expiredVersion = Math.max(expiredVersion, minVersion - 1);
        }
        return isPlausible;
    }

    /**
     * Returns a version above those that the sites have closed. A chosen version counts only up to an interval beyond the
     * sites' reports and the slowest clock, since it may come from a clock far ahead, which versions stop following.
     */
    long getUnusedVersion() {
        long maxVersion =
                Math.max(latestCommitVersion, clock.getEarliestMicros()) + TimeUnit.NANOSECONDS.toMicros(intervalNanos);
        return Math.max(latestCommitVersion, Math.min(Math.max(currentVersion, announcedVersion), maxVersion)) + 1;
    }

    /** Returns the version for a window. It moves on when it is below requestedVersion, or too old without an announced successor. */
    long chooseVersion(long requestedVersion) {
        discardUnclosableVersions();
        long minVersion = Math.max(requestedVersion, expiredVersion + 1);
        if (isAnnouncing()
                && (currentVersion < minVersion
                        || (getAgeNanos(announcedVersion) >= announcementWaitNanos && !isAwaitingOutage()))) {
            useAnnouncedVersion();
        }
        boolean isMergeEnd = currentVersion == mergeEndVersion && currentVersion == requestedVersion;
        mergeEndVersion = 0;
        if (currentVersion == 0
                || currentVersion < minVersion
                || (!isAnnouncing() && !isMergeEnd && getAgeNanos(currentVersion) >= intervalNanos)) {
            currentVersion = createVersion(minVersion);
        }
        return currentVersion;
    }

    /**
     * Announces a version if the newest has reached the interval, and returns whether it did. Slow announcements start earlier, so that a
     * version is in use for at most 1.2 intervals after its choice. After a pause, no usable version is left to wait on.
     */
    boolean announceIfDue() {
        if (chosenAtNanos.isEmpty()) {
            return false;
        }
        long overdueNanos = getAgeNanos(chosenAtNanos.lastKey()) - intervalNanos;
        boolean hasReferenceCommit = referenceCommitVersion > chosenAtNanos.lastKey();
        long leadNanos = Math.max(
                0, announcementNanos.getOrDefault(hasReferenceCommit, 0L) - intervalNanos / TOLERATED_DELAY_DIVISOR);
        if (overdueNanos < -leadNanos || overdueNanos > announcementWaitNanos) {
            return false;
        }
        useAnnouncedVersion();
        announcedVersion = createVersion(0);
        return true;
    }

    /** Returns the last announced version, or 0. */
    long getAnnouncedVersion() {
        return announcedVersion;
    }

    void setOutageStarting(boolean isStarting) {
        isOutageStarting = isStarting;
    }

    /** Returns whether queries stay at the current version, since at the announced one they would wait for an outage's detection. */
    boolean isAwaitingOutage() {
        return isOutageStarting && isAnnouncing() && getAgeNanos(announcedVersion) < MAX_OUTAGE_WAIT.toNanos();
    }

    void useAnnouncedVersion() {
        if (isAnnouncing()) {
            // Site 0 may have reported the commit only during the announcement.
            announcementNanos.put(
                    referenceCommitVersion > currentVersion && referenceCommitVersion <= announcedVersion,
                    Math.min(getAgeNanos(announcedVersion), announcementWaitNanos));
            currentVersion = announcedVersion;
        }
    }

    /** Returns the version that queries use, or 0 before the first. Any thread may call it. */
    long getCurrentVersion() {
        return currentVersion;
    }

    /**
     * Returns when a version was chosen. For another leader's version it is estimated from the number. The sites'
     * confirmations and the session of a transaction bound its age independently.
     */
    long getChosenAtNanos(long version) {
        // The bounds of a merge were not chosen, but omit no more than an earlier version does.
        Map.Entry<Long, Long> chosen = chosenAtNanos.floorEntry(version);
        return chosen != null
                ? chosen.getValue()
                : loop.getNanos() - TimeUnit.MICROSECONDS.toNanos(Math.max(0, clock.getVersionMicros() - version));
    }

    /**
     * Throws if later versions could not follow one that a user has named. Reading it closes it at the sites, and the coordinator
     * that admitted it knew only its own clock.
     */
    void checkPastVersion(long version) {
        if (version > currentVersion && version > latestCommitVersion && !clock.isPlausible(version)) {
            throw new CarpoolException(
                    ErrorCode.SNAPSHOT_TOO_OLD, "as_of_version=%d is in the future".formatted(version));
        }
    }

    /** Returns the least age of a version that a user has named. Versions follow the fastest site's clock, or one that has been set back since. */
    long getPastAgeNanos(long version) {
        Map.Entry<Long, Long> later = chosenAtNanos.ceilingEntry(version);
        return Math.max(
                later == null ? 0 : loop.getNanos() - later.getValue(),
                TimeUnit.MICROSECONDS.toNanos(clock.getVersionMicros() - version));
    }

    /** Starts again below the versions that came from a clock far ahead, which has been corrected. Sites have refused them. */
    private void discardUnclosableVersions() {
        long maxVersion = clock.getMaxClosableVersion(
                latestCommitVersion + TimeUnit.NANOSECONDS.toMicros(loop.getNanos() - commitObservedAtNanos));
        if (Math.max(currentVersion, announcedVersion) > maxVersion) {
            chosenAtNanos.tailMap(maxVersion, false).clear();
            announcedVersion = 0;
            expiredVersion = 0;
            currentVersion = createVersion(0);
        }
    }

    boolean isAnnouncing() {
        return announcedVersion > currentVersion;
    }

    private long getAgeNanos(long version) {
        return loop.getNanos() - getChosenAtNanos(version);
    }

    private long createVersion(long minVersion) {
        // The monotonic clock is read first, so that a pause between the two readings can only overstate an age.
        long nowNanos = loop.getNanos();
        Map.Entry<Long, Long> newest = chosenAtNanos.lastEntry();
        // After a version ahead of the clocks, sites number their commits just above it. Advancing at half speed
        // includes those commits, and lets the clocks catch up.
        long advanced = newest == null
                ? 1
                : newest.getKey() + 1 + TimeUnit.NANOSECONDS.toMicros(nowNanos - newest.getValue()) / 2;
        long version =
                Math.max(Math.max(clock.getVersionMicros(), advanced), Math.max(latestCommitVersion, minVersion));
        chosenAtNanos.put(version, nowNanos);
        if (chosenAtNanos.size() > MAX_REMEMBERED_VERSIONS) {
            chosenAtNanos.pollFirstEntry();
        }
        return version;
    }
}
