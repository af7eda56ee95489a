package dev.carpool.storage.version;

import static dev.carpool.storage.version.TestingStore.upsertSale;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.config.RestoreDetector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rolls a store back together with its marker. */
class StoreRestoreTest {
    @TempDir
    Path directory;

    @TempDir
    Path backupDirectory;

    private TestingStore site;
    private long keptVersion;

    @BeforeEach
    void backUpStore() throws IOException {
        site = new TestingStore(directory, TableLoader.EMPTY);
        keptVersion = commitSale(1);
        site.close();
        PathUtils.copyDirectory(directory, backupDirectory);
        site.open();
    }

    @AfterEach
    void closeStore() {
        site.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy", "copy without marker", "declared image"})
    void knownRestoreWaitsForAnOperator(String method) throws IOException {
        long lostVersion = commitSale(2);
        restoreFiles();
        if (method.equals("copy without marker")) {
            Files.delete(site.markerFile);
            Files.deleteIfExists(directory.resolve("marker.stamp"));
        } else if (method.equals("declared image")) {
            validateStamps();
            new RestoreDetector(site.markerFile).markRestored();
        }
        site.open();
        site.store.getVerifier().verifyCommit(site.store.getIncarnation(), keptVersion);
        site.restart();
        assertThatThrownBy(() -> commitSale(3)).hasMessageContaining("restored from a backup");
        assertThatThrownBy(() -> site.readRows("sales", keptVersion)).hasMessageContaining("restored from a backup");

        site.store.getLifecycle().recover(null);
        site.restart();

        assertThat(site.readRows("sales", commitSale(3))).hasSize(2);
        assertOnlyLostVersionIsRefused(lostVersion);
    }

    @Test
    void originalMarkerConfirmsACompleteCopy() throws IOException {
        site.close();
        PathUtils.deleteDirectory(site.dataDirectory);
        Files.move(backupDirectory.resolve("data"), site.dataDirectory);
        site.open();

        assertThat(site.readRows("sales", commitSale(2))).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clusterConfirmationCoversOnlyCommitsThatNoHubKnows(boolean isLossKnown) throws IOException {
        long lostVersion = commitSale(2);
        restoreFiles();
        site.open();
        site.store.getVerifier().verifyCommit(site.store.getIncarnation(), isLossKnown ? lostVersion : keptVersion);
        site.store.getLifecycle().confirmRestore(site.store.getLifecycle().getRestoreId());
        site.restart();

        assertThat(site.store.getHealth().findUnavailableReason().isPresent()).isEqualTo(isLossKnown);
    }

    @Test
    void eachConfirmationOfABackupStartsAnIncarnationThatStillDetectsLostCommits() throws IOException {
        long lostVersion = commitSale(2);
        long firstIncarnation = site.store.getIncarnation();
        for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
            long lostIncarnation = site.store.getIncarnation();
            restoreFiles();
            site.open();
            site.store.getLifecycle().confirmRestore(site.store.getLifecycle().getRestoreId());
            site.restart();

            assertThat(site.store.getIncarnation()).isGreaterThan(lostIncarnation);
            assertThat(site.readRows("sales", keptVersion)).hasSize(1);
            commitSale(3);
        }
        site.store.getVerifier().verifyCommit(firstIncarnation, keptVersion);
        assertThat(site.store.getHealth().findUnavailableReason()).isEmpty();
        site.store.getVerifier().verifyCommit(firstIncarnation, lostVersion);
        assertThat(site.store.getHealth().findUnavailableReason()).isPresent();
    }

    @Test
    void clusterConfirmationCoversOnlyTheReportedRestore() throws IOException {
        restoreFiles();
        site.open();
        long earlierId = site.store.getLifecycle().getRestoreId();
        site.close();
        new RestoreDetector(site.markerFile).confirmState();
        new RestoreDetector(site.markerFile).markRestored();
        site.open();
        long restoreId = site.store.getLifecycle().getRestoreId();
        site.restart();

        site.store.getLifecycle().confirmRestore(0);
        site.store.getLifecycle().confirmRestore(earlierId);
        assertThatThrownBy(() -> commitSale(2)).hasMessageContaining("restored from a backup");

        site.store.getLifecycle().confirmRestore(restoreId);
        assertThat(site.readRows("sales", commitSale(2))).hasSize(2);
    }

    @Test
    void restoredStoreRefusesADropAlsoWhenItIsFenced() throws IOException {
        long lostVersion = commitSale(2);
        restoreFiles();
        site.open();
        site.store.getVerifier().verifyCommit(site.store.getIncarnation(), lostVersion);
        CatalogSnapshot catalog = TestingStore.CATALOG.getSnapshot();
        CatalogSnapshot withoutSales =
                SchemaChange.derive(catalog, List.of(catalog.getTable("notes"))).catalog();

        assertThatThrownBy(() -> site.store.getLifecycle().changeCatalog(withoutSales))
                .hasMessageContaining("keeps table sales");
        site.close();
        site = new TestingStore(directory, TableLoader.EMPTY, 7, withoutSales);
        assertThat(site.store.getCatalog()).isEqualTo(catalog);

        site.store.getLifecycle().recover(null);
        assertThat(site.store.getCatalog()).isEqualTo(withoutSales);
    }

    @Test
    void writerDetectsAnUndeclaredImageAfterOtherCommitsAndRestarts() throws IOException {
        long lostVersion = commitSale(2);
        restoreFiles();
        validateStamps();
        site.open();
        assertOnlyLostVersionIsRefused(lostVersion);

        long laterVersion = commitSale(3);
        site.restart();

        assertOnlyLostVersionIsRefused(lostVersion);
        assertThat(site.store.getVerifier().findLossReason(laterVersion)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offlineCommitBelowAClosedVersionIsKeptAndReported(boolean isAccepted) throws IOException {
        long incarnation = site.store.getIncarnation();
        long closedVersion = site.getWallVersion() + 30_000_000;
        site.store.closeVersion(closedVersion);
        restoreFiles();
        if (!isAccepted) {
            validateStamps();
        }
        site.open();
        if (isAccepted) {
            site.store.getLifecycle().recover(null);
        }
        commitSale(2);

        site.store.getVerifier().verifyCommit(incarnation, keptVersion);
        site.store.getVerifier().verifyClosedVersion(incarnation, keptVersion, closedVersion);

        assertThat(site.store.getIncarnation()).isGreaterThan(incarnation);
        assertThat(site.readRows("sales", closedVersion)).hasSize(2);
        assertThat(site.store.getVerifier().findLateCommitWarning().orElseThrow())
                .contains((keptVersion + 1) + " to " + closedVersion);
        assertThat(commitSale(3)).isGreaterThan(closedVersion);
    }

    private void assertOnlyLostVersionIsRefused(long lostVersion) {
        assertThat(site.store.getVerifier().findLossReason(lostVersion)).isPresent();
        assertThat(site.store.getVerifier().findLossReason(keptVersion)).isEmpty();
    }

    private long commitSale(long receiptId) {
        site.advanceClock(Duration.ofSeconds(1));
        long version = site.commit(upsertSale(receiptId, 1, "2029-12-31", "1.00"));
        site.advanceClock(Duration.ofSeconds(1));
        return version;
    }

    private void restoreFiles() throws IOException {
        site.close();
        PathUtils.cleanDirectory(directory);
        PathUtils.copyDirectory(backupDirectory, directory);
    }

    /** Simulates a block-level restore, which keeps the stamps' birth times. */
    private void validateStamps() {
        new RestoreDetector(site.markerFile).confirmState();
        new RestoreDetector(site.dataDirectory.resolve("commit-log")).confirmState();
    }
}
