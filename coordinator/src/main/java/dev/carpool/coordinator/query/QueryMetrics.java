package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.Outcome;
import dev.carpool.core.ErrorCode;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The leader's metrics of the queries that it finishes. */
final class QueryMetrics {
    private static final Duration[] BUCKETS = IntStream.of(
                    100, 250, 500, 1000, 2500, 5000, 10_000, 20_000, 30_000, 60_000, 300_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    /** Keeps unknown ages from overflowing the sum of the histogram. */
    private static final long MAX_STALENESS_MS = TimeUnit.DAYS.toMillis(1);

    private QueryMetrics() {}

    static void recordOutcome(Outcome outcome, Duration duration, boolean isPast) {
        String sqlState = switch (outcome) {
            case Outcome.Succeeded _ -> "00000";
            case Outcome.Failed failure -> failure.code().getSqlState();
            case Outcome.Cancelled _ -> ErrorCode.QUERY_CANCELED.getSqlState();
        };
        Metrics.counter("carpool.queries.finished", "sqlstate", sqlState).increment();
        if (outcome instanceof Outcome.Succeeded success) {
            getHistogram("carpool.answer.wait").record(duration);
            if (!isPast) {
                getHistogram("carpool.answer.staleness")
                        .record(Math.min(success.answer().stalenessMs(), MAX_STALENESS_MS), TimeUnit.MILLISECONDS);
            }
        }
    }

    private static Timer getHistogram(String name) {
        return Timer.builder(name).serviceLevelObjectives(BUCKETS).register(Metrics.globalRegistry);
    }
}
