package dev.carpool.hub.link;

import static dev.carpool.hub.link.TestingLinkCluster.upsert;
import static dev.carpool.hub.link.TestingLinkCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.WriteTracker;
import dev.carpool.core.config.RestoreDetector;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.version.TableLoader;
import dev.carpool.transport.protocol.LinkProtocol.HighWaterMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HighWaterMarkTest {
    @Test
    void aHubLearnsOfACommitThatNoQueryReadsAndItsStandbyTakesOver(@TempDir Path directory) throws IOException {
        Settings settings = new Settings(Map.of("hub.high_water_interval_s", "1"));
        try (TestingLinkCluster cluster = new TestingLinkCluster(directory, settings)) {
            long firstVersion = cluster.commit(1, List.of(upsert("stock", 1, 1, 5)));
            waitUntil(() -> cluster.getGateway(0).getLatestCommitVersion() >= firstVersion);
            assertThat(cluster.getGateway(0).getLatestCommitVersion()).isEqualTo(firstVersion);

            cluster.stopHub(0);
            long secondVersion = cluster.commit(1, List.of(upsert("stock", 1, 1, 6)));
            waitUntil(() -> cluster.getGateway(1).getLatestCommitVersion() >= secondVersion);
            assertThat(cluster.getGateway(1).getLatestCommitVersion()).isEqualTo(secondVersion);
        }
    }

    @Test
    void aRolledBackSiteCommitsAboveAVersionThatItHadClosed(@TempDir Path directory) throws IOException {
        try (TestingLinkCluster cluster = new TestingLinkCluster(directory)) {
            long futureVersion = cluster.commit(0, List.of(upsert("suppliers", 1, "NO"))) + 120_000_000;
            cluster.getGateway(0)
                    .advance(1, futureVersion, futureVersion, Map.of(), List.of())
                    .join();
            cluster.stopSite(1);
            waitUntil(() -> !cluster.getGateway(0).getConnectedSites().contains(1));
            Files.move(cluster.getSiteDirectory(1), directory.resolve("lost"));

            cluster.startSite(1, options -> options.withHubs(true));
            waitUntil(() -> cluster.getSite(1)
                    .store()
                    .getHealth()
                    .findUnavailableReason()
                    .orElse("")
                    .contains("has served"));
            cluster.getSite(1).store().getLifecycle().recover(TableLoader.EMPTY);
            waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(1));

            assertThat(cluster.commit(1, List.of(upsert("stock", 1, 1, 5)))).isGreaterThan(futureVersion);
        }
    }

    @Test
    void aSiteReportsItsCommitsWithoutBeingAsked(@TempDir Path directory) throws IOException {
        Settings settings = new Settings(Map.of("hub.high_water_interval_s", "3600"));
        try (TestingLinkCluster cluster = new TestingLinkCluster(directory, settings)) {
            cluster.commit(1, List.of(upsert("stock", 1, 1, 5)));
            long version = cluster.commit(1, List.of(upsert("stock", 1, 1, 6)));
            waitUntil(() -> cluster.getGateway(0).getLatestCommitVersion() == version
                    && cluster.getGateway(1).getLatestCommitVersion() == version);
        }
    }

    @Test
    void aHubWithAnEmptyDiskGetsTheMarksOfItsPeer(@TempDir Path directory) throws IOException {
        try (TestingLinkCluster cluster = new TestingLinkCluster(directory)) {
            long version = cluster.commit(1, List.of(upsert("stock", 1, 1, 5)));
            waitUntil(() -> cluster.getGateway(1).getLatestCommitVersion() == version);
            cluster.stopSite(1);
            cluster.stopHub(0);
            Files.move(cluster.getHubDirectory(0), directory.resolve("lost-hub"));
            cluster.startHub(0);
            waitUntil(() ->
                    readMarks(cluster.getHubDirectory(0)).anyMatch(mark -> mark.latestCommitVersion() == version));
            cluster.stopHub(1);
            cluster.stopHub(0);
            cluster.startHub(0);

            Files.move(cluster.getSiteDirectory(1), directory.resolve("lost-site"));
            cluster.startSite(1);
            waitUntil(() -> cluster.getSite(1)
                    .store()
                    .getHealth()
                    .findUnavailableReason()
                    .filter(reason -> reason.contains("commit_version=" + version))
                    .isPresent());
        }
    }

    @Test
    void aSiteGetsTheMarksOfAHubThatWasSilentDuringItsHandshake(@TempDir Path directory) throws IOException {
        try (TestingLinkCluster cluster = new TestingLinkCluster(directory)) {
            long version = cluster.commit(1, List.of(upsert("stock", 1, 1, 5)));
            waitUntil(() -> cluster.getGateway(1).getLatestCommitVersion() == version);
            cluster.stopSite(1);
            IntStream.range(0, 3).forEach(cluster::stopHub);
            Files.move(cluster.getHubDirectory(0), directory.resolve("lost-hub"));
            Files.move(cluster.getSiteDirectory(1), directory.resolve("lost-site"));
            cluster.startHub(0);
            cluster.startSite(1);
            waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(1));

            // The site cannot reach the hub that returns.
            cluster.getProxy(1, 1).close();
            cluster.startHub(1);
            waitUntil(() -> cluster.getSite(1)
                    .store()
                    .getHealth()
                    .findUnavailableReason()
                    .filter(reason -> reason.contains("commit_version=" + version))
                    .isPresent());
        }
    }

    @Test
    void aHubStoresTheCatalogVersionOfEachIncarnation(@TempDir Path directory) throws IOException {
        HighWaterMarks marks = new HighWaterMarks("hub-0", directory);
        marks.observeMark(1, new HighWaterMark(5, 1000, 0, 3));
        marks.observeMark(1, new HighWaterMark(5, 1001, 0, 0));
        marks.flush();
        assertThat(readMarks(directory)).containsExactly(new HighWaterMark(5, 1001, 0, 3));

        marks.observeMark(1, new HighWaterMark(6, 1, 0, 2));
        marks.flush();
        assertThat(readMarks(directory)).containsExactly(new HighWaterMark(6, 1, 0, 2));
    }

    @Test
    void aHubDiscardsMarksThatFailTheirChecksum(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("high-water-marks.json");
        Files.writeString(
                file, "{\"format_version\":1,\"sites\":{\"1\":{\"incarnation\":5,\"latest_commit_version\":1000}}}");
        new HighWaterMarks("hub-0", directory).flush();
        assertThat(readMarks(directory)).containsExactly(new HighWaterMark(5, 1000, 0, 0));

        String content = Files.readString(file);
        for (String damaged : List.of(content.replace(":1000", ":1001"), content.substring(0, 30), "")) {
            Files.writeString(file, damaged);
            assertThat(readMarks(directory)).isEmpty();
        }
    }

    @Test
    void aNewSiteIsConfirmedOnlyOnceBothOfItsHubsHaveReplied(@TempDir Path directory) throws IOException {
        try (TestingLinkCluster cluster = new TestingLinkCluster(directory)) {
            cluster.stopSite(1);
            IntStream.range(0, 3).forEach(cluster::stopHub);
            for (int index = 0; index < 3; index++) {
                PathUtils.deleteDirectory(Files.createDirectories(cluster.getHubDirectory(index)));
            }
            Files.move(cluster.getSiteDirectory(1), directory.resolve("lost-site"));
            cluster.startHub(0);
            cluster.startSite(1, options -> options.withHubs(true));
            cluster.getSite(1).transfers().getLinks().awaitFirstHandshake(Duration.ofSeconds(60));
            assertThat(cluster.getSite(1).store().getHealth().findUnavailableReason())
                    .get()
                    .asString()
                    .contains("waits for its hubs");

            cluster.startHub(1);
            waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(1));
            assertThat(cluster.commit(1, List.of(upsert("stock", 1, 1, 5)))).isGreaterThan(1);
        }
    }

    @Test
    void aCommitBelowAClosedVersionGivesTheSiteANewIncarnation(@TempDir Path directory) throws IOException {
        try (TestingLinkCluster cluster = new TestingLinkCluster(directory)) {
            long closedVersion = cluster.commit(1, List.of(upsert("stock", 1, 1, 5))) + 600_000_000;
            cluster.stopSite(1);
            PathUtils.copyDirectory(cluster.getSiteDirectory(1), directory.resolve("image"));
            waitUntil(() -> !cluster.getGateway(0).getConnectedSites().contains(1));
            cluster.startSite(1);
            waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(1));
            long incarnation = cluster.getGateway(0)
                    .advance(1, closedVersion, closedVersion, Map.of(), List.of())
                    .join()
                    .incarnation();
            cluster.stopSite(1);
            IntStream.range(0, 3).forEach(cluster::stopHub);
            PathUtils.deleteDirectory(cluster.getSiteDirectory(1));
            Files.move(directory.resolve("image"), cluster.getSiteDirectory(1));
            // A block-level restore keeps the stamps valid.
            for (String name : List.of("marker", "commit-log")) {
                new RestoreDetector(cluster.getSiteDirectory(1).resolve(name)).confirmState();
            }
            cluster.startSite(1);
            long version = cluster.commit(1, List.of(upsert("stock", 1, 2, 5)));
            assertThat(version).isLessThan(closedVersion);

            cluster.startHub(0);
            waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(1));
            SiteGateway.SiteAdvance advance = cluster.getGateway(0)
                    .advance(1, closedVersion, closedVersion, Map.of(), List.of())
                    .join();
            assertThat(advance.incarnation()).isGreaterThan(incarnation);
            assertThat(advance.latestCommitVersion()).isEqualTo(version);
        }
    }

    @Test
    void aSiteCountsAsOfflineWhileItsDiskIsStalled(@TempDir Path directory) throws IOException {
        AtomicLong nowNanos = new AtomicLong();
        WriteTracker writes = new WriteTracker(nowNanos::get);
        try (TestingLinkCluster cluster = new TestingLinkCluster(directory)) {
            cluster.stopSite(1);
            waitUntil(() -> !cluster.getGateway(0).getConnectedSites().contains(1));
            cluster.startSite(1, options -> options.withWriteTracker(writes));
            waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(1));
            try (var _ = writes.beginWrite()) {
                nowNanos.set(WriteTracker.STALL_THRESHOLD.toNanos());
                waitUntil(() -> !cluster.getGateway(0).getConnectedSites().contains(1));
            }
            waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(1));
        }
    }

    private static Stream<HighWaterMark> readMarks(Path hubDirectory) {
        return new HighWaterMarks("hub-0", hubDirectory)
                .selectMarks(IntRanges.of(1)).values().stream().flatMap(marks -> marks.values().stream());
    }
}
