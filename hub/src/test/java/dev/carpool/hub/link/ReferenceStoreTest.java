package dev.carpool.hub.link;

import static dev.carpool.hub.link.TestingDefinitions.CATEGORY;
import static dev.carpool.hub.link.TestingDefinitions.SUPPLIER;
import static dev.carpool.hub.link.TestingDefinitions.groupSales;
import static dev.carpool.hub.link.TestingLinkCluster.delete;
import static dev.carpool.hub.link.TestingLinkCluster.upsert;
import static dev.carpool.hub.link.TestingLinkCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.Settings;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.site.ledger.ByteLedger;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.Change;
import dev.carpool.storage.version.TableLoader;
import dev.carpool.transport.rpc.CallOptions;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcMethod;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceStoreTest {
    private static final int PRODUCT_COUNT = 5000;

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
    void everyHubReadsEveryVersion() {
        long first = cluster.commit(
                0, List.of(upsert("suppliers", 1, "NL"), upsert("tags", 1, "new"), upsert("tags", 1, "new")));
        assertThat(readRows(1, "tags", first)).containsExactly(List.of("1", "new"), List.of("1", "new"));
        long second = cluster.commit(0, List.of(upsert("suppliers", 1, "BE"), upsert("products", 1, "tea", 1, "a")));
        long third = cluster.commit(0, List.of(upsert("suppliers", 1, "NL"), upsert("products", 1, "tea", 2, "a")));
        long fourth = cluster.commit(
                0, List.of(delete("suppliers", 1, null), new Change("tags", Change.Operation.TRUNCATE, List.of())));

        for (int hubIndex : List.of(2, 0, 1)) {
            assertThat(readRows(hubIndex, "suppliers", fourth)).isEmpty();
            assertThat(readRows(hubIndex, "tags", fourth)).isEmpty();
            assertThat(readRows(hubIndex, "suppliers", third)).containsExactly(List.of("1", "NL"));
            assertThat(readRows(hubIndex, "suppliers", second)).containsExactly(List.of("1", "BE"));
            assertThat(readRows(hubIndex, "suppliers", second - 1)).containsExactly(List.of("1", "NL"));
            assertThat(open(hubIndex, fourth).getLastChangeVersion("products", "category"))
                    .isEqualTo(second);
            assertThat(open(hubIndex, fourth).getLastChangeVersion("products", "supplier_id"))
                    .isEqualTo(third);
            assertThat(open(hubIndex, second).getLastChangeVersion("suppliers", "country"))
                    .isEqualTo(second);
        }
    }

    @Test
    void theTablesCrossTheLinkOnceThroughFailoverAndRestart() {
        long version = commitProducts();
        List.of(1, 2, 0).forEach(hubIndex -> open(hubIndex, version));
        ByteLedger ledger = cluster.getSite(0).transfers().getLedger();
        assertThat(ledger.getTransfers())
                .extracting(ByteLedger.TransferBytes::destination)
                .containsExactly("hub-0");
        long copyBytes = ledger.getTotals().transferBytesSent();

        cluster.stopHub(0);
        long duringFailure = cluster.commit(0, List.of(delete("products", 0, null, null, null)));
        assertThat(readRows(2, "products", duringFailure)).hasSize(PRODUCT_COUNT - 1);
        cluster.startHub(0);
        waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(0));
        long afterRestart = cluster.commit(0, List.of(delete("products", 1, null, null, null)));
        assertThat(readRows(0, "products", afterRestart)).hasSize(PRODUCT_COUNT - 2);

        assertThat(ledger.getTotals().transferBytesSent() - copyBytes).isLessThan(1000);
    }

    @Test
    void aSiteReceivesOnlyTheColumnsThatItLooksUpAndThenOnlyChanges() {
        commitProducts();
        long version = cluster.commit(1, List.of(upsert("sales", 1, 1, 1, "2026-01-01", 3, "1.00")));
        long copyBytes = measureBytesToSite(0, version);
        long unchangedBytes =
                measureBytesToSite(1, cluster.commit(0, List.of(upsert("products", 3, "c3", 1, "renamed"))));
        long changedBytes =
                measureBytesToSite(1, cluster.commit(0, List.of(upsert("products", 3, "moved", 1, "renamed"))));

        // The names alone take 16 bytes a product.
        assertThat(copyBytes).isPositive().isLessThan(PRODUCT_COUNT / 2);
        assertThat(unchangedBytes).isZero();
        assertThat(changedBytes).isPositive().isLessThan(70);
    }

    @Test
    void restartingEveryNodeCostsOnlyChangesAndNeedsNoSource() {
        Random random = new Random(1);
        cluster.commit(
                0,
                IntStream.range(0, PRODUCT_COUNT)
                        .mapToObj(id -> upsert("products", id, "c" + random.nextInt(), 1, "name"))
                        .toList());
        long copyBytes =
                measureBytesToSite(0, cluster.commit(1, List.of(upsert("sales", 1, 1, 1, "2026-01-01", 3, "1.00"))));
        waitUntil(() -> Files.exists(cluster.getHubDirectory(0).resolve("reference/copy")));
        long version = cluster.commit(0, List.of(upsert("products", 3, "tea", 1, "name")));
        open(0, version);
        long laterVersion = cluster.commit(0, List.of(upsert("products", 3, "milk", 1, "name")));

        List.of(0, 1).forEach(cluster::stopSite);
        List.of(0, 1, 2).forEach(cluster::stopHub);
        List.of(0, 1, 2).forEach(cluster::startHub);
        cluster.startSite(1);
        waitUntil(() -> cluster.getGateway(0).getStatistics().containsKey(1));

        assertThat(measureBytesToSite(0, version)).isLessThan(copyBytes / 30);
        assertThat(fetchCategories(0, version)).containsExactly(List.of("tea", "1"));
        Freshness freshness = open(0, version).getFreshness();
        assertThat(freshness.unreachableSites()).isEqualTo(IntRanges.of(0));
        assertThat(Duration.ofNanos(System.nanoTime() - freshness.completeAtNanos()))
                .isGreaterThan(Duration.ofDays(3650));
        assertThatThrownBy(() -> open(0, laterVersion)).hasCauseInstanceOf(SitesUnavailableException.class);

        cluster.startSite(0);
        ByteLedger ledger = cluster.getSite(0).transfers().getLedger();
        long sentBytes = ledger.getTotals().transferBytesSent();
        waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(0));
        assertThat(fetchCategories(0, laterVersion)).containsExactly(List.of("milk", "1"));
        assertThat(ledger.getTotals().transferBytesSent() - sentBytes).isLessThan(1000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaDiscardsACommitThatARestoredClusterLacks(boolean isSiteRestarted, @TempDir Path backup)
            throws IOException {
        cluster.commit(0, List.of(upsert("products", 3, "tea", 1, "name")));
        cluster.commit(1, List.of(upsert("sales", 1, 1, 1, "2026-01-01", 3, "1.00")));
        List<Path> directories = List.of(
                cluster.getSiteDirectory(0),
                cluster.getHubDirectory(0),
                cluster.getHubDirectory(1),
                cluster.getHubDirectory(2));
        stopHubsAndSource();
        for (Path directory : directories) {
            TransferTest.copyTree(Files.createDirectories(directory), backup.resolve(directory.getFileName()));
        }
        startHubsAndSource();
        assertThat(fetchCategories(0, cluster.commit(0, List.of(upsert("products", 3, "lost", 1, "name")))))
                .containsExactly(List.of("lost", "1"));

        stopHubsAndSource();
        for (Path directory : directories) {
            Files.move(directory, backup.resolve("replaced-" + directory.getFileName()));
            Files.move(backup.resolve(directory.getFileName()), directory);
        }
        if (isSiteRestarted) {
            cluster.stopSite(1);
            cluster.startSite(1);
        }
        startHubsAndSource();
        long version = cluster.commit(0, List.of(upsert("products", 4, "milk", 1, "name")));

        assertThat(fetchCategories(0, version)).containsExactly(List.of("tea", "1"));
    }

    @Test
    void theFirstCopyClosesNoVersionFarAheadOfTheHub() {
        cluster.stopSite(0);
        cluster.startSite(0, options -> options.withClock(Clock.offset(Clock.systemUTC(), Duration.ofDays(3))));
        cluster.commit(0, List.of(upsert("suppliers", 1, "NL")));
        waitUntil(() -> cluster.getGateway(0).getFutureCommitVersions().containsKey(0));

        cluster.getHub(0).links().prefetchReferences();

        ReferenceFiles files = new ReferenceFiles(cluster.getHubDirectory(0).resolve("reference"));
        waitUntil(() -> !files.readParts(TestingLinkCluster.CATALOG).isEmpty());
        assertThat(files.readParts(TestingLinkCluster.CATALOG).getLast().toVersion())
                .isLessThan(TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis() + 1));
    }

    @Test
    void theSourceOmitsAHistoryThatExceedsItsLimit(@TempDir Path directory) throws IOException {
        cluster.close();
        cluster = new TestingLinkCluster(directory, new Settings(Map.of("transfer.max_mib", "1")));
        long version = 0;
        for (int seed = 0; seed < 16; seed++) {
            version = commitProducts(seed);
        }

        assertThat(readRows(0, "products", version + 1)).hasSize(PRODUCT_COUNT);
        assertThat(readRows(0, "products", version)).hasSize(PRODUCT_COUNT);
        assertThatThrownBy(() -> open(0, 1)).hasMessageContaining("base_version=" + version);
    }

    @Test
    void aHubWithoutTheHistoryTakesAnOldVersionFromAnother(@TempDir Path directory) throws IOException {
        cluster.close();
        cluster = new TestingLinkCluster(directory, new Settings(Map.of("transfer.max_mib", "1")));
        cluster.stopClock();
        long changeVersion = commitProducts(0);
        long oldVersion = cluster.commit(0, List.of(upsert("suppliers", 1, "NL")));
        List<List<String>> expected = readRows(0, "products", oldVersion);
        cluster.stopHub(0);
        cluster.stopHub(2);
        waitUntil(() -> cluster.getGateway(1).getConnectedSites().contains(0));
        long version = 0;
        for (int seed = 1; seed < 16; seed++) {
            version = commitProducts(seed);
            open(1, version);
        }
        cluster.stopHub(1);
        cluster.startHub(0);
        waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(0));
        open(0, version);
        assertThatThrownBy(() -> open(0, oldVersion - 1)).hasMessageContaining("base_version=" + version);
        cluster.startHub(1);
        waitUntil(() -> cluster.getGateway(1).getConnectedSites().contains(0));
        open(1, version);

        assertThat(readRows(0, "products", oldVersion)).hasSameElementsAs(expected);
        assertThat(open(0, oldVersion).getLastChangeVersion("products", "category"))
                .isEqualTo(changeVersion);
    }

    @Test
    void aDamagedStoredCopyIsReplaced() throws IOException {
        long version = commitProducts();
        List<List<String>> expected = readRows(0, "products", version);
        cluster.stopHub(0);
        Path file = cluster.getHubDirectory(0).resolve("reference/copy");
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);
        cluster.startHub(0);
        waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(0));

        assertThat(readRows(0, "products", version)).hasSameElementsAs(expected);
    }

    @Test
    void aStoredCopyOfTheFirstFormatIsKeptUnlessATableHasFloatsAndNoKey() throws IOException {
        open(0, commitProducts());
        cluster.stopHub(0);
        Path directory = cluster.getHubDirectory(0).resolve("reference");
        Catalog floats = SchemaParser.parse("CREATE TABLE rates (rate real)", Set.of("rates"), Settings.EMPTY);
        assertThat(new ReferenceFiles(directory).readParts(floats)).isNotEmpty();
        ReferenceFilesTest.writeJsonPart(
                directory.resolve("copy"),
                1,
                new ReferenceFiles(directory).readParts(floats).getFirst());

        assertThat(new ReferenceFiles(directory).readParts(TestingLinkCluster.CATALOG))
                .isNotEmpty();
        assertThat(new ReferenceFiles(directory).readParts(floats)).isEmpty();
    }

    @Test
    void aCopyOfAnEarlierIncarnationDoesNotServeAnOfflineSite() {
        long version = cluster.commit(0, List.of(upsert("suppliers", 1, "NL")));
        long incarnation = open(0, version).getIncarnation();
        cluster.getGateway(0).countRecoveries();
        cluster.getSite(0).store().fence("test");
        cluster.getSite(0).store().getLifecycle().recover(TableLoader.EMPTY);
        waitUntil(() -> cluster.getGateway(0).getIncarnation(0) > incarnation);
        cluster.stopSite(0);

        assertThatThrownBy(() -> open(0, version)).hasMessageContaining("Sites are unreachable");
        assertThat(cluster.getGateway(0).countRecoveries()).isEqualTo(1);
    }

    @Test
    void anOldConfirmationOfALaterVersionIsRenewed() {
        long version = cluster.commit(0, List.of(upsert("suppliers", 1, "NL")));
        long confirmedAtNanos = open(0, version + Duration.ofMinutes(5).toNanos() / 1000)
                .getFreshness()
                .completeAtNanos();
        waitUntil(() -> System.nanoTime() - confirmedAtNanos > LocalReferences.MAX_BORROWED_AGE.toNanos());

        assertThat(open(0, version + 1).getFreshness().completeAtNanos()).isGreaterThan(confirmedAtNanos);
    }

    @Test
    void aStoredCopyOfAnEarlierIncarnationIsReplaced() {
        open(0, cluster.commit(0, List.of(upsert("suppliers", 1, "NL"))));
        List.of(0, 1, 2).forEach(cluster::stopHub);
        cluster.getSite(0).store().fence("test");
        cluster.getSite(0).store().getLifecycle().recover(TableLoader.EMPTY);
        long version = cluster.commit(0, List.of(upsert("suppliers", 2, "BE")));
        cluster.startHub(0);
        waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(0));

        assertThat(readRows(0, "suppliers", version)).containsExactly(List.of("2", "BE"));
    }

    @Test
    void aColumnThatAHeldColumnDeterminesCostsOnlyItsMapping() {
        Random random = new Random(1);
        int[] supplierIds = random.ints(PRODUCT_COUNT, 0, 100).toArray();
        cluster.commit(
                0,
                IntStream.range(0, PRODUCT_COUNT)
                        .mapToObj(id -> upsert("products", id, "c" + supplierIds[id] % 32, supplierIds[id], "name"))
                        .toList());
        // A copy starts 10 minutes before the version that is read, and only its first rows are predicted.
        long version = cluster.commit(1, List.of(upsert("sales", 1, 1, 1, "2026-01-01", 3, "1.00")))
                + Duration.ofMinutes(11).toNanos() / 1000;
        AggregateDefinition bySupplier = groupSales(List.of(SUPPLIER));
        cluster.getGateway(0)
                .fetch(1, bySupplier, IntRanges.ALL, 0, version, List.of())
                .join();
        long later = cluster.commit(
                0, List.of(upsert("products", 3, "moved", 7, "name"), delete("products", 4, null, null, null)));

        // The categories alone take 5 bits a product.
        assertThat(measureBytesToSite(0, later)).isPositive().isLessThan(PRODUCT_COUNT / 7);
        assertThat(fetchCategories(0, later).getFirst().getFirst()).isEqualTo("moved");
        assertThat(fetchCategories(0, version).getFirst().getFirst()).isEqualTo("c" + supplierIds[3] % 32);
    }

    @Test
    void anOfflineSourceLeavesTheLastDistributedVersionReadable() {
        long version = cluster.commit(0, List.of(upsert("suppliers", 1, "NL")));
        long completeAtNanos = open(0, version).getFreshness().completeAtNanos();
        cluster.stopSite(0);

        assertThatThrownBy(() -> open(2, version + 1))
                .cause()
                .isInstanceOfSatisfying(SitesUnavailableException.class, error -> {
                    assertThat(error.getSites()).isEqualTo(IntRanges.of(0));
                    assertThat(error.getReadableVersion()).isEqualTo(version);
                });
        assertThat(readRows(2, "suppliers", version)).containsExactly(List.of("1", "NL"));
        assertThat(open(2, version).getFreshness().unreachableSites()).isEqualTo(IntRanges.of(0));
        assertThat(open(2, version).getFreshness().completeAtNanos() - completeAtNanos)
                .isNotPositive();
    }

    @Test
    void aStalledSourceLeavesTheCopyReadableAndCatchesUp() {
        long version = cluster.commit(0, List.of(upsert("suppliers", 1, "NL")));
        open(0, version);
        long laterVersion = commitProducts();
        // With a working link at another hub, the copy could catch up there before the update's timeout.
        List.of(0, 1, 2).forEach(hubIndex -> cluster.getProxy(0, hubIndex).stallAfter(1));

        assertThatThrownBy(() -> open(0, laterVersion))
                .cause()
                .isInstanceOfSatisfying(
                        SitesUnavailableException.class,
                        error -> assertThat(error.getReadableVersion()).isEqualTo(version));

        List.of(0, 1, 2).forEach(hubIndex -> cluster.getProxy(0, hubIndex).resume());
        // Requests fail until the site's first reply, which must arrive within the store's own update timeout.
        cluster.waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(0), Duration.ofSeconds(5));
        assertThat(readRows(0, "products", laterVersion)).hasSize(PRODUCT_COUNT);
        assertThat(open(0, laterVersion).getFreshness().unreachableSites()).isEqualTo(IntRanges.EMPTY);
    }

    @Test
    void oneStalledLinkGivesTheLaterRowsOrLeavesTheCopyReadable() {
        long version = cluster.commit(0, List.of(upsert("suppliers", 1, "NL")));
        open(0, version);
        long laterVersion = commitProducts();
        cluster.getProxy(0, 0).stallAfter(1);

        // The update's timeout races its detour through another hub.
        try {
            assertThat(readRows(0, "products", laterVersion)).hasSize(PRODUCT_COUNT);
        } catch (CompletionException e) {
            assertThat(e.getCause())
                    .isInstanceOfSatisfying(
                            SitesUnavailableException.class,
                            error -> assertThat(error.getReadableVersion()).isEqualTo(version));
        }
    }

    @Test
    void versionsThatTimedOutBehindASlowUpdateDelayNoLaterVersion() {
        open(2, cluster.commit(0, List.of(upsert("suppliers", 0, "NL"))));
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        Set<Long> requestedVersions = ConcurrentHashMap.newKeySet();
        cluster.peerDecorator = peer -> new DelayedPeer(peer, resumed, requestedVersions);
        ReferenceStore references = cluster.getHub(2).links().getReferenceStore();
        List<CompletableFuture<ReferenceSnapshot>> opens = IntStream.rangeClosed(1, 20)
                .mapToObj(id -> references.open(cluster.commit(0, List.of(upsert("suppliers", id, "BE")))))
                .toList();
        opens.forEach(open -> assertThatThrownBy(open::join).hasCauseInstanceOf(SitesUnavailableException.class));
        long latestVersion = cluster.commit(0, List.of(upsert("suppliers", 21, "DE")));

        CompletableFuture<ReferenceSnapshot> latest = references.open(latestVersion);
        resumed.complete(true);

        assertThat(TestingLinkCluster.queryRows(
                        cluster.getHub(2).database(), latest.join().getRelationSql("suppliers")))
                .hasSize(22);
        assertThat(requestedVersions).hasSize(2).contains(latestVersion);
    }

    @Test
    void aHeldVersionOutwaitsASlowUpdateForItsConfirmation() {
        open(2, cluster.commit(0, List.of(upsert("suppliers", 0, "NL"))));
        long heldVersion = cluster.commit(0, List.of(upsert("suppliers", 1, "BE")));
        long copyVersion = cluster.commit(0, List.of(upsert("suppliers", 2, "DE")));
        open(2, copyVersion);
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        cluster.peerDecorator = peer -> new DelayedPeer(peer, resumed, ConcurrentHashMap.newKeySet());

        CompletableFuture<ReferenceSnapshot> held =
                cluster.getHub(2).links().getReferenceStore().open(heldVersion);
        assertThatThrownBy(() -> open(2, copyVersion + 1)).hasCauseInstanceOf(SitesUnavailableException.class);
        cluster.stopClock();
        resumed.complete(true);

        assertThat(held.join().getFreshness().unreachableSites()).isEqualTo(IntRanges.EMPTY);
    }

    @Test
    void aNewIncarnationOfTheSourceReplacesEveryCopy() {
        cluster.commit(0, List.of(upsert("products", 1, "tea", 1, "a")));
        long before = cluster.commit(1, List.of(upsert("sales", 1, 1, 1, "2026-01-01", 1, "1.00")));
        assertThat(fetchCategories(1, before)).containsExactly(List.of("tea", "1"));

        long bytesBeforeRedial = cluster.getProxy(0, 0).getBytesToSite();
        cluster.getSite(0).store().fence("test");
        cluster.getSite(0).store().getLifecycle().recover(TableLoader.EMPTY);
        waitUntil(() -> cluster.getProxy(0, 0).getBytesToSite() > bytesBeforeRedial + 500
                && cluster.getGateway(0).getConnectedSites().contains(0));
        long after = cluster.commit(0, List.of(upsert("products", 2, "milk", 1, "b")));

        assertThat(fetchCategories(1, after)).containsExactly(Arrays.asList(null, "1"));
        assertThat(open(1, after).getLastChangeVersion("suppliers", "country")).isGreaterThan(before);
        assertThatThrownBy(cluster.getGateway(1)
                        .fetch(1, groupSales(List.of(CATEGORY)), IntRanges.ALL, before, after, List.of())::join)
                .matches(error -> CarpoolException.from(error).getCode() == ErrorCode.SNAPSHOT_TOO_OLD);
    }

    private long commitProducts() {
        return commitProducts(1);
    }

    private long commitProducts(int seed) {
        Random random = new Random(seed);
        return cluster.commit(
                0,
                IntStream.range(0, PRODUCT_COUNT)
                        .mapToObj(id -> upsert(
                                "products", id, "c" + id % 10, 1, new UUID(random.nextLong(), random.nextLong())))
                        .toList());
    }

    /** Counts the reference columns that a fetch sends. The socket also carries pings and probes, which depend on timing. */
    private long measureBytesToSite(int hubIndex, long version) {
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        Metrics.addRegistry(registry);
        try {
            assertThat(fetchCategories(hubIndex, version)).hasSize(1);
            // These include the requests to site 0, and take 23 to 163 bytes unless a connection repeats them.
            assertThat(registry.counter("carpool.link.payload.bytes", "kind", "requests")
                            .count())
                    .isBetween(1.0, 400.0);
            return (long) registry.counter("carpool.link.payload.bytes", "kind", "reference_columns")
                    .count();
        } finally {
            Metrics.removeRegistry(registry);
        }
    }

    private List<List<String>> fetchCategories(int hubIndex, long version) {
        AggregateDefinition definition = groupSales(List.of(CATEGORY));
        return cluster.decodeRows(
                AggregateRows.getColumns(definition),
                cluster.getGateway(hubIndex)
                        .fetch(1, definition, IntRanges.ALL, 0, version, List.of())
                        .join()
                        .chunks());
    }

    private ReferenceSnapshot open(int hubIndex, long version) {
        return cluster.getHub(hubIndex)
                .links()
                .getReferenceStore()
                .open(version)
                .join();
    }

    private List<List<String>> readRows(int hubIndex, String table, long version) {
        return TestingLinkCluster.queryRows(
                cluster.getHub(hubIndex).database(), open(hubIndex, version).getRelationSql(table));
    }

    private void stopHubsAndSource() {
        cluster.stopSite(0);
        List.of(0, 1, 2).forEach(cluster::stopHub);
    }

    private void startHubsAndSource() {
        List.of(0, 1, 2).forEach(cluster::startHub);
        cluster.startSite(0);
        cluster.getSite(0)
                .store()
                .getLifecycle()
                .confirmRestore(cluster.getSite(0).store().getLifecycle().getRestoreId());
        waitUntil(() -> cluster.getGateway(0).getConnectedSites().containsAll(IntRanges.of(0, 1)));
    }

    /** Records the versions of the requests for changes, and sends them once {@code resumed} has completed. */
    private record DelayedPeer(RpcCaller peer, CompletableFuture<?> resumed, Set<Long> requestedVersions)
            implements RpcCaller {
        @Override
        public String getPeerName() {
            return peer.getPeerName();
        }

        @Override
        public <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request, CallOptions options) {
            if (!(request instanceof ReferenceProtocol.PeerRequest changes)) {
                return peer.call(method, request, options);
            }
            requestedVersions.add(changes.requiredVersion());
            return resumed.thenCompose(_ -> peer.call(method, request, options));
        }

        @Override
        public <Q> CompletableFuture<Void> send(RpcMethod<Q, ?> method, Q request, CallOptions options) {
            return peer.send(method, request, options);
        }
    }
}
