package dev.carpool.engine.compute;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;

/** The evaluator's counters. */
final class ComputeMetrics {
    static final Counter SCANNED_ROWS = Metrics.counter("carpool.compute.scanned.rows", "source", "segment");
    static final Counter MATERIALIZED_ROWS = Metrics.counter("carpool.compute.scanned.rows", "source", "summary");
    static final Counter CORRECTED_ROWS = Metrics.counter("carpool.compute.scanned.rows", "source", "correction");
    static final Counter RESULT_READS = Metrics.counter("carpool.compute.result.reads");
    static final Counter SQL_SCANS = Metrics.counter("carpool.compute.sql.scans");

    private ComputeMetrics() {}
}
