package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.TableWriter.VersionedChange;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** Completes the upserts of a batch that have {@link Change.Unchanged} columns, with one join for the whole batch. */
final class UnchangedValues {
    private static final ColumnSchema KEY_INDEX = new ColumnSchema("$key_index", SqlType.INTEGER, false);

    private UnchangedValues() {}

    static List<VersionedChange> fill(DuckDBConnection connection, VersionedTable table, List<VersionedChange> changes)
            throws SQLException {
        TableSchema schema = table.getSchema();
        List<List<@Nullable String>> previousKeys = changes.stream()
                .flatMap(entry -> Stream.ofNullable(entry.change().unchanged()))
                .map(unchanged -> Change.getKey(schema, unchanged.previousRow()))
                .distinct()
                .toList();
        if (previousKeys.isEmpty()) {
            return changes;
        }
        Map<List<@Nullable String>, List<@Nullable String>> rowsByKey = readLiveRows(connection, table, previousKeys);
        List<VersionedChange> filled = new ArrayList<>(changes.size());
        for (VersionedChange entry : changes) {
            Change change = entry.change();
            List<@Nullable String> values = new ArrayList<>(change.values());
            Change.Unchanged unchanged = change.unchanged();
            if (unchanged != null) {
                List<@Nullable String> key = Change.getKey(schema, unchanged.previousRow());
                List<@Nullable String> previousRow = rowsByKey.get(key);
                if (previousRow == null) {
                    throw new CarpoolException(
                            ErrorCode.DATA_CORRUPTED, "Table \"%s\" lacks an updated row".formatted(schema.name()));
                }
                unchanged.columnIndexes().forEach(index -> values.set(index, previousRow.get(index)));
            }
            if (change.operation() == Change.Operation.UPSERT) {
                rowsByKey.put(Change.getKey(schema, values), values);
            }
            filled.add(new VersionedChange(entry.version(), new Change(change.table(), change.operation(), values)));
        }
        return filled;
    }

    private static Map<List<@Nullable String>, List<@Nullable String>> readLiveRows(
            DuckDBConnection connection, VersionedTable table, List<List<@Nullable String>> keys) throws SQLException {
        StagingTable staging = new StagingTable(
                connection,
                Stream.concat(table.getKeyColumns().stream(), Stream.of(KEY_INDEX))
                        .toList());
        for (int index = 0; index < keys.size(); index++) {
            staging.append(keys.get(index), index);
        }
        List<ColumnSchema> columns = table.getSchema().columns();
        String sql = "SELECT s.%s, %s FROM %s t JOIN %s s ON %s"
                .formatted(
                        SqlText.quoteIdentifier(KEY_INDEX.name()),
                        VersionedTable.joinSql(
                                columns, column -> "CAST(" + ZeroSigns.getValueSql("t.", column) + " AS VARCHAR)"),
                        table.getLiveSql(),
                        staging.finish(),
                        table.getKeyJoinSql("t", "s"));
        Map<List<@Nullable String>, List<@Nullable String>> rowsByKey = new HashMap<>();
        // A row of an earlier release has its long values in the table. Only one such row is on the heap at a time.
        Database.query(
                        connection,
                        sql,
                        row -> Map.entry(
                                keys.get(row.getInt(1)), table.storeLargeValues(columns, Database.getTexts(row, 2))))
                .forEach(entry -> rowsByKey.put(entry.getKey(), entry.getValue()));
        staging.drop();
        return rowsByKey;
    }
}
