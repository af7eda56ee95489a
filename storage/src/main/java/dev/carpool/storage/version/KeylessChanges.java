package dev.carpool.storage.version;

import static dev.carpool.core.SqlText.quoteIdentifier;
import static dev.carpool.storage.version.VersionedTable.ADDED;
import static dev.carpool.storage.version.VersionedTable.REMOVED;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.TableWriter.VersionedChange;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** Applies inserts and deletes to a table without a primary key, which is a multiset of rows. */
final class KeylessChanges {
    private KeylessChanges() {}

    static void apply(DuckDBConnection connection, VersionedTable table, List<VersionedChange> changes)
            throws SQLException {
        StagingTable staging = new StagingTable(
                connection,
                Stream.concat(
                                table.getSchema().columns().stream(),
                                Stream.of(StoreReader.VERSION_COLUMN, VersionedTable.REMOVED_COLUMN)
                                        .map(name -> new ColumnSchema(name, SqlType.BIGINT, false)))
                        .toList());
        long storedDeleteCount = stageImages(staging, changes);
        String stagedSql = staging.finish();
        if (storedDeleteCount > 0) {
            deleteStoredRows(connection, table, stagedSql, storedDeleteCount);
        }
        RowInserts.insertRows(
                connection,
                table.getHistorySql(),
                "SELECT %s, %s, %s FROM %s WHERE %2$s > 0 AND %3$s > %2$s"
                        .formatted(table.getInsertedSql(), ADDED, REMOVED, stagedSql));
        RowInserts.insertRows(
                connection,
                table.getLiveSql(),
                "SELECT %s, %s FROM %s WHERE %s = 0".formatted(table.getInsertedSql(), ADDED, stagedSql, REMOVED));
        staging.drop();
    }

    /**
     * Stages each row with the versions that add and remove it; a version is 0 if that change is not in the batch.
     * Returns the number of deletes whose row is in the live table.
     */
    private static long stageImages(StagingTable staging, List<VersionedChange> changes) throws SQLException {
        Map<List<@Nullable String>, Deque<Long>> laterDeleteVersions = new HashMap<>();
        long[] removedVersions = new long[changes.size()];
        for (int index = changes.size() - 1; index >= 0; index--) {
            Change change = changes.get(index).change();
            Deque<Long> versions = laterDeleteVersions.get(change.values());
            if (change.operation() == Change.Operation.DELETE) {
                laterDeleteVersions
                        .computeIfAbsent(change.values(), _ -> new ArrayDeque<>())
                        .push(changes.get(index).version());
            } else if (versions != null && !versions.isEmpty()) {
                removedVersions[index] = versions.pop();
            }
        }
        for (int index = 0; index < changes.size(); index++) {
            VersionedChange entry = changes.get(index);
            if (entry.change().operation() != Change.Operation.DELETE) {
                staging.append(entry.change().values(), entry.version(), removedVersions[index]);
            }
        }
        long storedDeleteCount = 0;
        for (var entry : laterDeleteVersions.entrySet()) {
            for (long version : entry.getValue()) {
                staging.append(entry.getKey(), 0, version);
                storedDeleteCount++;
            }
        }
        return storedDeleteCount;
    }

    /** The n-th delete of a row removes the n-th of its copies. */
    private static void deleteStoredRows(
            DuckDBConnection connection, VersionedTable table, String stagedSql, long expectedCount)
            throws SQLException {
        List<ColumnSchema> columns = table.getSchema().columns();
        String identitySql = VersionedTable.joinSql(
                columns,
                column -> table.getIdentitySql(column, "s." + quoteIdentifier(column.name())) + " AS "
                        + quoteIdentifier(column.name()));
        String matchSql = columns.stream()
                .map(column -> "%s %s d.%s"
                        .formatted(
                                table.getIdentitySql(column, ZeroSigns.getValueSql("t.", column)),
                                column.isNullable() ? "IS NOT DISTINCT FROM" : "=",
                                quoteIdentifier(column.name())))
                .collect(Collectors.joining(" AND "));
        Database.execute(connection, """
                CREATE TEMP TABLE deleted_groups AS
                SELECT *, row_number() OVER () AS "$group"
                FROM (SELECT %s, list(%s) AS "$versions" FROM %s s WHERE %s = 0 GROUP BY ALL)""".formatted(identitySql, REMOVED, stagedSql, ADDED));
        // No list may pass through the join, which would copy it for each stored copy of its row.
        Database.execute(connection, """
                CREATE TEMP TABLE removals AS
                SELECT row_id, version
                FROM (SELECT t.rowid AS row_id, "$group", row_number() OVER (PARTITION BY "$group") AS copy_number
                      FROM %s t JOIN temp.deleted_groups d ON %s)
                JOIN (SELECT "$group", unnest("$versions") AS version, unnest(range(1, len("$versions") + 1)) AS copy_number
                      FROM temp.deleted_groups) USING ("$group", copy_number);
                DROP TABLE temp.deleted_groups""".formatted(table.getLiveSql(), matchSql));
        long actualCount = Database.query(connection, "SELECT count(*) FROM temp.removals", row -> row.getLong(1))
                .getFirst();
        if (actualCount != expectedCount) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "Table \"%s\" has %d of %d deleted rows"
                            .formatted(table.getSchema().name(), actualCount, expectedCount));
        }
        RowInserts.insertRows(
                connection,
                table.getHistorySql(),
                "SELECT t.*, r.version AS %s FROM %s t JOIN temp.removals r ON t.rowid = r.row_id WHERE t.%s < r.version"
                        .formatted(REMOVED, table.getLiveSql(), ADDED));
        Database.execute(
                connection,
                "DELETE FROM %s t USING temp.removals r WHERE t.rowid = r.row_id; DROP TABLE temp.removals"
                        .formatted(table.getLiveSql()));
    }
}
