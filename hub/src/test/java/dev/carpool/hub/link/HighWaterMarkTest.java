package dev.carpool.hub.link;

import static dev.carpool.hub.link.TestingLinkCluster.upsert;
import static dev.carpool.hub.link.TestingLinkCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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

            cluster.startSite(1);
            waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(1));

            assertThat(cluster.commit(1, List.of(upsert("stock", 1, 1, 5)))).isGreaterThan(futureVersion);
        }
    }
}
