package dev.carpool.core.query;

/**
 * The check that the compiler adds to a concatenating window aggregate. Frames below its limit can still take 2 GiB for one
 * vector, outside DuckDB's memory limit, so a statement that has the check must run on one thread.
 */
public final class WindowTextLimit {
    public static final String ERROR_SQL =
            "error('54000: a window aggregate collects over 1 MiB for each of many rows; add PARTITION BY, or use GROUP BY and a join')";

    private WindowTextLimit() {}

    public static boolean isCheckedIn(String sql) {
        return sql.contains(ERROR_SQL);
    }
}
