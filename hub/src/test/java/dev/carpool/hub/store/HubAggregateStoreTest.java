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
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.hub.link.SitesUnavailableException;
import dev.carpool.hub.store.AggregateStore.CoverLease;
import dev.carpool.hub.store.AggregateStore.FragmentCells;
import dev.carpool.hub.store.TestingGateway.Fetch;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Shows which requests reach the sites. Every read is also compared with recomputation. */
class HubAggregateStoreTest {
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
        startHub(TestingHub.RETAINING);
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
        startHub(TestingHub.createSettings(false, 0, Duration.ZERO));
        hub.verifyRead(FINE_SLICE, 1);
        hub.verifyRead(FINE_SLICE, 1);

        assertThat(hub.gateway.fetches).hasSize(6);
        assertThat(hub.store.getRetained()).isEmpty();
    }

    @Test
    void readersShareATransferAndWaitOnlyForTheirOwnSites() {
        startHub(TestingHub.RETAINING);
        CompletableFuture<Boolean> gate = new CompletableFuture<>();
        hub.gateway.transferGates.put(3, gate);
        try (CoverLease first = hub.acquire(FINE_SLICE, 1);
                CoverLease second = hub.acquire(FINE_SLICE, 1)) {
            CompletableFuture<FragmentCells> blocked = second.read(new WindowPlan.FragmentPlan(FINE_SLICE, 0));
            Slice otherSites = new Slice(BY_CATEGORY, IntRanges.of(1, 2), IntRanges.ALL);
            hub.verifyCells(first.read(new WindowPlan.FragmentPlan(otherSites, 0)), otherSites, 1);
            assertThat(blocked).isNotDone();

            gate.complete(true);
            hub.verifyCells(blocked, FINE_SLICE, 1);
        }
        assertThat(hub.gateway.fetches).hasSize(3);
    }

    @Test
    @Timeout(60)
    void slowDiffNeitherBlocksOtherVersionsNorLosesItsRevisions() throws InterruptedException {
        startHub(TestingHub.RETAINING);
        Slice cover = new Slice(DAILY_MAX, SITES, IntRanges.ALL);
        hub.verifyRead(cover, 1);
        CompletableFuture<Boolean> gate = new CompletableFuture<>();
        hub.gateway.transferGates.put(1, gate);
        SITES.stream().forEach(siteId -> sources.insert(siteId, 3));
        long slowVersion = sources.getVersion();
        try (CoverLease lease = hub.acquire(cover, slowVersion)) {
            CompletableFuture<FragmentCells> slowRead = lease.read(new WindowPlan.FragmentPlan(cover, 0));
            hub.verifyRead(new Slice(DAILY_MAX, IntRanges.of(2, 3), IntRanges.ALL), slowVersion);
            while (gate.getNumberOfDependents() == 0) {
                Thread.sleep(1);
            }
            hub.gateway.transferGates.clear();
            for (int round = 0; round < 34; round++) {
                hub.verifyRead(cover, sources.insert(2, 3));
            }
            hub.store.getMaintenance().run();
            int fetchCount = hub.gateway.fetches.size();

            gate.complete(true);
            hub.verifyCells(slowRead, cover, slowVersion);
            assertThat(hub.gateway.fetches.subList(fetchCount, hub.gateway.fetches.size()))
                    .allMatch(fetch -> fetch.siteId() == 1);
        }
    }

    @Test
    void closingTheLastLeaseCancelsItsTransfer() {
        startHub(TestingHub.RETAINING);
        hub.gateway.transferGates.put(1, new CompletableFuture<>());
        Slice slice = new Slice(FINE, IntRanges.of(1), IntRanges.ALL);
        CompletableFuture<FragmentCells> read;
        try (CoverLease lease = hub.acquire(slice, 1)) {
            read = lease.read(new WindowPlan.FragmentPlan(slice, 0));
            hub.gateway.firstFetch.join();
        }
        assertThatThrownBy(() -> StoreWorkers.await(read))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.QUERY_CANCELED));
        assertThatThrownBy(() -> hub.gateway.fetches.getFirst().result().get(60, TimeUnit.SECONDS))
                .isInstanceOf(CancellationException.class);
    }

    @Test
    void oneChangeLogMaintainsEveryAdditiveCover() {
        startHub(TestingHub.RETAINING);
        Slice categories = new Slice(DAILY_CATEGORY, SITES, IntRanges.ALL);
        for (int round = 0; round < 20; round++) {
            if (round == 2) {
                hub.gateway.fetches.clear();
                hub.gateway.advances.clear();
            }
            SITES.stream().forEach(siteId -> sources.change(siteId, false));
            hub.verifyRead(FINE_SLICE, sources.getVersion());
            hub.verifyRead(categories, sources.getVersion());
            hub.store.getMaintenance().run();
        }
        assertThat(hub.gateway.fetches).isEmpty();
        assertThat(hub.gateway.advances).hasSize(18 * 3);
    }

    @Test
    void untouchedDatesCostNoTransfer() {
        startHub(TestingHub.RETAINING);
        Slice cover = new Slice(DAILY_MAX, SITES, IntRanges.ALL);
        hub.verifyRead(cover, 1);
        hub.gateway.fetches.clear();
        long version = sources.insert(2, 11);

        hub.verifyRead(cover, new Slice(DAILY_MAX, SITES, IntRanges.range(0, 11)), version);
        assertThat(hub.gateway.fetches).isEmpty();

        hub.verifyRead(cover, version);
        assertThat(hub.gateway.fetches)
                .singleElement()
                .matches(fetch -> fetch.isDiff() && fetch.dates().equals(IntRanges.of(11)));
    }

    @Test
    void referenceChangeCostsADiffOnlyWhereSitesLookItUp() {
        startHub(TestingHub.RETAINING);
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
        startHub(TestingHub.createSettings(true, Long.MAX_VALUE, Duration.ZERO));
        hub.verifyRead(FINE_SLICE, 1);
        hub.gateway.fetches.clear();
        hub.verifyRead(FINE_SLICE, sources.insert(1, 3));
        hub.verifyRead(FINE_SLICE, sources.insert(1, 3));

        assertThat(hub.gateway.advances).allMatch(Map::isEmpty);
        assertThat(hub.gateway.fetches).hasSize(2).allMatch(Fetch::isDiff);
    }

    @Test
    void offlineSiteStaysReadableAtItsLastVersionAndIsNotEvicted() {
        startHub(TestingHub.createSettings(true, 0, Duration.ofHours(1)));
        long lastVersion = sources.insert(1, 3);
        hub.verifyRead(FINE_SLICE, lastVersion);
        hub.gateway.connectedSites = IntRanges.of(2, 3);
        List<Slice> offlineCells = List.of(new Slice(FINE, IntRanges.of(1), IntRanges.ALL));
        while (!hub.store.getRetained().equals(offlineCells)) {
            assertThat(hub.store.getRetained()).containsExactly(FINE_SLICE);
            hub.store.getMaintenance().run();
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
        startHub(TestingHub.RETAINING);
        hub.verifyRead(FINE_SLICE, sources.insert(2, 3));
        hub.gateway.fetches.clear();
        sources.restore(2);

        hub.verifyRead(FINE_SLICE, sources.getVersion());

        assertThat(hub.gateway.fetches).singleElement().matches(fetch -> fetch.siteId() == 2 && !fetch.isDiff());
    }

    @Test
    void sumBeyondEighteenDigitsIsExact() {
        startHub(TestingHub.RETAINING);
        for (int siteId = 1; siteId <= 3; siteId++) {
            hub.verifyRead(
                    FINE_SLICE,
                    sources.insert(new TestingSources.Row(
                            siteId, List.of(1L, 1L, 1L, 1L, 600_000_000_000_000_000L * siteId))));
        }
    }

    @Test
    void sumBeyond64BitsIsExact() {
        startHub(TestingHub.RETAINING);
        Slice total = new Slice(TestingDefinitions.TOTAL, SITES, IntRanges.of(20));
        for (int siteId = 1; siteId <= 3; siteId++) {
            sources.insert(new TestingSources.Row(siteId, List.of(20L, 1L, 1L, 1L, 9_000_000_000_000_000_000L)));
        }
        try (CoverLease lease = hub.acquire(FINE_SLICE, sources.getVersion())) {
            ColumnBatch cells = ChunkCodec.decode(StoreWorkers.await(lease.read(new WindowPlan.FragmentPlan(total, 0)))
                    .chunks()
                    .getFirst());
            assertThat(cells.rowCount()).isOne();
            assertThat(ColumnBatches.getText(cells.columns().getLast(), 0)).isEqualTo("27000000000000000000");
        }
    }

    @Test
    void corruptSpillFileFailsOneReadAndIsFetchedAgain() throws IOException {
        startHub(TestingHub.RETAINING);
        IntStream.range(0, 1500).forEach(index -> sources.insert(1 + index % 3, index / 3 % TestingSources.DAY_COUNT));
        hub.verifyRead(FINE_SLICE, sources.getVersion());
        hub.store.getRegistry().getEntries().forEach(entry -> entry.rollups.awaitBuilds());
        hub.context.memory.spillUntil(0);
        try (Stream<Path> files = Files.list(directory.resolve(StoreContext.SPILL_DIRECTORY_NAME))) {
            for (Path file : files.toList()) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length - 1] ^= 1;
                Files.write(file, bytes);
            }
        }
        Slice categories = new Slice(BY_CATEGORY, SITES, IntRanges.ALL);
        assertThatThrownBy(() -> hub.verifyRead(FINE_SLICE, categories, sources.getVersion()))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DATA_CORRUPTED));
        hub.gateway.fetches.clear();
        hub.verifyRead(FINE_SLICE, categories, sources.getVersion());
        assertThat(hub.gateway.fetches).hasSize(3).noneMatch(Fetch::isDiff);
    }

    @Test
    void repeatedScansBuyARollupThatServesOtherFragmentsAndSurvivesAReferenceChange() {
        startHub(TestingHub.RETAINING);
        IntStream.range(0, 1500).forEach(index -> sources.insert(1 + index % 3, index / 3 % TestingSources.DAY_COUNT));
        for (int index = 0; index < 24; index++) {
            hub.verifyRead(
                    FINE_SLICE, new Slice(DAILY_CATEGORY, SITES, IntRanges.range(0, 12 + index)), sources.getVersion());
            hub.store.getRegistry().getEntries().forEach(entry -> entry.rollups.awaitBuilds());
        }
        SimpleMeterRegistry meters = new SimpleMeterRegistry();
        Metrics.addRegistry(meters);
        try {
            Slice categories = new Slice(BY_CATEGORY, IntRanges.of(1, 3), IntRanges.ALL);
            hub.verifyRead(FINE_SLICE, categories, sources.change(1, true));
            assertThat(meters.counter("carpool.store.scanned.cells", "source", "derived")
                            .count())
                    .isPositive();
            assertThat(meters.counter("carpool.store.scanned.cells", "source", "cover")
                            .count())
                    .isZero();

            hub.verifyRead(FINE_SLICE, categories, sources.moveProduct());
            assertThat(meters.counter("carpool.store.scanned.cells", "source", "cover")
                            .count())
                    .isZero();
        } finally {
            Metrics.removeRegistry(meters);
        }
    }

    private void startHub(StoreSettings settings) {
        hub = new TestingHub(sources, settings, directory);
    }
}
