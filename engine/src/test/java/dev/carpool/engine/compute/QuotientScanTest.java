package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.QuotientPart;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.compute.TestingSites.Snapshot;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.selection.SelectionLimits;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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
