package dev.carpool.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryTableTest {
    private static final List<ColumnSchema> COLUMNS =
            List.of(new ColumnSchema("span", SqlType.of(SqlType.Kind.INTERVAL), true));

    private final Database database = Database.openInMemory();
    private final HistorySchema schema = new HistorySchema(database);
    private final HistoryTable table = database.call(connection -> schema.createTable(connection, COLUMNS));

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @Test
    void countsDuplicateRowsAndNulls() {
        applyRows("(1, 3, NULL), (2, -1, NULL), (3, -2, NULL), (4, 1, NULL)", 0);

        assertThat(IntStream.rangeClosed(0, 4)
                        .map(version -> readValues(version).size()))
                .containsExactly(0, 3, 2, 0, 1);
    }

    @Test
    void logPutsAnUpdatedRowAfterItsOldValues() {
        ColumnSchema id = new ColumnSchema("id", SqlType.INTEGER, false);
        ColumnSchema amount = new ColumnSchema("amount", SqlType.INTEGER, false);
        List<byte[]> chunks = new ArrayList<>();

        HistoryTable.exportLog(
                database,
                """
                (FROM (VALUES (1, -1, 1, 30), (1, -1, 2, 10), (1, 1, 1, 31), (1, 1, 2, 11))
                v("$version", "$weight", id, amount))""",
                new TableSchema("t", List.of(id, amount), List.of("id"), null),
                List.of(amount, id),
                chunks::add);

        assertThat(((ColumnVector.Longs)
                                ChunkCodec.decode(chunks.getFirst()).columns().get(2))
                        .getValues())
                .containsExactly(30, 31, 10, 11);
    }

    @Test
    void skipsVersionsThatAreAppliedAlready() {
        applyRows("(1, 1, '1 day')", 0);
        applyRows("(1, 1, '1 day'), (2, 1, '2 days')", 1);

        assertThat(readValues(2)).containsExactlyInAnyOrder("1 day", "2 days");
    }

    @Test
    void keepsAChangeBetweenEqualValuesWithDifferentText() {
        applyRows("(1, 1, '1 day'), (2, -1, '1 day'), (2, 1, '24 hours')", 0);

        assertThat(readValues(1)).containsExactly("1 day");
        assertThat(readValues(2)).containsExactly("24:00:00");
    }

    @Test
    void removesTheIdenticalOneOfTwoEqualRows() {
        applyRows("(1, 1, '1 day'), (2, 1, '24 hours'), (3, -1, '24 hours')", 0);

        assertThat(readValues(3)).containsExactly("1 day");
    }

    @ParameterizedTest
    @CsvSource({"0, -0, -0, 0.0", "-0, 0, 0, -0.0", "0, 1, -0, 1.0"})
    void removesTheIdenticalZeroOrElseAnEqualOne(String first, String second, String removed, String expected) {
        List<ColumnSchema> columns = List.of(new ColumnSchema("value", SqlType.DOUBLE, true));
        HistoryTable replica = database.call(connection -> schema.createTable(connection, columns));
        String signedSql = """
                (SELECT "$version", "$weight", CAST(value AS DOUBLE) AS value
                FROM (VALUES (1, 1, '%s'), (2, 1, '%s'), (3, -1, '%s')) v("$version", "$weight", value))""".formatted(first, second, removed);
        List<byte[]> chunks = HistoryTable.exportNetChanges(database, signedSql, columns, Compression.FAST);

        database.runInTransaction(connection -> replica.applyChanges(connection, chunks, 0));

        assertThat(database.query("FROM " + replica.getSnapshotSql(3), row -> row.getString(1)))
                .containsExactly(expected);
    }

    @ParameterizedTest
    @CsvSource({"1.234567", "0"})
    void keepsRunsOfNegativeZeroAcrossACheckpoint(String otherValue, @TempDir Path directory) {
        List<ColumnSchema> columns = List.of(new ColumnSchema("value", SqlType.DOUBLE, true));
        String signedSql = """
                (SELECT 1 AS "$version", 500 AS "$weight", CAST(unnest(['0', '-0', '%s']) AS DOUBLE) AS value)""".formatted(otherValue);
        try (Database stored = Database.open(new Database.Options(directory.resolve("replica.duckdb"), 1, 256, null))) {
            HistoryTable replica =
                    stored.call(connection -> new HistorySchema(stored).createTable(connection, columns));
            List<byte[]> chunks = HistoryTable.exportNetChanges(stored, signedSql, columns, Compression.FAST);
            stored.runInTransaction(connection -> replica.applyChanges(connection, chunks, 0));
            stored.execute("CHECKPOINT");

            assertThat(stored.query(
                            "SELECT count_if(signbit(value)) FROM " + replica.getSnapshotSql(1), row -> row.getInt(1)))
                    .containsExactly(500);
        }
    }

    @ParameterizedTest
    @CsvSource({"INTEGER, 0, 1", "DOUBLE, 0, -0", "INTERVAL, 1 month, 30 days", "TEXT, '', a"})
    void checksumTellsRowsApart(SqlType.Kind kind, String first, String second) {
        List<ColumnSchema> columns = List.of(new ColumnSchema("value", SqlType.of(kind), true));
        HistoryTable replica = database.call(connection -> schema.createTable(connection, columns));
        String signedSql = """
                (SELECT "$version", "$weight", CAST(value AS %s) AS value
                FROM (VALUES (1, 1, '%s'), (2, 1, '%s'), (3, -1, '%2$s')) v("$version", "$weight", value))""".formatted(SqlType.of(kind).getDuckDbType(), first, second);
        List<byte[]> chunks = HistoryTable.exportNetChanges(database, signedSql, columns, Compression.FAST);
        database.runInTransaction(connection -> replica.applyChanges(connection, chunks, 0));

        assertThat(IntStream.rangeClosed(0, 3)
                        .mapToObj(version -> replica.computeChecksum(database, List.of("value"), version)))
                .doesNotHaveDuplicates();
    }

    @Test
    void pruningKeepsTheRetainedVersions() {
        applyRows("(1, 1, '1 day'), (1, 1, '2 days'), (2, -1, '1 day'), (3, -1, '2 days')", 0);

        table.pruneHistory(database, 2);

        assertThat(readValues(1)).containsExactly("2 days");
        assertThat(readValues(2)).containsExactly("2 days");
    }

    @Test
    void refusesToRemoveAMissingRow() {
        assertThatThrownBy(() -> applyRows("(1, 1, '2 days'), (2, -1, '1 day')", 0))
                .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPTED);
        assertThat(readValues(1)).isEmpty();
    }

    /** Each row has a version, a weight and a value. */
    private void applyRows(String rowsSql, long afterVersion) {
        String signedSql =
                "(SELECT #1 AS \"$version\", #2 AS \"$weight\", CAST(#3 AS INTERVAL) AS span FROM (VALUES %s))"
                        .formatted(rowsSql);
        List<byte[]> chunks = HistoryTable.exportNetChanges(database, signedSql, COLUMNS, Compression.COMPACT);
        database.runInTransaction(connection -> table.applyChanges(connection, chunks, afterVersion));
    }

    private List<String> readValues(long version) {
        return database.query(
                "SELECT CAST(span AS VARCHAR) FROM " + table.getSnapshotSql(version), row -> row.getString(1));
    }
}
