package dev.carpool.storage.version;

import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Runs the statements that add a query's rows to a table, in transactions that may run several for one table.
 *
 * <p>An INSERT of no rows gives the transaction an empty row group. If another INSERT adds a whole row group, DuckDB commits
 * both, and its parallel scans end at the empty one. So no INSERT runs unless its query has a row.
 */
public final class RowInserts {
    private RowInserts() {}

    /** Matches columns by name. {@code selectSql} runs twice, the first time until its first row. */
    public static void insertRows(Connection connection, String tableSql, String selectSql) throws SQLException {
        insertRows(connection, tableSql, selectSql, "");
    }

    /** {@code orderBySql} is empty, or a clause that follows {@code selectSql}. */
    static void insertRows(Connection connection, String tableSql, String selectSql, String orderBySql)
            throws SQLException {
        if (!Database.query(connection, "SELECT 1 FROM (%s) LIMIT 1".formatted(selectSql), _ -> true)
                .isEmpty()) {
            insertNonEmptyRows(connection, tableSql, selectSql + " " + orderBySql);
        }
    }

    /** Matches columns by name. The caller must know that {@code selectSql} has a row. */
    public static void insertNonEmptyRows(Connection connection, String tableSql, String selectSql)
            throws SQLException {
        Database.execute(connection, "INSERT INTO %s BY NAME %s".formatted(tableSql, selectSql));
    }
}
