package dev.carpool.hub.link;

import static dev.carpool.hub.link.TestingLinkCluster.upsert;
import static dev.carpool.hub.link.TestingLinkCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.protocol.CopyOrder;
import dev.carpool.storage.version.TableLoader;
import dev.carpool.storage.version.VersionedStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A hub reads a site's copy of its source only after the leader has admitted it. */
class CopyAdmissionTest {
    private final long barrierVersion =
            ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now().plusSeconds(600));
    private TestingLinkCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingLinkCluster(directory);
        cluster.admitsCopies = false;
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void firstImportIsNoCopy() {
        cluster.commit(1, List.of(upsert("stock", 1, 1, 5)));
        restartHub();

        waitUntil(this::isSiteConnected);
        assertThat(getNewCopyIds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {-5, 5})
    void copyWaitsForTheLeaderAfterARestartWithAnotherClock(int offsetMinutes) {
        reloadSite();
        cluster.stopSite(1);
        restartHub();
        cluster.startSite(1, options -> options.withClock(() -> Instant.now().plus(Duration.ofMinutes(offsetMinutes))));

        admitCopy();

        assertThat(getNewCopyIds()).isEmpty();
    }

    @Test
    void restartedHubReportsTheBarrierOfAnOfflineSiteAndAdmitsItWithoutALeader() {
        reloadSite();
        long copyId = admitCopy().get(1);
        cluster.stopSite(1);
        restartHub();

        CopyOrder order =
                cluster.getGateway(0).reportCopies(CopyOrder.Revision.INITIAL).storedOrder();
        assertThat(order.hasBarrier(1, copyId)).isTrue();
        assertThat(cluster.getGateway(0).reportCopies(order.getRevision()).storedOrder())
                .isNull();
        cluster.startSite(1, options -> options);
        waitUntil(this::isSiteConnected);
    }

    @Test
    void admissionOfAnEarlierCopyDoesNotAdmitTheNext() {
        reloadSite();
        Map<Integer, Long> firstCopyIds = admitCopy();
        reloadSite();
        waitUntil(() -> !getNewCopyIds().isEmpty());

        cluster.addBarrier(0, firstCopyIds, barrierVersion);
        assertThat(getNewCopyIds()).containsOnlyKeys(1);
        assertThat(admitCopy()).isNotEqualTo(firstCopyIds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitAfterTheAdmissionIsAboveTheBarrier(boolean restartsSite) {
        reloadSite();
        assertThat(cluster.getSite(1).store().getCopyBarrier().isPending()).isTrue();
        admitCopy();
        if (restartsSite) {
            cluster.stopHub(0);
            cluster.stopSite(1);
            cluster.startSite(1, options -> options);
        }

        assertThat(cluster.getSite(1).store().getCopyBarrier().getVersion()).isEqualTo(barrierVersion);
        assertThat(cluster.commit(1, List.of(upsert("stock", 1, 1, 5)))).isGreaterThan(barrierVersion);
    }

    private Map<Integer, Long> admitCopy() {
        waitUntil(() -> !getNewCopyIds().isEmpty());
        Map<Integer, Long> copyIds = getNewCopyIds();
        assertThat(isSiteConnected()).isFalse();
        cluster.addBarrier(0, copyIds, barrierVersion);
        waitUntil(this::isSiteConnected);
        return copyIds;
    }

    private Map<Integer, Long> getNewCopyIds() {
        return cluster.getGateway(0).reportCopies(CopyOrder.Revision.INITIAL).newCopyIds();
    }

    private boolean isSiteConnected() {
        return cluster.getGateway(0).getConnectedSites().contains(1);
    }

    private void reloadSite() {
        VersionedStore store = cluster.getSite(1).store();
        store.fence("The test replaces the rows.");
        store.getLifecycle().recover(TableLoader.EMPTY);
    }

    private void restartHub() {
        cluster.stopHub(0);
        cluster.startHub(0);
    }
}
