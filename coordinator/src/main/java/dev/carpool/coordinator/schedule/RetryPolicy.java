package dev.carpool.coordinator.schedule;

import dev.carpool.core.IntRanges;
import dev.carpool.protocol.Failure;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Decides what happens to a query after a failed attempt, and records that decision in the query. */
final class RetryPolicy {
    /** Errors that another attempt may not repeat, but that waiting does not cure. */
    private static final int MAX_ERROR_COUNT = 3;
    /** Each violation rules out one assumption, and a query has few. */
    private static final int MAX_VIOLATION_COUNT = 8;

    /** A version this close to the failed one gives an answer that is not stale. */
    private static final long RECENT_FALLBACK_MICROS = TimeUnit.SECONDS.toMicros(30);

    private static final Duration FIRST_DELAY = Duration.ofMillis(50);
    private static final Duration MAX_DELAY = Duration.ofSeconds(2);

    private RetryPolicy() {}

    sealed interface Decision {}

    record Retry(Duration delay) implements Decision {}

    /** Retry when the query's lagging sites have reconnected. */
    record WaitForSites() implements Decision {}

    record Fail() implements Decision {}

    /** {@code version} is the failed attempt's, and {@code connectedSites} are those of all live hubs. */
    static Decision decide(PendingQuery query, long version, Failure failure, IntRanges connectedSites) {
        query.lastFailure = failure;
        boolean wasFallback = query.fallbackVersion != 0;
        query.fallbackVersion = 0;
        if (!failure.unavailableSites().isEmpty()) {
            return decideUnavailable(query, version, failure, connectedSites);
        }
        return switch (failure.code()) {
            case CONNECTION_FAILURE, CANNOT_CONNECT_NOW, INSUFFICIENT_RESOURCES -> createRetry(query);
            case CHECK_VIOLATION -> ++query.errorCount <= MAX_VIOLATION_COUNT ? new Retry(Duration.ZERO) : new Fail();
            case SNAPSHOT_TOO_OLD -> {
                if (query.request.pinnedVersion() != 0) {
                    yield new Fail();
                }
                query.minVersion = Math.max(query.minVersion, version + 1);
                yield wasFallback ? new WaitForSites() : createBoundedRetry(query);
            }
            case DATA_CORRUPTED, DISK_FULL, IO_ERROR, OBJECT_NOT_IN_PREREQUISITE_STATE, OUT_OF_MEMORY ->
                createBoundedRetry(query);
            default -> new Fail();
        };
    }

    private static Decision decideUnavailable(
            PendingQuery query, long version, Failure failure, IntRanges connectedSites) {
        query.laggingSites = query.laggingSites.subtract(connectedSites).union(failure.unavailableSites());
        long readableVersion = failure.readableVersion();
        boolean canFallBack = query.request.pinnedVersion() == 0
                && readableVersion > 0
                && readableVersion < version
                && readableVersion >= query.request.minVersion();
        boolean hasRecentFallback = canFallBack && version - readableVersion < RECENT_FALLBACK_MICROS;
        if (!hasRecentFallback
                && connectedSites.containsAll(failure.unavailableSites())
                && !query.hasRetriedUnavailableSites) {
            // Another hub reaches the sites, so a fresh answer is possible.
            query.hasRetriedUnavailableSites = true;
            return createRetry(query);
        }
        if (canFallBack) {
            query.fallbackVersion = readableVersion;
            return new Retry(Duration.ZERO);
        }
        return new WaitForSites();
    }

    private static Decision createBoundedRetry(PendingQuery query) {
        return ++query.errorCount < MAX_ERROR_COUNT ? createRetry(query) : new Fail();
    }

    private static Decision createRetry(PendingQuery query) {
        Duration delay = FIRST_DELAY.multipliedBy(1L << Math.min(query.retryCount++, 10));
        return new Retry(delay.compareTo(MAX_DELAY) < 0 ? delay : MAX_DELAY);
    }
}
