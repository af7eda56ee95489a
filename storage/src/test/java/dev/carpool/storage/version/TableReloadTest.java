package dev.carpool.storage.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.TableWriter.VersionedChange;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that insert more than one of DuckDB's row groups into a table, and also have nothing to insert into it. */
class TableReloadTest {
    private static final int ROW_COUNT = 130_000;

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"id int PRIMARY KEY", "id int"})
    void differenceHasTheRowsThatEachTruncationRemoved(String idColumnSql) {
        VersionedTable table = createTable(idColumnSql);
        TableWriter writer = new TableWriter(table);
        try (Database database = openDatabase(table)) {
            for (int version = 2; version <= 4; version++) {
                List<VersionedChange> changes = Stream.concat(
                                Stream.of(new VersionedChange(
                                        version, new Change("t", Change.Operation.TRUNCATE, List.of()))),
                                createInserts(version).stream())
                        .toList();
                database.runInTransaction(connection -> writer.apply(connection, changes));
            }

            assertThat(database.query(
                            "SELECT amount || '|' || sum(\"$weight\") FROM %s GROUP BY amount"
                                    .formatted(table.getDifferenceSql(3, 4)),
                            row -> row.getString(1)))
                    .containsExactlyInAnyOrder("3|-" + ROW_COUNT, "4|" + ROW_COUNT);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"id int PRIMARY KEY", "id int"})
    void snapshotHasTheRowsThatFollowABatchWithoutNewRows(String idColumnSql) {
        VersionedTable table = createTable(idColumnSql);
        TableWriter writer = new TableWriter(table);
        List<String> row = List.of("-1", "0", "7");
        try (Database database = openDatabase(table)) {
            database.runInTransaction(connection -> writer.apply(
                    connection, List.of(new VersionedChange(2, new Change("t", Change.Operation.UPSERT, row)))));

            database.runInTransaction(connection -> {
                writer.apply(
                        connection, List.of(new VersionedChange(3, new Change("t", Change.Operation.DELETE, row))));
                writer.apply(connection, createInserts(4));
            });

            assertThat(database.queryLong("SELECT count(id) FROM " + table.getSnapshotSql(4)))
                    .isEqualTo(ROW_COUNT);
        }
    }

    private Database openDatabase(VersionedTable table) {
        Database database = Database.open(
                new Database.Options(directory.resolve("site.duckdb"), 2, 256, directory.resolve("spill")));
        database.execute("CREATE SCHEMA live; CREATE SCHEMA history");
        database.run(table::createEmpty);
        return database;
    }

    private static VersionedTable createTable(String idColumnSql) {
        TableSchema schema = SchemaParser.parse(
                        "CREATE TABLE t (%s, amount int, site_id int)".formatted(idColumnSql), Set.of(), Settings.EMPTY)
                .getTable("t");
        return new VersionedTable(schema);
    }

    private static List<VersionedChange> createInserts(int version) {
        return IntStream.range(0, ROW_COUNT)
                .mapToObj(id -> new VersionedChange(
                        version, new Change("t", Change.Operation.UPSERT, List.of("" + id, "" + version, "7"))))
                .toList();
    }
}
