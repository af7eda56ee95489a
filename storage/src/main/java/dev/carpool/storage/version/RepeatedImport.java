package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.ImportSummary;
import dev.carpool.storage.Database;
import java.sql.SQLException;
import org.duckdb.DuckDBConnection;

/** Loads the files of an import again, for a newer catalog. It fails if the files no longer have that import's rows. */
final class RepeatedImport implements TableLoader {
    private final TableLoader loader;
    private final ImportSummary first;
    private boolean hasOtherFiles;

    RepeatedImport(TableLoader loader, ImportSummary first) {
        this.loader = loader;
        this.first = first;
    }

    /** Returns whether the load failed because the files were changed or removed, and not because of their values. */
    boolean hasOtherFiles() {
        return hasOtherFiles;
    }

    @Override
    public void checkInputs() {
        hasOtherFiles = true;
        loader.checkInputs();
        hasOtherFiles = false;
    }

    @Override
    public void load(DuckDBConnection connection, VersionedTable table) throws SQLException {
        loader.load(connection, table);
        ImportSummary.Table expected = first.tables().get(ImportSummary.createKey(table.getSchema()));
        long rowCount = Database.query(connection, "SELECT count(*) FROM " + table.getLiveSql(), row -> row.getLong(1))
                .getFirst();
        if (expected != null && rowCount < expected.rowCount()) {
            hasOtherFiles = true;
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR,
                    "Table %s has row_count=%d, expected %d"
                            .formatted(table.getSchema().declaredName(), rowCount, expected.rowCount()));
        }
    }
}
