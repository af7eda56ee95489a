package dev.carpool.hub.store;

import static dev.carpool.hub.store.TestingDefinitions.BY_CATEGORY;
import static dev.carpool.hub.store.TestingDefinitions.DAILY_CATEGORY;
import static dev.carpool.hub.store.TestingDefinitions.DAILY_MAX;
import static dev.carpool.hub.store.TestingDefinitions.FINE;
import static dev.carpool.hub.store.TestingHub.SITES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.hub.aggregate.ShardReader;
import dev.carpool.hub.aggregate.ShardReader.FragmentAggregateRows;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateLease;
import dev.carpool.hub.link.SitesUnavailableException;
import dev.carpool.hub.store.StoreSettings.Materialization;
import dev.carpool.hub.store.TestingGateway.Fetch;
import dev.carpool.hub.store.policy.ColumnPartition;
import dev.carpool.hub.store.policy.ColumnRange;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.storage.transfer.TransferModelCache;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.protocol.ColumnRequest;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows which requests reach the sites. Every read is also compared with recomputation. */
class HubStoreTest {
    private static final Slice FINE_SLICE = new Slice(FINE, SITES, IntRanges.ALL);

    private final TestingSources sources = new TestingSources(1, SITES, 100);

    @TempDir
    private Path directory;

    private TestingHub hub;

    @AfterEach
    void closeHub() {
        hub.close();
    }

    @Test
    void fetchesOnlyMissingSitesAndDates() {
        startHub(TestingHub.AGGREGATES);
        hub.verifyRead(new Slice(FINE, IntRanges.of(1), IntRanges.range(0, 5)), 1);
        hub.gateway.fetches.clear();

        hub.verifyRead(new Slice(FINE, IntRanges.of(1, 2), IntRanges.range(3, 8)), 1);

        assertThat(hub.gateway.fetches.stream().map(fetch -> Map.entry(fetch.siteId(), fetch.dates())))
                .containsExactlyInAnyOrder(Map.entry(1, IntRanges.range(5, 8)), Map.entry(2, IntRanges.range(3, 8)));
        assertThat(hub.store.getRetained())
                .containsExactlyInAnyOrder(
                        new Slice(FINE, IntRanges.of(1), IntRanges.range(0, 8)),
                        new Slice(FINE, IntRanges.of(2), IntRanges.range(3, 8)));
    }

    @Test
    void withoutRetentionEveryLeaseFetches() {
        startHub(TestingHub.NOT_RETAINING);
        hub.verifyRead(FINE_SLICE, 1);
        hub.verifyRead(FINE_SLICE, 1);

        assertThat(hub.gateway.fetches).hasSize(6);
        assertThat(hub.store.getRetained()).isEmpty();
    }

    @Test
    void pastReadChangesNothingThatIsRetained() {
        startHub(TestingHub.COLUMNS);
        long pastVersion = sources.insert(1, 3);
        for (int index = 0; index < 30; index++) {
            sources.change(1 + index % 3, index % 2 == 0);
        }
        hub.verifyRead(FINE_SLICE, sources.moveProduct());
        hub.runMaintenance();
        SiteState state = hub.store.getSites().getSite(1).store().getState();
        List<Slice> retained = hub.store.getRetained();
        hub.gateway.advances.clear();
        hub.gateway.columnRequests.clear();

        for (AggregateDefinition definition : List.of(FINE, BY_CATEGORY, DAILY_MAX)) {
            Slice slice = new Slice(definition, SITES, IntRanges.range(2, 8));
            ShardReader.SharedAggregateDemand demand = new ShardReader.SharedAggregateDemand(
                    new WindowPlan.SharedAggregate(slice, List.of(1L), 0), List.of(slice), _ -> List.of(1L), true);
            try (SharedAggregateLease lease =
                    hub.store.acquire(List.of(demand), pastVersion).getFirst()) {
                hub.verifyAggregateRows(lease.read(new WindowPlan.FragmentPlan(slice, 0)), slice, pastVersion);
            }
        }

        assertThat(hub.store.getSites().getSite(1).store().getState()).isSameAs(state);
        assertThat(hub.store.getRetained()).isEqualTo(retained);
        // Each site confirms the version once for each of the three reads, which gives its age, and sends no change.
        assertThat(hub.gateway.advances).hasSize(3 * (int) SITES.getSize()).allMatch(Map::isEmpty);
        assertThat(hub.gateway.columnRequests).isEmpty();
    }

    @Test
    void readersShareATransferAndWaitOnlyForTheirOwnSites() {
        startHub(TestingHub.AGGREGATES);
        CompletableFuture<Boolean> gate = new CompletableFuture<>();
        hub.gateway.transferGates.put(3, gate);
        try (SharedAggregateLease first = hub.acquire(FINE_SLICE, List.of(FINE_SLICE), 1);
                SharedAggregateLease second = hub.acquire(FINE_SLICE, List.of(FINE_SLICE), 1)) {
            CompletableFuture<FragmentAggregateRows> blocked = second.read(new WindowPlan.FragmentPlan(FINE_SLICE, 0));
            Slice otherSites = new Slice(BY_CATEGORY, IntRanges.of(1, 2), IntRanges.ALL);
            hub.verifyAggregateRows(first.read(new WindowPlan.FragmentPlan(otherSites, 0)), otherSites, 1);
            assertThat(blocked).isNotDone();

            gate.complete(true);
            hub.verifyAggregateRows(blocked, FINE_SLICE, 1);
        }
        assertThat(hub.gateway.fetches).hasSize(3);
    }

    @Test
    @Timeout(60)
    void slowDiffNeitherBlocksOtherVersionsNorLosesItsRevisions() throws InterruptedException {
        startHub(TestingHub.AGGREGATES);
        Slice sharedAggregate = new Slice(DAILY_MAX, SITES, IntRanges.ALL);
        hub.verifyRead(sharedAggregate, 1);
        CompletableFuture<Boolean> gate = new CompletableFuture<>();
        hub.gateway.transferGates.put(1, gate);
        SITES.stream().forEach(siteId -> sources.insert(siteId, 3));
        long slowVersion = sources.getVersion();
        try (SharedAggregateLease lease = hub.acquire(sharedAggregate, List.of(sharedAggregate), slowVersion)) {
            CompletableFuture<FragmentAggregateRows> slowRead =
                    lease.read(new WindowPlan.FragmentPlan(sharedAggregate, 0));
            hub.verifyRead(new Slice(DAILY_MAX, IntRanges.of(2, 3), IntRanges.ALL), slowVersion);
            while (gate.getNumberOfDependents() == 0) {
                Thread.sleep(1);
            }
            hub.gateway.transferGates.clear();
            for (int round = 0; round < 34; round++) {
                hub.verifyRead(sharedAggregate, sources.insert(2, 3));
            }
            hub.runMaintenance();
            int fetchCount = hub.gateway.fetches.size();

            gate.complete(true);
            hub.verifyAggregateRows(slowRead, sharedAggregate, slowVersion);
            assertThat(hub.gateway.fetches.subList(fetchCount, hub.gateway.fetches.size()))
                    .allMatch(fetch -> fetch.siteId() == 1);
        }
    }

    @Test
    void closingTheLastLeaseCancelsItsTransfer() {
        startHub(TestingHub.AGGREGATES);
        hub.gateway.transferGates.put(1, new CompletableFuture<>());
        Slice slice = new Slice(FINE, IntRanges.of(1), IntRanges.ALL);
        CompletableFuture<FragmentAggregateRows> read;
        try (SharedAggregateLease lease = hub.acquire(slice, List.of(slice), 1)) {
            read = lease.read(new WindowPlan.FragmentPlan(slice, 0));
            hub.gateway.firstFetch.join();
        }
        assertThatThrownBy(() -> WorkerPool.await(read))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.QUERY_CANCELED));
        assertThatThrownBy(() -> hub.gateway.fetches.getFirst().result().get(60, TimeUnit.SECONDS))
                .isInstanceOf(CancellationException.class);
    }

    @Test
    @Timeout(60)
    void closingTheLastLeaseCancelsItsColumnTransfer() {
        startHub(TestingHub.COLUMNS);
        hub.gateway.columnGate = new CompletableFuture<>();
        Slice slice = new Slice(FINE, IntRanges.of(1), IntRanges.ALL);
        CompletableFuture<?> transfer;
        try (SharedAggregateLease lease = hub.acquire(slice, List.of(slice), 1)) {
            var _ = lease.read(new WindowPlan.FragmentPlan(slice, 0));
            transfer = hub.gateway.firstColumnTransfer.join();
        }
        assertThatThrownBy(transfer::get).isInstanceOf(CancellationException.class);

        hub.gateway.columnGate.complete(true);
        hub.verifyRead(slice, 1);
        assertThat(hub.gateway.columnRequests).hasSize(1);
    }

    @Test
    @Timeout(60)
    void columnTransferContinuesForItsOtherConsumer() throws InterruptedException {
        startHub(TestingHub.COLUMNS);
        hub.gateway.columnGate = new CompletableFuture<>();
        Slice slice = new Slice(FINE, IntRanges.of(1), IntRanges.ALL);
        try (SharedAggregateLease lease = hub.acquire(slice, List.of(slice), 1)) {
            CompletableFuture<FragmentAggregateRows> read = lease.read(new WindowPlan.FragmentPlan(slice, 0));
            CompletableFuture<?> transfer = hub.gateway.firstColumnTransfer.join();
            Materializer.Miss miss = createMiss();
            CompletableFuture<Boolean> abandoned = new CompletableFuture<>();
            Thread consumer = Thread.startVirtualThread(() -> miss.materializeColumns(abandoned));
            while (abandoned.getNumberOfDependents() == 0) {
                Thread.sleep(1);
            }
            abandoned.complete(true);
            hub.gateway.columnGate.complete(true);
            consumer.join();

            hub.verifyAggregateRows(read, slice, 1);
            assertThat(transfer).isCompleted();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void defersBackgroundTransfersUntilABurstEndsOrHasLastedAMinute(boolean isSustained) {
        startHub(TestingHub.ADAPTIVE);
        hub.verifyRead(new Slice(TestingDefinitions.TOTAL, SITES, IntRanges.ALL), 1);
        RetainedSite site = hub.store.getSites().getSite(1);
        selectColumns();
        hub.store.setBurstRunning(true);
        hub.store.materializeDueColumns(site);
        assertThat(hub.gateway.columnRequests).isEmpty();

        hub.nanos.addAndGet(Duration.ofSeconds(isSustained ? 60 : 1).toNanos());
        hub.store.setBurstRunning(isSustained);
        hub.store.materializeDueColumns(site);
        assertThat(hub.gateway.columnRequests).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(60)
    void decodesNoBackgroundTransferDuringABurstUnlessAQueryNeedsIt(boolean isNeeded) throws InterruptedException {
        Thread background = startBlockedBackgroundTransfer();
        CompletableFuture<?> transfer = hub.gateway.firstColumnTransfer.join();
        hub.store.setBurstRunning(true);
        hub.gateway.columnGate.complete(true);
        transfer.join();

        assertThat(background.join(Duration.ofMillis(300))).isFalse();
        assertThat(hub.store.getHeldColumns()).isEmpty();
        if (isNeeded) {
            createMiss().materializeColumns(new CompletableFuture<>());
        } else {
            hub.store.setBurstRunning(false);
        }
        background.join();

        assertThat(hub.store.getHeldColumns()).isNotEmpty();
    }

    @Test
    @Timeout(60)
    void queryWaitsForABackgroundTransferOnlyIfItsAggregateIsLarger() throws InterruptedException {
        Thread background = startBlockedBackgroundTransfer();
        var _ = hub.gateway.firstColumnTransfer.join();

        assertThat(createMiss().shouldDownload(40)).isTrue();
        assertThat(createMiss().shouldDownload(1_000_000)).isFalse();
        hub.gateway.columnGate.complete(true);
        background.join();
    }

    @Test
    @Timeout(60)
    void queryLendsItsPriorityToABackgroundTransferThatWasSent() throws InterruptedException {
        Thread background = startBlockedBackgroundTransfer();
        ColumnRequest request = hub.gateway.sentColumnRequests.take();

        Thread query = Thread.startVirtualThread(() -> createMiss().materializeColumns(new CompletableFuture<>()));

        assertThat(hub.gateway.prioritizedRequests.take()).isEqualTo(Map.entry(request, List.of(2L)));
        hub.gateway.columnGate.complete(true);
        query.join();
        background.join();
        assertThat(hub.gateway.columnRequests).hasSize(1);
    }

    @Test
    void saturatedHubStartsNoCopyThatIsLargerThanTheAggregate() {
        startHub(TestingHub.ADAPTIVE);
        hub.verifyRead(new Slice(TestingDefinitions.TOTAL, SITES, IntRanges.ALL), 1);
        selectColumns();
        RetainedSite site = hub.store.getSites().getSite(1);
        long columnBytes = site.materializer().getPendingBytes();
        long smallerBytes = LongStream.range(1, columnBytes)
                .filter(byteCount -> !createMiss().shouldDownload(byteCount))
                .findFirst()
                .orElseThrow();

        IntStream.range(0, 5)
                .forEach(_ -> hub.store.getSites().getBackgroundGate().recordWorkerSample(true));
        hub.store.materializeDueColumns(site);

        assertThat(hub.gateway.columnRequests).isEmpty();
        assertThat(createMiss().shouldDownload(smallerBytes)).isTrue();
        assertThat(createMiss().shouldDownload(columnBytes)).isFalse();
    }

    @Test
    @Timeout(60)
    void copiesNoColumnsInTheBackgroundWhileAnotherHubReadsTheSite() throws InterruptedException {
        startHub(TestingHub.ADAPTIVE);
        hub.verifyRead(new Slice(TestingDefinitions.TOTAL, SITES, IntRanges.ALL), 1);
        Materializer materializer = hub.store.getSites().getSite(1).materializer();
        Runnable copyColumns = () -> {
            selectColumns();
            materializer.materializeDueColumns();
        };
        hub.gateway.columnGate = new CompletableFuture<>();
        Thread background = Thread.startVirtualThread(copyColumns);
        CompletableFuture<?> transfer = hub.gateway.firstColumnTransfer.join();

        hub.store.setSitesOfOtherHubs(IntRanges.of(1));
        background.join();
        hub.gateway.columnGate.complete(true);
        copyColumns.run();
        assertThat(transfer).isCancelled();
        assertThat(hub.gateway.columnRequests).isEmpty();

        hub.store.setSitesOfOtherHubs(IntRanges.of(2));
        copyColumns.run();
        assertThat(hub.gateway.columnRequests).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(60)
    void laterBackgroundTransfersWaitForTheFirstUnlessAQueryNeedsThem(boolean isNeeded) throws InterruptedException {
        startHub(TestingHub.AGGREGATES);
        hub.verifyRead(new Slice(TestingDefinitions.TOTAL, SITES, IntRanges.ALL), 1);
        ColumnFetcher fetcher = new ColumnFetcher(
                hub.services,
                hub.store.getSites().getBackgroundGate(),
                new ColumnEstimator(
                        hub.services.catalog(),
                        hub.services.settings(),
                        hub.services.gateway(),
                        hub.services.clock(),
                        hub.services.maxChangeBytes()),
                new TransferModelCache<>(),
                hub.store.getSites().getSite(1).store());
        // Ranges with different columns are separate transfers.
        List<ColumnPartition> partitions = List.of(
                new ColumnPartition("sales", "day", IntRanges.of(0), 1),
                new ColumnPartition("sales", "day", IntRanges.of(1), 1),
                new ColumnPartition("sales", "product", IntRanges.of(1), 1),
                new ColumnPartition("sales", "day", IntRanges.of(2), 1),
                new ColumnPartition("sales", "amount", IntRanges.of(2), 1));
        Function<List<Long>, CompletableFuture<Void>> startFetch = queryIds -> CompletableFuture.runAsync(
                () -> fetcher.fetchPartitions(partitions, new ReadContext(1, queryIds), new CompletableFuture<>()),
                Thread::startVirtualThread);
        hub.gateway.columnGate = new CompletableFuture<>();

        CompletableFuture<Void> background = startFetch.apply(List.of());
        assertThat(hub.gateway.sentColumnRequests.take().ranges()).containsExactly(IntRanges.of(2));
        assertThat(hub.gateway.sentColumnRequests.poll(100, TimeUnit.MILLISECONDS))
                .isNull();
        hub.store.setBurstRunning(true);
        if (isNeeded) {
            var _ = startFetch.apply(List.of(2L));
            hub.gateway.sentColumnRequests.take();
            hub.gateway.sentColumnRequests.take();
        }
        hub.gateway.columnGate.complete(true);
        hub.store.setBurstRunning(isNeeded);
        background.join();

        assertThat(hub.gateway.columnRequests).hasSize(3);
    }

    @Test
    void copiesTheSameColumnsFromTheSitesOfOneShardOnly() {
        startHub(TestingHub.ADAPTIVE);
        hub.store.getSites().getPolicies().setShards(List.of(IntRanges.of(1, 2), IntRanges.of(3)));
        hub.verifyRead(new Slice(TestingDefinitions.TOTAL, SITES, IntRanges.ALL), 1);
        hub.store.getSites().getPolicies().recordReads(IntRanges.of(1), 1, 1_000_000);
        createMiss().recordTransfer(100_000, false);

        hub.copyDueColumns();

        assertThat(hub.store.getHeldColumns()).singleElement().satisfies(held -> {
            assertThat(held.sites()).isEqualTo(IntRanges.of(1, 2));
            assertThat(held.columns()).contains("day", "amount");
        });
    }

    private Thread startBlockedBackgroundTransfer() {
        startHub(TestingHub.ADAPTIVE);
        hub.verifyRead(new Slice(TestingDefinitions.TOTAL, SITES, IntRanges.ALL), 1);
        selectColumns();
        hub.gateway.columnGate = new CompletableFuture<>();
        return Thread.startVirtualThread(hub.store.getSites().getSite(1).materializer()::materializeDueColumns);
    }

    private void selectColumns() {
        hub.store.getSites().getPolicies().setShards(List.of(IntRanges.of(1)));
        createMiss().recordTransfer(1_000_000, false);
        hub.store.getSites().getPolicies().selectColumns(1);
    }

    private Materializer.Miss createMiss() {
        return hub.store
                .getSites()
                .getSite(1)
                .materializer()
                .createMiss(
                        List.of(new ColumnRange("sales", Set.of("day"), IntRanges.ALL)),
                        new ReadContext(1, List.of(2L)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offersNoAggregateOfADroppedColumnOrTable(boolean dropsTable) {
        startHub(TestingHub.AGGREGATES);
        Slice total = new Slice(TestingDefinitions.TOTAL, SITES, IntRanges.ALL);
        hub.verifyRead(FINE_SLICE, 1);
        hub.verifyRead(total, 1);

        hub.catalog.update(
                dropsTable
                        ? new CatalogSnapshot(
                                1, List.of(hub.catalog.getTable("products")), List.of(hub.catalog.getTable("sales")))
                        : createCatalogWithoutChannel());

        assertThat(hub.store.getRetained()).isEqualTo(dropsTable ? List.of() : List.of(total));
    }

    @Test
    void namesNoDroppedColumnAsGiven() {
        startHub(TestingHub.COLUMNS);
        hub.verifyRead(new Slice(DAILY_MAX, IntRanges.of(1), IntRanges.ALL), 1);

        hub.catalog.update(createCatalogWithoutChannel());
        hub.verifyRead(
                new Slice(
                        TestingDefinitions.define(List.of(TestingDefinitions.RECEIPT)), IntRanges.of(1), IntRanges.ALL),
                1);

        assertThat(hub.gateway.columnRequests.getLast().givenColumns()).containsExactly("amount", "day", "product");
        assertThat(hub.gateway.columnRequests.getLast().addedColumns()).containsExactly("receipt");
    }

    private CatalogSnapshot createCatalogWithoutChannel() {
        List<ColumnSchema> columns = hub.catalog.getTable("sales").columns().stream()
                .filter(column -> !column.name().equals("channel"))
                .toList();
        return new CatalogSnapshot(
                1,
                List.of(new TableSchema("sales", columns, List.of(), "site_id"), hub.catalog.getTable("products")),
                List.of());
    }

    @Test
    void oneChangeLogMaintainsEveryAdditiveSharedAggregate() {
        startHub(TestingHub.AGGREGATES);
        Slice categories = new Slice(DAILY_CATEGORY, SITES, IntRanges.ALL);
        for (int round = 0; round < 20; round++) {
            if (round == 2) {
                hub.gateway.fetches.clear();
                hub.gateway.advances.clear();
            }
            SITES.stream().forEach(siteId -> sources.change(siteId, false));
            hub.verifyRead(FINE_SLICE, sources.getVersion());
            hub.verifyRead(categories, sources.getVersion());
            hub.runMaintenance();
        }
        assertThat(hub.gateway.fetches).isEmpty();
        assertThat(hub.gateway.advances).hasSize(18 * 3);
    }

    @Test
    void untouchedDatesCostNoTransfer() {
        startHub(TestingHub.AGGREGATES);
        Slice sharedAggregate = new Slice(DAILY_MAX, SITES, IntRanges.ALL);
        hub.verifyRead(sharedAggregate, 1);
        hub.gateway.fetches.clear();
        long version = sources.insert(2, 11);

        hub.verifyRead(sharedAggregate, new Slice(DAILY_MAX, SITES, IntRanges.range(0, 11)), version);
        assertThat(hub.gateway.fetches).isEmpty();

        hub.verifyRead(sharedAggregate, version);
        assertThat(hub.gateway.fetches)
                .singleElement()
                .matches(fetch -> fetch.isDiff() && fetch.dates().equals(IntRanges.of(11)));
    }

    @Test
    void referenceChangeCostsADiffOnlyWhereSitesLookItUp() {
        startHub(TestingHub.AGGREGATES);
        Slice categories = new Slice(BY_CATEGORY, SITES, IntRanges.ALL);
        hub.verifyRead(FINE_SLICE, categories, 1);
        hub.verifyRead(categories, 1);
        hub.gateway.fetches.clear();
        long version = sources.moveProduct();

        hub.verifyRead(FINE_SLICE, categories, version);
        assertThat(hub.gateway.fetches).isEmpty();

        hub.verifyRead(categories, version);
        assertThat(hub.gateway.fetches).hasSize(3).allMatch(Fetch::isDiff);
    }

    @Test
    void expiredSubscriptionStopsTheLogAndReturnsThroughADiff() {
        startHub(TestingHub.createSettings(Materialization.NEVER, Long.MAX_VALUE, Duration.ZERO));
        hub.verifyRead(FINE_SLICE, 1);
        hub.gateway.fetches.clear();
        hub.verifyRead(FINE_SLICE, sources.insert(1, 3));
        hub.verifyRead(FINE_SLICE, sources.insert(1, 3));

        assertThat(hub.gateway.advances).allMatch(Map::isEmpty);
        assertThat(hub.gateway.fetches).hasSize(2).allMatch(Fetch::isDiff);
    }

    @Test
    void offlineSiteStaysReadableAtItsLastVersionAndIsNotEvicted() {
        startHub(TestingHub.createSettings(Materialization.NEVER, 0, Duration.ofHours(1)));
        long lastVersion = sources.insert(1, 3);
        hub.verifyRead(FINE_SLICE, lastVersion);
        hub.gateway.connectedSites = IntRanges.of(2, 3);
        List<Slice> offlineAggregateRows = List.of(new Slice(FINE, IntRanges.of(1), IntRanges.ALL));
        while (!hub.store.getRetained().equals(offlineAggregateRows)) {
            assertThat(hub.store.getRetained()).containsExactly(FINE_SLICE);
            hub.runMaintenance();
        }
        long version = sources.change(2, true);

        hub.verifyRead(new Slice(FINE, IntRanges.of(2, 3), IntRanges.ALL), version);
        assertThatThrownBy(() -> hub.verifyRead(FINE_SLICE, version))
                .isInstanceOfSatisfying(SitesUnavailableException.class, error -> {
                    assertThat(error.getSites()).isEqualTo(IntRanges.of(1));
                    assertThat(error.getReadableVersion()).isEqualTo(lastVersion);
                });
        assertThat(hub.verifyRead(FINE_SLICE, lastVersion).freshness().unreachableSites())
                .isEqualTo(IntRanges.of(1));
    }

    @Test
    void newIncarnationInvalidatesOnlyThatSite() {
        startHub(TestingHub.AGGREGATES);
        hub.verifyRead(FINE_SLICE, sources.insert(2, 3));
        hub.gateway.fetches.clear();
        sources.restore(2);

        hub.verifyRead(FINE_SLICE, sources.getVersion());

        assertThat(hub.gateway.fetches).singleElement().matches(fetch -> fetch.siteId() == 2 && !fetch.isDiff());
    }

    @Test
    void sumBeyondEighteenDigitsIsExact() {
        startHub(TestingHub.AGGREGATES);
        for (int siteId = 1; siteId <= 3; siteId++) {
            hub.verifyRead(
                    FINE_SLICE,
                    sources.insert(new TestingSources.Row(
                            siteId, List.of(1L, 1L, 1L, 1L, 600_000_000_000_000_000L * siteId))));
        }
    }

    @Test
    void sumBeyond64BitsIsExact() {
        startHub(TestingHub.AGGREGATES);
        Slice total = new Slice(TestingDefinitions.TOTAL, SITES, IntRanges.of(20));
        for (int siteId = 1; siteId <= 3; siteId++) {
            sources.insert(new TestingSources.Row(siteId, List.of(20L, 1L, 1L, 1L, 9_000_000_000_000_000_000L)));
        }
        try (SharedAggregateLease lease = hub.acquire(FINE_SLICE, List.of(FINE_SLICE), sources.getVersion())) {
            List<ColumnBatch> partitions =
                    ChunkCodec.decodeAll(WorkerPool.await(lease.read(new WindowPlan.FragmentPlan(total, 0)))
                            .chunks());
            assertThat(partitions).allMatch(aggregateRows -> aggregateRows.rowCount() == 1);
            assertThat(partitions.stream()
                            .map(aggregateRows -> new BigInteger(ColumnBatches.getText(
                                    aggregateRows.columns().getLast(), 0)))
                            .reduce(BigInteger::add))
                    .contains(new BigInteger("27000000000000000000"));
        }
    }

    @Test
    void eachColumnCrossesOnceAndThenServesAnyFragmentWithoutTheSite() {
        startHub(TestingHub.COLUMNS);
        for (List<AggregateDefinition> family : TestingDefinitions.FAMILIES) {
            for (AggregateDefinition fragment : family.reversed()) {
                sources.change(1, true);
                sources.change(1, false);
                sources.moveProduct();
                hub.verifyRead(new Slice(fragment, IntRanges.of(1), IntRanges.ALL), sources.getVersion());
            }
        }
        assertThat(hub.gateway.columnRequests.stream().flatMap(request -> request.addedColumns().stream()))
                .containsExactlyInAnyOrder("day", "product", "channel", "receipt", "amount");
        // The only aggregate is the table's row count by date.
        assertThat(hub.gateway.fetches).hasSize(1);

        long version = sources.insert(1, 30);
        hub.store.advanceSites(SITES, version).join();
        hub.gateway.advances.clear();
        long byteCount = hub.gateway.byteCount.get();
        hub.verifyRead(new Slice(DAILY_MAX, IntRanges.of(1), IntRanges.ALL), version);
        assertThat(hub.gateway.advances).isEmpty();
        assertThat(hub.gateway.byteCount).hasValue(byteCount);
    }

    @Test
    void aggregateIsFetchedOnlyForTheDatesThatColumnsLack() {
        startHub(TestingHub.COLUMNS);
        hub.verifyRead(new Slice(FINE, SITES, IntRanges.range(6, Integer.MAX_VALUE)), 1);
        restartHub(TestingHub.AGGREGATES);
        hub.verifyRead(new Slice(TestingDefinitions.TOTAL, SITES, IntRanges.range(2, 20)), sources.change(2, false));
        assertThat(hub.gateway.fetches)
                .hasSize(3)
                .allMatch(fetch -> fetch.dates().equals(IntRanges.range(2, 6)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartCostsOnlyChangesAndServesAnOfflineSiteAsStale(boolean holdsColumns) {
        StoreSettings settings = holdsColumns ? TestingHub.COLUMNS : TestingHub.AGGREGATES;
        startHub(settings);
        hub.verifyRead(FINE_SLICE, 1);
        long lastVersion = sources.change(1, false);
        hub.verifyRead(FINE_SLICE, lastVersion);
        restartHub(settings);
        sources.change(1, true);
        long version = sources.change(2, true);

        hub.gateway.connectedSites = IntRanges.of(2, 3);
        assertThatThrownBy(() -> hub.verifyRead(FINE_SLICE, version))
                .isInstanceOfSatisfying(
                        SitesUnavailableException.class,
                        error -> assertThat(error.getReadableVersion()).isEqualTo(lastVersion));
        // The wall clock has not moved, as if it had been set back.
        assertThat(Duration.ofNanos(hub.nanos.get()
                        - hub.verifyRead(FINE_SLICE, lastVersion).freshness().completeAtNanos()))
                .isGreaterThan(Duration.ofSeconds(60));

        hub.gateway.connectedSites = SITES;
        hub.verifyRead(FINE_SLICE, version);
        assertThat(hub.gateway.columnRequests).isEmpty();
        assertThat(hub.gateway.fetches).allMatch(fetch -> !holdsColumns && fetch.isDiff() && fetch.siteId() == 2);
    }

    @Test
    void restoredDataKeepsItsAgeIfTheWallClockIsSetBack() {
        startHub(TestingHub.COLUMNS);
        Duration downtime = Duration.ofHours(1);
        // The monotonic clock of the next hub starts at 0, and the wall clock does not move.
        hub.nanos.set(-downtime.toNanos());
        hub.verifyRead(FINE_SLICE, 1);
        restartHub(TestingHub.COLUMNS);
        hub.gateway.connectedSites = IntRanges.of(2, 3);

        assertThat(Duration.ofNanos(hub.nanos.get()
                        - hub.verifyRead(FINE_SLICE, 1).freshness().completeAtNanos()))
                .isGreaterThanOrEqualTo(downtime);
    }

    @Test
    void ageOfRestoredDataCoversAnyDowntimeOfEachReboot() {
        startHub(TestingHub.COLUMNS);
        hub.verifyRead(FINE_SLICE, 1);
        for (int rebootCount = 0; rebootCount < 4; rebootCount++) {
            // The change makes the hub save the restored confirmation again.
            hub.gateway.connectedSites = SITES;
            hub.verifyRead(FINE_SLICE, sources.change(1, false));
            sources.hubBootId++;
            restartHub(TestingHub.COLUMNS);
            hub.gateway.connectedSites = IntRanges.of(2, 3);

            assertThat(Duration.ofNanos(hub.nanos.get()
                            - hub.verifyRead(FINE_SLICE, 1).freshness().completeAtNanos()))
                    .isGreaterThan(Duration.ofDays(3650));
        }
    }

    @Test
    void filesOfAnEarlierIncarnationAreNotServedAtTheirOwnVersion() {
        startHub(TestingHub.COLUMNS);
        long version = sources.insert(2, 3);
        hub.verifyRead(FINE_SLICE, version);
        restartHub(TestingHub.COLUMNS);
        sources.restore(2);
        hub.verifyRead(FINE_SLICE, version);
        assertThat(hub.gateway.columnRequests).hasSize(1);
    }

    @Test
    void evictionTakesTheSegmentsThatWereReadLeastRecently() {
        startHub(TestingHub.COLUMNS);
        hub.verifyRead(FINE_SLICE, 1);
        hub.runMaintenance();
        long heldBytes = hub.store.getSites().getSites().stream()
                .mapToLong(site -> site.files().getHeldBytes())
                .sum();
        restartHub(TestingHub.createSettings(Materialization.ALWAYS, heldBytes / 2, Duration.ofHours(1)));
        hub.nanos.incrementAndGet();
        Slice recentDates = new Slice(FINE, SITES, IntRanges.range(8, 12));
        hub.verifyRead(recentDates, 1);
        hub.runMaintenance();

        hub.verifyRead(recentDates, 1);
        assertThat(hub.gateway.byteCount).hasValue(0);
        // The evicted columns do not fit, so they are not transferred again.
        hub.verifyRead(FINE_SLICE, 1);
        assertThat(hub.gateway.fetches).isNotEmpty();
        assertThat(hub.gateway.columnRequests).isEmpty();
    }

    @Test
    void growingTableIsCompactedIntoSegmentsOfBoundedSize() {
        startHub(TestingHub.createSettings(Materialization.ALWAYS, Long.MAX_VALUE, Duration.ZERO));
        for (int day = 12; day < 32; day++) {
            hub.verifyRead(FINE_SLICE, sources.getVersion());
            hub.nanos.addAndGet(TimeUnit.MINUTES.toNanos(2));
            hub.runMaintenance();
            for (int count = 0; count < 40; count++) {
                sources.insert(1, day);
            }
        }
        TableReplica sales = hub.store.getSites().getSite(1).store().getState().getTable("sales");
        assertThat(sales.getLog().getRowCount()).isZero();
        assertThat(sales.getSegments()).allMatch(segment -> segment.getRows().getRowCount() <= 125);
        assertThat(hub.gateway.columnRequests).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedFileIsTransferredAgain(boolean holdsColumns) throws IOException {
        StoreSettings settings = holdsColumns ? TestingHub.COLUMNS : TestingHub.AGGREGATES;
        startHub(settings);
        hub.verifyRead(FINE_SLICE, 1);
        hub.runMaintenance();
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(directory.resolve("retained/site-2"), "*.segments")) {
            for (Path file : files) {
                byte[] bytes = Files.readAllBytes(file);
                // The last page may be the date column's, which scans do not read.
                for (int index = bytes.length - 200; index < bytes.length; index++) {
                    bytes[index] ^= 1;
                }
                Files.write(file, bytes);
            }
        }
        restartHub(settings);
        hub.verifyRead(new Slice(FINE, IntRanges.of(1, 3), IntRanges.ALL), 1);
        assertThat(hub.gateway.byteCount).hasValue(0);
        hub.verifyRead(FINE_SLICE, 1);
        assertThat(hub.gateway.byteCount).hasPositiveValue();
    }

    private void restartHub(StoreSettings settings) {
        hub.runMaintenance();
        hub.close();
        startHub(settings);
    }

    private void startHub(StoreSettings settings) {
        hub = new TestingHub(sources, settings, directory);
    }
}
