package dev.carpool.engine.scan;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;

/** The evaluator's counters. */
public final class ComputeMetrics {
    public static final Counter SCANNED_ROWS = Metrics.counter("carpool.compute.scanned.rows", "source", "segment");
    public static final Counter MATERIALIZED_ROWS =
            Metrics.counter("carpool.compute.scanned.rows", "source", "summary");
    public static final Counter CORRECTED_ROWS =
            Metrics.counter("carpool.compute.scanned.rows", "source", "correction");
    public static final Counter RESULT_READS = Metrics.counter("carpool.compute.result.reads");
    public static final Counter SQL_SCANS = Metrics.counter("carpool.compute.sql.scans");

    private ComputeMetrics() {}
}
