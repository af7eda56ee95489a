package dev.carpool.storage.version;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import java.sql.SQLException;
import java.util.List;
import org.duckdb.DuckDBConnection;

/** Supplies the initial rows of a site's tables. All calls of one load run in one transaction. */
public interface TableLoader {
    /** Leaves every table empty. */
    TableLoader EMPTY = (connection, table) -> {};

    /** Runs before the first table is loaded, also at a site without tables. */
    default void checkInputs() {}

    /** Runs before {@code tables} are loaded, and throws if the loader must not leave one of them empty. */
    default void checkTables(List<TableSchema> tables) {}

    /** Like {@link #load}, for a table that a schema change adds. It throws if the input has one of {@code laterColumns}. */
    default void loadAddedTable(DuckDBConnection connection, VersionedTable table, List<ColumnSchema> laterColumns)
            throws SQLException {}

    /** Fills an empty table with {@link VersionedTable#insertInitialRows}, or leaves it empty. */
    void load(DuckDBConnection connection, VersionedTable table) throws SQLException;
}
