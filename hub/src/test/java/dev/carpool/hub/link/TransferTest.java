package dev.carpool.hub.link;

import static dev.carpool.hub.link.TestingDefinitions.AMOUNT;
import static dev.carpool.hub.link.TestingDefinitions.DATE;
import static dev.carpool.hub.link.TestingDefinitions.MAX_AMOUNT;
import static dev.carpool.hub.link.TestingDefinitions.PRODUCT;
import static dev.carpool.hub.link.TestingDefinitions.RECEIPT;
import static dev.carpool.hub.link.TestingDefinitions.REVENUE;
import static dev.carpool.hub.link.TestingDefinitions.SALES;
import static dev.carpool.hub.link.TestingDefinitions.groupSales;
import static dev.carpool.hub.link.TestingDefinitions.isGreater;
import static dev.carpool.hub.link.TestingLinkCluster.upsert;
import static dev.carpool.hub.link.TestingLinkCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.hub.link.SiteGateway.Transfer;
import dev.carpool.site.ledger.ByteLedger;
import dev.carpool.storage.Database;
import dev.carpool.storage.SpillBuffer;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.transfer.ColumnTransferDecoder;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.protocol.ColumnCosts;
import dev.carpool.transport.protocol.ColumnRequest;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransferTest {
    private static final int ROW_COUNT = 100_000;
    private static final AggregateDefinition LARGE = groupSales(List.of(RECEIPT, PRODUCT), REVENUE);
    private static final AggregateDefinition SMALL = groupSales(List.of(DATE), REVENUE);

    private TestingLinkCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingLinkCluster(directory);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void resumesAfterADisconnectWithoutResendingReceivedSegments() throws IOException {
        long version = commitRandomSales(ROW_COUNT);
        Transfer expected = fetch(1, LARGE, version).join();
        TestingProxy proxy = cluster.getProxy(1, 0);
        proxy.stallAfter(getSize(expected) * 3 / 4);
        CompletableFuture<Transfer> resumed = fetch(0, LARGE, version);
        waitUntil(proxy::isStalled);
        // The hub sends a ping once it has read everything that the proxy forwarded.
        long bytesToSite = proxy.getBytesToSite();
        waitUntil(() -> proxy.getBytesToSite() > bytesToSite);
        long bytesBeforeDisconnect = proxy.getBytesFromSite();

        proxy.disconnect();

        assertThat(resumed.join().chunks()).containsExactlyElementsOf(expected.chunks());
        assertThat(proxy.getBytesFromSite() - bytesBeforeDisconnect).isLessThan(getSize(expected) / 2);
    }

    @Test
    void largeDownloadStaysOutsideTheHeap(@TempDir Path directory) {
        long version = commitRandomSales(ROW_COUNT);
        Transfer expected = fetch(1, LARGE, version).join();
        SpillBuffer.setOptions(new SpillBuffer.Options(directory, getSize(expected) / 2));
        try {
            assertThat(fetch(0, LARGE, version).join().chunks())
                    .isInstanceOf(SpilledChunks.class)
                    .containsExactlyElementsOf(expected.chunks());
        } finally {
            SpillBuffer.setOptions(SpillBuffer.Options.DISABLED);
        }
    }

    @Test
    void columnTransfersResumeAndAddColumnsToASegment() throws IOException {
        long version = commitRandomSales(ROW_COUNT);
        TableSchema sales = TestingLinkCluster.CATALOG.getTable("sales");
        Database database = cluster.getHub(0).database();
        ColumnRequest first = new ColumnRequest(
                "sales", version, List.of(), List.of("sale_date", "product_id", "amount"), List.of(IntRanges.ALL));
        TestingProxy proxy = cluster.getProxy(1, 0);
        proxy.stallAfter(80_000);
        CompletableFuture<Transfer> background = cluster.getGateway(0).fetchColumns(1, first, List.of());
        waitUntil(proxy::isStalled);
        proxy.disconnect();
        Segment given = new ColumnTransferDecoder(
                        database, sales, first, background.join().chunks())
                .decodeRange(null);

        ColumnRequest second =
                new ColumnRequest("sales", version, first.addedColumns(), List.of("receipt_id"), first.ranges());
        Transfer added =
                cluster.getGateway(0).fetchColumns(1, second, List.of(7L)).join();
        Segment segment = new ColumnTransferDecoder(database, sales, second, added.chunks()).decodeRange(given);

        List<byte[]> blocks = ChunkCodec.encodeFast(IntStream.range(0, segment.getBlockCount())
                .mapToObj(block -> segment.readBlock(block, second.getColumns()))
                .toList());
        try (StoreReader reader = cluster.getSite(1).store().openReader(version)) {
            List<List<String>> expected = TestingLinkCluster.queryRows(
                    cluster.getSite(1).database(),
                    "(SELECT sale_date, product_id, amount, receipt_id FROM %s)"
                            .formatted(reader.getSnapshotSql("sales", version)));
            assertThat(segment.getRowCount()).isEqualTo(ROW_COUNT);
            assertThat(new HashSet<>(cluster.decodeRows(segment.getColumns(), blocks)))
                    .isEqualTo(new HashSet<>(expected));
        }
        ColumnCosts costs = cluster.getGateway(0).getColumnCosts(1, "sales").join();
        assertThat(costs.columns()).containsOnlyKeys("receipt_id", "line_number", "sale_date", "product_id", "amount");
        assertThat(costs.columns().get("amount").bitsPerRow()).isGreaterThan(1);
    }

    @Test
    void onlyABackgroundTransferPausesForAScanAndItStillFinishes() {
        long version = commitRandomSales(100);
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        Metrics.addRegistry(registry);
        List<CompletableFuture<Transfer>> endlessScans = startEndlessScans(version);
        try {
            fetchColumns(version, List.of(7L), "sale_date", "amount").join();
            assertThat(registry.timer("carpool.site.background_pause").count()).isZero();

            fetchColumns(version, List.of(), "sale_date", "product_id").join();
            assertThat(registry.timer("carpool.site.background_pause").count()).isPositive();
            assertThat(endlessScans).noneMatch(CompletableFuture::isDone);
        } finally {
            Metrics.removeRegistry(registry);
            cancelScans(endlessScans, version);
        }
    }

    @Test
    void aBackgroundTransferQueuesOnlyItsCreditAheadOfAQuery() {
        long version = commitRandomSales(ROW_COUNT);
        TestingProxy proxy = cluster.getProxy(1, 0);
        proxy.stallAfter(30_000);
        String[] columns = {"sale_date", "receipt_id", "product_id", "amount"};
        CompletableFuture<Transfer> background = fetchColumns(version, List.of(), columns);
        waitUntil(proxy::isStalled);
        background.cancel(false);
        proxy.resume();

        long payloadBytes = getSize(fetchColumns(version, List.of(7L), columns).join());

        assertThat(payloadBytes).isGreaterThan(1_200_000);
        assertThat(proxy.getBytesFromSite() - payloadBytes).isLessThan(600_000);
    }

    @Test
    void aPrioritizedTransferCrossesTheLinkOnce() {
        long version = commitRandomSales(ROW_COUNT);
        ColumnRequest request = new ColumnRequest(
                "sales", version, List.of(), List.of("sale_date", "receipt_id", "amount"), List.of(IntRanges.ALL));

        CompletableFuture<Transfer> background = cluster.getGateway(0).fetchColumns(1, request, List.of());
        CompletableFuture<?> prioritized = cluster.getGateway(0).prioritizeColumns(1, request, List.of(7L));

        assertThatThrownBy(prioritized::join).hasCauseInstanceOf(TransferDeclinedException.class);
        long payloadBytes = getSize(background.join());
        assertThat(cluster.getProxy(1, 0).getBytesFromSite()).isBetween(payloadBytes, payloadBytes * 5 / 4);
    }

    @Test
    void changeLogsSurviveCancelledConcurrentAndRepeatedRequests() throws IOException {
        Map<String, List<String>> columns = Map.of("stock", List.of("on_hand", "product_id"));
        List<Column> signedColumns =
                List.of(HistoryTable.VERSION, HistoryTable.WEIGHT, new Column("on_hand", SqlType.INTEGER), PRODUCT);
        SiteGateway gateway = cluster.getGateway(0);
        TestingProxy proxy = cluster.getProxy(1, 0);
        long version = cluster.commit(1, List.of(upsert("stock", 1, 7, 0)));
        long lowestByteCount = Long.MAX_VALUE;
        for (int step = 1; step <= 24; step++) {
            long laterVersion = cluster.commit(1, List.of(upsert("stock", 1, 7, step)));
            if (step == 4 || step == 8) {
                CompletableFuture<?> other = gateway.advance(1, version, laterVersion, columns, List.of());
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(step == 4 ? 0 : 5));
                if (step == 8) {
                    other.cancel(false);
                }
            } else if (step == 12) {
                proxy.stallAfter(1);
            }
            long startBytes = proxy.getBytesToSite() + proxy.getBytesFromSite();
            CompletableFuture<SiteGateway.SiteAdvance> advance =
                    gateway.advance(1, version, laterVersion, columns, List.of());
            if (step == 12) {
                waitUntil(proxy::isStalled);
                proxy.disconnect();
            }

            assertThat(advance.join().latestCommitVersion()).isEqualTo(laterVersion);
            assertThat(cluster.decodeRows(
                            signedColumns, advance.join().changes().get("stock").chunks()))
                    .containsExactlyInAnyOrder(
                            List.of("" + laterVersion, "-1", "" + (step - 1), "7"),
                            List.of("" + laterVersion, "1", "" + step, "7"));
            lowestByteCount = Math.min(lowestByteCount, proxy.getBytesToSite() + proxy.getBytesFromSite() - startBytes);
            version = laterVersion;
        }
        assertThat(lowestByteCount).isLessThan(135);
    }

    @Test
    void aDeclinedTransferIsNotDownloaded() {
        long version = commitRandomSales(ROW_COUNT);
        long bytesBefore = cluster.getProxy(1, 0).getBytesFromSite();
        AtomicLong announcedBytes = new AtomicLong();

        CompletableFuture<Transfer> declined = cluster.getGateway(0)
                .fetch(1, LARGE, IntRanges.ALL, 0, version, List.of(7L), byteCount -> {
                    announcedBytes.set(byteCount);
                    return false;
                });

        assertThatThrownBy(declined::join).hasCauseInstanceOf(TransferDeclinedException.class);
        assertThat(cluster.getProxy(1, 0).getBytesFromSite() - bytesBefore).isLessThan(10_000);
        assertThat(getSize(fetch(0, LARGE, version).join())).isBetween(announcedBytes.get() - 10, announcedBytes.get());
    }

    @Test
    void aSiteDialsAThirdHubWhenNoLeaderUsesItsTwoHubs() {
        cluster.getHub(0).useReporter().reportValue(false);
        cluster.getHub(1).useReporter().reportValue(false);

        waitUntil(() -> cluster.getGateway(2).getConnectedSites().contains(1));

        assertThat(cluster.getGateway(0).getConnectedSites().contains(1)).isTrue();
    }

    @Test
    void aStalledHubDoesNotDelayAnotherConsumer() {
        long version = commitRandomSales(ROW_COUNT);
        cluster.getProxy(1, 0).stallAfter(100_000);
        CompletableFuture<Transfer> stalled = fetch(0, LARGE, version);
        waitUntil(cluster.getProxy(1, 0)::isStalled);

        Transfer other = fetch(1, LARGE, version).join();

        assertThat(stalled).isNotDone();
        assertThat(cluster.decodeRows(AggregateRows.getColumns(LARGE), other.chunks()))
                .hasSize(ROW_COUNT);
        cluster.getProxy(1, 0).resume();
        assertThat(stalled.join().chunks()).containsExactlyElementsOf(other.chunks());
    }

    @Test
    void anUnresponsiveSiteFailsItsDeltasButKeepsItsDownloads() {
        long version = commitRandomSales(ROW_COUNT);
        TestingProxy proxy = cluster.getProxy(1, 0);
        proxy.stallAfter(100_000);
        CompletableFuture<Transfer> stalled = fetch(0, LARGE, version);
        waitUntil(proxy::isStalled);

        assertThatThrownBy(cluster.getGateway(0).advance(1, version, version, Map.of(), List.of())::join)
                .matches(error -> CarpoolException.from(error).getCode() == ErrorCode.CONNECTION_FAILURE);
        assertThat(cluster.getGateway(0).getConnectedSites()).isEqualTo(IntRanges.of(0));
        assertThat(cluster.getGateway(0).getSilentSites()).isEqualTo(IntRanges.of(1));

        proxy.resume();
        assertThat(cluster.decodeRows(
                        AggregateRows.getColumns(LARGE), stalled.join().chunks()))
                .hasSize(ROW_COUNT);
        waitUntil(() -> cluster.getGateway(0).getSilentSites().isEmpty());
    }

    @Test
    void aCorruptSpoolFileIsRecomputed() throws IOException {
        long version = commitRandomSales(ROW_COUNT);
        Transfer expected = fetch(0, LARGE, version).join();
        try (Stream<Path> files = Files.list(cluster.getSiteDirectory(1).resolve("spool"))) {
            Path file = files.findFirst().orElseThrow();
            byte[] content = Files.readAllBytes(file);
            content[content.length / 2] ^= 1;
            Files.write(file, content);
        }

        assertThat(fetch(1, LARGE, version).join().chunks()).containsExactlyElementsOf(expected.chunks());
    }

    @Test
    void theLedgerEqualsTheProxiesCountsAndSurvivesARestart() {
        long version = commitRandomSales(ROW_COUNT);
        CompletableFuture<Transfer> large =
                cluster.getGateway(0).fetch(1, LARGE, IntRanges.ALL, 0, version, List.of(7L, 8L, 9L));
        cluster.getGateway(1)
                .fetch(1, SMALL, IntRanges.ALL, 0, version, List.of(9L))
                .join();
        long payloadBytes = getSize(large.join());
        ByteLedger ledger = cluster.getSite(1).transfers().getLedger();

        waitUntil(() -> {
            ByteLedger.Totals totals = ledger.getTotals();
            return totals.transferBytesSent() + totals.controlBytesSent() == sumProxies(TestingProxy::getBytesFromSite)
                    && totals.bytesReceived() == sumProxies(TestingProxy::getBytesToSite);
        });
        long transferBytes = ledger.getTotals().transferBytesSent();
        assertThat(transferBytes).isBetween(payloadBytes, payloadBytes * 101 / 100);
        assertThat(ledger.getTransfers())
                .extracting(ByteLedger.TransferBytes::destination)
                .containsExactlyInAnyOrder("hub-0", "hub-1");
        assertThat(ledger.getQueries())
                .extracting(ByteLedger.QueryBytes::queryId)
                .containsExactly("7", "8", "9");
        assertThat(ledger.getQueries().stream()
                        .mapToLong(ByteLedger.QueryBytes::bytesSent)
                        .sum())
                .isEqualTo(transferBytes);

        cluster.stopSite(1);
        cluster.startSite(1);
        assertThat(cluster.getSite(1).transfers().getLedger().getTransfers()).isEqualTo(ledger.getTransfers());
    }

    @Test
    void aFailingOrCancelledFetchLeavesItsBatchIntact() {
        long version = commitRandomSales(100);
        CompletableFuture<Transfer> failing =
                fetch(0, groupSales(List.of(new Column("missing", SqlType.INTEGER))), version);
        fetch(0, LARGE, version).cancel(false);
        CompletableFuture<Transfer> valid = fetch(0, LARGE, version);

        assertThatThrownBy(failing::join).hasMessageContaining("site-1").hasMessageContaining("missing");
        assertThat(cluster.decodeRows(
                        AggregateRows.getColumns(LARGE), valid.join().chunks()))
                .hasSize(100);
    }

    @Test
    void cancelledScansAreInterrupted() {
        long version = commitRandomSales(1);

        cancelScans(startEndlessScans(version), version);
    }

    private List<CompletableFuture<Transfer>> startEndlessScans(long version) {
        List<CompletableFuture<Transfer>> endlessScans = Stream.of("min", "max")
                .map(function -> new Source.Derived(
                        "SELECT %s(hash(range, product_id)) %% 2 FROM sales, range(1000000000000000)"
                                .formatted(function),
                        List.of(PRODUCT),
                        Map.of("sales", List.of("product_id"))))
                .map(source ->
                        fetch(0, new AggregateDefinition(source, List.of(), List.of(PRODUCT), List.of()), version))
                .toList();
        long bytesFromSite = cluster.getProxy(1, 0).getBytesFromSite();
        // The site answers the hub's probe while both of its scan threads are occupied.
        waitUntil(() -> cluster.getProxy(1, 0).getBytesFromSite() > bytesFromSite);
        assertThat(endlessScans).noneMatch(CompletableFuture::isDone);
        return endlessScans;
    }

    /** Asserts that the scans release their threads. */
    private void cancelScans(List<CompletableFuture<Transfer>> endlessScans, long version) {
        endlessScans.forEach(scan -> scan.cancel(false));

        CompletableFuture<Transfer> next = fetch(0, SMALL, version);
        waitUntil(next::isDone);
        assertThat(next.join().chunks()).hasSize(1);
    }

    @Test
    void repeatedRequestsWithEmptyResultsCostFewBytes() {
        long version = commitRandomSales(10);
        long laterVersion = cluster.commit(1, List.of(upsert("stock", 1, 1, 1)));
        List<AggregateDefinition> definitions = IntStream.range(0, 2000)
                .mapToObj(bound -> new AggregateDefinition(
                        SALES, List.of(isGreater(AMOUNT, bound)), List.of(DATE, PRODUCT), List.of(REVENUE, MAX_AMOUNT)))
                .toList();
        TestingProxy proxy = cluster.getProxy(1, 0);
        for (int maxBytesPerRequest : List.of(40, 15)) {
            long startBytes = proxy.getBytesToSite() + proxy.getBytesFromSite();
            List<CompletableFuture<Transfer>> transfers = definitions.stream()
                    .map(definition -> cluster.getGateway(0)
                            .fetch(1, definition, IntRanges.ALL, version, laterVersion, List.of(1L)))
                    .toList();
            assertThat(transfers).allMatch(transfer -> transfer.join().chunks().isEmpty());
            long bytes = proxy.getBytesToSite() + proxy.getBytesFromSite() - startBytes;
            assertThat(bytes / definitions.size()).isLessThan(maxBytesPerRequest);
        }
    }

    @Test
    void anUnreachableSiteFailsItsRequests() {
        long version = commitRandomSales(1);
        cluster.stopSite(1);

        assertThatThrownBy(fetch(0, SMALL, version)::join)
                .matches(error -> CarpoolException.from(error).getCode() == ErrorCode.CONNECTION_FAILURE);
        assertThat(cluster.getGateway(0).getConnectedSites()).isEqualTo(IntRanges.of(0));
    }

    @Test
    void aSiteOnAnOldDiskIsFencedEvenAfterTheHubsRestart(@TempDir Path backup) throws IOException {
        commitRandomSales(1);
        cluster.stopSite(1);
        copyTree(cluster.getSiteDirectory(1), backup.resolve("old"));
        cluster.startSite(1);
        long version = commitRandomSales(2);
        waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(1));
        cluster.getGateway(0).advance(1, version, version, Map.of(), List.of()).join();
        cluster.stopSite(1);
        cluster.stopHub(0);
        cluster.startHub(0);
        Files.move(cluster.getSiteDirectory(1), backup.resolve("new"));
        Files.move(backup.resolve("old"), cluster.getSiteDirectory(1));

        cluster.startSite(1);

        waitUntil(() ->
                cluster.getSite(1).store().getHealth().findUnavailableReason().isPresent());
        assertThatThrownBy(fetch(0, SMALL, version)::join)
                .matches(error -> CarpoolException.from(error).getCode() == ErrorCode.CONNECTION_FAILURE);
    }

    @Test
    void aSiteOnAnOldDiskIsFencedByAHubThatDidNotSeeItsCommit(@TempDir Path backup) throws IOException {
        commitRandomSales(1);
        cluster.stopSite(1);
        copyTree(cluster.getSiteDirectory(1), backup.resolve("old"));
        cluster.startSite(1);
        waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(1)
                && cluster.getGateway(1).getConnectedSites().contains(1));
        long version = commitRandomSales(2);
        cluster.getGateway(0).advance(1, version, version, Map.of(), List.of()).join();
        cluster.stopSite(1);
        cluster.getProxy(1, 0).setHubPort(0);
        Files.move(cluster.getSiteDirectory(1), backup.resolve("new"));
        Files.move(backup.resolve("old"), cluster.getSiteDirectory(1));

        cluster.startSite(1);

        waitUntil(() ->
                cluster.getSite(1).store().getHealth().findUnavailableReason().isPresent());
        assertThatThrownBy(fetch(1, SMALL, version)::join)
                .matches(error -> CarpoolException.from(error).getCode() == ErrorCode.CONNECTION_FAILURE);
    }

    private CompletableFuture<Transfer> fetch(int hubIndex, AggregateDefinition definition, long version) {
        return cluster.getGateway(hubIndex).fetch(1, definition, IntRanges.ALL, 0, version, List.of());
    }

    private CompletableFuture<Transfer> fetchColumns(long version, List<Long> queryIds, String... columns) {
        return cluster.getGateway(0)
                .fetchColumns(
                        1,
                        new ColumnRequest("sales", version, List.of(), List.of(columns), List.of(IntRanges.ALL)),
                        queryIds);
    }

    private long commitRandomSales(int rowCount) {
        Random random = new Random(rowCount);
        return cluster.commit(
                1,
                IntStream.range(0, rowCount)
                        .mapToObj(_ -> upsert(
                                "sales",
                                1,
                                random.nextLong(),
                                1,
                                "2026-01-01",
                                random.nextInt(),
                                BigDecimal.valueOf(random.nextInt(), 2)))
                        .toList());
    }

    private long sumProxies(ToLongFunction<TestingProxy> counter) {
        return IntStream.range(0, 3)
                .mapToLong(hubIndex -> counter.applyAsLong(cluster.getProxy(1, hubIndex)))
                .sum();
    }

    private static long getSize(Transfer transfer) {
        return transfer.chunks().stream().mapToLong(chunk -> chunk.length).sum();
    }

    static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path).toString()));
            }
        }
    }
}
