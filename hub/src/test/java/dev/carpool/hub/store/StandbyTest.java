package dev.carpool.hub.store;

import static dev.carpool.hub.store.TestingHub.SITES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.SitesUnavailableException;
import dev.carpool.hub.store.StandbyProtocol.Listing;
import dev.carpool.hub.store.StandbyProtocol.ManifestRequest;
import dev.carpool.hub.store.TestingGateway.Fetch;
import dev.carpool.storage.SpillBuffer;
import dev.carpool.transport.rpc.RpcClient;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcOptions;
import dev.carpool.transport.rpc.RpcServer;
import dev.carpool.transport.security.CertificateAuthority;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Copies retained data between two stores over real RPC. */
class StandbyTest {
    private static final List<Slice> SHARED_AGGREGATES = Stream.of(
                    TestingDefinitions.FINE, TestingDefinitions.DAILY_MAX, TestingDefinitions.BY_CATEGORY)
            .map(definition -> new Slice(definition, SITES, IntRanges.ALL))
            .toList();

    private final TestingSources sources = new TestingSources(1, SITES, 420);

    @TempDir
    private Path directory;

    private StoreSettings settings = TestingHub.AGGREGATES;

    @Test
    void standbyTakesOverWithDiffsAndARestartedHubRefillsFromIt() {
        try (TestingHub standby = createHub("standby")) {
            try (TestingHub primary = createHub("primary")) {
                readWhileCommitting(primary, 10);
                copy(primary, standby);
                assertThat(standby.store.getRetained()).containsExactlyInAnyOrderElementsOf(SHARED_AGGREGATES);

                readWhileCommitting(primary, 2);
                copy(primary, standby);
                readWhileCommitting(primary, 1);
            }
            readWhileCommitting(standby, 2);
            assertThat(standby.gateway.fetches).isNotEmpty().allMatch(Fetch::isDiff);

            try (TestingHub restarted = createHub("emptied")) {
                copy(standby, restarted);
                readWhileCommitting(restarted, 0);
                assertThat(restarted.gateway.fetches).isEmpty();
            }
        }
    }

    @Test
    void columnsCrossNoSiteLinkAgainAfterAFailoverOrALostDisk() {
        settings = TestingHub.COLUMNS;
        try (TestingHub standby = createHub("standby");
                TestingHub emptied = createHub("emptied")) {
            try (TestingHub primary = createHub("primary")) {
                readWhileCommitting(primary, 5);
                copy(primary, standby);
                readWhileCommitting(primary, 1);
            }
            readWhileCommitting(standby, 5);
            copy(standby, emptied);
            readWhileCommitting(emptied, 1);
            assertThat(List.of(standby.gateway, emptied.gateway))
                    .allMatch(gateway -> gateway.fetches.isEmpty() && gateway.columnRequests.isEmpty());
        }
    }

    @Test
    void primaryDoesNotTakeBackTheColumnsThatABulkChangeHasOutdated() {
        settings = TestingHub.COLUMNS;
        try (TestingHub primary = createHub("primary");
                TestingHub standby = createHub("standby")) {
            readWhileCommitting(primary, 1);
            copy(primary, standby);
            long version = sources.change(1, false);
            primary.gateway.changeLogError = ErrorCode.PROGRAM_LIMIT_EXCEEDED;
            primary.store.advanceSites(SITES, version).join();

            copy(standby, primary);
            copy(primary, standby);

            assertThat(List.of(primary, standby))
                    .allSatisfy(hub -> assertThat(hub.store.getHeadVersion(1)).isEqualTo(version));
            readWhileCommitting(standby, 1);
        }
    }

    @Test
    void standbyServesOfflineSitesAtThePrimarysLastVersion() {
        try (TestingHub standby = createHub("standby")) {
            long confirmedAtNanos;
            try (TestingHub primary = createHub("primary")) {
                readWhileCommitting(primary, 2);
                confirmedAtNanos = primary.verifyRead(SHARED_AGGREGATES.getFirst(), sources.getVersion())
                        .freshness()
                        .completeAtNanos();
                copy(primary, standby);
            }
            long lastVersion = sources.getVersion();
            sources.change(1, true);
            standby.gateway.connectedSites = IntRanges.EMPTY;

            for (Slice sharedAggregate : SHARED_AGGREGATES) {
                Freshness freshness =
                        standby.verifyRead(sharedAggregate, lastVersion).freshness();
                assertThat(freshness.unreachableSites()).isEqualTo(SITES);
                assertThat(freshness.completeAtNanos() - confirmedAtNanos).isNotPositive();
            }
        }
    }

    @Test
    void overlappingChangeLogsOfTwoHubsApplyOnce() {
        try (TestingHub primary = createHub("primary");
                TestingHub standby = createHub("standby")) {
            for (int round = 0; round < 4; round++) {
                readWhileCommitting(round % 2 == 0 ? primary : standby, 2);
                readWhileCommitting(round % 2 == 0 ? standby : primary, 1);
                SITES.stream().forEach(siteId -> sources.change(siteId, false));
                readWhileCommitting(primary, 0);
                copy(primary, standby);
                standby.gateway.fetches.clear();
                readWhileCommitting(standby, 1);
                assertThat(standby.gateway.fetches).allMatch(Fetch::isDiff);
            }
        }
    }

    @Test
    void aggregateRowsOfAnOldIncarnationAreNotCopied() {
        try (TestingHub primary = createHub("primary");
                TestingHub standby = createHub("standby")) {
            readWhileCommitting(primary, 1);
            sources.restore(1);
            standby.verifyRead(new Slice(TestingDefinitions.TOTAL, SITES, IntRanges.ALL), sources.getVersion());
            standby.gateway.fetches.clear();

            copy(primary, standby);
            readWhileCommitting(standby, 0);

            assertThat(standby.gateway.fetches.stream()
                            .filter(fetch -> !fetch.isDiff())
                            .map(Fetch::siteId))
                    .containsExactly(1, 1, 1);
        }
    }

    @Test
    void restartedHubLeavesOtherHubsTimeToReturn() {
        try (TestingHub hub = createHub("restarted")) {
            readWhileCommitting(hub, 0);
        }
        try (TestingHub hub = createHub("restarted")) {
            hub.store.setRoles(new HubStore.SiteRoles(IntRanges.of(1), IntRanges.of(1, 2)));

            assertThat(hub.store.getUnfilledSites().intersect(IntRanges.range(0, 4)))
                    .isEqualTo(IntRanges.of(3));
            hub.verifyRead(new Slice(TestingDefinitions.FINE, IntRanges.of(1, 2), IntRanges.ALL), sources.getVersion());
            assertThatThrownBy(() -> readWhileCommitting(hub, 0)).isInstanceOf(SitesUnavailableException.class);

            hub.nanos.addAndGet(Duration.ofSeconds(21).toNanos());
            assertThat(hub.store.getUnfilledSites()).isEqualTo(IntRanges.EMPTY);
            readWhileCommitting(hub, 0);
        }
    }

    @Test
    void formerReplicaKeepsAnOfflineSiteForAWhileAndThenEvictsItFirst() {
        settings = TestingHub.COLUMNS;
        long heldBytes;
        try (TestingHub hub = createHub("former")) {
            readWhileCommitting(hub, 0);
            heldBytes = hub.store.getSites().getSites().stream()
                    .mapToLong(site -> site.files().getHeldBytes())
                    .sum();
        }
        settings = TestingHub.createSettings(
                StoreSettings.Materialization.ALWAYS, heldBytes * 11 / 10, Duration.ofHours(1));
        try (TestingHub hub = createHub("former")) {
            hub.runMaintenance();
            hub.gateway.connectedSites = IntRanges.of(1, 2);
            hub.store.setRoles(new HubStore.SiteRoles(IntRanges.of(1), IntRanges.of(1, 2)));
            List<Long> initialCounts = countSegments(hub);

            hub.nanos.addAndGet(Duration.ofMinutes(9).toNanos());
            hub.store.evictSegments();
            assertThat(countSegments(hub)).isEqualTo(initialCounts);

            hub.nanos.addAndGet(Duration.ofMinutes(2).toNanos());
            hub.store.evictSegments();
            assertThat(countSegments(hub)).startsWith(initialCounts.get(0), initialCounts.get(1));
            assertThat(countSegments(hub).getLast()).isLessThan(initialCounts.getLast());
        }
    }

    private static List<Long> countSegments(TestingHub hub) {
        return SITES.stream()
                .mapToObj(siteId -> hub.store
                        .getSites()
                        .getSite(siteId)
                        .store()
                        .getState()
                        .streamSegments()
                        .count())
                .toList();
    }

    private void readWhileCommitting(TestingHub hub, int commitCount) {
        for (int index = 0; index <= commitCount; index++) {
            if (index > 0) {
                SITES.stream().forEach(siteId -> sources.change(siteId, siteId == 1));
            }
            SHARED_AGGREGATES.forEach(sharedAggregate -> hub.verifyRead(sharedAggregate, sources.getVersion()));
            hub.runMaintenance();
        }
    }

    private TestingHub createHub(String name) {
        return new TestingHub(sources, settings, directory.resolve(name));
    }

    @Test
    void laterListingsCarryOnlyTheChanges() {
        settings = TestingHub.COLUMNS;
        try (TestingHub primary = createHub("primary");
                TestingHub standby = createHub("standby")) {
            readWhileCommitting(primary, 1);
            StandbyService service = primary.store.createStandbyService(TestingHub.PAGE_BYTES);
            Listing first = service.listManifests(new ManifestRequest(IntRanges.of(1), Map.of(), Map.of()))
                    .listings()
                    .getFirst();

            copy(primary, standby, () -> readWhileCommitting(primary, 2));

            assertThat(service.listManifests(new ManifestRequest(IntRanges.of(1), Map.of(), Map.of(1, first.id())))
                            .listings())
                    .singleElement()
                    .matches(listing -> listing.manifest() == null && listing.change() != null);
            standby.gateway.connectedSites = IntRanges.EMPTY;
            standby.verifyRead(SHARED_AGGREGATES.getFirst(), sources.getVersion());
        }
    }

    @Test
    void segmentAboveThePageSizeIsCopiedInPartsToAFile() {
        settings = TestingHub.COLUMNS;
        try (TestingHub primary = createHub("primary");
                TestingHub standby = createHub("standby")) {
            readWhileCommitting(primary, 1);
            StandbyService service = primary.store.createStandbyService(TestingHub.PAGE_BYTES);
            List<Long> ids = Objects.requireNonNull(
                            service.listManifests(new ManifestRequest(IntRanges.of(1), Map.of(), Map.of()))
                                    .listings()
                                    .getFirst()
                                    .manifest())
                    .getTableSegmentIds();

            StandbyProtocol.SegmentPage page = service.readSegments(new StandbyProtocol.SegmentRequest(1, ids, 0));

            assertThat(page.segments()).singleElement().matches(part -> part.length == TestingHub.PAGE_BYTES);
            SpillBuffer.setOptions(new SpillBuffer.Options(directory, TestingHub.PAGE_BYTES));
            copy(primary, standby);
            standby.gateway.connectedSites = IntRanges.EMPTY;
            standby.verifyRead(SHARED_AGGREGATES.getFirst(), sources.getVersion());
        } finally {
            SpillBuffer.setOptions(SpillBuffer.Options.DISABLED);
        }
    }

    @Test
    void reportsTheSitesThatDoNotFitTheDisk() {
        settings = TestingHub.COLUMNS;
        StoreSettings smallSettings = TestingHub.createSettings(settings.materialization(), 1, Duration.ofSeconds(60));
        try (TestingHub primary = createHub("primary");
                TestingHub small = new TestingHub(sources, smallSettings, directory.resolve("small"));
                TestingHub large = createHub("large")) {
            readWhileCommitting(primary, 2);
            StandbyCopier smallCopier = small.createCopier(primary);
            StandbyCopier largeCopier = large.createCopier(primary);

            smallCopier.copySites(SITES);
            largeCopier.copySites(SITES);

            assertThat(smallCopier.getSkippedSites()).isEqualTo(SITES);
            assertThat(largeCopier.getSkippedSites()).isEqualTo(IntRanges.EMPTY);
        }
    }

    /** Copies once, and again after each step. */
    private void copy(TestingHub from, TestingHub to, Runnable... steps) {

        TlsFiles tls = CertificateAuthority.loadOrCreate(directory.resolve("ca"))
                .issue("hub-1", List.of("127.0.0.1"), directory.resolve("tls"));
        RpcOptions options = RpcOptions.of("hub-1", tls);
        RpcHandlers handlers = new RpcHandlers();
        from.store.createStandbyService(TestingHub.PAGE_BYTES).registerMethods(handlers);
        try (RpcServer server = RpcServer.start("127.0.0.1", 0, options, handlers);
                RpcClient client = RpcClient.start(
                        new NodeAddress("hub-1", "127.0.0.1", server.getPort(), 0, "north"),
                        options,
                        new RpcHandlers())) {
            client.awaitConnection(Duration.ofSeconds(60)).join();
            StandbyCopier copier = to.store.createCopier(() -> client);
            copier.copySites(SITES);
            for (Runnable step : steps) {
                step.run();
                copier.copySites(SITES);
            }
        }
    }
}
