package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.FragmentUse;
import dev.carpool.engine.compute.FragmentEvaluator.Request;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.selection.SelectionLimits;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.columnar.GroupedValueUnion;
import dev.carpool.storage.columnar.GroupedValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Compares the distinct counts of bitmaps with those of plain SQL, while rows and reference tables change. */
class GroupedValueScanTest {
    private static final List<String> GROUPS = List.of(
            "", "category,", "region, day,", "s.product, channel, promotion,", "s.amount, s.day,", "s.sold_at,");
    private static final List<String> CONDITIONS = List.of("true", "supplier = 1", "quantity < 0", "channel = 'none'");

    private final Random random = new Random(Long.getLong("carpool.seed", 1));
    private final TestingReads reads = new TestingReads(random);

    @AfterEach
    void close() {
        reads.close();
    }

    @Test
    void countsMatchSql() {
        int bitmapChunkCount = 0;
        for (int round = 0; round < 3; round++) {
            TestingSites.Snapshot snapshot = reads.sites.advance();
            for (String groups : GROUPS) {
                for (String condition : CONDITIONS) {
                    String value = random.nextInt(4) == 0 ? "receipt" : "customer";
                    String sql = "SELECT DISTINCT %s %s %s WHERE %s"
                            .formatted(groups, value, TestingQueries.JOINS, condition);
                    IntRanges dates = random.nextBoolean()
                            ? IntRanges.ALL
                            : IntRanges.range(TestingSites.FIRST_DATE + random.nextInt(60), Integer.MAX_VALUE);
                    Read read = new Read(sql, reads.compileFragment(sql), IntRanges.range(1, 5), dates);
                    bitmapChunkCount +=
                            assertCountsMatchSql(read, reads.createRequest(read, snapshot), value, snapshot);
                }
            }
        }
        assertThat(bitmapChunkCount).isGreaterThan(GROUPS.size() * CONDITIONS.size());
    }

    /** Deleted rows and moved products remove values and whole groups, which a union of an aggregate's pieces would keep. */
    @Test
    void countsOfMaterializedAggregatesMatchSql() {
        reads.replaceEvaluator(
                new MemoryPool(256 << 20),
                Settings.EMPTY,
                TaskSizes.DEFAULT,
                new SelectionLimits(0, Long.MAX_VALUE, Long.MAX_VALUE, 600, 2_000_000, false));
        TestingReplicas replicas = new TestingReplicas(reads.sites);
        for (int round = 0; round < 5; round++) {
            for (String groups : List.of("", "category,", "region, channel,", "date_trunc('month', day),")) {
                for (String condition : List.of("true", "supplier = 1", "quantity < 0")) {
                    String sql = "SELECT DISTINCT %s customer %s WHERE %s"
                            .formatted(groups, TestingQueries.JOINS, condition);
                    Read read = reads.chooseRead(random, sql, reads.compileFragment(sql));
                    List<Long> versions = replicas.listVersions(read.siteIds());
                    long version = versions.get(Math.max(0, versions.size() - 1 - random.nextInt(6) / 5));
                    assertCountsMatchSql(
                            read, replicas.findRequest(read, version), "customer", replicas.getSnapshot(version));
                }
            }
            reads.evaluator.materialization.selector.buildForHistory(() -> false);
            reads.sites.moveProduct(1 + random.nextInt(4), "moved" + round);
            replicas.advance(TestingReplicas.ALL_SITES);
        }

        assertThat(reads.countScannedRows("summary")).isPositive();
    }

    /** Returns the number of chunks with bitmaps. */
    private int assertCountsMatchSql(Read read, Request request, String value, TestingSites.Snapshot snapshot) {
        AggregateDefinition fragment = read.fragment();
        int valueIndex = fragment.keys().indexOf(new Column(value, SqlType.BIGINT));
        List<Integer> groupIndexes = IntStream.range(0, fragment.keys().size())
                .filter(index -> index != valueIndex)
                .boxed()
                .toList();
        List<Column> columns = new ArrayList<>(groupIndexes.stream()
                .map(AggregateRows.getColumns(fragment)::get)
                .toList());
        List<SqlType> groupTypes = columns.stream().map(Column::type).toList();
        String groupsSql = columns.stream().map(column -> column.name() + ", ").collect(Collectors.joining());
        columns.add(AggregateRows.ROW_COUNT);

        List<byte[]> chunks = reads.evaluator.evaluate(
                request, new FragmentUse(valueIndex, false, random.nextInt(4) == 0), () -> false);

        try (ChunkScan counts = ChunkScan.openDecoded(
                columns, List.of(GroupedValueUnion.countValues(chunks, valueIndex, groupIndexes, groupTypes)))) {
            assertThat(reads.readRows("FROM " + counts.getRelationSql()))
                    .as("%s", read)
                    .isEqualTo(reads.readRows("SELECT %s count(DISTINCT k%d) FROM (%s) GROUP BY ALL HAVING count(*) > 0"
                            .formatted(
                                    groupsSql,
                                    valueIndex,
                                    reads.sites.getAggregateRowsSql(
                                            fragment, read.siteIds(), read.dates(), snapshot, ""))));
        }
        return (int) chunks.stream().filter(GroupedValues::isChunk).count();
    }
}
