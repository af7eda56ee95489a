package dev.carpool.bench.workload;

import dev.carpool.bench.Arguments;

/**
 * The parameters of a trace.
 *
 * @param queriesPerHour the mean rate; the numbers of dashboards and analysts scale with it
 * @param burstSize the number of queries of a cold burst
 */
public record WorkloadSpec(
        Kind kind, QueryTemplate.Group templates, int durationSeconds, int queriesPerHour, int burstSize, long seed) {
    public static final int PEAK_QUERIES_PER_HOUR = 25_000;
    private static final int MAX_QUERY_COUNT = 5_000_000;

    /** The shapes of traffic. */
    public enum Kind {
        /** Dashboards, with a burst every 15 minutes, and analysts' sessions. */
        MIXED,
        /** Like MIXED, but most panels belong to pages that use the clock, and old dates are read rarely. */
        DASHBOARDS,
        /** Distinct queries that all arrive at once. */
        COLD_BURST,
        /** Like MIXED, but the hot templates and dates change every 15 minutes. */
        DRIFT,
        /** Queries that each read their own small slice of sales. */
        LOW_OVERLAP;

        @Override
        public String toString() {
            return Arguments.toLabel(this);
        }
    }

    public WorkloadSpec {
        Arguments.checkRange("--duration", durationSeconds, 1, 7 * 86_400);
        Arguments.checkRange(
                "--rate", queriesPerHour, 1, Math.min(MAX_QUERY_COUNT, MAX_QUERY_COUNT * 3600.0 / durationSeconds));
        Arguments.checkRange("--burst-size", burstSize, 1, 20_000);
    }
}
