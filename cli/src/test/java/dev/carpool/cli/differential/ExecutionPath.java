package dev.carpool.cli.differential;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A way to answer a query, with the counter that shows that a cluster has used it. */
enum ExecutionPath {
    SITE_TRANSFER("store_reads_total{source=\"site\"}"),
    SITE_JAVA_SCAN("columnar_statements_total"),
    RETAINED_AGGREGATE("store_reads_total{source=\"aggregate\"}"),
    AGGREGATE_DIFF("store_updates_total{route=\"Diff\"}"),
    LOG_REPLAY("store_updates_total{route=\"Replay\"}"),
    RETAINED_COLUMNS("store_reads_total{source=\"columns\"}"),
    HUB_JAVA_SCAN("compute_scanned_rows_total{source=\"segment\"}"),
    HUB_SUMMARY("compute_scanned_rows_total{source=\"summary\"}"),
    KEY_QUERY("scheduler_key_queries_total{outcome=\"restricted\"}"),
    DAY_QUERY("scheduler_day_query_waits_total"),
    PARTITIONED_RESIDUAL("hub_partitioned_residuals_total");

    private final String counterName;

    ExecutionPath(String counterName) {
        this.counterName = counterName;
    }

    static List<ExecutionPath> findUsedPaths(Set<String> positiveCounterNames) {
        return Stream.of(values())
                .filter(path -> positiveCounterNames.contains(path.counterName))
                .toList();
    }
}
