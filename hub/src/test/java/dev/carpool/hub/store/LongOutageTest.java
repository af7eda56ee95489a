package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.hub.link.SitesUnavailableException;
import dev.carpool.hub.store.StoreSettings.Materialization;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries on three sites while those go offline for days, and in turn. The test plays the leader's part. */
class LongOutageTest {
    private static final Slice MAX_SLICE = new Slice(TestingDefinitions.DAILY_MAX, TestingHub.SITES, IntRanges.ALL);
    private static final Slice TOTAL_MAX_SLICE =
            new Slice(TestingDefinitions.TOTAL_MAX, TestingHub.SITES, IntRanges.ALL);
    private static final Slice SUM_SLICE = new Slice(TestingDefinitions.FINE, TestingHub.SITES, IntRanges.ALL);
    /** A round of queries and a checkpoint interval. */
    private static final long MAX_LAG_MICROS = TimeUnit.SECONDS.toMicros(70 + 60);

    private final TestingSources sources = new TestingSources(1, TestingHub.SITES, 100);
    private final Map<Integer, Long> headVersionsByOfflineSite = new TreeMap<>();
    private TestingHub hub;

    @TempDir
    private Path directory;

    @AfterEach
    void closeHub() {
        hub.close();
    }

    @Test
    void secondOfflineSiteHasItsColumnsAtTheVersionOfAWeekOldOutage() {
        hub = new TestingHub(sources, TestingHub.COLUMNS, directory);
        long version = advanceTime(Duration.ofMinutes(1));
        runQuery(SUM_SLICE);
        disconnectSite(1);
        for (int hour = 0; hour < 7 * 24; hour++) {
            advanceTime(Duration.ofHours(1));
        }
        disconnectSite(2);
        advanceTime(Duration.ofMinutes(1));

        assertThat(runQuery(SUM_SLICE)).isEqualTo(version);
    }

    @Test
    void logIsTrimmedOnceTheOutageHasEnded() {
        hub = new TestingHub(sources, TestingHub.COLUMNS, directory);
        long version = advanceTime(Duration.ofMinutes(1));
        runQuery(SUM_SLICE);
        disconnectSite(1);
        advanceTime(Duration.ofDays(1));
        connectSite(1);
        advanceTime(Duration.ofDays(1));

        assertThat(getState(2).getTable("sales").getLog().startVersions().values())
                .isNotEmpty()
                .allMatch(startVersion -> startVersion > version);
    }

    @Test
    void oldVersionIsNotConfirmedAgainAfterEachNewOne() {
        hub = new TestingHub(sources, TestingHub.COLUMNS, directory);
        advanceTime(Duration.ofMinutes(1));
        runQuery(SUM_SLICE);
        long version = advanceTime(Duration.ofMinutes(1));
        disconnectSite(1);
        int missingCount = 0;
        for (int index = 0; index < 600; index++) {
            hub.store.advanceSites(IntRanges.of(2), sources.insert(3, 3)).join();
            missingCount += getState(2).findFreshness(version, true).isEmpty() ? 1 : 0;
            hub.store
                    .getSites()
                    .getSite(2)
                    .store()
                    .confirmVersion(version, List.of())
                    .join();
        }

        assertThat(missingCount).isEqualTo(1);
    }

    /** Two of the three sites are always offline, and the third is also read alone. */
    @ParameterizedTest
    @CsvSource({"NEVER,1", "ADAPTIVE,2", "ALWAYS,3"})
    void recurringQueriesFollowOverlappingOutages(Materialization materialization, int seed) {
        StoreSettings settings = TestingHub.createSettings(materialization, Long.MAX_VALUE, Duration.ofHours(1));
        hub = new TestingHub(sources, settings, directory);
        Random random = new Random(seed);
        advanceTime(Duration.ofMinutes(1));
        runQueries();
        Deque<Integer> offlineSites = new ArrayDeque<>();
        List<Long> startVersions = new ArrayList<>();
        for (int turn = 0; turn < 6; turn++) {
            startVersions.add(sources.getVersion());
            if (offlineSites.size() == 2) {
                connectSite(offlineSites.removeFirst());
                runRounds(3, random);
            }
            offlineSites.addLast(turn % 3 + 1);
            disconnectSite(offlineSites.getLast());
            long version = runRounds(3 + random.nextInt(4), random);

            assertThat(version)
                    .as("turn %d", turn)
                    .isGreaterThanOrEqualTo(startVersions.get(Math.max(0, turn - 1)) - MAX_LAG_MICROS);
        }
        assertThat(getState(1).aggregates().getAllRevisions()).hasSizeLessThan(60);
    }

    @Test
    void standbyAndRestartedHubKeepTheVersionsOfOverlappingOutages() {
        hub = new TestingHub(sources, TestingHub.AGGREGATES, directory.resolve("primary"));
        Random random = new Random(1);
        advanceTime(Duration.ofMinutes(1));
        runQueries();
        disconnectSite(1);
        long firstVersion = runRounds(6, random);
        disconnectSite(2);
        runRounds(6, random);
        disconnectSite(3);
        hub.runMaintenance();
        TestingHub standby = new TestingHub(sources, TestingHub.AGGREGATES, directory.resolve("standby"));
        standby.copyFrom(hub);

        for (TestingHub next :
                List.of(standby, new TestingHub(sources, TestingHub.AGGREGATES, directory.resolve("primary")))) {
            hub.close();
            hub = next;
            hub.gateway.connectedSites = IntRanges.EMPTY;
            assertThat(runQueries()).isEqualTo(firstVersion);
            assertThat(runQuery(new Slice(TOTAL_MAX_SLICE.definition(), IntRanges.of(2, 3), IntRanges.ALL)))
                    .isGreaterThan(firstVersion);
        }
    }

    /** Returns the oldest version at which the last round's queries ran. */
    private long runRounds(int roundCount, Random random) {
        long version = 0;
        for (int round = 0; round < roundCount; round++) {
            for (int index = 0; index < 5; index++) {
                advanceTime(Duration.ofSeconds(5 + random.nextInt(10)));
                hub.gateway.connectedSites.stream()
                        .forEach(siteId ->
                                runQuery(new Slice(MAX_SLICE.definition(), IntRanges.of(siteId), IntRanges.ALL)));
            }
            version = runQueries();
        }
        return version;
    }

    private long runQueries() {
        return Math.min(runQuery(TOTAL_MAX_SLICE), Math.min(runQuery(MAX_SLICE), runQuery(SUM_SLICE)));
    }

    /** Returns the version of the answer, which is the newest that the offline sites have. */
    private long runQuery(Slice slice) {
        long version = slice.sites().stream()
                .mapToLong(siteId -> headVersionsByOfflineSite.getOrDefault(siteId, sources.getVersion()))
                .min()
                .orElseThrow();
        while (true) {
            try {
                hub.verifyRead(slice, version);
                hub.store
                        .getCheckpoints()
                        .getRunningReads()
                        .orTimeout(60, TimeUnit.SECONDS)
                        .join();
                return version;
            } catch (SitesUnavailableException e) {
                version = e.getReadableVersion();
                assertThat(version)
                        .as("a common version of sites %s", e.getSites())
                        .isPositive();
            }
        }
    }

    /** Commits at every site, announces the resulting version and returns it. */
    private long advanceTime(Duration duration) {
        sources.skipVersions(TimeUnit.MICROSECONDS.convert(duration));
        hub.nanos.addAndGet(duration.toNanos());
        TestingHub.SITES.stream().forEach(siteId -> sources.insert(siteId, 3));
        long version = sources.getVersion();
        for (long millis = 0; millis < Math.min(duration.toMillis(), 20_000); millis += 200) {
            hub.store.holdVersions(List.copyOf(headVersionsByOfflineSite.values()), version);
        }
        hub.store.advanceSites(hub.gateway.connectedSites, version).join();
        hub.copyDueColumns();
        hub.store.getSites().getSites().forEach(hub.store::maintainSite);
        return version;
    }

    private void disconnectSite(int siteId) {
        hub.gateway.connectedSites = hub.gateway.connectedSites.subtract(IntRanges.of(siteId));
        headVersionsByOfflineSite.put(siteId, hub.store.getHeadVersion(siteId));
    }

    private void connectSite(int siteId) {
        hub.gateway.connectedSites = hub.gateway.connectedSites.union(IntRanges.of(siteId));
        headVersionsByOfflineSite.remove(siteId);
    }

    private SiteState getState(int siteId) {
        return hub.store.getSites().getSite(siteId).store().getState();
    }
}
