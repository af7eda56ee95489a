package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Settings;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.selection.SelectionLimits;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the repeated reads of a fragment, which its kept result answers, with plain SQL. */
class KeptResultTest {
    private final TestingReads reads = new TestingReads(new Random(1));
    private final TestingReplicas replicas = new TestingReplicas(reads.sites);

    @AfterEach
    void close() {
        reads.close();
    }

    /** The result sums the sites, so its rows cannot derive one measure from another by a site's attribute. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(amount), sum(amount) FILTER (WHERE site_id > 2)",
                "max(amount), max(amount) FILTER (WHERE site_id = 2)",
                "sum(quantity), sum(quantity * site_id)",
                "count(DISTINCT (site_id, receipt)), count(DISTINCT (site_id, receipt)) FILTER (WHERE site_id = 2)",
                "sum(amount), sum(amount) FILTER (WHERE site_id IN (SELECT site_id FROM sites WHERE region IS NOT NULL))"
            })
    void measuresThatDifferByTheSiteMatchSql(String measures) {
        keepAllResults();
        String sql = "SELECT day, " + measures + " FROM sales GROUP BY 1";
        Read read = new Read(sql, reads.compileFragment(sql), TestingReplicas.ALL_SITES, IntRanges.ALL);

        assertMatchesSql(read);
        assertMatchesSql(read);

        assertThat(reads.countResultReads()).isEqualTo(1);
    }

    /**
     * Product 1 has a quarter of the rows, which a read of few sites or dates cannot afford to gather for the whole shard.
     * Product 9 is rare, so its rows are shared.
     */
    @ParameterizedTest
    @ValueSource(strings = {"sum(amount)", "count(DISTINCT (site_id, receipt)), sum(amount)"})
    void resultsOfFewSitesAndDatesMatchSqlAfterProductsMove(String measures) {
        keepAllResults();
        String sql = "SELECT day, category, " + measures + " FROM sales JOIN products USING (product) GROUP BY 1, 2";
        List<Read> repeatedReads = Stream.of(IntRanges.of(1), IntRanges.of(1, 2, 3), TestingReplicas.ALL_SITES)
                .flatMap(siteIds -> IntStream.of(1, 9, 70)
                        .mapToObj(dateCount -> new Read(
                                sql,
                                reads.compileFragment(sql),
                                siteIds,
                                IntRanges.range(
                                        TestingSites.FIRST_DATE + 20, TestingSites.FIRST_DATE + 20 + dateCount))))
                .toList();
        repeatedReads.forEach(this::assertMatchesSql);

        for (int product : List.of(1, 9, 1)) {
            reads.sites.moveProduct(product, "moved" + replicas.getVersion());
            replicas.advance(TestingReplicas.ALL_SITES);
            repeatedReads.forEach(this::assertMatchesSql);
        }

        assertThat(reads.countResultReads()).isPositive();
    }

    /** An analyst's first read is unlikely to recur, so its result stays at its version. */
    @ParameterizedTest
    @CsvSource({"false, 1, true", "true, 1, false", "true, 2, true"})
    void resultOfABurstOrOfARepeatedReadMovesWithEachVersion(boolean isInteractive, int readCount, boolean isMoved) {
        keepAllResults();
        String sql = "SELECT category, sum(amount) FROM sales JOIN products USING (product) GROUP BY 1";
        Read read = new Read(sql, reads.compileFragment(sql), TestingReplicas.ALL_SITES, IntRanges.ALL);
        WorkerPool.callWithPriority(new WorkerPool.Priority(isInteractive, System.nanoTime(), 0), () -> {
            IntStream.range(0, readCount).forEach(_ -> assertMatchesSql(read));
            return true;
        });
        reads.sites.moveProduct(9, "moved");
        replicas.advance(TestingReplicas.ALL_SITES);
        reads.evaluator.advance(replicas, replicas.getVersion());
        double correctedCount = reads.countScannedRows("correction");

        assertMatchesSql(read);

        assertThat(reads.countResultReads()).isEqualTo(readCount);
        assertThat(reads.countScannedRows("correction") == correctedCount).isEqualTo(isMoved);
    }

    private void keepAllResults() {
        reads.replaceEvaluator(
                new MemoryPool(256 << 20),
                Settings.EMPTY,
                TaskSizes.DEFAULT,
                new SelectionLimits(Long.MAX_VALUE, 0, Long.MAX_VALUE, 1, 1, false));
    }

    private void assertMatchesSql(Read read) {
        long version = replicas.getVersion();
        reads.assertMatchesSql(
                read,
                replicas.getSnapshot(version),
                reads.evaluator.evaluate(replicas.findRequest(read, version), () -> false));
    }
}
