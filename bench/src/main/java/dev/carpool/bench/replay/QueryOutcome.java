package dev.carpool.bench.replay;

import dev.carpool.bench.workload.TraceQuery;
import org.jspecify.annotations.Nullable;

/**
 * How one query ended for its client.
 *
 * @param waitMs the time until the last row; a miss has at least the query timeout
 * @param snapshotAgeMs null without an answer
 * @param missCause null unless the query was refused, failed or got a stale answer
 */
public record QueryOutcome(
        TraceQuery query,
        long waitMs,
        @Nullable Long snapshotAgeMs,
        @Nullable String missCause) {}
