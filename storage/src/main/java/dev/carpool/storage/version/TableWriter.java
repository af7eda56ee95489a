package dev.carpool.storage.version;

import static dev.carpool.core.SqlText.quoteIdentifier;
import static dev.carpool.storage.version.VersionedTable.ADDED;
import static dev.carpool.storage.version.VersionedTable.REMOVED;

import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.Database;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** Applies batches of changes to one table, with a fixed number of statements for each batch. It is not thread-safe. */
final class TableWriter {
    private static final String SEQUENCE = quoteIdentifier("$sequence");
    private static final String IS_DELETE = quoteIdentifier("$is_delete");
    private static final String IS_FIRST = quoteIdentifier("$is_first");

    private final VersionedTable table;
    private final List<ColumnSchema> stagedColumns;
    private final @Nullable ColumnSchema leadingKey;

    /** An upper bound of the leading key in the live table. Rows above it are new, and need no lookup. */
    private @Nullable Long maxLeadingKey;

    /** A change and the version of its commit. */
    record VersionedChange(long version, Change change) {}

    TableWriter(VersionedTable table) {
        this.table = table;
        this.leadingKey = table.findLeadingKey().orElse(null);
        this.stagedColumns = Stream.concat(
                        table.getSchema().columns().stream(),
                        Stream.of(StoreReader.VERSION_COLUMN, "$sequence", "$is_delete")
                                .map(name -> new ColumnSchema(name, SqlType.BIGINT, false)))
                .toList();
    }

    /** Forgets what it knows about the table's rows, after they were replaced or a transaction failed. */
    void reset() {
        maxLeadingKey = null;
    }

    void apply(DuckDBConnection connection, List<VersionedChange> changes) throws SQLException {
        int start = 0;
        for (int index = 0; index < changes.size(); index++) {
            Change change = changes.get(index).change();
            if (change.operation() == Change.Operation.TRUNCATE
                    || change.operation() == Change.Operation.DELETE_WHERE) {
                applyRowChanges(connection, changes.subList(start, index));
                String conditionSql = change.values().isEmpty()
                        ? "true"
                        : Objects.requireNonNull(change.values().getFirst());
                deleteRows(connection, conditionSql, changes.get(index).version());
                start = index + 1;
            }
        }
        applyRowChanges(connection, changes.subList(start, changes.size()));
    }

    private void deleteRows(DuckDBConnection connection, String conditionSql, long version) throws SQLException {
        RowInserts.insertRows(
                connection,
                table.getHistorySql(),
                "SELECT *, %d AS %s FROM %s WHERE %s < %1$d AND (%s)"
                        .formatted(version, REMOVED, table.getLiveSql(), ADDED, conditionSql));
        Database.execute(connection, "DELETE FROM %s WHERE %s".formatted(table.getLiveSql(), conditionSql));
    }

    private void applyRowChanges(DuckDBConnection connection, List<VersionedChange> changes) throws SQLException {
        if (changes.isEmpty()) {
            return;
        }
        List<VersionedChange> storedChanges =
                changes.stream().map(this::storeLargeValues).toList();
        if (table.getKeyColumns().isEmpty()) {
            KeylessChanges.apply(connection, table, storedChanges);
            return;
        }
        List<VersionedChange> completeChanges = UnchangedValues.fill(connection, table, storedChanges);
        StagingTable staging = new StagingTable(connection, stagedColumns);
        long sequence = 0;
        for (VersionedChange entry : completeChanges) {
            boolean isDelete = entry.change().operation() == Change.Operation.DELETE;
            staging.append(entry.change().values(), entry.version(), sequence++, isDelete ? 1 : 0);
        }
        mergeByKey(connection, staging.finish(), findLookupFilter(connection, changes));
        staging.drop();
    }

    private VersionedChange storeLargeValues(VersionedChange entry) {
        Change change = entry.change();
        return new VersionedChange(
                entry.version(),
                new Change(
                        change.table(),
                        change.operation(),
                        table.storeLargeValues(table.getSchema().columns(), change.values()),
                        change.unchanged()));
    }

    /** Each change ends the previous image of its key. An image that ends in its own version was never visible. */
    private void mergeByKey(DuckDBConnection connection, String stagedSql, Optional<String> lookupFilter)
            throws SQLException {
        String partition = VersionedTable.joinSql(
                table.getKeyColumns(), key -> key.type().toSortKeySql(VersionedTable.getKeySql("s", key)));
        Database.execute(connection, """
                CREATE TEMP TABLE images AS
                SELECT *, lead(%s) OVER by_key AS %s, row_number() OVER by_key = 1 AS %s FROM %s s
                WINDOW by_key AS (PARTITION BY %s ORDER BY %s)""".formatted(ADDED, REMOVED, IS_FIRST, stagedSql, partition, SEQUENCE));
        if (lookupFilter.isPresent()) {
            String match = "s." + IS_FIRST + " AND " + lookupFilter.get() + " AND " + table.getKeyJoinSql("t", "s");
            RowInserts.insertRows(
                    connection,
                    table.getHistorySql(),
                    "SELECT t.*, s.%s AS %s FROM %s t, temp.images s WHERE %s AND t.%1$s < s.%1$s"
                            .formatted(ADDED, REMOVED, table.getLiveSql(), match));
            Database.execute(
                    connection, "DELETE FROM %s t USING temp.images s WHERE %s".formatted(table.getLiveSql(), match));
        }
        String columns = table.getInsertedSql() + ", " + ADDED;
        RowInserts.insertRows(
                connection,
                table.getHistorySql(),
                "SELECT %s, %s FROM temp.images WHERE %s = 0 AND %2$s > %s"
                        .formatted(columns, REMOVED, IS_DELETE, ADDED));
        RowInserts.insertRows(
                connection,
                table.getLiveSql(),
                "SELECT %s FROM temp.images WHERE %s = 0 AND %s IS NULL".formatted(columns, IS_DELETE, REMOVED),
                "ORDER BY " + SEQUENCE);
        Database.execute(connection, "DROP TABLE temp.images");
    }

    /**
     * Returns a condition on the live table that holds for every row that the changes can replace, and that zone maps
     * can prune with. It is empty if every key is new.
     */
    private Optional<String> findLookupFilter(DuckDBConnection connection, List<VersionedChange> changes)
            throws SQLException {
        if (leadingKey == null) {
            return Optional.of("true");
        }
        boolean isDate = leadingKey.type().equals(SqlType.DATE);
        String keySql = "t." + quoteIdentifier(leadingKey.name());
        int columnIndex = table.getSchema().columns().indexOf(leadingKey);
        TreeMap<Long, String> keys = new TreeMap<>();
        for (VersionedChange entry : changes) {
            String text = Objects.requireNonNull(entry.change().values().get(columnIndex));
            keys.putIfAbsent(isDate ? LocalDate.parse(text).toEpochDay() : Long.parseLong(text), text);
        }
        if (maxLeadingKey == null) {
            // Zone maps prune the smaller keys. Without a greater one, the batch's first key is an upper bound too.
            maxLeadingKey = Database.query(
                            connection,
                            "SELECT coalesce(%s, %d) FROM %s t WHERE %s >= %s"
                                    .formatted(
                                            DateRanges.toNumberSql("max(" + keySql + ")", leadingKey.type()),
                                            keys.firstKey(),
                                            table.getLiveSql(),
                                            keySql,
                                            SqlText.quoteLiteral(
                                                    keys.firstEntry().getValue())),
                            row -> row.getLong(1))
                    .getFirst();
        }
        NavigableMap<Long, String> existingKeys = keys.headMap(maxLeadingKey, true);
        maxLeadingKey = Math.max(maxLeadingKey, keys.lastKey());
        if (existingKeys.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of("%s BETWEEN %s AND %s"
                .formatted(
                        keySql,
                        SqlText.quoteLiteral(existingKeys.firstEntry().getValue()),
                        SqlText.quoteLiteral(existingKeys.lastEntry().getValue())));
    }
}
