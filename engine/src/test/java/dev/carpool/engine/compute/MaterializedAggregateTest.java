package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.aggregate.GroupEstimator;
import dev.carpool.engine.aggregate.Inputs;
import dev.carpool.engine.aggregate.Periods;
import dev.carpool.engine.aggregate.ReadPlan;
import dev.carpool.engine.aggregate.ShardRows;
import dev.carpool.engine.compute.FragmentEvaluator.Request;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.compute.TestingReads.Read;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.scan.ChangedRowsPermit;
import dev.carpool.engine.scan.ComputeCaches;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Shape;
import dev.carpool.engine.selection.AggregateCheckpoints;
import dev.carpool.engine.selection.AggregateSelector;
import dev.carpool.engine.selection.DeferredReads;
import dev.carpool.engine.selection.SelectionLimits;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.storage.columnar.LookupTables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares reads of materialized aggregates with plain SQL, while rows, reference tables and replicas change. The
 * properties carpool.seed, carpool.queryCount and carpool.roundCount select another run.
 */
class MaterializedAggregateTest {
    private static final int QUERY_COUNT = Integer.getInteger("carpool.queryCount", 30);
    private static final int ROUND_COUNT = Integer.getInteger("carpool.roundCount", 6);
    private static final String JOINS = TestingQueries.JOINS;
    private static final IntRanges ALL_SITES = TestingReplicas.ALL_SITES;
    private static final long NEVER = Long.MAX_VALUE;
    private static final String BY_CATEGORY = "SELECT region, category, sum(amount)" + JOINS + " GROUP BY 1, 2";

    private static final List<String> EXAMPLES = List.of(
            BY_CATEGORY,
            "SELECT sum(amount), count(*) FROM sales",
            "SELECT date_trunc('week', day), country, sum(quantity)" + JOINS + " GROUP BY 1, 2",
            "SELECT extract(month FROM day), sum(amount) FILTER (WHERE day >= DATE '2024-11-05')" + JOINS
                    + " WHERE supplier = 1 GROUP BY 1",
            "SELECT product, sum(amount), sum(quantity * list_price)" + JOINS + " WHERE category = 'k2' GROUP BY 1",
            "SELECT channel, min(amount), max(sold_at), max(day), sum(discount) FROM sales GROUP BY 1",
            "SELECT category, max(discount), min(quantity)" + JOINS + " GROUP BY 1",
            "SELECT day, count(DISTINCT (site_id, receipt)) FROM sales GROUP BY 1",
            "SELECT category, count(DISTINCT (site_id, receipt))" + JOINS + " GROUP BY 1",
            "SELECT day, category, count(DISTINCT (site_id, receipt))" + JOINS + " WHERE channel = 'ch1' GROUP BY 1, 2",
            "SELECT category, sum(on_hand), max(on_hand) FROM stock JOIN products USING (product) GROUP BY 1",
            "SELECT aisle, sum(on_hand) FROM stock JOIN products USING (product) WHERE supplier < 3 GROUP BY 1");

    private final Random random = new Random(Long.getLong("carpool.seed", 1));
    private final TestingReads reads = new TestingReads(random);
    private final TestingQueries queries = new TestingQueries(random);
    private final TestingReplicas replicas = new TestingReplicas(reads.sites);
    private long incarnation = 1;

    /** Runs after each round's changes. */
    private Runnable afterRound = () -> {};

    /** The reference tables of another incarnation of site 0. */
    private record RecoveredTables(LookupTables tables) implements LookupTables {
        @Override
        public String getRelationSql(String table) {
            return tables.getRelationSql(table);
        }

        @Override
        public long getLastChangeVersion(String table, String column) {
            return tables.getLastChangeVersion(table, column);
        }

        @Override
        public long getIncarnation() {
            return 2;
        }
    }

    /** Blocks the load of each saved aggregate until {@code resumed} has completed. */
    private record DelayedReplicas(ReplicaSource replicas, CompletableFuture<?> resumed) implements ReplicaSource {
        @Override
        public List<IntRanges> getShards() {
            return replicas.getShards();
        }

        @Override
        public @Nullable SiteSnapshot findSite(int siteId, long version) {
            return replicas.findSite(siteId, version);
        }

        @Override
        public @Nullable LookupTables findReferences(long version) {
            resumed.join();
            return replicas.findReferences(version);
        }
    }

    @AfterEach
    void close() {
        reads.close();
    }

    @Test
    void aggregatesMatchSql() {
        replaceEvaluator(256 << 20, TaskSizes.DEFAULT, NEVER);

        runRounds(1);

        assertThat(reads.countScannedRows("summary")).isPositive();
        assertThat(reads.countScannedRows("correction")).isPositive();
    }

    /** Each round has a new evaluator, which loads what the one before has saved a version earlier. */
    @Test
    void savedAggregatesMatchSqlAfterRestarts(@TempDir Path directory) {
        AtomicReference<AggregateCheckpoints> checkpoints = new AtomicReference<>(restart(directory));
        List<Long> loadedBytes = new ArrayList<>();
        afterRound = () -> {
            reads.evaluator.materialization.selector.buildForHistory(() -> false);
            save(checkpoints.get(), Long.MAX_VALUE);
            changeReplicas();
            checkpoints.set(restart(directory));
            loadedBytes.add(reads.evaluator.getAggregateBytes());
        };

        runRounds(1);

        assertThat(loadedBytes).allMatch(byteCount -> byteCount > 0);
    }

    @Test
    void restartedEvaluatorReadsNoRowsAndAppendsOnlyTheChanges(@TempDir Path directory) throws IOException {
        AggregateCheckpoints checkpoints = restart(directory);
        materialize(BY_CATEGORY);
        save(checkpoints, Long.MAX_VALUE);
        List<Path> files = listFiles(directory);
        double scannedCount = reads.countScannedRows("segment");

        for (int product = 1; product <= 2; product++) {
            reads.sites.moveProduct(product, "moved");
            replicas.advance(ALL_SITES);
            checkpoints = restart(directory);
            assertMatchesSql(createRead(BY_CATEGORY, ALL_SITES), replicas.getVersion());
            save(checkpoints, Long.MAX_VALUE);
        }

        assertThat(reads.countScannedRows("segment")).isEqualTo(scannedCount);
        assertThat(listFiles(directory)).isEqualTo(files);
        save(checkpoints, 100);
        assertThat(listFiles(directory)).isEmpty();
    }

    @Test
    void onlyTheReadsThatASavedAggregateServesWaitForItsLoad(@TempDir Path directory) {
        AggregateCheckpoints checkpoints = restart(directory);
        materialize(BY_CATEGORY);
        save(checkpoints, Long.MAX_VALUE);
        replaceEvaluator(256 << 20, new TaskSizes(1, 1, 1, 50, 1, 1), NEVER);
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        reads.evaluator.openCheckpoints(new DelayedReplicas(replicas, resumed), directory);
        try {
            reads.evaluator.advance(replicas, replicas.getVersion());
            assertMatchesSql(createRead("SELECT sum(on_hand) FROM stock", ALL_SITES), replicas.getVersion());
            double scannedCount = reads.countScannedRows("segment");
            Read served = createRead(BY_CATEGORY, ALL_SITES);
            AtomicInteger checkCount = new AtomicInteger();

            // A read that waits keeps checking for its cancellation, so the load resumes only during the wait.
            List<byte[]> chunks = reads.evaluator.evaluate(replicas.findRequest(served, replicas.getVersion()), () -> {
                if (checkCount.incrementAndGet() == 3 && reads.countScannedRows("segment") == scannedCount) {
                    resumed.complete(true);
                }
                return false;
            });

            reads.assertMatchesSql(served, replicas.getSnapshot(replicas.getVersion()), chunks);
            assertThat(reads.countScannedRows("segment")).isEqualTo(scannedCount);
        } finally {
            resumed.complete(true);
        }
    }

    /** The read can scan instead, or leave its worker to other tasks. */
    @Test
    void readDoesNotBlockWhileAnotherTaskHoldsManyChangedRows() throws InterruptedException {
        String sql = "SELECT channel, site_id, sum(amount) FROM sales GROUP BY 1, 2";
        replaceEvaluator(4 << 20, TaskSizes.DEFAULT, NEVER);
        materialize(sql);
        IntStream.range(0, 14).forEach(_ -> replicas.advance(ALL_SITES));
        Thread reader;
        boolean isBlocked = false;
        try (ChangedRowsPermit permit = reads.evaluator.caches.createChangedRowsPermit()) {
            permit.addRows(Integer.MAX_VALUE);
            reader = Thread.ofPlatform()
                    .start(() -> assertMatchesSql(createRead(sql, ALL_SITES), replicas.getVersion()));
            while (!isBlocked && !reader.join(Duration.ofMillis(10))) {
                isBlocked = Thread.getAllStackTraces().values().stream()
                        .flatMap(Arrays::stream)
                        .anyMatch(frame -> frame.getClassName().equals(Semaphore.class.getName())
                                && frame.getMethodName().equals("acquireUninterruptibly"));
            }
        }
        reader.join();

        assertThat(isBlocked)
                .as("a thread waits for the permit without a timeout")
                .isFalse();
    }

    /** Only an intact manifest tells which aggregates to build again. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "flipped chunks",
                "truncated chunks",
                "deleted chunks",
                "flipped json",
                "new incarnation",
                "other references"
            })
    void unusableSavedAggregateIsNotRead(String event, @TempDir Path directory) throws IOException {
        AggregateCheckpoints checkpoints = restart(directory);
        replicas.references = event.equals("other references") ? RecoveredTables::new : snapshot -> snapshot;
        materialize(BY_CATEGORY);
        save(checkpoints, Long.MAX_VALUE);
        replicas.references = snapshot -> snapshot;
        replicas.advance(ALL_SITES);
        if (event.equals("new incarnation")) {
            replicas.copySite(2, 2);
        }
        for (Path file : listFiles(directory)) {
            if (file.toString().endsWith(event.split(" ", 2)[1])) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length / 2] ^= (byte) (event.startsWith("flipped") ? 1 : 0);
                Files.write(file, event.startsWith("truncated") ? Arrays.copyOf(bytes, bytes.length - 1) : bytes);
                if (event.startsWith("deleted")) {
                    Files.delete(file);
                }
            }
        }

        restart(directory);
        reads.evaluator.advance(replicas, replicas.getVersion());
        assertThat(reads.evaluator.describeAggregates(ALL_SITES))
                .allMatch(aggregate -> aggregate.dates().isEmpty());
        reads.evaluator.materialization.selector.buildForHistory(() -> false);

        double scannedCount = reads.countScannedRows("segment");
        assertMatchesSql(createRead(BY_CATEGORY, ALL_SITES), replicas.getVersion());
        assertThat(reads.countScannedRows("segment") > scannedCount).isEqualTo(event.endsWith("json"));
    }

    @Test
    void aggregatesOfAnotherCatalogAreNotLoaded(@TempDir Path directory) {
        AggregateCheckpoints checkpoints = restart(directory);
        materialize(BY_CATEGORY);
        save(checkpoints, Long.MAX_VALUE);
        CatalogSnapshot saved = reads.sites.catalog.getSnapshot();
        Catalog changed = new CatalogSnapshot(
                saved.version() + 1, saved.tables(), List.of(), List.of(), List.of(saved.computeId()), Map.of());

        try (WorkerPool workers = new WorkerPool(1);
                FragmentEvaluator evaluator = new FragmentEvaluator(
                        changed, reads.sites.database, workers, new MemoryPool(256 << 20), Settings.EMPTY)) {
            evaluator.openCheckpoints(replicas, directory).awaitLoad();

            assertThat(evaluator.getAggregateBytes()).isZero();
        }
    }

    @Test
    void resultsMatchSql() {
        reads.replaceEvaluator(
                new MemoryPool(256 << 20),
                Settings.EMPTY,
                TaskSizes.DEFAULT,
                new SelectionLimits(NEVER, 0, NEVER, 1, 1, false));

        runRounds(1);

        assertThat(reads.countResultReads()).isGreaterThan(QUERY_COUNT);
    }

    /** Each scan is a task, each block is flushed, each merge is partitioned, and the aggregates compete for memory. */
    @Test
    void concurrentDividedReadsMatchSqlInASmallPool() {
        replaceEvaluator(6 << 20, new TaskSizes(1, 1, 1, 50, 1, 1), 500);

        runRounds(8);

        assertThat(reads.countScannedRows("summary")).isPositive();
    }

    @Test
    void newFragmentsOfAKnownShapeReadNoRowsAfterChanges() {
        replaceEvaluator(256 << 20, TaskSizes.DEFAULT, NEVER);
        materialize(BY_CATEGORY);
        reads.sites.moveProduct(1, "moved");
        replicas.advance(ALL_SITES);
        replicas.replaceSegment(1, 1, Set.of());
        reads.evaluator.advance(replicas, replicas.getVersion());
        double scannedCount = reads.countScannedRows("segment");
        double correctedCount = reads.countScannedRows("correction");

        assertMatchesSql(
                createRead(
                        "SELECT site_id, count(*), sum(amount) FILTER (WHERE category = 'moved')" + JOINS
                                + " GROUP BY 1",
                        IntRanges.of(1, 3)),
                replicas.getVersion());

        assertThat(reads.countScannedRows("segment")).isEqualTo(scannedCount);
        assertThat(reads.countScannedRows("correction")).isEqualTo(correctedCount);
    }

    /** Each attempt is stopped later than the one before, so some are stopped within a partition. */
    @Test
    void stoppedBuildsResumeWithoutLosingDates() {
        replaceEvaluator(256 << 20, TaskSizes.DEFAULT, NEVER);
        Read read = createRead("SELECT day, channel, sum(amount) FROM sales GROUP BY 1, 2", ALL_SITES);
        assertMatchesSql(read, replicas.getVersion());
        for (int checkCount = 1; checkCount < 30; checkCount++) {
            AtomicInteger remainingCount = new AtomicInteger(checkCount);
            reads.evaluator.materialization.selector.buildForHistory(() -> remainingCount.decrementAndGet() < 0);
        }
        reads.evaluator.materialization.selector.buildForHistory(() -> false);
        double scannedCount = reads.countScannedRows("segment");

        assertMatchesSql(read, replicas.getVersion());

        assertThat(reads.countScannedRows("segment")).isEqualTo(scannedCount);
    }

    @Test
    void smallAggregateGetsTheDatesThatNoReadHasAskedFor() {
        replaceEvaluator(256 << 20, TaskSizes.DEFAULT, NEVER);
        Read read = createRead("SELECT day, channel, sum(amount) FROM sales GROUP BY 1, 2", ALL_SITES);
        IntFunction<Read> readWeek = week -> new Read(
                read.sql(),
                read.fragment(),
                ALL_SITES,
                Periods.getPeriod(TestingSites.FIRST_DATE + 7 * week, Periods.WEEK));
        assertMatchesSql(readWeek.apply(1), replicas.getVersion());
        reads.evaluator.materialization.selector.buildForHistory(() -> false);
        double scannedCount = reads.countScannedRows("segment");

        assertMatchesSql(readWeek.apply(6), replicas.getVersion());

        assertThat(reads.countScannedRows("segment")).isEqualTo(scannedCount);
    }

    /** The rows span three months, of which the second starts on a Friday. */
    @Test
    void readsByMonthUseAnAggregateWithOneRowForEachMonth() {
        replaceEvaluator(256 << 20, TaskSizes.DEFAULT, NEVER);
        Read read = createRead(
                "SELECT date_trunc('month', day), product, sum(amount) FROM sales WHERE day IS NOT NULL GROUP BY 1, 2",
                ALL_SITES);
        assertMatchesSql(read, replicas.getVersion());
        reads.evaluator.materialization.selector.buildForHistory(() -> false);
        replicas.advance(ALL_SITES);
        double summaryCount = reads.countScannedRows("summary");

        assertMatchesSql(read, replicas.getVersion());
        assertMatchesSql(
                createRead("SELECT date_trunc('week', day), product, sum(amount) FROM sales GROUP BY 1, 2", ALL_SITES),
                replicas.getVersion());

        assertThat(reads.evaluator.describeAggregates(ALL_SITES))
                .anyMatch(aggregate -> aggregate.periodLength() == Periods.MONTH);
        assertThat(reads.countScannedRows("summary")).isGreaterThan(summaryCount);
    }

    @Test
    void offlineSiteStaysReadableAtItsVersionWithoutAScan() {
        replaceEvaluator(256 << 20, TaskSizes.DEFAULT, NEVER);
        materialize(BY_CATEGORY);
        long offlineVersion = replicas.getVersion();
        IntRanges onlineSites = IntRanges.of(1, 2, 4);
        for (int step = 0; step < 5; step++) {
            replicas.advance(onlineSites);
            reads.evaluator.advance(replicas, replicas.getVersion());
        }
        double scannedCount = reads.countScannedRows("segment");

        assertMatchesSql(createRead(BY_CATEGORY, onlineSites), replicas.getVersion());
        assertMatchesSql(createRead(BY_CATEGORY, ALL_SITES), offlineVersion);
        replicas.advance(ALL_SITES);
        assertMatchesSql(createRead(BY_CATEGORY, ALL_SITES), replicas.getVersion());

        assertThat(reads.countScannedRows("segment")).isEqualTo(scannedCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"new incarnation", "trimmed log", "merged commits"})
    void aggregateDoesNotOutliveTheHistoryOfASite(String event) {
        replaceEvaluator(256 << 20, TaskSizes.DEFAULT, NEVER);
        replicas.advance(ALL_SITES);
        materialize(BY_CATEGORY);
        replicas.advance(ALL_SITES);

        switch (event) {
            case "new incarnation" -> replicas.copySite(2, 2);
            case "trimmed log" -> replicas.trimLog(2);
            default -> replicas.mergeCommits(2);
        }

        assertMatchesSql(createRead(BY_CATEGORY, ALL_SITES), replicas.getVersion());
    }

    /** Subtracting a product's rows cannot restore a minimum, or the count of values that other rows may have too. */
    @Test
    void measuresThatDoNotCancelMatchSqlAfterAProductMoves() {
        replaceEvaluator(256 << 20, TaskSizes.DEFAULT, 0);
        List<Read> repeatedReads = Stream.of(
                        "SELECT day, category, min(amount) FROM sales JOIN products USING (product) GROUP BY 1, 2",
                        "SELECT category, min(amount), max(sold_at) FROM sales JOIN products USING (product) GROUP BY 1",
                        "SELECT day, category, min(site_id) FROM sales JOIN products USING (product) GROUP BY 1, 2",
                        "SELECT site_id, category, count(DISTINCT aisle) FROM stock JOIN products USING (product) GROUP BY 1, 2")
                .map(sql -> createRead(sql, IntRanges.of(1)))
                .toList();
        for (int product = 26; product < 35; product++) {
            reads.sites.moveProduct(product, "k1");
            replicas.advance(ALL_SITES);
            repeatedReads.forEach(read -> assertMatchesSql(read, replicas.getVersion()));
        }
        assertThat(reads.countScannedRows("correction")).isPositive();
    }

    @Test
    void aggregateDoesNotMoveBackwardThroughALogThatEndsEarlier() {
        replaceEvaluator(256 << 20, TaskSizes.DEFAULT, NEVER);
        SiteSnapshot earlier = replicas.findSite(2, replicas.getVersion());
        replicas.advance(ALL_SITES);
        materialize(BY_CATEGORY);

        replicas.restoreSite(earlier);

        assertMatchesSql(createRead(BY_CATEGORY, ALL_SITES), earlier.version());
    }

    @Test
    void requestThatWaitedWhileAnAggregateWasBuiltReadsItAtItsOwnVersion() {
        replaceEvaluator(256 << 20, TaskSizes.DEFAULT, NEVER);
        Read read = createRead(BY_CATEGORY, ALL_SITES);
        long version = replicas.getVersion();
        Request request = replicas.findRequest(read, version);
        replicas.advance(ALL_SITES);
        materialize(BY_CATEGORY);
        double scannedCount = reads.countScannedRows("segment");

        reads.assertMatchesSql(read, replicas.getSnapshot(version), reads.evaluator.evaluate(request, () -> false));

        assertThat(reads.countScannedRows("segment")).isEqualTo(scannedCount);
    }

    @Test
    void readOfAggregateRowsBuildsItsAggregateAsTheColumnsArrive() {
        replaceEvaluator(256 << 20, TaskSizes.DEFAULT, NEVER);
        Read read = createRead("SELECT day, channel, sum(amount) FROM sales GROUP BY 1, 2", ALL_SITES);
        long version = replicas.getVersion();
        replicas.replaceSegment(2, 1, Set.of("amount"));
        Request mixed = reads.createRequest(read, replicas.getSnapshot(version));
        reads.evaluator.evaluate(
                new Request(
                        read.fragment(), mixed.rows(), mixed.sharedAggregate(), mixed.aggregateRows(), null, replicas),
                () -> false);
        reads.evaluator.advance(replicas, version);
        reads.evaluator.materialization.selector.buildForHistory(() -> false);
        long partialBytes = reads.evaluator.getAggregateBytes();
        assertThat(partialBytes).isPositive();

        replicas.replaceSegment(2, 1, Set.of());
        reads.evaluator.advance(replicas, version);
        reads.evaluator.materialization.selector.buildForHistory(() -> false);

        double scannedCount = reads.countScannedRows("segment");
        assertMatchesSql(read, version);
        assertThat(reads.countScannedRows("segment")).isEqualTo(scannedCount);
        assertThat(reads.evaluator.getAggregateBytes()).isGreaterThan(partialBytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sustainedLoadNeedsMoreReadsForAnAggregateThanTheHistory(boolean hasEnded) {
        reads.replaceEvaluator(
                new MemoryPool(256 << 20),
                Settings.EMPTY,
                TaskSizes.DEFAULT,
                new SelectionLimits(0, NEVER, NEVER, 600, 8_000, false));
        AggregateSelector selector = reads.evaluator.materialization.selector;
        Read read = createRead("SELECT day, channel, sum(amount) FROM sales GROUP BY 1, 2", ALL_SITES);
        assertMatchesSql(read, replicas.getVersion());
        selector.buildForSustainedLoad();
        assertThat(reads.evaluator.getAggregateBytes()).isZero();

        if (hasEnded) {
            selector.buildForHistory(() -> false);
        } else {
            IntStream.range(0, 12).forEach(_ -> assertMatchesSql(read, replicas.getVersion()));
            selector.buildForSustainedLoad();
        }

        double scannedCount = reads.countScannedRows("segment");
        assertMatchesSql(read, replicas.getVersion());
        assertThat(reads.countScannedRows("segment")).isEqualTo(scannedCount);
    }

    @Test
    void sitesWithDifferentDatesReadAnAggregateThatSumsThemOnTheirCommonDates() {
        replaceEvaluator(256 << 20, TaskSizes.DEFAULT, NEVER);
        Read read = createRead("SELECT day, product, sum(amount) FROM sales GROUP BY 1, 2", ALL_SITES);
        assertMatchesSql(read, replicas.getVersion());
        reads.evaluator.materialization.selector.buildForHistory(() -> false);
        assertThat(reads.evaluator.describeAggregates(ALL_SITES))
                .isNotEmpty()
                .noneMatch(aggregate -> aggregate.definition().keys().contains(AggregateRows.SITE));
        double summaryCount = reads.countScannedRows("summary");

        List<byte[]> chunks =
                evaluateInParts(replicas.findRequest(read, replicas.getVersion()), TestingSites.FIRST_DATE + 10);

        reads.assertMatchesSql(read, replicas.getSnapshot(replicas.getVersion()), chunks);
        assertThat(reads.countScannedRows("summary")).isGreaterThan(summaryCount);
    }

    /** The sampled block ends with dates of few rows, as one does early in a day. */
    @Test
    void sizeEstimateSamplesAFullDate() {
        var table = new ScanSource.StoredRows(
                new ComputeContext(
                        reads.sites.catalog,
                        reads.evaluator.getAggregator(),
                        new ComputeCaches(new MemoryPool(64 << 20), true),
                        null),
                new Source.Table("sales"));
        ShardRows shard =
                new Inputs(table, reads.sites.database, replicas.getVersion(), Map.of(), replicas).openSites(ALL_SITES);
        long productCount = reads.sites.database.queryLong("SELECT count(DISTINCT product) FROM sales");

        double groupsPerRow = shard.createEstimator(Set.of("product"))
                .estimateGroupsPerRow(
                        table,
                        Set.of(new Column("product", SqlType.INTEGER)),
                        new GroupEstimator.Grain(true, Periods.DAY),
                        2000);

        assertThat(2000 * groupsPerRow).isCloseTo((double) productCount, withinPercentage(25));
    }

    @Test
    void deferredReadsKeepAtMost32MebibytesOfDefinitions() {
        var fragment =
                reads.compileFragment("SELECT sum(amount) FROM sales WHERE channel = '" + "x".repeat(100_000) + "'");
        var table = new ScanSource.StoredRows(
                new ComputeContext(reads.sites.catalog, null, null, null), new Source.Table("sales"));
        Inputs inputs = new Inputs(table, reads.sites.database, 0, Map.of(), replicas);
        DeferredReads deferredReads = new DeferredReads();

        // The second round shows that takeReadable releases the bytes.
        for (int round = 0; round < 2; round++) {
            for (int index = 0; index < 500; index++) {
                deferredReads.addRead(inputs, fragment, new ReadPlan.Region(ALL_SITES, IntRanges.ALL), 1);
            }
            assertThat(deferredReads.takeReadable(replicas.getVersion()).size()).isBetween(300, 335);
        }
    }

    @Test
    void anotherReplicaBuildsTheDescribedAggregatesWithoutReads() {
        replaceEvaluator(256 << 20, TaskSizes.DEFAULT, NEVER);
        materialize(BY_CATEGORY);
        List<AggregateDescription> descriptions = reads.evaluator.describeAggregates(ALL_SITES);
        replaceEvaluator(256 << 20, TaskSizes.DEFAULT, NEVER);
        replicas.advance(ALL_SITES);

        reads.evaluator.advance(replicas, replicas.getVersion());
        reads.evaluator.requestAggregates(replicas, descriptions);
        reads.evaluator.materialization.selector.buildForHistory(() -> false);

        double scannedCount = reads.countScannedRows("segment");
        assertMatchesSql(createRead(BY_CATEGORY, ALL_SITES), replicas.getVersion());
        assertThat(reads.countScannedRows("segment")).isEqualTo(scannedCount);
        assertThat(reads.evaluator.describeAggregates(IntRanges.of(1, 2))).isEmpty();
    }

    private void replaceEvaluator(long poolBytes, TaskSizes sizes, long minResultRows) {
        reads.replaceEvaluator(
                new MemoryPool(poolBytes),
                Settings.EMPTY,
                sizes,
                new SelectionLimits(0, minResultRows, NEVER, 600, 2_000_000, false));
    }

    private AggregateCheckpoints restart(Path directory) {
        replaceEvaluator(256 << 20, TaskSizes.DEFAULT, NEVER);
        AggregateCheckpoints checkpoints = reads.evaluator.openCheckpoints(replicas, directory);
        checkpoints.awaitLoad();
        return checkpoints;
    }

    private void save(AggregateCheckpoints checkpoints, long maxBytes) {
        reads.evaluator.advance(replicas, replicas.getVersion());
        try {
            checkpoints.saveAggregates(maxBytes, () -> false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        }
    }

    /** A read by day needs an aggregate by day, which serves all others. */
    private void materialize(String sql) {
        assertMatchesSql(createRead(sql.replace("SELECT", "SELECT day,") + ", 3", ALL_SITES), replicas.getVersion());
        reads.evaluator.materialization.selector.buildForHistory(() -> false);
        assertThat(reads.evaluator.getAggregateBytes()).isPositive();
    }

    /** Evaluates the first site's dates before firstDate apart, as a hub does while it lacks their columns. */
    private List<byte[]> evaluateInParts(Request request, int firstDate) {
        RowInput first = request.rows().getFirst();
        SiteRows sales = first.getRows("sales");
        Function<IntRanges, RowInput> selectDates = dates -> new RowInput(
                first.siteId(),
                Map.of(
                        "sales",
                        new SiteRows(
                                sales.segments(), sales.changes(), sales.dates().intersect(dates))),
                first.snapshot());
        IntRanges heldDates = IntRanges.range(firstDate, Integer.MAX_VALUE);
        List<RowInput> heldRows = new ArrayList<>(request.rows());
        heldRows.set(0, selectDates.apply(heldDates));
        return Stream.of(heldRows, List.of(selectDates.apply(IntRanges.ALL.subtract(heldDates))))
                .map(rows -> new Request(
                        request.fragment(), rows, request.fragment(), List.of(), request.references(), replicas))
                .flatMap(part -> reads.evaluator.evaluate(part, () -> false).stream())
                .toList();
    }

    /** A quarter of the reads whose dates add up are evaluated in parts. */
    private List<byte[]> evaluateRequest(Request request, long version) {
        AggregateDefinition fragment = request.fragment();
        int choice =
                Math.floorMod(fragment.keys().size() + 3 * fragment.measures().size() + version, 4);
        return choice == 0
                        && request.rows().getFirst().tables().keySet().equals(Set.of("sales"))
                        && fragment.measures().stream().noneMatch(Shape::isDistinct)
                ? evaluateInParts(request, TestingSites.FIRST_DATE + 11 * (int) version % TestingSites.DATE_COUNT)
                : reads.evaluator.evaluate(request, () -> false);
    }

    private Read createRead(String sql, IntRanges siteIds) {
        return new Read(sql, reads.compileFragment(sql), siteIds, IntRanges.ALL);
    }

    private void assertMatchesSql(Read read, long version) {
        reads.assertMatchesSql(
                read,
                replicas.getSnapshot(version),
                reads.evaluator.evaluate(replicas.findRequest(read, version), () -> false));
    }

    /** Each round has a new version. Some of its reads have other sites and dates than before, or an earlier version, or were created in the round before. */
    private void runRounds(int concurrency) {
        List<Read> repeatedReads = Stream.of(
                        EXAMPLES.stream(),
                        EXAMPLES.stream(),
                        Stream.generate(queries::createQuery).limit(QUERY_COUNT / 2),
                        Stream.generate(queries::streamSimilarQueries)
                                .limit(QUERY_COUNT / 6)
                                .flatMap(similar -> similar.limit(3)))
                .flatMap(statements -> statements)
                .flatMap(sql -> reads.compileFragments(sql)
                        .filter(fragment -> fragment.source() instanceof Source.Table)
                        .map(fragment -> reads.chooseRead(random, sql, fragment)))
                .toList();
        record Call(Read read, long version, Request request) {}
        List<Call> delayedCalls = List.of();
        for (int round = 0; round < ROUND_COUNT; round++) {
            List<Call> calls = new ArrayList<>();
            for (Read repeated : repeatedReads) {
                Read read = random.nextInt(4) == 0
                        ? reads.chooseRead(random, repeated.sql(), repeated.fragment())
                        : repeated;
                List<Long> versions = replicas.listVersions(read.siteIds());
                if (!versions.isEmpty()) {
                    long version =
                            random.nextInt(5) == 0 ? versions.get(random.nextInt(versions.size())) : versions.getLast();
                    Optional.ofNullable(replicas.findRequest(read, version))
                            .ifPresent(request -> calls.add(new Call(read, version, request)));
                }
            }
            List<Call> nextDelayedCalls =
                    calls.stream().filter(_ -> random.nextInt(5) == 0).toList();
            calls.addAll(delayedCalls);
            delayedCalls = nextDelayedCalls;
            CompletableFuture<Void> selection = CompletableFuture.runAsync(
                    () -> reads.evaluator.materialization.selector.buildForHistory(() -> false),
                    concurrency > 1 ? Thread::startVirtualThread : Runnable::run);
            Iterator<List<byte[]>> results = calls.stream()
                    .gather(Gatherers.mapConcurrent(
                            concurrency, call -> evaluateRequest(call.request(), call.version())))
                    .toList()
                    .iterator();
            selection.join();
            calls.forEach(
                    call -> reads.assertMatchesSql(call.read(), replicas.getSnapshot(call.version()), results.next()));
            changeReplicas();
            afterRound.run();
        }
    }

    private void changeReplicas() {
        int siteId = 1 + random.nextInt(TestingSites.SITE_COUNT);
        replicas.advance(random.nextInt(4) == 0 ? ALL_SITES.subtract(IntRanges.of(siteId)) : ALL_SITES);
        if (random.nextBoolean()) {
            reads.evaluator.advance(replicas, replicas.getVersion());
        }
        switch (random.nextInt(16)) {
            case 0 -> replicas.copySite(siteId, ++incarnation);
            case 1, 2 -> replicas.trimLog(siteId);
            case 3, 4, 5 ->
                replicas.replaceSegment(
                        siteId, random.nextInt(3), Set.of(random.nextBoolean() ? "product" : "quantity"));
            default -> replicas.replaceSegment(siteId, random.nextInt(3), Set.of());
        }
    }
}
