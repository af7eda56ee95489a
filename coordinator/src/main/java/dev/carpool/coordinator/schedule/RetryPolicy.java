package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.SiteOutages;
import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.coordinator.schedule.QueryScheduler.ScheduledQuery;
import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.SharingMode;
import dev.carpool.core.config.SiteLink;
import dev.carpool.protocol.Failure;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides what one query does after each failed attempt, and remembers what that implies for its next version. */
final class RetryPolicy {
    /** Errors that another attempt may not repeat, but that waiting does not cure. */
    private static final int MAX_ERROR_COUNT = 3;

    /** Each violation rules out one assumption, and a query has few. */
    private static final int MAX_VIOLATION_COUNT = 8;

    private static final int MAX_RERUN_COUNT = 2;

    private static final int WINDOW_SPLIT_FACTOR = 8;

    /**
     * An older version up to this age gives an answer that is not stale, so the query does not wait for a newer one. A site's last
     * version is up to 17 s old when its outage is detected, so it is below this age for all of a brief outage.
     */
    private static final Duration RECENT_FALLBACK_AGE = Duration.ofSeconds(40);

    /** A site that has been unreachable for less than this may only be restarting. */
    private static final Duration BRIEF_OUTAGE = Duration.ofSeconds(20);

    /** With retention, a waiting query is retried this often, because a hub may have obtained the sites' data. */
    private static final Duration SITE_RETRY_INTERVAL = Duration.ofSeconds(10);

    private static final Duration FIRST_DELAY = Duration.ofMillis(50);
    private static final Duration MAX_DELAY = Duration.ofSeconds(2);

    private static final IntRanges REFERENCE_SITE = IntRanges.of(SiteLink.REFERENCE_SITE_ID);

    private final ScheduledQuery request;
    private final long deadlineNanos;

    /** The lowest acceptable version for a fresh attempt: the request's, or higher after an outdated attempt. */
    private long minVersion;

    /** The older version to read because sites are unavailable, or 0. */
    private long fallbackVersion;

    private IntRanges laggingSites = IntRanges.EMPTY;

    /** Those of laggingSites because of which fallbackVersion was chosen. */
    private IntRanges fallbackSites = IntRanges.EMPTY;

    /** The sites of {@link #fallbackVersion} that the query would read, but that have been removed since. */
    private IntRanges removedSites = IntRanges.EMPTY;

    /** When the query stops waiting for a fresh answer; empty until a site has been unavailable. */
    private OptionalLong fallbackAtNanos = OptionalLong.empty();

    private long waitStartNanos;

    /** The sites that one attempt could not read, and those that two could not, if the query leaves out unavailable sites. */
    private IntRanges failedSites = IntRanges.EMPTY;

    private IntRanges repeatedlyFailedSites = IntRanges.EMPTY;

    private @Nullable Failure lastFailure;
    private int maxWindowSize = Integer.MAX_VALUE;
    private int retryCount;
    private int errorCount;
    private int rerunCount;

    sealed interface Decision {}

    record Retry(Duration delay) implements Decision {}

    /** Retry when the sites have reconnected, or after {@code maxWait}. */
    record WaitForSites(IntRanges sites, Duration maxWait) implements Decision {}

    record Fail() implements Decision {}

    /** What a decision reads of the cluster. */
    record Context(EventLoop loop, SiteOutages outages, VersionSequence versions, SharingMode sharing) {}

    RetryPolicy(ScheduledQuery request, long nowNanos) {
        this.request = request;
        deadlineNanos = nowNanos + TimeUnit.NANOSECONDS.convert(request.timeout());
        minVersion = request.minVersion();
    }

    long getMinVersion() {
        return minVersion;
    }

    /** Returns the exact version that the query must read, or 0 for the newest. */
    long getFixedVersion() {
        return request.pinnedVersion() != 0 ? request.pinnedVersion() : fallbackVersion;
    }

    /** Returns the sites that earlier attempts could not read. */
    IntRanges getUnavailableSites() {
        return laggingSites;
    }

    /** Returns the sites because of which the query reads an older version. */
    IntRanges getLaggingSites() {
        return fallbackVersion == 0 ? IntRanges.EMPTY : fallbackSites;
    }

    /**
     * Returns those of a hub's unreachableSites that have an outage, or all if none is known. A hub that has just started also
     * reports the healthy sites that are still connecting to it.
     */
    static IntRanges selectLaggingSites(IntRanges unreachableSites, IntRanges sitesWithOutage) {
        return unreachableSites.intersects(sitesWithOutage)
                ? unreachableSites.intersect(sitesWithOutage)
                : unreachableSites;
    }

    /** Returns the sites that the next attempt leaves out. A removed site that is among memberSites again is not one of them. */
    IntRanges chooseExcludedSites(SiteOutages outages, IntRanges memberSites, long nowNanos) {
        IntRanges requestedSites = request.exclusion().isAutomatic()
                ? outages.getUnavailableSites()
                        .subtract(outages.getReconnectingSites(nowNanos))
                        .union(repeatedlyFailedSites)
                        .intersect(request.exclusion().sites())
                        .subtract(REFERENCE_SITE)
                : request.exclusion().sites();
        return requestedSites.union(removedSites.subtract(memberSites));
    }

    /**
     * Lets the next attempt leave out removed sites, as a fresh one would. Returns false unless {@code version} is a fallback, since
     * a client that has fixed a version expects all its sites.
     */
    boolean tryExcludeRemovedSites(long version, IntRanges sites) {
        if (version != fallbackVersion || removedSites.containsAll(sites)) {
            return false;
        }
        removedSites = removedSites.union(sites);
        return true;
    }

    /** Returns how many queries the next attempt's window may have. */
    int getMaxWindowSize() {
        return maxWindowSize;
    }

    Optional<Failure> findLastFailure() {
        return Optional.ofNullable(lastFailure);
    }

    /** Returns whether the query may start again at a newer version. */
    boolean allowsRerun() {
        return getFixedVersion() == 0 && rerunCount < MAX_RERUN_COUNT;
    }

    void disableReruns() {
        rerunCount = MAX_RERUN_COUNT;
    }

    void recordRerun(long newMinVersion) {
        rerunCount++;
        minVersion = newMinVersion;
    }

    /** {@code version} is the failed attempt's. Any of suspectCount attempts may have caused the failure. */
    Decision decide(long version, Failure failure, int suspectCount, Context context) {
        lastFailure = failure;
        boolean wasFallback = fallbackVersion != 0;
        fallbackVersion = 0;
        removedSites = IntRanges.EMPTY;
        if (request.exclusion().isAutomatic() && !REFERENCE_SITE.containsAll(failure.unavailableSites())) {
            // Another hub may reach a site, so one failure does not exclude it unless the heartbeats agree.
            IntRanges sites = failure.unavailableSites()
                    .subtract(context.outages()
                            .getReconnectingSites(context.loop().getNanos()));
            repeatedlyFailedSites = repeatedlyFailedSites.union(failedSites.intersect(sites));
            failedSites = failedSites.union(sites);
            return createRetry();
        }
        if (!failure.unavailableSites().isEmpty()) {
            return decideUnavailable(version, failure, context);
        }
        if (failure.merge() != null && request.pinnedVersion() == 0) {
            // Unavailable sites have no later version, so their query reads an earlier one or waits for them.
            return wasFallback
                    ? decideUnavailable(
                            version,
                            Failure.ofUnavailableSites(
                                    laggingSites, failure.merge().startVersion()),
                            context)
                    : moveAboveMerge(failure.merge(), context);
        }
        return switch (failure.code()) {
            case CONNECTION_FAILURE, CANNOT_CONNECT_NOW, INSUFFICIENT_RESOURCES -> createRetry();
            case CHECK_VIOLATION -> ++errorCount <= MAX_VIOLATION_COUNT ? new Retry(Duration.ZERO) : new Fail();
            case SNAPSHOT_TOO_OLD -> {
                if (request.pinnedVersion() != 0) {
                    yield new Fail();
                }
                minVersion = Math.max(minVersion, version + 1);
                yield wasFallback ? createLongWait(context) : createBoundedRetry();
            }
            case DATA_CORRUPTED, DISK_FULL, IO_ERROR, OBJECT_NOT_IN_PREREQUISITE_STATE, OUT_OF_MEMORY ->
                createBoundedRetry();
            default -> suspectCount > 1 ? retryInSmallerWindow(suspectCount) : new Fail();
        };
    }

    private Decision retryInSmallerWindow(int failedWindowSize) {
        maxWindowSize = Math.min(maxWindowSize, Math.ceilDiv(failedWindowSize, WINDOW_SPLIT_FACTOR));
        return new Retry(Duration.ZERO);
    }

    /** Each retry passes one merge, so only the query's timeout limits their number. */
    private Decision moveAboveMerge(MergeIntervals.Interval merge, Context context) {
        if (!context.versions().advanceToMergeEnd(merge.endVersion())) {
            return createRetry();
        }
        minVersion = Math.max(minVersion, merge.endVersion());
        return new Retry(Duration.ZERO);
    }

    private Decision decideUnavailable(long version, Failure failure, Context context) {
        long nowNanos = context.loop().getNanos();
        IntRanges unavailableSites = context.outages().getImpairedSites();
        laggingSites = laggingSites.intersect(unavailableSites).union(failure.unavailableSites());
        long readableVersion = failure.readableVersion();
        boolean canFallBack = request.pinnedVersion() == 0
                && readableVersion > 0
                && readableVersion < version
                && readableVersion >= request.minVersion();
        if (!canFallBack || mayBeStale(readableVersion, context)) {
            // The sites may only be reconnecting to a hub that has returned, so the wait then starts again.
            if (fallbackAtNanos.isEmpty() || context.outages().hasHubReturnedAfter(waitStartNanos)) {
                waitStartNanos = nowNanos;
                // Half of the remaining time is left for the older version.
                fallbackAtNanos =
                        OptionalLong.of(nowNanos + Math.min(BRIEF_OUTAGE.toNanos(), (deadlineNanos - nowNanos) / 2));
                if (!unavailableSites.intersects(failure.unavailableSites())) {
                    // Another hub reaches the sites, so a fresh answer is possible.
                    return createRetry();
                }
            }
            if (!canFallBack) {
                return createLongWait(context);
            }
            long waitNanos = Math.min(
                    fallbackAtNanos.getAsLong() - nowNanos,
                    BRIEF_OUTAGE.toNanos() - context.outages().getLongestNanos(laggingSites, nowNanos));
            if (waitNanos > 0) {
                return new WaitForSites(laggingSites, Duration.ofNanos(waitNanos));
            }
        }
        fallbackVersion = readableVersion;
        fallbackSites = selectLaggingSites(laggingSites, unavailableSites);
        return new Retry(Duration.ZERO);
    }

    /** A hub that has returned since the version was chosen may have it only from its disk, which counts as stale. */
    private static boolean mayBeStale(long version, Context context) {
        long chosenAtNanos = context.versions().getChosenAtNanos(version);
        return context.loop().getNanos() - chosenAtNanos > RECENT_FALLBACK_AGE.toNanos()
                || context.outages().hasHubReturnedAfter(chosenAtNanos);
    }

    WaitForSites createLongWait(Context context) {
        return new WaitForSites(
                laggingSites, context.sharing() == SharingMode.FULL ? SITE_RETRY_INTERVAL : request.timeout());
    }

    private Decision createBoundedRetry() {
        return ++errorCount < MAX_ERROR_COUNT ? createRetry() : new Fail();
    }

    private Decision createRetry() {
        Duration delay = FIRST_DELAY.multipliedBy(1L << Math.min(retryCount++, 10));
        return new Retry(delay.compareTo(MAX_DELAY) < 0 ? delay : MAX_DELAY);
    }
}
