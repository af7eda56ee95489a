package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.QuotientPart;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.compute.TestingSites.Snapshot;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.selection.SelectionLimits;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the engine's parts of quotients with those of their definition, which plain SQL calls. */
class QuotientScanTest {
    /** They have both signs, NULL, 0, and magnitudes on both sides of each bound of a regular quotient. */
    private static final List<String> QUOTIENTS = List.of(
            "s.amount / s.quantity",
            "s.quantity / nullif(s.discount - 1, 0)",
            "s.discount / (s.quantity * p.list_price)",
            "(s.product - 9.0) / s.amount",
            "s.amount * 977 / (s.discount * 0.01)",
            "s.discount / (s.amount * 1301)",
            "s.quantity / 7",
            "s.customer / s.amount");

    private final TestingReads reads = new TestingReads(new Random(Long.getLong("carpool.seed", 1)));

    @AfterEach
    void close() {
        reads.close();
    }

    @Test
    void keptResultsMatchSqlAfterChanges() {
        TestingReplicas replicas = new TestingReplicas(reads.sites);
        reads.replaceEvaluator(
                new MemoryPool(256 << 20),
                Settings.EMPTY,
                TaskSizes.DEFAULT,
                new SelectionLimits(Long.MAX_VALUE, 0, Long.MAX_VALUE, 1, 1, false));
        String sql = "SELECT category, avg(s.amount / s.quantity) %s GROUP BY 1".formatted(TestingQueries.JOINS);
        Read read = new Read(sql, reads.compileFragment(sql), TestingReplicas.ALL_SITES, IntRanges.ALL);

        for (int round = 0; round < 3; round++) {
            reads.sites.moveProduct(9, "moved" + round);
            replicas.advance(TestingReplicas.ALL_SITES);
            long version = replicas.getVersion();
            reads.assertMatchesSql(
                    read,
                    replicas.getSnapshot(version),
                    reads.evaluator.evaluate(replicas.findRequest(read, version), () -> false));
        }

        assertThat(reads.countResultReads()).isPositive();
    }

    /** The operands have up to all digits of their types, and many are next to a power of 10. */
    @ParameterizedTest
    @ValueSource(strings = {"amount / quantity", "quantity / amount", "customer / quantity", "amount / customer"})
    void partsOfOperandsOfAllMagnitudesMatchSql(String quotient) {
        AggregateDefinition fragment =
                reads.compileFragment("SELECT receipt, sum(%s), max(%1$s) FROM sales GROUP BY 1".formatted(quotient));
        String rowsSql = """
                SELECT DATE '2025-01-01' AS day, range AS receipt, CAST(%s * 0.01 AS DECIMAL(10, 2)) AS amount,
                    CAST(%s * 0.001 AS DECIMAL(9, 3)) AS quantity, %s AS customer FROM range(20000)""".formatted(createIntegerSql(10), createIntegerSql(9), createIntegerSql(18));
        Segment segment = reads.sites.readSegment(
                rowsSql,
                List.of(
                        new Column("day", SqlType.DATE),
                        new Column("receipt", SqlType.BIGINT),
                        new Column("amount", SqlType.numeric(10, 2)),
                        new Column("quantity", SqlType.numeric(9, 3)),
                        new Column("customer", SqlType.BIGINT)),
                "day");

        List<ColumnBatch> aggregateRows = reads.evaluateRows(
                fragment,
                List.of(new RowInput(1, Map.of("sales", new SiteRows(List.of(segment), null, IntRanges.ALL)))),
                null);

        assertThat(reads.readRows(fragment, aggregateRows, "FROM %s"))
                .isEqualTo(reads.readRows(Rollup.fromRows(fragment, null)
                        .toSql("(" + rowsSql + ")", reads.sites.catalog, table -> table)));
        assertThat(reads.countSqlScans()).isZero();
    }

    private static String createIntegerSql(int maxDigitCount) {
        return """
                (if(hash(range, %1$d, 1) %% 2 = 0, 1, -1) * if(hash(range, %1$d, 2) %% 3 = 0,
                    %2$s - 1 + CAST(hash(range, %1$d, 3) %% 3 AS BIGINT), CAST(hash(range, %1$d, 3) %% (10 * %2$s) AS BIGINT)))""".formatted(
                        maxDigitCount, "CAST(pow(10, hash(range, %d, 4) %% %1$d) AS BIGINT)".formatted(maxDigitCount));
    }

    @Test
    void partsMatchSqlWithoutStatements() {
        Snapshot snapshot = reads.sites.advance();
        for (String quotient : QUOTIENTS) {
            String sql = "SELECT day, product, floor(%s), avg(%1$s), min(%1$s), max(%1$s) %s GROUP BY 1, 2, 3"
                    .formatted(quotient, TestingQueries.JOINS);
            List<AggregateDefinition> fragments = reads.compileFragments(sql).toList();

            assertThat(fragments.getFirst().measures())
                    .as(sql)
                    .anyMatch(measure ->
                            measure.streamExpressions().anyMatch(value -> value.isCall(QuotientPart.FUNCTION_NAME)));
            fragments.forEach(fragment ->
                    reads.assertMatchesSql(new Read(sql, fragment, IntRanges.of(1), IntRanges.ALL), snapshot));
            assertThat(reads.countSqlScans()).as(sql).isZero();
        }
    }
}
