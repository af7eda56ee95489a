package dev.carpool.storage;

import dev.carpool.core.SqlText;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Restricts DuckDB's optimizer to the passes that Carpool needs and tests. Several others change results, and the SQL
 * compiler already does most of their work. journal/duckdb-optimizer-passes.md has the evidence and the cost for each.
 */
final class DuckDbOptimizer {
    /** An allowlist, so that a pass that a later DuckDB adds stays disabled until it has been reviewed. */
    private static final Set<String> ENABLED_PASSES = Set.of(
            "build_side_probe_side",
            "column_lifetime",
            "common_aggregate",
            "common_subexpressions",
            "cte_inlining",
            "filter_pushdown",
            "in_clause",
            "join_filter_pushdown",
            "join_order",
            "top_n",
            "unused_columns");

    /** A join with at most this many rows skips the row groups of the other input that have none of their keys. */
    private static final int MAX_PRUNING_KEY_COUNT = 2048;

    private DuckDbOptimizer() {}

    /** The settings apply to all connections of the database. */
    static void restrictPasses(Connection connection) throws SQLException {
        String disabledPasses =
                Database.query(connection, "SELECT name FROM duckdb_optimizers()", row -> row.getString(1)).stream()
                        .filter(name -> !ENABLED_PASSES.contains(name))
                        .collect(Collectors.joining(","));
        Database.execute(connection, "SET GLOBAL disabled_optimizers = " + SqlText.quoteLiteral(disabledPasses));
        Database.execute(connection, "SET GLOBAL dynamic_or_filter_threshold = " + MAX_PRUNING_KEY_COUNT);
    }
}
