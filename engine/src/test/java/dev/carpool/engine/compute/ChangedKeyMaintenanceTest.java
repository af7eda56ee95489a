package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.github.benmanes.caffeine.cache.Cache;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Settings;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.scan.ChangedRowsPermit;
import dev.carpool.engine.selection.AggregateCheckpoints;
import dev.carpool.engine.selection.SelectionLimits;
import dev.carpool.storage.columnar.Sized;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves an aggregate across changes of products 0 and 1, which have half of about 112,000 rows, and of rare products. */
class ChangedKeyMaintenanceTest {
    private static final String SQL =
            "SELECT day, category, sum(amount) FROM sales JOIN products USING (product) GROUP BY 1, 2";
    private static final long POOL_BYTES = 256 << 20;
    private static final long POOL_BYTES_PER_ROW = 512;

    private final TestingReads reads = new TestingReads(new TestingSites(new Random(1), 20_000));
    private final TestingReplicas replicas = new TestingReplicas(reads.sites);
    private final Read read = new Read(SQL, reads.compileFragment(SQL), TestingReplicas.ALL_SITES, IntRanges.ALL);

    @AfterEach
    void close() {
        reads.close();
    }

    /** The changed keys have about 57,000 rows, and at most 32,000 in one period. */
    @Test
    void maintenanceNeedsNoPermitIfEachPeriodHasFewRows() {
        replaceEvaluator(45_000 * POOL_BYTES_PER_ROW * Runtime.getRuntime().availableProcessors());
        buildAggregate();
        moveProducts(2);

        try (ChangedRowsPermit permit = reads.evaluator.caches.createChangedRowsPermit()) {
            permit.addRows(Integer.MAX_VALUE);
            assertTimeoutPreemptively(Duration.ofMinutes(1), this::runMaintenance);
        }

        assertReadsOnlyAggregates();
    }

    @Test
    void maintenanceSharesTheRowsOfEachKeyEvenIfTheCacheOfKeysEvictsThem() {
        replaceEvaluator(POOL_BYTES);
        buildAggregate();
        Cache<Object, Sized> keyRows = reads.evaluator.caches.getKeyRows();
        moveProducts(10);
        runMaintenance();
        List<Sized> firstSelections = List.copyOf(keyRows.asMap().values());
        assertReadsOnlyAggregates();
        keyRows.invalidateAll();

        moveProducts(8);
        runMaintenance();

        assertThat(keyRows.asMap().values())
                .filteredOn(firstSelections::contains)
                .hasSizeGreaterThanOrEqualTo(8);
        assertReadsOnlyAggregates();
    }

    /** On a warm hub, the read would scan instead. */
    @Test
    void readMovesALoadedAggregateInsteadOfScanning(@TempDir Path directory) throws IOException {
        AggregateCheckpoints checkpoints = restart(directory);
        buildAggregate();
        runMaintenance();
        checkpoints.saveAggregates(Long.MAX_VALUE, () -> false);
        moveProducts(2);

        restart(directory);

        assertReadsOnlyAggregates();
    }

    private void replaceEvaluator(long poolBytes) {
        reads.replaceEvaluator(
                new MemoryPool(poolBytes),
                Settings.EMPTY,
                TaskSizes.DEFAULT,
                new SelectionLimits(0, Long.MAX_VALUE, Long.MAX_VALUE, 600, 2_000_000, false));
    }

    private AggregateCheckpoints restart(Path directory) {
        replaceEvaluator(POOL_BYTES);
        AggregateCheckpoints checkpoints = reads.evaluator.openCheckpoints(replicas, directory);
        checkpoints.awaitLoad();
        return checkpoints;
    }

    /** An aggregate is maintained only after its first read. */
    private void buildAggregate() {
        assertMatchesSql();
        reads.evaluator.materialization.selector.buildForHistory(() -> false);
        assertReadsOnlyAggregates();
    }

    private void moveProducts(int productCount) {
        IntStream.range(0, productCount)
                .forEach(product -> reads.sites.moveProduct(product, "moved" + (replicas.getVersion() + product)));
        replicas.advance(TestingReplicas.ALL_SITES);
    }

    private void runMaintenance() {
        reads.evaluator.advance(replicas, replicas.getVersion());
    }

    private void assertReadsOnlyAggregates() {
        double scannedCount = reads.countScannedRows("segment");
        assertMatchesSql();
        assertThat(reads.countScannedRows("segment")).isEqualTo(scannedCount);
    }

    private void assertMatchesSql() {
        long version = replicas.getVersion();
        reads.assertMatchesSql(
                read,
                replicas.getSnapshot(version),
                reads.evaluator.evaluate(replicas.findRequest(read, version), () -> false));
    }
}
