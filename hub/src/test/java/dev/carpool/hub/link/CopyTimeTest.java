package dev.carpool.hub.link;

import static dev.carpool.hub.link.TestingLinkCluster.upsert;
import static dev.carpool.hub.link.TestingLinkCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.storage.version.TableLoader;
import dev.carpool.storage.version.VersionedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The instant that a hub assigns to the copy of a site whose incarnation it has not seen. */
class CopyTimeTest {
    private static final IntRanges SITE = IntRanges.of(1);
    private static final int HUB_COUNT = 3;

    private TestingLinkCluster cluster;
    private volatile Duration clockOffset = Duration.ZERO;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingLinkCluster(directory);
        restartSite();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void firstImportIsNoCopy() throws IOException {
        cluster.commit(1, List.of(upsert("stock", 1, 1, 5)));
        replaceHubs();

        assertThat(cluster.getGateway(0).getCopiedAtNanos(SITE, Long.MAX_VALUE)).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {-5, 5})
    void copyKeepsItsTimeAfterAClockStep(int offsetMinutes) throws IOException {
        clockOffset = Duration.ofMinutes(offsetMinutes);
        long startNanos = System.nanoTime();
        long version = reloadSite();
        clockOffset = Duration.ZERO;
        replaceHubs();

        SiteGateway gateway = cluster.getGateway(0);
        assertThat(gateway.getCopiedAtNanos(SITE, version)).isBetween(startNanos, System.nanoTime());
        assertThat(gateway.getCopiedAtNanos(SITE, version - 1)).isNull();
        assertThat(gateway.getCopiedAtNanos(IntRanges.of(0), version)).isNull();
    }

    @Test
    void wallClockDatesTheCopyOfAnEarlierProcess() throws IOException {
        reloadSite();
        clockOffset = Duration.ofHours(1);
        restartSite();
        replaceHubs();

        assertThat(cluster.getGateway(0).getCopiedAtNanos(SITE, Long.MAX_VALUE))
                .isLessThan(System.nanoTime() - clockOffset.toNanos());
    }

    @Test
    void restartWithASlowClockReportsNoCopy() throws IOException {
        reloadSite();
        clockOffset = Duration.ofHours(-1);
        restartSite();
        replaceHubs();

        assertThat(cluster.getGateway(0).getCopiedAtNanos(SITE, Long.MAX_VALUE)).isNull();
    }

    @Test
    @ExpectedToFail(value = "slow_clock_dates_import_as_copy", withExceptions = AssertionFailedError.class)
    void copyKeepsItsTimeAfterARestartWithASlowClock() throws IOException {
        assertCopyIsNotBackdatedAfterRestart(Duration.ofMinutes(-5));
    }

    @Test
    @ExpectedToFail(value = "slow_clock_dates_import_as_copy", withExceptions = AssertionFailedError.class)
    void copyKeepsItsTimeAfterARestartWithAFastClock() throws IOException {
        assertCopyIsNotBackdatedAfterRestart(Duration.ofMinutes(5));
    }

    @Test
    void latestCopyOfSeveralSitesCounts() throws IOException {
        reloadSite(0);
        long startNanos = System.nanoTime();
        reloadSite();
        replaceHubs();
        waitUntil(() -> cluster.getGateway(0).getCopiedAtNanos(IntRanges.of(0), Long.MAX_VALUE) != null);

        assertThat(cluster.getGateway(0).getCopiedAtNanos(SITE.union(IntRanges.of(0)), Long.MAX_VALUE))
                .isBetween(startNanos, System.nanoTime());
    }

    private void assertCopyIsNotBackdatedAfterRestart(Duration newClockOffset) throws IOException {
        long startNanos = System.nanoTime();
        long version = reloadSite();
        clockOffset = newClockOffset;
        restartSite();
        replaceHubs();

        Long copiedAtNanos = cluster.getGateway(0).getCopiedAtNanos(SITE, version);
        assertThat(copiedAtNanos != null && copiedAtNanos - startNanos >= 0)
                .as("copiedAtNanos=%s is at least startNanos=%d", copiedAtNanos, startNanos)
                .isTrue();
    }

    private long reloadSite() {
        return reloadSite(1);
    }

    private long reloadSite(int siteId) {
        VersionedStore store = cluster.getSite(siteId).store();
        store.fence("The test replaces the rows.");
        store.recover(TableLoader.EMPTY);
        return store.getLatestCommitVersion();
    }

    private void restartSite() {
        cluster.stopSite(1);
        cluster.startSite(1, options -> options.withClock(() -> Instant.now().plus(clockOffset)));
    }

    private void replaceHubs() throws IOException {
        for (int index = 0; index < HUB_COUNT; index++) {
            cluster.stopHub(index);
            PathUtils.deleteDirectory(Files.createDirectories(cluster.getHubDirectory(index)));
        }
        IntStream.range(0, HUB_COUNT).forEach(cluster::startHub);
        waitUntil(() -> cluster.getGateway(0).getConnectedSites().contains(1));
    }
}
