package dev.carpool.coordinator.query;

import dev.carpool.core.config.QuerySettings;
import dev.carpool.core.config.Settings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells an overload from a burst or a cold start. All three have a long backlog, and a cold cluster finishes nothing
 * until its first transfers arrive. Only in an overload is the queue still growing after its earlier queries have
 * finished, so the detector follows one cohort of queries at a time. See journal/overload.md.
 */
final class OverloadDetector {
    /** A cohort has finished when at most this share of it is active. */
    private static final double MAX_STRAGGLER_SHARE = 0.1;

    /** Growth by this factor within a growth period is an overload once a cohort outlasts the cold start. */
    private static final double RAPID_GROWTH_FACTOR = 1.1;

    /** The period over which a backlog must grow to be an overload. */
    static final long GROWTH_PERIOD_NANOS = Duration.ofSeconds(15).toNanos();

    /** How long a growing backlog may wait for its first transfers. */
    private static final long COLD_START_NANOS = Duration.ofSeconds(90).toNanos();

    private final long burstQueryCount;

    /** The query counts of the last growth period, by their time since the backlog became excessive. */
    private final NavigableMap<Long, Integer> queryCounts = new TreeMap<>();

    private long excessStartNanos;
    private long cohortActiveAtNanos;
    private @Nullable Cohort cohort;

    /** Whether submissions have been queued since the cohort began. That slows the clients, so the backlog need not grow. */
    private boolean haveSubmissionsQueued;

    /** The queries that were active at one time. Ids increase, so they are the active ones up to lastQueryId. */
    private record Cohort(long startNanos, long lastQueryId, int queryCount) {}

    OverloadDetector(Settings settings) {
        burstQueryCount = settings.get(QuerySettings.ADMISSION_BURST_QUERIES);
    }

    /** Records that the backlog is within its target. */
    void reset() {
        cohort = null;
        queryCounts.clear();
    }

    /** Records that the backlog exceeds its target, and returns whether it grows as in an overload. */
    boolean observeExcess(AdmissionController.Load load, boolean areSubmissionsQueued) {
        List<Long> queryIds = load.activeQueryIds();
        int queryCount = queryIds.size() - load.blockedCount();
        if (queryCount <= 0) {
            return false;
        }
        Cohort latest = new Cohort(load.timeNanos(), queryIds.getLast(), queryCount);
        if (cohort == null) {
            cohort = latest;
            excessStartNanos = load.timeNanos();
            haveSubmissionsQueued = true;
        }
        haveSubmissionsQueued &= areSubmissionsQueued;
        long elapsedNanos = load.timeNanos() - excessStartNanos;
        queryCounts.put(elapsedNanos, queryCount);
        queryCounts.headMap(elapsedNanos - GROWTH_PERIOD_NANOS).clear();

        long ageNanos = load.timeNanos() - cohort.startNanos;
        int remainingCount = countIdsThrough(queryIds, cohort.lastQueryId) - load.blockedCount();
        if (remainingCount > MAX_STRAGGLER_SHARE * cohort.queryCount) {
            cohortActiveAtNanos = load.timeNanos();
        }
        boolean isOverload;
        // The delay lets the queue shrink if a transfer has just released the cohort and the queries after it.
        if (ageNanos >= GROWTH_PERIOD_NANOS && load.timeNanos() - cohortActiveAtNanos >= GROWTH_PERIOD_NANOS / 3) {
            isOverload = haveSubmissionsQueued || (queryCount > cohort.queryCount && isGrowing(1));
            cohort = latest;
            haveSubmissionsQueued = areSubmissionsQueued;
        } else {
            isOverload = ageNanos >= COLD_START_NANOS && isGrowing(RAPID_GROWTH_FACTOR);
        }
        return isOverload || queryCount > burstQueryCount;
    }

    /** Whether the queue grew by the factor within the growth period, and also grew in each third of that period. */
    private boolean isGrowing(double factor) {
        long nowNanos = queryCounts.lastKey();
        for (int index = 0; index < 3; index++) {
            if (getQueryCountAt(nowNanos - index * GROWTH_PERIOD_NANOS / 3)
                    <= getQueryCountAt(nowNanos - (index + 1) * GROWTH_PERIOD_NANOS / 3)) {
                return false;
            }
        }
        return getQueryCountAt(nowNanos) > factor * getQueryCountAt(nowNanos - GROWTH_PERIOD_NANOS);
    }

    private int getQueryCountAt(long elapsedNanos) {
        return queryCounts.tailMap(elapsedNanos, true).firstEntry().getValue();
    }

    private static int countIdsThrough(List<Long> sortedIds, long lastId) {
        int index = Collections.binarySearch(sortedIds, lastId);
        return index >= 0 ? index + 1 : -index - 1;
    }
}
