package dev.carpool.hub.link;

import static dev.carpool.hub.link.TestingLinkCluster.upsert;
import static dev.carpool.hub.link.TestingLinkCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SourceHealth;
import dev.carpool.storage.version.Transaction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Versions that are far from a site's or a hub's clock. */
class SiteClockTest {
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
    void siteFarBehindAVersionIsUnavailableAndStalled() {
        cluster.getSite(1).transfers().getLinks().reportSourceHealth(() -> SourceHealth.NORMAL);
        long version = cluster.commit(1, List.of(upsert("stock", 1, 1, 5))) + TimeUnit.HOURS.toMicros(2);

        assertThatThrownBy(() -> closeVersion(1, version))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CONNECTION_FAILURE));

        waitUntil(() -> cluster.getGateway(0).getSourceHealth().containsKey(1));
        assertThat(cluster.getGateway(0).getSourceHealth().get(1).stallCause()).contains("clock");
    }

    @Test
    void commitFarAheadHidesNoOtherSitesCommit() {
        long version = cluster.commit(0, List.of(upsert("suppliers", 1, "NO")));
        long futureVersion = cluster.getSite(1)
                .store()
                .getCommitter()
                .commit(new Transaction(
                        null, version + TimeUnit.MINUTES.toMicros(50), List.of(upsert("stock", 1, 1, 5))));

        closeVersion(0, version);
        closeVersion(1, version);

        assertThat(cluster.getGateway(0).getLatestCommitVersion()).isEqualTo(version);
        assertThat(cluster.getGateway(0).getFutureCommitVersions()).isEqualTo(Map.of(1, futureVersion));
    }

    @Test
    void hubKeepsTheClockOfAnOfflineSite() {
        long startMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
        closeVersion(1, cluster.commit(1, List.of(upsert("stock", 1, 1, 5))));
        cluster.stopSite(0);
        cluster.stopSite(1);

        waitUntil(() -> cluster.getGateway(0).getSiteClockMicros(IntRanges.of(1)) > startMicros);
        assertThat(cluster.getGateway(0).getSiteClockMicros(IntRanges.of(1)))
                .isLessThan(TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis() + 1000));
    }

    @Test
    void hubRemembersAClosedVersionAheadOfItsClockAcrossARestart() {
        long version = cluster.commit(1, List.of(upsert("stock", 1, 1, 5))) + TimeUnit.MINUTES.toMicros(5);
        closeVersion(1, version);
        cluster.stopSite(1);

        cluster.stopHub(0);
        cluster.startHub(0);

        assertThat(cluster.getGateway(0).getLatestClosedVersion()).isEqualTo(version);
    }

    private void closeVersion(int siteId, long version) {
        CarpoolException.joinOrThrow(cluster.getGateway(0).advance(siteId, version, version, Map.of(), List.of()));
    }
}
