package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.duckdb.DuckDBConnection;

/** Loads the files of an import again, for a newer catalog. It fails if the files no longer have that import's rows. */
final class RepeatedImport implements TableLoader {
    private final TableLoader loader;
    private final Map<TableSchema, Long> firstRowCounts = new HashMap<>();
    private boolean hasOtherFiles;

    RepeatedImport(TableLoader loader, Database database, Collection<VersionedTable> firstTables) {
        this.loader = loader;
        firstTables.forEach(table -> firstRowCounts.put(table.getSchema(), database.queryLong(getCountSql(table))));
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
        long expectedCount = firstRowCounts.entrySet().stream()
                .filter(entry -> entry.getKey().isSameTable(table.getSchema()))
                .mapToLong(Map.Entry::getValue)
                .sum();
        long rowCount = Database.query(connection, getCountSql(table), row -> row.getLong(1))
                .getFirst();
        if (rowCount < expectedCount) {
            hasOtherFiles = true;
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR,
                    "Table %s has row_count=%d, expected %d"
                            .formatted(table.getSchema().declaredName(), rowCount, expectedCount));
        }
    }

    private static String getCountSql(VersionedTable table) {
        return "SELECT count(*) FROM " + table.getLiveSql();
    }
}
