package dev.carpool.hub.residual;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.Database;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.transport.codec.ChunkCodec;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartialResultMergerTest {
    private static final int HUB_COUNT = 4;
    private static final int ROWS_PER_HUB = 3000;

    private final Database database = Database.openInMemory();
    private final PartialResultMerger merger =
            new PartialResultMerger(new ColumnAggregator(database, Catalog.of(List.of()), 1 << 20, 1 << 26));

    @AfterEach
    void closeDatabase() {
        database.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            BIGINT  | nullif(i * 9973 - 50000, 9730)                      | i - 7 * hub                  | 3000
            TEXT    | nullif(concat('name ', i % 500), 'name 3')          | nullif(i % 5, 0) * (hub - 2) | 500
            DATE    | DATE '2026-01-01' + CAST((i + hub) % 90 AS INTEGER) | NULL                         | 90
            BOOLEAN | nullif(i % 3, 0) = 1                                | 0                            | 3
            DOUBLE  | CAST(['0', '-0', 'NaN', '1.5'][1 + i % 4] AS DOUBLE) | i                           | 4
            BIGINT  | i % 10                                              | 90000000000000000            |
            BIGINT  | i % 10                                              | 100000000000000000000000     |
            """)
    void keepsTheTotalsOfEachKey(String typeName, String keySql, String sumSql, Long expectedRowCount)
            throws Exception {
        SqlType keyType = (SqlType) SqlType.class.getField(typeName).get(null);
        Column amount = new Column("amount", SqlType.numeric(10, 2));
        AggregateDefinition definition = new AggregateDefinition(
                new Source.Table("sales"),
                List.of(),
                List.of(new Column("label", keyType)),
                List.of(
                        Measure.of(Measure.Kind.SUM, amount),
                        Measure.of(Measure.Kind.MIN, amount),
                        Measure.of(Measure.Kind.COUNT_DISTINCT, amount)));
        List<String> valuesSql = definition.measures().stream()
                .map(measure -> "CAST(%s AS %s)"
                        .formatted(
                                switch (measure.kind()) {
                                    case SUM -> sumSql;
                                    case MIN -> "CASE WHEN i % 10 > hub THEN i - hub END";
                                    default -> "hub";
                                },
                                measure.getType().getDuckDbType()))
                .toList();
        List<byte[]> chunks = IntStream.range(0, HUB_COUNT)
                .mapToObj(hub -> database.call(connection -> ChunkIo.export(
                        connection,
                        "SELECT %s, 1 + i %% 3, %s FROM range(%d) t(i), (SELECT %d AS hub)"
                                .formatted(keySql, String.join(", ", valuesSql), ROWS_PER_HUB, hub),
                        AggregateRows.getTypes(definition))))
                .flatMap(List::stream)
                .toList();

        List<byte[]> merged = merger.mergeChunks(definition, HUB_COUNT, chunks);

        assertThat(getTotals(definition, merged)).isEqualTo(getTotals(definition, chunks));
        if (expectedRowCount != null) {
            assertThat(ChunkCodec.getRowCount(merged)).isEqualTo(expectedRowCount);
        }
        assertThat(merger.mergeChunks(definition, 2, chunks)).isSameAs(chunks);
    }

    /** A NULL sum contributes nothing, like 0. */
    private String getTotals(AggregateDefinition definition, List<byte[]> chunks) {
        List<String> totalsSql = IntStream.range(0, definition.measures().size())
                .mapToObj(index -> (definition.measures().get(index).kind() == Measure.Kind.MIN
                                ? "min(m%d)"
                                : "coalesce(sum(m%d), 0)")
                        .formatted(index))
                .toList();
        try (ChunkScan scan = ChunkScan.open(AggregateRows.getColumns(definition), chunks)) {
            String sql = """
                    SELECT CAST(list(t ORDER BY t) AS VARCHAR) FROM (
                      SELECT CAST(k0 AS VARCHAR), sum(row_count), %s FROM %s GROUP BY 1) t""".formatted(String.join(", ", totalsSql), scan.getRelationSql());
            return database.call(connection -> {
                try (Statement statement = connection.createStatement();
                        ResultSet rows = statement.executeQuery(sql)) {
                    rows.next();
                    return rows.getString(1);
                }
            });
        }
    }
}
