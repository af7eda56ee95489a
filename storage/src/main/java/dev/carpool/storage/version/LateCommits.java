package dev.carpool.storage.version;

import static dev.carpool.core.SqlText.quoteIdentifier;
import static dev.carpool.storage.version.VersionedTable.ADDED;
import static dev.carpool.storage.version.VersionedTable.REMOVED;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import dev.carpool.storage.value.RowParser;
import dev.carpool.storage.value.ValueParser;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the commits that an embedded site acknowledged after a table or column had been dropped in the cluster, if the
 * same migration adds that name again. Their writers meant the new table or column. Rows that do not fit it are
 * written to a file instead. All methods run in the migration's transaction.
 */
final class LateCommits {
    private static final Logger LOGGER = LoggerFactory.getLogger(LateCommits.class);
    private static final ColumnSchema ROW_ID = new ColumnSchema("$row_id", SqlType.BIGINT, false);

    private final DuckDBConnection connection;
    private final StoreOptions options;
    private final CatalogSnapshot catalog;
    private final LongBinaryOperator findVersionAt;
    private final List<CommitBatch.Producer> restorers = new ArrayList<>();

    /** {@code findVersionAt} is {@link CommitQueue#findVersionAt}. */
    LateCommits(
            DuckDBConnection connection,
            StoreOptions options,
            CatalogSnapshot catalog,
            LongBinaryOperator findVersionAt) {
        this.findVersionAt = findVersionAt;
        this.connection = connection;
        this.options = options;
        this.catalog = catalog;
    }

    /** Copies the late rows to temporary tables. Call it before the tables are altered. */
    void saveValues(List<TableSchema> oldTables, List<TableSchema> newTables) throws SQLException {
        for (TableSchema old : oldTables) {
            for (TableSchema table : newTables) {
                if (old.isSameTable(table)) {
                    saveColumns(old, table);
                } else if (old.declaredName().equals(table.declaredName())) {
                    saveTable(old, table);
                }
            }
        }
    }

    /** Call it after the tables are altered. */
    void restoreValues(CommitBatch batch) throws SQLException {
        for (CommitBatch.Producer restorer : restorers) {
            restorer.fillBatch(batch);
        }
    }

    private void saveTable(TableSchema old, TableSchema table) throws SQLException {
        VersionedTable source = new VersionedTable(old);
        String savedSql = saveRows("""
                SELECT %s, %s, 'upsert' AS "$operation" FROM %s WHERE %2$s > %5$d
                UNION ALL SELECT %1$s, %2$s, 'upsert' FROM %4$s WHERE %2$s > %5$d
                UNION ALL SELECT %1$s, %6$s, 'delete' FROM %4$s WHERE %2$s > %5$d""".formatted(
                        selectTexts(old),
                        ADDED,
                        source.getLiveSql(),
                        source.getHistorySql(),
                        findDropVersion(CatalogSnapshot.getDropKey(table), table.addedVersion()),
                        REMOVED));
        restorers.add(batch -> restoreTable(savedSql, old, table, batch));
    }

    private void restoreTable(String savedSql, TableSchema old, TableSchema table, CommitBatch batch)
            throws SQLException {
        RowParser parser = new RowParser(table, options.siteId());
        List<Integer> omittedIndexes = IntStream.range(0, table.columns().size())
                .filter(index -> old.findDeclaredColumn(
                                table.columns().get(index).declaredName())
                        .isEmpty())
                .boxed()
                .toList();
        String textsSql = VersionedTable.joinSql(
                table.columns(),
                column -> old.findDeclaredColumn(column.declaredName()).isPresent()
                        ? quoteIdentifier(column.declaredName())
                        : "NULL");
        boolean isComplete = true;
        try (Statement statement = connection.createStatement();
                ResultSet rows =
                        statement.executeQuery("SELECT %s, \"$operation\" = 'delete', %s FROM %s ORDER BY 1, 2 DESC"
                                .formatted(ADDED, textsSql, savedSql))) {
            while (rows.next()) {
                List<@Nullable String> values;
                try {
                    values = parser.parseRow(Database.getTexts(rows, 3), omittedIndexes);
                } catch (CarpoolException _) {
                    isComplete = false;
                    continue;
                }
                Change.Operation operation = rows.getBoolean(2) ? Change.Operation.DELETE : Change.Operation.UPSERT;
                batch.addChange(rows.getLong(1), new Change(table.name(), operation, values));
            }
        }
        releaseRows(savedSql, table, isComplete);
    }

    private void saveColumns(TableSchema old, TableSchema table) throws SQLException {
        VersionedTable source = new VersionedTable(old);
        VersionedTable target = new VersionedTable(table);
        for (ColumnSchema column : table.columns()) {
            ColumnSchema dropped = old.findDeclaredColumn(column.declaredName()).orElse(null);
            if (dropped == null || dropped.isSameColumn(column)) {
                continue;
            }
            for (Function<VersionedTable, String> getTableSql : List.<Function<VersionedTable, String>>of(
                    VersionedTable::getLiveSql, VersionedTable::getHistorySql)) {
                // Altering a table keeps its row ids.
                String savedSql = saveRows("SELECT %s, %s, rowid AS \"$row_id\" FROM %s WHERE %2$s > %d"
                        .formatted(
                                selectTexts(old),
                                ADDED,
                                getTableSql.apply(source),
                                findDropVersion(CatalogSnapshot.getDropKey(table, column), column.addedVersion())));
                restorers.add(_ -> restoreColumn(savedSql, table, getTableSql.apply(target), dropped, column));
            }
        }
    }

    /** A NULL counts as omitted, and gets the default of {@code column}, only if {@code dropped} had no default. */
    private void restoreColumn(
            String savedSql, TableSchema table, String tableSql, ColumnSchema dropped, ColumnSchema column)
            throws SQLException {
        StagingTable staging = new StagingTable(connection, List.of(column, ROW_ID));
        boolean isComplete = true;
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT %s, \"$row_id\" FROM %s WHERE %1$s IS NOT NULL OR %3$b"
                        .formatted(
                                quoteIdentifier(column.declaredName()),
                                savedSql,
                                dropped.defaultValue() != null
                                        && dropped.defaultValue().text() != null))) {
            while (rows.next()) {
                String text = rows.getString(1);
                if (text == null && !column.isNullable()) {
                    isComplete = false;
                    continue;
                }
                try {
                    staging.append(
                            Collections.singletonList(text == null ? null : ValueParser.parse(text, column.type())),
                            rows.getLong(2));
                } catch (CarpoolException _) {
                    isComplete = false;
                }
            }
        }
        Database.execute(
                connection,
                "UPDATE %s t SET %s FROM %s s WHERE t.rowid = s.\"$row_id\""
                        .formatted(
                                tableSql,
                                ZeroSigns.getAssignmentSql(column, "s." + quoteIdentifier(column.name())),
                                staging.finish()));
        staging.drop();
        releaseRows(savedSql, table, isComplete);
    }

    /** Returns a version between the drop of a name and its addition in {@code addedVersion}, if the catalog has its time. */
    private long findDropVersion(String dropKey, long addedVersion) {
        Map<Long, Long> times = catalog.changeTimesMicros();
        long catalogVersion = catalog.dropVersions()
                .getOrDefault(dropKey, times.containsKey(addedVersion - 1) ? addedVersion - 1 : addedVersion);
        Long micros = times.get(catalogVersion);
        return micros == null ? Long.MAX_VALUE : findVersionAt.applyAsLong(catalogVersion, micros);
    }

    private String saveRows(String selectSql) throws SQLException {
        String tableSql = "temp.late_rows_" + restorers.size();
        Database.execute(connection, "CREATE TEMP TABLE %s AS %s".formatted(tableSql, selectSql));
        return tableSql;
    }

    private void releaseRows(String savedSql, TableSchema table, boolean isComplete) throws SQLException {
        if (!isComplete) {
            Path file = options.getUnconvertedDirectory()
                    .resolve("%s.%d.%s.csv"
                            .formatted(
                                    table.declaredName().replaceAll("\\W", "_"),
                                    catalog.version(),
                                    savedSql.replaceAll("\\D", "")));
            try {
                DurableFiles.createDirectories(options.getUnconvertedDirectory());
                Database.execute(
                        connection,
                        "COPY (FROM %s ORDER BY %s) TO %s"
                                .formatted(savedSql, ADDED, SqlText.quoteLiteral(file.toString())));
                try (FileChannel channel = FileChannel.open(file)) {
                    channel.force(true);
                }
                DurableFiles.syncParentDirectory(file);
            } catch (IOException e) {
                throw DurableFiles.translate(e, file);
            }
            LOGGER.error(
                    "Some commits to table {} do not fit its new columns; their rows are in {}",
                    table.declaredName(),
                    file);
        }
        Database.execute(connection, "DROP TABLE " + savedSql);
    }

    private static String selectTexts(TableSchema table) {
        return VersionedTable.joinSql(
                table.columns(),
                column -> "CAST(%s AS VARCHAR) AS %s"
                        .formatted(ZeroSigns.getValueSql("", column), quoteIdentifier(column.declaredName())));
    }
}
