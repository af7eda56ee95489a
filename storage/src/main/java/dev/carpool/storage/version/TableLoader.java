package dev.carpool.storage.version;

import java.sql.SQLException;
import org.duckdb.DuckDBConnection;

/** Supplies the initial rows of a site's tables. All calls of one load run in one transaction. */
public interface TableLoader {
    /** Leaves every table empty. */
    TableLoader EMPTY = (connection, table) -> {};

    /** Runs before the first table is loaded, also at a site without tables. */
    default void checkInputs() {}

    /** Fills an empty table with {@link VersionedTable#insertInitialRows}, or leaves it empty. */
    void load(DuckDBConnection connection, VersionedTable table) throws SQLException;
}
