package dev.carpool.storage.transfer;

import static dev.carpool.core.SqlText.quoteIdentifier;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.multiset.TablePlan;
import dev.carpool.transport.protocol.ColumnCosts;
import dev.carpool.transport.protocol.ColumnRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnTransferTest {
    private static final List<IntRanges> RANGES = List.of(
            IntRanges.range(Integer.MIN_VALUE, 3),
            IntRanges.range(50, 60),
            IntRanges.of(3, 5),
            IntRanges.range(6, Integer.MAX_VALUE));

    private final Database database = Database.openInMemory();
    private final List<ColumnSchema> columns = new ArrayList<>();
    private final List<String> expressions = new ArrayList<>();
    private final TransferModels hubModels = new TransferModels();
    private TransferModels siteModels = new TransferModels();
    private long transferredBytes;

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {2048, 100_000})
    void everyTypeSurvivesAnySequenceOfSteps(int chunkRowCount) {
        addColumn("flag", SqlType.BOOLEAN, "[true, false, NULL][1 + h % 3]");
        addColumn("extreme", SqlType.BIGINT, "[-9223372036854775808, 9223372036854775807, 0, -1, NULL][1 + h % 5]");
        addColumn("small", SqlType.SMALLINT, "h % 7 - 3");
        addColumn(
                "wide",
                SqlType.numeric(38, 2),
                "CASE WHEN i % 4000 = 0 THEN '1e30' WHEN h % 11 > 0 THEN (h % 11)::VARCHAR END");
        addColumn("double", SqlType.DOUBLE, "['-0.0', '0.0', 'nan', '-nan', 'inf', '1.5', NULL][1 + h // 7 % 7]");
        addColumn("real", SqlType.of(SqlType.Kind.REAL), "['-0.0', '0.0', 'nan', '0.1'][1 + h // 64 % 4]");
        addColumn(
                "quoted \"text\"",
                SqlType.TEXT,
                "['', 'a', 'A', 'a ', chr(128512), chr(65533), NULL, 'row ' || i][1 + h // 256 % 8]");
        addColumn("interval", SqlType.of(SqlType.Kind.INTERVAL), "['1 day', '24 hours'][1 + h // 4096 % 2]");
        addColumn(
                "time",
                SqlType.TIMESTAMP,
                "CASE WHEN i % 999 = 0 THEN 'infinity' ELSE make_timestamp(i // 9 * 1000000) END");
        addColumn("uuid", SqlType.of(SqlType.Kind.UUID), "md5((h % 13)::VARCHAR)");
        addColumn("missing", SqlType.INTEGER, "NULL");
        TableSchema table = createTable(12_000);
        Random random = new Random(chunkRowCount);
        for (int trial = 0; trial < 3; trial++) {
            List<String> names = new ArrayList<>(
                    columns.stream().map(ColumnSchema::name).toList().reversed());
            Collections.shuffle(names.subList(1, names.size()), random);
            Segment[] segments = new Segment[RANGES.size()];
            for (int givenCount = 0; givenCount < names.size(); ) {
                int columnCount = Math.min(names.size(), givenCount + 1 + random.nextInt(5));
                ColumnRequest request = new ColumnRequest(
                        "t", 1, names.subList(0, givenCount), names.subList(givenCount, columnCount), RANGES);
                ColumnTransferDecoder decoder = transfer(table, request, chunkRowCount);
                for (int index = 0; index < segments.length; index++) {
                    segments[index] = decoder.decodeRange(segments[index]);
                }
                assertThat(hubModels.getId()).isEqualTo(siteModels.getId());
                givenCount = columnCount;
            }
            for (int index = 0; index < segments.length; index++) {
                assertThat(readRows(segments[index], names))
                        .isEqualTo(readRows(
                                "t WHERE "
                                        + DateRanges.toPredicateSql(
                                                new ColumnSchema("day", SqlType.DATE, false), RANGES.get(index)),
                                names));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET a = a + 1 WHERE rowid = 77",
                "DELETE FROM t WHERE rowid = 77",
                "INSERT INTO t FROM t LIMIT 1",
                "DELETE FROM t"
            })
    void givenRowsThatDifferFromTheSitesAreDetected(String changeSql) {
        addColumn("a", SqlType.INTEGER, "h % 100");
        addColumn("b", SqlType.INTEGER, "h % 7");
        TableSchema table = createTable(5000);
        List<IntRanges> ranges = List.of(IntRanges.ALL);
        Segment given = transfer(table, new ColumnRequest("t", 1, List.of(), List.of("day", "a"), ranges), 2048)
                .decodeRange(null);
        database.execute(changeSql);

        for (int chunkRowCount : List.of(2048, 100_000)) {
            ColumnTransferDecoder decoder = transfer(
                    table, new ColumnRequest("t", 1, List.of("day", "a"), List.of("b"), ranges), chunkRowCount);
            assertThatThrownBy(() -> decoder.decodeRange(given))
                    .matches(error -> CarpoolException.from(error).getCode() == ErrorCode.DATA_CORRUPTED);
        }
    }

    @Test
    void laterTransferOfOtherColumnsKeepsTheModelsUnlessTheSiteHasLostThem() {
        addColumn("product", SqlType.INTEGER, "hash(h % 1000) % 1000000");
        addColumn("price", SqlType.numeric(10, 2), "hash(h % 1000, 1) % 99999 / 100");
        addColumn("channel", SqlType.TEXT, "h // 1000 % 3");
        TableSchema table = createTable(24_000);
        List<String> names = List.of("price", "product", "day");
        ColumnRequest earlierDates = new ColumnRequest("t", 1, List.of(), names, List.of(IntRanges.range(0, 4)));
        List<String> expectedRows = readRows("t WHERE day < DATE '1970-01-05'", names);
        List<String> allNames = List.of("day", "channel", "product", "price");
        transfer(table, new ColumnRequest("t", 1, List.of(), allNames, List.of(IntRanges.range(4, 8))), 100_000)
                .decodeRange(null);

        assertThat(readRows(transfer(table, earlierDates, 100_000).decodeRange(null), names))
                .isEqualTo(expectedRows);
        long continuedBytes = transferredBytes;
        siteModels = new TransferModels();
        assertThat(readRows(transfer(table, earlierDates, 100_000).decodeRange(null), names))
                .isEqualTo(expectedRows);

        assertThat(continuedBytes).isLessThan(transferredBytes * 2 / 3);
        assertThat(hubModels.getId()).isEqualTo(siteModels.getId());
    }

    @Test
    void costsPredictTheEncodedSizeOfClosedSets() {
        addColumn("receipt", SqlType.BIGINT, "i % 8 * 100000 + i // 80");
        addColumn("channel", SqlType.TEXT, "hash(i % 8 * 100000 + i // 80) % 3");
        addColumn("product", SqlType.INTEGER, "h % 2000");
        addColumn("quantity", SqlType.numeric(9, 3), "1 + h // 2000 % 4");
        addColumn("amount", SqlType.numeric(10, 2), "(1 + h // 2000 % 4) * (hash(h % 2000) % 999) / 100");
        TableSchema table = createTable(80_000);
        ColumnCosts costs = measureCosts(table);

        assertThat(costs.addParents(List.of("channel", "amount")))
                .containsExactlyInAnyOrder("day", "channel", "product", "quantity", "amount");
        for (List<String> names :
                List.of(List.of("amount"), List.of("amount", "channel"), List.of("amount", "channel", "receipt"))) {
            assertThat(computeEstimateRatio(table, costs, names)).isBetween(0.75, 1.25);
        }
    }

    @Test
    void nullableColumnOfAReceiptIsEstimatedWithoutTheReceipt() {
        String receiptSql = "i % 8 * 100000 + i // 80";
        addColumn("receipt", SqlType.BIGINT, receiptSql);
        addColumn(
                "customer",
                SqlType.BIGINT,
                "CASE WHEN hash(%s) %% 5 < 3 THEN hash(%1$s, 1) %% 3000 END".formatted(receiptSql));
        addColumn("product", SqlType.INTEGER, "h % 2000");
        TableSchema table = createTable(80_000);
        ColumnCosts costs = measureCosts(table);

        assertThat(costs.addParents(List.of("customer", "product")))
                .containsExactlyInAnyOrder("day", "customer", "product");
        assertThat(computeEstimateRatio(table, costs, List.of("customer", "product")))
                .isBetween(0.85, 1.15);
    }

    /** Orders the table of 80,000 rows as a source would, and passes its costs through their encoding. */
    private ColumnCosts measureCosts(TableSchema table) {
        database.execute("CREATE OR REPLACE TABLE t AS FROM t ORDER BY day, receipt");
        TableStatistics statistics = new TableStatistics(80_000, IntRanges.range(0, 8), Map.of(), List.of(), List.of());
        return ColumnCosts.decode(ColumnCostSampler.measureSample(database, table, "t", statistics)
                .costs()
                .encode());
    }

    /** Returns the estimated size of some columns and their parents, divided by the encoded size. */
    private double computeEstimateRatio(TableSchema table, ColumnCosts costs, List<String> names) {
        List<byte[]> chunks = new ArrayList<>();
        ColumnRequest request =
                new ColumnRequest("t", 1, List.of(), List.copyOf(costs.addParents(names)), List.of(IntRanges.ALL));
        new ColumnTransferEncoder(database, table, request, chunks::add).encodeRange("t", IntRanges.ALL);
        return costs.estimateBits(names, 80_000) / 8 / (double) ChunkCodec.getByteCount(chunks);
    }

    /** The site continues with its models if the hub has the same. */
    private ColumnTransferDecoder transfer(TableSchema table, ColumnRequest request, int chunkRowCount) {
        List<byte[]> chunks = new ArrayList<>();
        siteModels = siteModels.getId() == hubModels.getId() ? siteModels : new TransferModels();
        ColumnTransferEncoder encoder = new ColumnTransferEncoder(
                database, table, request, TablePlan.EMPTY, siteModels, chunks::add, chunkRowCount);
        request.ranges().forEach(dates -> encoder.encodeRange("t", dates));
        transferredBytes = ChunkCodec.getByteCount(chunks);
        return new ColumnTransferDecoder(database, table, request, hubModels, chunks);
    }

    /** {@code valueSql} may use the row index {@code i} and its hash {@code h}. */
    private void addColumn(String name, SqlType type, String valueSql) {
        columns.add(new ColumnSchema(name, type, !type.equals(SqlType.DATE)));
        expressions.add("CAST(%s AS %s) AS %s".formatted(valueSql, type.getDuckDbType(), quoteIdentifier(name)));
    }

    private TableSchema createTable(int rowCount) {
        addColumn("day", SqlType.DATE, "DATE '1970-01-01' + (i % 8)::INTEGER");
        database.execute("CREATE TABLE t AS SELECT %s FROM (SELECT i, (hash(i) >> 8)::BIGINT AS h FROM range(%d) r(i))"
                .formatted(String.join(", ", expressions), rowCount));
        return new TableSchema("t", columns, List.of(), "site_id");
    }

    private List<String> readRows(Segment segment, List<String> names) {
        List<ColumnBatch> blocks = IntStream.range(0, segment.getBlockCount())
                .mapToObj(block -> segment.readBlock(block, names))
                .toList();
        try (ChunkScan scan = ChunkScan.openDecoded(segment.getColumns(), blocks)) {
            return readRows(scan.getRelationSql(), names);
        }
    }

    private List<String> readRows(String fromSql, List<String> names) {
        return database.query(
                "SELECT CAST(row(%s) AS VARCHAR) FROM %s ORDER BY 1"
                        .formatted(
                                names.stream().map(SqlText::quoteIdentifier).collect(Collectors.joining(", ")),
                                fromSql),
                row -> row.getString(1));
    }
}
