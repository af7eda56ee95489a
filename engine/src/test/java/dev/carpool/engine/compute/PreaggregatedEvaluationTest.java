package dev.carpool.engine.compute;

import static dev.carpool.engine.compute.TestingQueries.JOINS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Settings;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.selection.SelectionLimits;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Compares fragments that only DuckDB can finish with plain SQL, while rows and reference tables change. */
class PreaggregatedEvaluationTest {
    private static final List<String> ADDITIVE_QUERIES = List.of(
            "SELECT region || '/' || category, sum(amount)" + JOINS + " GROUP BY 1",
            "SELECT coalesce(category, channel), sum(amount)" + JOINS + " GROUP BY 1",
            "SELECT category, min(channel), max(country), sum(amount)" + JOINS + " GROUP BY 1",
            "SELECT sum(amount)" + JOINS + " WHERE channel || category LIKE 'ch1k%' AND quantity > 1",
            "SELECT channel, sum(extract(epoch FROM sold_at)), sum(-extract(epoch FROM sold_at) - 7 * amount) FILTER (WHERE product > 3)"
                    + " FROM sales GROUP BY 1",
            "SELECT min(channel), sum(extract(epoch FROM sold_at)) FROM sales");

    private final TestingReads reads = new TestingReads(new Random(1));
    private final TestingReplicas replicas = new TestingReplicas(reads.sites);

    @AfterEach
    void close() {
        reads.close();
    }

    @Test
    void repeatedFragmentsReadOnlyTheirKeptGroups() {
        reads.replaceEvaluator(
                new MemoryPool(256 << 20),
                Settings.EMPTY,
                TaskSizes.DEFAULT,
                new SelectionLimits(Long.MAX_VALUE, 0, Long.MAX_VALUE, 1, 1, false));
        ADDITIVE_QUERIES.forEach(this::assertMatchesSql);

        for (int round = 1; round <= 3; round++) {
            reads.sites.moveProduct(9, "moved" + round);
            replicas.advance(TestingReplicas.ALL_SITES);
            double resultReadCount = reads.countResultReads();
            ADDITIVE_QUERIES.forEach(this::assertMatchesSql);
            // A large reference change drops the results that look it up.
            assertThat(reads.countResultReads() - resultReadCount).isGreaterThanOrEqualTo(2);
        }

        assertThat(reads.countSqlScans()).isZero();
    }

    @Test
    void distinctCountsAndExtremesScanNoSiteInSql() {
        Stream.of(
                        "SELECT region || channel, count(DISTINCT (site_id, receipt))" + JOINS + " GROUP BY 1",
                        "SELECT count(DISTINCT (site_id, channel || product)) FROM sales WHERE channel IS NOT NULL",
                        "SELECT category, sum(amount) FILTER (WHERE country < region)" + JOINS + " GROUP BY 1",
                        "SELECT day, max(abs(ratio)), min(amount::real), min(amount) FROM sales GROUP BY 1")
                .forEach(this::assertMatchesSql);

        assertThat(reads.countSqlScans()).isZero();
    }

    private void assertMatchesSql(String sql) {
        long version = replicas.getVersion();
        reads.compileFragments(sql)
                .map(fragment -> new Read(sql, fragment, TestingReplicas.ALL_SITES, IntRanges.ALL))
                .forEach(read -> reads.assertMatchesSql(
                        read,
                        replicas.getSnapshot(version),
                        reads.evaluator.evaluate(replicas.findRequest(read, version), () -> false)));
    }
}
