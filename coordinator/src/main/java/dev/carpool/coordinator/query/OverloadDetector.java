package dev.carpool.coordinator.query;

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

    /** Growth by this factor within a burst period is an overload once a cohort outlasts the cold start. */
    private static final double RAPID_GROWTH_FACTOR = 1.1;

    private final long burstQueryCount;
    private final long burstNanos;
    private final long coldStartNanos;

    /** The query counts of the last burst period, by their time since the backlog became excessive. */
    private final NavigableMap<Long, Integer> queryCounts = new TreeMap<>();

    private long excessStartNanos;
    private long cohortActiveAtNanos;
    private @Nullable Cohort cohort;

    /** The queries that were active at one time. Ids increase, so they are the active ones up to lastQueryId. */
    private record Cohort(long startNanos, long lastQueryId, int queryCount) {}

    OverloadDetector(Settings settings) {
        burstQueryCount = settings.getLong("admission.burst_queries", 15_000);
        burstNanos = Duration.ofMillis(settings.getLong("admission.burst_ms", 15_000))
                .toNanos();
        coldStartNanos = Duration.ofMillis(settings.getLong("admission.cold_start_ms", 90_000))
                .toNanos();
    }

    long getBurstNanos() {
        return burstNanos;
    }

    /** Records that the backlog is within its limit. */
    void reset() {
        cohort = null;
        queryCounts.clear();
    }

    /** Records that the backlog exceeds its limit, and returns whether that proves an overload. */
    boolean observeExcess(AdmissionController.Load load) {
        List<Long> queryIds = load.activeQueryIds();
        int queryCount = queryIds.size() - load.blockedCount();
        if (queryCount <= 0) {
            return false;
        }
        Cohort latest = new Cohort(load.timeNanos(), queryIds.getLast(), queryCount);
        if (cohort == null) {
            cohort = latest;
            excessStartNanos = load.timeNanos();
        }
        long elapsedNanos = load.timeNanos() - excessStartNanos;
        queryCounts.put(elapsedNanos, queryCount);
        queryCounts.headMap(elapsedNanos - burstNanos).clear();

        long ageNanos = load.timeNanos() - cohort.startNanos;
        int remainingCount = countIdsThrough(queryIds, cohort.lastQueryId) - load.blockedCount();
        if (remainingCount > MAX_STRAGGLER_SHARE * cohort.queryCount) {
            cohortActiveAtNanos = load.timeNanos();
        }
        boolean isOverload;
        // The delay lets the queue shrink if a transfer has just released the cohort and the queries after it.
        if (ageNanos >= burstNanos && load.timeNanos() - cohortActiveAtNanos >= burstNanos / 3) {
            isOverload = queryCount > cohort.queryCount && isGrowing(1);
            cohort = latest;
        } else {
            isOverload = ageNanos >= coldStartNanos && isGrowing(RAPID_GROWTH_FACTOR);
        }
        return isOverload || queryCount > burstQueryCount;
    }

    /** Whether the queue grew by the factor within the burst period, and also grew in each third of that period. */
    private boolean isGrowing(double factor) {
        long nowNanos = queryCounts.lastKey();
        for (int index = 0; index < 3; index++) {
            if (getQueryCountAt(nowNanos - index * burstNanos / 3)
                    <= getQueryCountAt(nowNanos - (index + 1) * burstNanos / 3)) {
                return false;
            }
        }
        return getQueryCountAt(nowNanos) > factor * getQueryCountAt(nowNanos - burstNanos);
    }

    private int getQueryCountAt(long elapsedNanos) {
        return queryCounts.tailMap(elapsedNanos, true).firstEntry().getValue();
    }

    private static int countIdsThrough(List<Long> sortedIds, long lastId) {
        int index = Collections.binarySearch(sortedIds, lastId);
        return index >= 0 ? index + 1 : -index - 1;
    }
}
