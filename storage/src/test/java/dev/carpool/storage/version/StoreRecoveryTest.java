package dev.carpool.storage.version;

import static dev.carpool.storage.TestingErrors.assertFails;
import static dev.carpool.storage.version.TestingStore.upsertSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreRecoveryTest {
    private static final TableLoader ONE_ROW = (connection, table) -> {
        if (table.getSchema().name().equals("sales")) {
            table.insertInitialRows(
                    connection, "(VALUES (7, 0, 0, DATE '2029-01-01', 5)) t(site_id, receipt_id, line, day, amount)");
        }
    };

    @TempDir
    Path directory;

    private TestingStore site;

    @BeforeEach
    void openStore() {
        site = new TestingStore(directory, ONE_ROW);
    }

    @AfterEach
    void closeStore() {
        site.close();
    }

    @Test
    void importsAgainIfNothingWasCommitted() throws IOException {
        long incarnation = site.store.getIncarnation();
        long closedVersion = site.getWallVersion() + 1_000_000_000;
        site.store.closeVersion(closedVersion);
        restartWithEmptyDisk();
        site.store.verifyHighWaterMark(incarnation, VersionedStore.IMPORT_VERSION);
        assertThat(site.store.getIncarnation()).isGreaterThan(incarnation);
        assertThat(site.readRows("sales", 1)).hasSize(1);
        assertThat(commitSale(1)).isGreaterThan(closedVersion);
    }

    @Test
    void refusesToServeFromEmptyDiskUntilOperatorImports() throws IOException {
        long incarnation = site.store.getIncarnation();
        long version = commitSale(1);
        restartWithEmptyDisk();
        site.restart();
        assertUnavailable("is empty");
        assertFails(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, "hasData=false", () -> site.store.recover(null));

        site.store.recover(ONE_ROW);
        site.restart();
        site.store.verifyHighWaterMark(incarnation, version);
        assertThat(site.store.getIncarnation()).isGreaterThan(incarnation);
        assertThat(site.readRows("sales", commitSale(2))).hasSize(2);
        assertFails(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, "isFenced=false", () -> site.store.recover(ONE_ROW));
    }

    @Test
    void refusesToServeFromOldDiskUntilOperatorAccepts() throws IOException {
        commitSale(1);
        loseNextCommit();
        site.open();
        assertUnavailable("ends at commit_version");
        site.store.recover(null);
        assertThat(site.readRows("sales", site.store.getLatestCommitVersion())).hasSize(2);
    }

    @Test
    void detectsLostCommitFromClusterMarkEvenAfterNewCommits() throws IOException {
        long keptVersion = commitSale(1);
        long lostVersion = loseNextCommit();
        Files.delete(site.markerFile);
        site.advanceClock(Duration.ofMinutes(1));
        site.open();
        site.store.verifyHighWaterMark(site.store.getIncarnation(), keptVersion);
        site.store.verifyHighWaterMark(site.store.getIncarnation(), commitSale(3));
        assertThat(site.store.findUnavailableReason()).isEmpty();

        site.store.verifyHighWaterMark(site.store.getIncarnation(), lostVersion);
        site.restart();
        assertUnavailable("commit_version=" + lostVersion);
    }

    @Test
    void detectsLostCommitAfterNewCommitsAndFurtherRestarts() throws IOException {
        List<Long> keptVersions = new ArrayList<>(List.of(commitSale(1)));
        long lostVersion = loseNextCommit();
        Files.delete(site.markerFile);
        site.advanceClock(Duration.ofMinutes(1));
        site.open();
        for (int receiptId = 3; receiptId < 6; receiptId++) {
            keptVersions.add(commitSale(receiptId));
            site.restart();
        }
        keptVersions.forEach(version -> site.store.verifyHighWaterMark(site.store.getIncarnation(), version));
        assertThat(site.store.findUnavailableReason()).isEmpty();

        site.store.verifyHighWaterMark(site.store.getIncarnation(), lostVersion);
        assertUnavailable("commit_version=" + lostVersion);
    }

    @Test
    void detectsLostCommitOfAProcessThatWasRolledBackWithoutARestart() {
        long version = commitSale(1);
        site.advanceClock(Duration.ofMinutes(1));
        commitSale(2);

        site.store.verifyHighWaterMark(site.store.getIncarnation(), version + 5);
        assertUnavailable("commit_version=" + (version + 5));
    }

    @Test
    void detectsImportOnReplacementMachineFromClusterMark() throws IOException {
        long incarnation = site.store.getIncarnation();
        long version = commitSale(1);
        Files.delete(site.markerFile);
        site.advanceClock(Duration.ofMinutes(1));
        restartWithEmptyDisk();
        site.store.verifyHighWaterMark(incarnation, version);
        assertUnavailable("incarnation=" + incarnation);
    }

    @Test
    void ignoresTornTailOfLog() throws IOException {
        long version = commitSale(1);
        site.close();
        byte[] bytes = Files.readAllBytes(getLogSegment());
        Files.write(getLogSegment(), Arrays.copyOf(bytes, bytes.length - 3), java.nio.file.StandardOpenOption.APPEND);
        site.open();
        assertThat(site.readRows("sales", version)).hasSize(2);
    }

    @Test
    void refusesLogWithDamagedDurableRecord() throws IOException {
        commitSale(1);
        commitSale(2);
        site.close();
        byte[] bytes = Files.readAllBytes(getLogSegment());
        bytes[20] ^= 1;
        Files.write(getLogSegment(), bytes);
        assertFails(ErrorCode.DATA_CORRUPTED, "offset 0", site::open);
    }

    @Test
    void discardsAppliedLogSegments() throws IOException {
        String text = "x".repeat(1 << 20);
        for (int index = 0; index < 30; index++) {
            site.commit(new Change("notes", Change.Operation.UPSERT, List.of("7", "" + index, text, "")));
        }
        assertThat(PathUtils.sizeOfDirectory(site.dataDirectory.resolve("commit-log")))
                .isLessThan(14L << 20);
        site.restart();
        assertThat(site.database.queryLong("SELECT count(*) FROM live.notes")).isEqualTo(30);
    }

    @Test
    void refusesDataDirectoryOfAnotherSite() {
        StoreOptions options = StoreOptions.of(directory, 8, TestingStore.CATALOG);
        assertFails(
                ErrorCode.CONFIG_FILE_ERROR, "siteId=8", () -> VersionedStore.open(site.database, options, ONE_ROW));
    }

    private long commitSale(long receiptId) {
        return site.commit(upsertSale(receiptId, 1, "2029-12-31", "1.00"));
    }

    /** Commits a transaction, stops the store, and restores a backup from before the transaction. */
    private long loseNextCommit() throws IOException {
        site.close();
        PathUtils.copyDirectory(site.dataDirectory, directory.resolve("backup"));
        site.open();
        long version = commitSale(2);
        site.close();
        PathUtils.deleteDirectory(site.dataDirectory);
        Files.move(directory.resolve("backup"), site.dataDirectory);
        return version;
    }

    private void restartWithEmptyDisk() throws IOException {
        site.close();
        PathUtils.deleteDirectory(site.dataDirectory);
        site.open();
    }

    private Path getLogSegment() throws IOException {
        try (Stream<Path> files = Files.list(site.dataDirectory.resolve("commit-log"))) {
            return files.findFirst().orElseThrow();
        }
    }

    private void assertUnavailable(String expectedReason) {
        assertThat(site.store.findUnavailableReason().orElseThrow()).contains(expectedReason, "/v1/recovery");
        assertFails(ErrorCode.CANNOT_CONNECT_NOW, expectedReason, () -> commitSale(9));
        assertFails(ErrorCode.CANNOT_CONNECT_NOW, expectedReason, () -> site.store.closeVersion(1));
        assertFails(ErrorCode.CANNOT_CONNECT_NOW, expectedReason, () -> site.store.openReader(1));
    }
}
