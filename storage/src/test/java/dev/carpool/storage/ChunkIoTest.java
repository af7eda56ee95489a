package dev.carpool.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.duckdb.DuckDBConnection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkIoTest {
    private final Database database = Database.openInMemory();
    private final Connection connection = database.openConnection();

    @AfterEach
    void closeDatabase() throws SQLException {
        connection.close();
        database.close();
    }

    @Test
    void scanOfTextNeedsNoMemoryOfTheDatabase() {
        ColumnBatch batch = new ColumnBatch(1, List.of(new ColumnVector.Texts(List.of("x".repeat(20_000_000)))));
        database.execute("SET memory_limit = '16MiB'");

        try (ChunkScan scan = ChunkScan.openDecoded(List.of(new Column("note", SqlType.TEXT)), List.of(batch))) {
            assertThat(database.queryLong("SELECT sum(length(note)) FROM " + scan.getRelationSql()))
                    .isEqualTo(20_000_000);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM %s",
                "FROM %s WHERE hash(note) & 1023 = 0",
                "FROM %s ORDER BY note DESC LIMIT 3000 OFFSET 5",
                "SELECT DISTINCT note FROM %s",
                "SELECT min(note), max(note), arg_min(note, hash(note)), max(note, 3), median(note), min([note]) FROM %s",
                "SELECT hash(note) & 255, list_sort(list(note)), count(DISTINCT note), first(note ORDER BY note) FROM %s GROUP BY 1",
                "SELECT md5(note), mode(note), any_value(note) FROM %s GROUP BY 1",
                "SELECT note, lag(note, 2500) OVER (ORDER BY note) FROM %s",
                "SELECT count(DISTINCT a), count(DISTINCT b) FROM (SELECT lag(note) OVER () a, first_value(note) OVER () b FROM %s)",
                "SELECT a.note, b.note FROM %1$s a FULL JOIN %1$s b ON a.note = b.note || '1'"
            })
    void operatorsKeepTheTextsOfEarlierOutputs(String template) {
        List<ColumnBatch> batches = IntStream.range(0, 10)
                .mapToObj(batch -> new ColumnBatch(
                        2000,
                        List.of(new ColumnVector.Texts(IntStream.range(2000 * batch, 2000 * batch + 2000)
                                .mapToObj(index -> "é".repeat((index + 9) % 19) + index)
                                .toList()))))
                .toList();
        String checksumSql = "SELECT CAST(sum(hash(t) >> 24) AS BIGINT) FROM (" + template + ") t";

        try (ChunkScan scan = ChunkScan.openDecoded(List.of(new Column("note", SqlType.TEXT)), batches)) {
            assertThat(database.queryLong(checksumSql.formatted(scan.getRelationSql())))
                    .isEqualTo(database.queryLong(checksumSql.formatted(
                            "(SELECT repeat('é', (i + 9) % 19) || i AS note FROM range(20000) r(i))")));
        }
    }

    @Test
    void scanOfLargeTextsStaysWithinTheMemoryLimit() {
        List<ChunkScan.LazyBatch> batches = IntStream.range(0, 200)
                .mapToObj(index -> new ChunkScan.LazyBatch(
                        List.of(),
                        1,
                        () -> new ColumnBatch(1, List.of(new ColumnVector.Texts(List.of("x".repeat(1_000_000)))))))
                .toList();
        database.execute("SET memory_limit = '64MiB'");

        try (ChunkScan scan = ChunkScan.openBatches(List.of(new Column("note", SqlType.TEXT)), batches)) {
            assertThat(database.queryLong("SELECT sum(length(note)) FROM " + scan.getRelationSql()))
                    .isEqualTo(200_000_000);
        }
    }

    @ParameterizedTest
    @EnumSource(Compression.class)
    void everyTypeSurvivesARoundTrip(Compression compression) throws SQLException {
        Map<SqlType, String> values = new LinkedHashMap<>();
        values.put(SqlType.BOOLEAN, "i % 3 = 0");
        values.put(SqlType.SMALLINT, "i % 65536 - 32768");
        values.put(SqlType.INTEGER, "-i * 7");
        values.put(SqlType.BIGINT, "hash(i)::HUGEINT - 9223372036854775808");
        values.put(SqlType.numeric(4, 2), "(i % 199 - 99) * 0.25");
        values.put(SqlType.numeric(9, 3), "i * -1.125");
        values.put(SqlType.numeric(18, 2), "i * 1000.01");
        values.put(SqlType.numeric(38, 2), "i * -0.01");
        values.put(SqlType.numeric(38, 4), "CASE i WHEN 3001 THEN -123456789012345678901234567.1234 ELSE i END");
        values.put(SqlType.numeric(0, SqlType.VARIABLE_SCALE), "i || '.50'");
        values.put(SqlType.of(Kind.REAL), "i / -3");
        values.put(SqlType.DOUBLE, "CASE i % 9 WHEN 0 THEN 'nan'::DOUBLE WHEN 1 THEN '-inf' ELSE i / 7 END");
        values.put(SqlType.TEXT, "repeat('é😀''' || chr(0), i % 5) || CASE WHEN i % 2 = 0 THEN i::TEXT ELSE '' END");
        values.put(SqlType.DATE, "CASE i WHEN 5 THEN 'infinity'::DATE ELSE DATE '1969-01-01' + i::INTEGER END");
        values.put(SqlType.of(Kind.TIME), "TIME '00:00:00' + to_microseconds(i * 1000001)");
        values.put(SqlType.TIMESTAMP, "make_timestamp(i * -1000000007)");
        values.put(
                SqlType.of(Kind.INTERVAL),
                "to_months(i::INTEGER - 9) + to_days(-i::INTEGER) + to_microseconds((i - 999) * 99999999999)");
        values.put(SqlType.of(Kind.UUID), "md5(i::TEXT)");
        List<SqlType> types = List.copyOf(values.keySet());
        database.execute(IntStream.range(0, types.size())
                .mapToObj(index -> "CASE WHEN i %% %d <> 2 THEN CAST(%s AS %s) END AS c%d"
                        .formatted(
                                index + 11,
                                values.get(types.get(index)),
                                types.get(index).getDuckDbType(),
                                index))
                .collect(Collectors.joining(", ", "CREATE TABLE original AS SELECT ", " FROM range(70000) r(i)")));
        database.execute("CREATE TABLE copy AS FROM original LIMIT 0");

        List<byte[]> chunks = new ArrayList<>();
        assertThat(ChunkIo.export(connection, "FROM original", types, compression, chunks::add))
                .isEqualTo(70_000);
        ChunkIo.load(connection, "copy", types, chunks);

        assertThat(database.queryLong("SELECT count(*) FROM copy")).isEqualTo(70_000);
        assertThat(database.queryLong("SELECT count(*) FROM (FROM original EXCEPT ALL FROM copy)"))
                .isZero();
    }

    @Test
    void scanLabelsEachPart() throws SQLException {
        List<byte[]> chunks = ChunkIo.export(connection, "FROM range(3)", List.of(SqlType.BIGINT));
        List<ChunkScan.Part> parts = IntStream.range(0, 1000)
                .mapToObj(label -> new ChunkScan.Part(List.of((long) label), chunks))
                .toList();
        List<Column> columns = List.of(new Column("label", SqlType.INTEGER), new Column("value", SqlType.BIGINT));
        try (ChunkScan scan = ChunkScan.openParts(columns, parts)) {
            assertThat(database.queryLong("SELECT sum(label * value) FROM " + scan.getRelationSql()))
                    .isEqualTo(3 * 499_500);
        }
    }

    /** The chunks start at any bit of a vector's validity words. */
    @ParameterizedTest
    @ValueSource(ints = {3, 8, 17, 30})
    void scanKeepsNullsAndDecimalsOfEachWidthAcrossChunks(int precision) throws SQLException {
        String sql =
                "SELECT i, CAST(if(hash(i) %% 3 = 0, NULL, i %% 1999 - 999) AS DECIMAL(%d,0)) FROM range(%d, %d) r(i)";
        List<Column> columns = List.of(new Column("i", SqlType.BIGINT), new Column("n", SqlType.numeric(precision, 0)));
        List<byte[]> chunks = new ArrayList<>();
        for (int start = 0; start < 9000; start += 225) {
            chunks.addAll(ChunkIo.export(
                    connection,
                    sql.formatted(precision, start, start + 225),
                    columns.stream().map(Column::type).toList()));
        }
        try (ChunkScan scan = ChunkScan.open(columns, chunks)) {
            assertThat(database.queryLong("SELECT count(*) FROM (%s INTERSECT FROM %s)"
                            .formatted(sql.formatted(precision, 0, 9000), scan.getRelationSql())))
                    .isEqualTo(9000);
        }
    }

    @Test
    void scanRepeatsShortAndLongTextsAcrossChunks() throws SQLException {
        String sql = "SELECT i, nullif(repeat('é', i %% 11), 'é') FROM range(%d, %d) r(i)";
        List<byte[]> chunks = new ArrayList<>();
        for (int start = 0; start < 9000; start += 1500) {
            chunks.addAll(ChunkIo.export(
                    connection, sql.formatted(start, start + 1500), List.of(SqlType.BIGINT, SqlType.TEXT)));
        }
        List<Column> columns = List.of(new Column("i", SqlType.BIGINT), new Column("t", SqlType.TEXT));
        try (ChunkScan scan = ChunkScan.open(columns, chunks)) {
            assertThat(database.queryLong("SELECT count(*) FROM (%s INTERSECT FROM %s)"
                            .formatted(sql.formatted(0, 9000), scan.getRelationSql())))
                    .isEqualTo(9000);
        }
    }

    @Test
    void emptyResultHasNoChunks() throws SQLException {
        assertThat(ChunkIo.export(connection, "FROM range(0)", List.of(SqlType.BIGINT)))
                .isEmpty();
    }

    @Test
    void chunksThatAreEncodedInParallelKeepTheirOrder() throws SQLException {
        List<ColumnBatch> batches = new ArrayList<>();
        long rowCount = ChunkIo.export(
                connection,
                "FROM range(700000)",
                List.of(SqlType.BIGINT),
                Compression.COMPACT,
                chunk -> batches.add(ChunkCodec.decode(chunk)));
        long nextValue = 0;
        for (ColumnBatch batch : batches) {
            assertThat(((ColumnVector.Longs) batch.columns().getFirst()).get(0)).isEqualTo(nextValue);
            nextValue += batch.rowCount();
        }
        assertThat(batches).hasSizeGreaterThan(4);
        assertThat(nextValue).isEqualTo(rowCount).isEqualTo(700_000);
    }

    @Test
    void aggregateRowsOfOneBatchAndOfSeveralAreSortedAlike() throws SQLException {
        AggregateDefinition definition = new AggregateDefinition(
                new Source.Table("t"),
                List.of(),
                List.of(new Column("a", SqlType.INTEGER), new Column("b", SqlType.INTEGER)),
                List.of(),
                List.of());
        for (int rowCount : new int[] {900, 300_000}) {
            List<Long> rowNumbers = new ArrayList<>();
            ChunkIo.exportAggregateRows(
                    connection,
                    "SELECT i %% 3, i // 3, i FROM range(%d) r(i) ORDER BY hash(i)".formatted(rowCount),
                    definition,
                    Compression.COMPACT,
                    chunk -> {
                        var column = (ColumnVector.Longs)
                                ChunkCodec.decode(chunk).columns().getLast();
                        IntStream.range(0, column.size()).forEach(row -> rowNumbers.add(column.get(row)));
                    });
            assertThat(rowNumbers)
                    .isEqualTo(LongStream.range(0, rowCount).boxed().toList());
        }
    }

    @Test
    void repeatedTextsThatDifferInOneCharacterStayDistinct() {
        String sql = "SELECT repeat('a', i % 23) || (i % 3) || repeat('é', i % 7) FROM range(5000) r(i)";
        try (Database texts = Database.openInMemory()) {
            List<String> actual = new ArrayList<>();
            texts.run(connection -> ChunkIo.exportBatches(connection, sql, List.of(SqlType.TEXT), batch -> {
                var column = (ColumnVector.Texts) batch.columns().getFirst();
                IntStream.range(0, column.size()).forEach(row -> actual.add(column.get(row)));
            }));

            assertThat(actual).isEqualTo(texts.query(sql, row -> row.getString(1)));
        }
    }

    @Test
    void failureAfterTheFirstRowsFailsTheExport() {
        String sql = "SELECT CASE WHEN i = 3000000 THEN error('late failure') ELSE i END FROM range(4000000) r(i)";
        assertThatThrownBy(() -> ChunkIo.export(connection, sql, List.of(SqlType.BIGINT)))
                .isInstanceOf(SQLException.class)
                .hasMessageContaining("late failure");
    }

    /** With a slow consumer, another of DuckDB's threads meets the error in about one of a hundred runs. */
    @Test
    void failureInAnotherThreadIsNotReportedAsAnInterrupt() {
        String sql = "SELECT CASE WHEN i = 200000 THEN error('late failure') ELSE i END FROM range(4000000) r(i)";
        for (int run = 0; run < 100; run++) {
            assertThatThrownBy(() -> ChunkIo.exportBatches(
                            connection, sql, List.of(SqlType.BIGINT), 2048, _ -> LockSupport.parkNanos(100_000)))
                    .hasMessageContaining("late failure");
        }
    }

    @Test
    void aBatchOfManyColumnsHasFewerRows() throws SQLException {
        int columnCount = 200;
        long rowCount = ChunkIo.exportBatches(
                connection,
                "SELECT i" + ", i".repeat(columnCount - 1) + " FROM range(30000) t(i)",
                Collections.nCopies(columnCount, SqlType.BIGINT),
                batch -> assertThat(batch.getDecodedBytes()).isLessThan(20 << 20));

        assertThat(rowCount).isEqualTo(30_000);
    }

    @Test
    void splitsAVectorOfWideRowsIntoBoundedBatches() throws SQLException {
        List<String> rows = new ArrayList<>();
        ChunkIo.exportBatches(
                connection,
                "SELECT nullif(i, 700), CASE WHEN i % 3 > 0 THEN i || repeat('é', 10000 * (i // 2048 % 2)) END FROM range(5000) t(i)",
                List.of(SqlType.BIGINT, SqlType.TEXT),
                batch -> {
                    assertThat(batch.getTextLength()).isLessThan(BatchCollector.BATCH_TEXT_LENGTH);
                    IntStream.range(0, batch.rowCount()).forEach(row -> {
                        String text = ColumnBatches.getText(batch.columns().getLast(), row);
                        rows.add(ColumnBatches.getText(batch.columns().getFirst(), row) + " "
                                + (text == null ? null : text.replace("é", "")));
                    });
                });

        assertThat(rows)
                .isEqualTo(IntStream.range(0, 5000)
                        .mapToObj(row -> (row == 700 ? null : row) + " " + (row % 3 > 0 ? row : null))
                        .toList());
    }

    @Test
    void interruptEndsAStreamingExport() throws SQLException {
        try (ConnectionInterrupter interrupter = new ConnectionInterrupter(connection.unwrap(DuckDBConnection.class))) {
            assertThatThrownBy(() -> ChunkIo.exportBatches(
                            connection,
                            "FROM range(1000000000000000)",
                            List.of(SqlType.BIGINT),
                            _ -> interrupter.interruptUntilClosed()))
                    .hasMessageContaining("Interrupted");
        }
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void materializedUnionWithAJoinInItsSecondBranchStreams() {
        try (Database serial = Database.open(new Database.Options(null, 1, 256, null))) {
            serial.execute("CREATE TABLE big AS FROM range(200000) t(i); CREATE TABLE small AS FROM range(10) t(i)");
            String sql = SqlText.toMaterializedSql("""
    FROM big UNION ALL FROM (FROM big WHERE i IN (FROM small UNION FROM big)
      UNION ALL FROM big WHERE i IN (FROM small UNION FROM small))""");
            long rowCount =
                    serial.call(connection -> ChunkIo.exportBatches(connection, sql, List.of(SqlType.BIGINT), _ -> {}));
            assertThat(rowCount).isEqualTo(400_010);
        }
    }
}
