package dev.carpool.hub.store;

import static dev.carpool.hub.store.TestingDefinitions.FINE;
import static dev.carpool.hub.store.TestingDefinitions.TOTAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.hub.aggregate.AggregateRevision;
import dev.carpool.hub.aggregate.RefreshStrategy;
import dev.carpool.hub.aggregate.SiteAggregates;
import dev.carpool.hub.aggregate.SiteAggregates.AggregateRowRequest;
import dev.carpool.hub.link.SitesUnavailableException;
import dev.carpool.hub.store.StoreSettings.Materialization;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The version that the store names for an unreachable site, and what a site sends after a failure. */
class OfflineReadTest {
    private static final IntRanges SITE = IntRanges.of(1);
    private static final Slice FINE_SLICE = new Slice(FINE, SITE, IntRanges.ALL);
    private static final Slice TOTAL_SLICE = new Slice(TOTAL, SITE, IntRanges.ALL);
    private static final Slice MAX_SLICE = new Slice(TestingDefinitions.DAILY_MAX, SITE, IntRanges.ALL);
    private static final Slice MAX_TOTAL_SLICE = new Slice(TestingDefinitions.TOTAL_MAX, SITE, IntRanges.ALL);

    private final TestingSources sources = new TestingSources(1, TestingHub.SITES, 400);

    @TempDir
    private Path directory;

    @Test
    void namesNoVersionWhoseSegmentsAreDamaged() throws IOException {
        try (TestingHub hub = new TestingHub(sources, TestingHub.COLUMNS, directory)) {
            hub.verifyRead(FINE_SLICE, 1);
            hub.runMaintenance();
        }
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(directory.resolve("retained/site-1"), "*.segments")) {
            for (Path file : files) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[bytes.length - 100] ^= 1;
                Files.write(file, bytes);
            }
        }
        try (TestingHub hub = new TestingHub(sources, TestingHub.COLUMNS, directory)) {
            assertThat(findOfflineVersion(hub, FINE_SLICE)).isZero();
        }
    }

    @Test
    void pendingTransferOfFewerDatesDoesNotHideHeldAggregateRows() {
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory)) {
            hub.verifyRead(TOTAL_SLICE, 1);
            SiteAggregates aggregates =
                    hub.store.getSites().getSite(1).store().getState().aggregates();
            SiteAggregates.Router router = (_, revisions) -> revisions.isEmpty()
                    ? new RefreshStrategy.Fetch()
                    : new RefreshStrategy.UpToDate(revisions.lastEntry().getValue());
            IntRanges missingDates = IntRanges.of(3);
            AggregateRowRequest narrow = new AggregateRowRequest(TOTAL, false, missingDates, missingDates);
            aggregates.openUpdates(narrow, () -> narrow, 1, router, 0);

            assertThat(aggregates.isReadableOffline(
                            new AggregateRowRequest(TOTAL, false, missingDates, IntRanges.ALL), router))
                    .isTrue();
        }
    }

    @Test
    void sumStaysReadableAtTheVersionOfAnotherAggregate() {
        verifyReadAtVersionOfOtherAggregate(TOTAL_SLICE);
    }

    @Test
    void maximumStaysReadableAtTheVersionOfAnotherAggregate() {
        verifyReadAtVersionOfOtherAggregate(MAX_SLICE);
    }

    @Test
    void aggregatesOfOneQueryKeepTheirVersionOnDiskAndAtTheStandby() {
        long version;
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory.resolve("primary"));
                TestingHub standby = new TestingHub(sources, TestingHub.AGGREGATES, directory.resolve("standby"))) {
            sources.insert(1, 3);
            version = readBothAggregates(hub);
            for (int index = 0; index < 6; index++) {
                hub.verifyRead(MAX_SLICE, sources.insert(1, 3));
                hub.verifyRead(MAX_TOTAL_SLICE, sources.insert(1, 3));
            }
            hub.runMaintenance();
            standby.copyFrom(hub);

            verifyCommonVersion(hub, version);
            verifyCommonVersion(standby, version);
        }
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory.resolve("primary"))) {
            verifyCommonVersion(hub, version);
        }
    }

    @Test
    void unchangedAggregateKeepsTheVersionOfItsLastQuery() {
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory)) {
            hub.verifyRead(MAX_SLICE, 1);
            sources.insert(2, 3);
            long version = readBothAggregates(hub);
            hub.store.advanceSites(SITE, sources.insert(1, 3)).join();

            verifyCommonVersion(hub, version);
        }
    }

    @Test
    void attemptThatReadsOnlyOneAggregateKeepsTheCommonVersion() {
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory)) {
            long version = readBothAggregates(hub);
            for (int index = 0; index < 6; index++) {
                hub.verifyRead(MAX_SLICE, sources.insert(1, 3));
            }
            hub.gateway.connectedSites = IntRanges.EMPTY;

            assertThatThrownBy(() -> hub.verifyRead(MAX_TOTAL_SLICE, sources.getVersion()))
                    .isInstanceOf(SitesUnavailableException.class);
            hub.verifyRead(MAX_SLICE, sources.getVersion());

            verifyCommonVersion(hub, version);
        }
    }

    @Test
    void repeatedQueryReleasesItsEarlierVersions() {
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory)) {
            for (int index = 0; index < 3; index++) {
                sources.insert(1, 3);
                readBothAggregates(hub);
            }

            assertThat(hub.store
                            .getSites()
                            .getSite(1)
                            .store()
                            .getState()
                            .aggregates()
                            .getDurableRevisions())
                    .extracting(AggregateRevision::getVersion)
                    .containsOnly(sources.getVersion());
        }
    }

    @Test
    void evictionCountsThePinnedAggregateRowsThatItRemoves() {
        long budgetBytes;
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory)) {
            readBothAggregates(hub);
            long version = sources.insert(1, 3);
            hub.verifyRead(MAX_SLICE, version);
            hub.runMaintenance();
            SiteFiles files = hub.store.getSites().getSite(1).files();
            long olderBytes = files.getHeldBytes();
            hub.verifyRead(FINE_SLICE, sources.insert(2, 3));
            hub.runMaintenance();
            budgetBytes = files.getHeldBytes() - olderBytes;
        }
        StoreSettings settings = TestingHub.createSettings(Materialization.NEVER, budgetBytes, Duration.ofHours(1));
        try (TestingHub hub = new TestingHub(sources, settings, directory)) {
            hub.nanos.incrementAndGet();
            hub.verifyRead(FINE_SLICE, sources.getVersion());
            hub.runMaintenance();

            assertThat(hub.store
                            .getSites()
                            .getSite(1)
                            .store()
                            .getState()
                            .aggregates()
                            .getSlices())
                    .extracting(Slice::definition)
                    .containsExactly(FINE);
        }
    }

    @Test
    void twoOfflineSitesKeepACommonVersion() {
        Slice twoSites = new Slice(TestingDefinitions.DAILY_MAX, IntRanges.range(1, 3), IntRanges.ALL);
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory)) {
            long version = sources.insert(1, 3);
            hub.verifyRead(twoSites, version);
            sources.insert(2, 3);
            for (int index = 0; index < 6; index++) {
                hub.verifyRead(MAX_SLICE, sources.insert(1, 3));
            }

            assertThat(findOfflineVersion(hub, twoSites)).isEqualTo(version);
        }
    }

    @Test
    void partitionsOfOneAggregateKeepACommonVersion() {
        Slice firstDates = new Slice(TestingDefinitions.DAILY_MAX, SITE, IntRanges.range(0, 4));
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory)) {
            hub.verifyRead(firstDates, 1);
            long version = sources.insert(1, 3);
            hub.verifyRead(MAX_SLICE, version);
            for (int index = 0; index < 6; index++) {
                sources.insert(1, 5);
                hub.verifyRead(firstDates, sources.insert(1, 3));
            }

            assertThat(findOfflineVersion(hub, MAX_SLICE)).isEqualTo(version);
            hub.verifyRead(MAX_SLICE, version);
        }
    }

    @Test
    void aggregateThatWasReadOnceKeepsTheVersionOfThatReadOnlyIfItsDatesHaveChanged() {
        Slice unchangedSlice = new Slice(TestingDefinitions.DAILY_MAX, SITE, IntRanges.of(2));
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory)) {
            hub.verifyRead(FINE_SLICE, 1);
            hub.verifyRead(unchangedSlice, 1);
            long confirmedVersion = sources.insert(1, 3);
            hub.store.advanceSites(SITE, confirmedVersion).join();

            assertThat(findOfflineVersion(hub, unchangedSlice)).isEqualTo(confirmedVersion);
            assertThat(findOfflineVersion(hub, FINE_SLICE)).isEqualTo(1);
            hub.verifyRead(unchangedSlice, confirmedVersion);
            hub.verifyRead(FINE_SLICE, 1);
        }
    }

    @Test
    void catchUpOfRetainedAggregateRowsCostsUnderAQuarterOfTheirFirstCopy() {
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory)) {
            hub.verifyRead(FINE_SLICE, 1);
            long firstBytes = hub.gateway.byteCount.getAndSet(0);
            findOfflineVersion(hub, FINE_SLICE);
            hub.gateway.connectedSites = SITE;
            hub.verifyRead(FINE_SLICE, sources.getVersion());

            assertThat((double) hub.gateway.byteCount.get() / firstBytes).isLessThan(0.25);
        }
    }

    /** The promise counts every transfer after an outage, also the first one of a query that has waited. */
    @ExpectedToFail(value = "catch_up_includes_first_transfers", withExceptions = AssertionError.class)
    @Test
    void catchUpWithAWaitingQueryCostsUnderAQuarterOfTheFirstCopy() {
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory)) {
            hub.verifyRead(TOTAL_SLICE, 1);
            long firstBytes = hub.gateway.byteCount.getAndSet(0);
            findOfflineVersion(hub, FINE_SLICE);
            hub.gateway.connectedSites = SITE;
            hub.verifyRead(FINE_SLICE, sources.getVersion());

            assertThat((double) hub.gateway.byteCount.get() / firstBytes).isLessThan(0.25);
        }
    }

    /** The waiting query's first transfer is as large without an outage, so only the rest counts. */
    @Test
    void catchUpWithAWaitingQueryAddsOnlyTheFirstTransferOfThatQuery() {
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory.resolve("outage"));
                TestingHub control = new TestingHub(sources, TestingHub.AGGREGATES, directory.resolve("control"))) {
            hub.verifyRead(FINE_SLICE, 1);
            long firstBytes = hub.gateway.byteCount.getAndSet(0);
            assertThat(findOfflineVersion(hub, MAX_SLICE)).isZero();
            hub.gateway.connectedSites = SITE;

            hub.verifyRead(MAX_SLICE, sources.getVersion());
            hub.verifyRead(FINE_SLICE, sources.getVersion());
            control.verifyRead(MAX_SLICE, sources.getVersion());

            assertThat(hub.gateway.byteCount.get() - control.gateway.byteCount.get())
                    .isBetween(1L, firstBytes / 4);
        }
    }

    @ExpectedToFail(value = "failover_repeats_transfers", withExceptions = AssertionError.class)
    @Test
    void standbyRepeatsNoTransferThatItsPrimaryHadReceived() {
        try (TestingHub standby = new TestingHub(sources, TestingHub.AGGREGATES, directory.resolve("standby"))) {
            try (TestingHub primary = new TestingHub(sources, TestingHub.AGGREGATES, directory.resolve("primary"))) {
                // Either hub can call the other for as long as the primary runs.
                primary.standbys.standby = standby;
                standby.standbys.standby = primary;
                standby.copyFrom(primary);
                primary.verifyRead(FINE_SLICE, 1);
                standby.standbys.standby = null;
            }
            standby.verifyRead(FINE_SLICE, 1);

            assertThat(standby.gateway.fetches).isEmpty();
        }
    }

    @Test
    void standbyRepeatsOnlyTheTransfersAfterItsLastCopy() {
        try (TestingHub standby = new TestingHub(sources, TestingHub.AGGREGATES, directory.resolve("standby"))) {
            try (TestingHub primary = new TestingHub(sources, TestingHub.AGGREGATES, directory.resolve("primary"))) {
                primary.verifyRead(FINE_SLICE, 1);
                standby.copyFrom(primary);
                primary.verifyRead(MAX_SLICE, 1);
            }

            standby.verifyRead(FINE_SLICE, 1);
            assertThat(standby.gateway.fetches).isEmpty();
            standby.verifyRead(MAX_SLICE, 1);
            assertThat(standby.gateway.fetches).hasSize(1);
        }
    }

    @Test
    void newIncarnationIsRetainedAfterAQuery() {
        verifyNewIncarnationIsRetained(true);
    }

    @ExpectedToFail(value = "upgraded_site_is_not_retained_again", withExceptions = AssertionError.class)
    @Test
    void newIncarnationIsRetainedWithoutAQuery() {
        verifyNewIncarnationIsRetained(false);
    }

    /** The site raises its incarnation and keeps its rows, as at an upgrade. It then stays connected for 10 minutes. */
    private void verifyNewIncarnationIsRetained(boolean isQueryRepeated) {
        try (TestingHub hub = new TestingHub(sources, TestingHub.ADAPTIVE, directory)) {
            hub.verifyRead(TOTAL_SLICE, 1);
            hub.gateway.knownIncarnations.put(1, sources.incarnations.merge(1, 1L, Long::sum));
            long version = sources.insert(1, 3);
            if (isQueryRepeated) {
                hub.verifyRead(TOTAL_SLICE, version);
            }
            for (int minute = 0; minute < 10; minute++) {
                hub.nanos.addAndGet(Duration.ofMinutes(1).toNanos());
                hub.store.advanceSites(SITE, version).join();
                hub.runMaintenance();
            }

            assertThat(findOfflineVersion(hub, TOTAL_SLICE)).isEqualTo(version);
            hub.verifyRead(TOTAL_SLICE, version);
        }
    }

    private long readBothAggregates(TestingHub hub) {
        hub.verifyRead(MAX_SLICE, sources.getVersion());
        hub.verifyRead(MAX_TOTAL_SLICE, sources.getVersion());
        return sources.getVersion();
    }

    private static void verifyCommonVersion(TestingHub hub, long version) {
        hub.gateway.connectedSites = IntRanges.EMPTY;
        hub.verifyRead(MAX_SLICE, version);
        hub.verifyRead(MAX_TOTAL_SLICE, version);
    }

    private void verifyReadAtVersionOfOtherAggregate(Slice frequentSlice) {
        try (TestingHub hub = new TestingHub(sources, TestingHub.AGGREGATES, directory)) {
            hub.verifyRead(FINE_SLICE, 1);
            hub.verifyRead(frequentSlice, 1);
            for (int index = 0; index < 6; index++) {
                hub.verifyRead(frequentSlice, sources.insert(1, 3));
            }
            hub.verifyRead(frequentSlice, findOfflineVersion(hub, FINE_SLICE));
        }
    }

    /** Disconnects the site, commits there, and returns the version that a read of slice names instead of the new one. */
    private long findOfflineVersion(TestingHub hub, Slice slice) {
        hub.gateway.connectedSites = IntRanges.EMPTY;
        long version = sources.insert(1, 3);
        return catchThrowableOfType(SitesUnavailableException.class, () -> hub.verifyRead(slice, version))
                .getReadableVersion();
    }
}
