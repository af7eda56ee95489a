package dev.carpool.storage.version;

import static dev.carpool.storage.TestingErrors.assertFails;
import static dev.carpool.storage.version.TestingStore.upsertSale;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.WriteTracker;
import dev.carpool.core.config.RestoreDetector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void recoveryOfASiteWithoutCommitsStaysAboveItsClosedVersion() throws IOException {
        long incarnation = site.store.getIncarnation();
        long closedVersion = site.getWallVersion() + 1_000_000_000;
        site.store.closeVersion(closedVersion);

        restartWithEmptyDisk();
        assertUnavailable("is empty");
        site.store.getLifecycle().recover(ONE_ROW);
        site.store.getVerifier().verifyCommit(incarnation, VersionedStore.IMPORT_VERSION);

        assertThat(site.store.getIncarnation()).isGreaterThan(incarnation);
        assertThat(site.readRows("sales", site.store.getLatestCommitVersion())).hasSize(1);
        assertThat(commitSale(1)).isGreaterThan(closedVersion);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyOfAnEarlierReleaseGetsAnIdUnlessAHubHasReadIt(boolean isRead) throws IOException {
        long earlierVersion = commitSale(1);
        restartWithEmptyDisk();
        site.store.getLifecycle().recover(ONE_ROW);
        long copyVersion = site.store.getLatestCommitVersion();
        site.database.execute("UPDATE store.state SET json = regexp_replace(json, ',\"copy_id\":\\d+', '')");
        site.restart();
        assertThat(site.store.getVerifier().getCopyId()).isZero();

        site.store.getVerifier().identifyUnreadCopy(isRead ? copyVersion : earlierVersion);
        long copyId = site.store.getVerifier().getCopyId();
        site.restart();
        site.store.getVerifier().identifyUnreadCopy(isRead ? copyVersion : earlierVersion);

        assertThat(copyId == 0).isEqualTo(isRead);
        assertThat(site.store.getVerifier().getCopyId()).isEqualTo(copyId);
    }

    @Test
    void refusesToServeFromEmptyDiskUntilOperatorImports() throws IOException {
        long incarnation = site.store.getIncarnation();
        long version = commitSale(1);
        restartWithEmptyDisk();
        site.restart();
        assertUnavailable("is empty");
        assertFails(
                ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "hasData=false",
                () -> site.store.getLifecycle().recover(null));

        site.store.getLifecycle().recover(ONE_ROW);
        site.restart();
        site.store.getVerifier().verifyCommit(incarnation, version);
        assertThat(site.store.getIncarnation()).isGreaterThan(incarnation);
        assertThat(site.readRows("sales", commitSale(2))).hasSize(2);
        assertFails(
                ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "isFenced=false",
                () -> site.store.getLifecycle().recover(ONE_ROW));
    }

    @Test
    void refusesToServeFromOldDiskUntilOperatorAccepts() throws IOException {
        commitSale(1);
        loseNextCommit();
        site.open();
        assertUnavailable("ends at commit_version");
        site.store.getLifecycle().recover(null);
        assertThat(site.readRows("sales", site.store.getLatestCommitVersion())).hasSize(2);
    }

    @Test
    void detectsLostCommitFromClusterMarkEvenAfterNewCommits() throws IOException {
        long keptVersion = commitSale(1);
        long lostVersion = loseNextCommit();
        Files.delete(site.markerFile);
        site.advanceClock(Duration.ofMinutes(1));
        site.open();
        site.store.getVerifier().verifyCommit(site.store.getIncarnation(), keptVersion);
        site.store.getVerifier().verifyCommit(site.store.getIncarnation(), commitSale(3));
        assertThat(site.store.getHealth().findUnavailableReason()).isEmpty();

        site.store.getVerifier().verifyCommit(site.store.getIncarnation(), lostVersion);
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
        keptVersions.forEach(version -> site.store.getVerifier().verifyCommit(site.store.getIncarnation(), version));
        assertThat(site.store.getHealth().findUnavailableReason()).isEmpty();

        site.store.getVerifier().verifyCommit(site.store.getIncarnation(), lostVersion);
        assertUnavailable("commit_version=" + lostVersion);
    }

    @Test
    void detectsLostCommitOfAProcessThatWasRolledBackWithoutARestart() {
        long version = commitSale(1);
        site.advanceClock(Duration.ofMinutes(1));
        commitSale(2);

        site.store.getVerifier().verifyCommit(site.store.getIncarnation(), version + 5);
        assertUnavailable("commit_version=" + (version + 5));
    }

    @Test
    void detectsImportOnReplacementMachineFromClusterMark() throws IOException {
        long incarnation = site.store.getIncarnation();
        long version = commitSale(1);
        Files.delete(site.markerFile);
        site.advanceClock(Duration.ofMinutes(1));
        restartWithEmptyDisk();
        site.store.getVerifier().verifyCommit(incarnation, version);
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
    void fencesLogWithDamagedDurableRecord() throws IOException {
        commitSale(1);
        commitSale(2);
        site.close();
        damageFirstLogRecord();
        Files.delete(site.markerFile);
        site.open();
        assertUnavailable("The commit log lacks the commits after version=1");
        assertUnavailable(".v1.log is damaged at offset 0.");
    }

    @Test
    void ignoresDamagedRecordThatIsAlreadyApplied() throws IOException {
        site.store.closeVersion(commitSale(1));
        long version = commitSale(2);
        site.close();
        damageFirstLogRecord();
        Files.writeString(getLogSegment().resolveSibling(".DS_Store"), "");
        site.open();
        assertThat(site.readRows("sales", version)).hasSize(3);
    }

    @Test
    void acceptsOnlyTheCommitsBeforeAGapInTheLog() throws IOException {
        List<Transaction> transactions = IntStream.rangeClosed(1, 2)
                .mapToObj(index ->
                        new Transaction("k" + index, 0, List.of(upsertSale(1, 1, "2029-12-31", index + ".00"))))
                .toList();
        transactions.forEach(site.store.getCommitter()::commit);
        site.close();
        damageFirstLogRecord();
        site.open();
        site.store.getLifecycle().recover(null);
        site.restart();
        assertThat(site.readRows("sales", site.store.getLatestCommitVersion())).hasSize(1);

        transactions.forEach(site.store.getCommitter()::commit);
        assertThat(site.readRows("sales", site.store.getLatestCommitVersion())).contains("7|1|1|2029-12-31|2.00");
    }

    @Test
    void startsFencedWithTheCommitsBeforeOneThatCannotBeApplied() {
        commitSale(1);
        commitSale(2);
        long version = site.commit(upsertSale(3, 1, "2029-12-31", "invalid"));
        commitSale(4);
        assertFails(ErrorCode.CANNOT_CONNECT_NOW, "cannot apply", () -> site.store.closeVersion(version));
        assertFails(ErrorCode.CANNOT_CONNECT_NOW, "cannot apply", () -> commitSale(5));
        site.restart();
        assertUnavailable("Cannot apply commit_version=" + version);

        site.store.getLifecycle().recover(null);
        site.restart();
        assertThat(site.readRows("sales", commitSale(6))).hasSize(4);
    }

    @Test
    void replaysAValueAboveTheLimitOfTheJsonReader() {
        site.close();
        long version = site.getWallVersion();
        Change note = new Change("notes", Change.Operation.UPSERT, List.of("7", "1", "x".repeat(20_000_001), ""));
        site.appendToLog(new Commit(version, VersionedStore.IMPORT_VERSION, List.of(note)));
        site.open();
        assertThat(site.database.queryLong("SELECT strlen(note) FROM live.notes"))
                .isEqualTo(20_000_001);
    }

    @Test
    void doesNotReplayTheOldLogAfterAnImport() throws IOException {
        site.store
                .getCommitter()
                .commit(new Transaction(
                        "k", site.getWallVersion() + 300_000_000, List.of(upsertSale(1, 1, "2029-12-31", "1"))));
        site.close();
        Files.delete(site.dataDirectory.resolve("site.duckdb"));
        site.open();
        site.store.getLifecycle().recover(ONE_ROW);
        site.restart();
        assertThat(site.readRows("sales", commitSale(2))).hasSize(2);
        assertFails(
                ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "precedes a recovery",
                () -> site.store.getCommitter().commit(new Transaction("k", 0, List.of())));
    }

    @Test
    void servesANewImportOnlyAfterItsFirstConfirmation() throws IOException {
        site.hasHubs = true;
        Files.delete(site.markerFile);
        restartWithEmptyDisk();
        site.restart();
        assertFails(ErrorCode.CANNOT_CONNECT_NOW, "waits for its hubs", () -> commitSale(1));

        site.store.getVerifier().confirmImport();
        site.restart();
        assertThat(site.readRows("sales", commitSale(1))).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesACompleteCopyAfterAStartOnAnEmptyDisk(boolean hasHubs) throws IOException {
        long incarnation = site.store.getIncarnation();
        long version = commitSale(1);
        site.close();
        Files.move(site.dataDirectory, directory.resolve("copy"));
        Files.delete(site.markerFile);
        site.advanceClock(Duration.ofMinutes(1));
        site.hasHubs = hasHubs;
        site.open();
        site.store.getVerifier().verifyCommit(incarnation, version);
        site.store.getVerifier().confirmImport();
        assertUnavailable("commit_version=" + version);
        site.close();
        PathUtils.deleteDirectory(site.dataDirectory);
        Files.move(directory.resolve("copy"), site.dataDirectory);
        site.open();
        assertThat(site.readRows("sales", version)).hasSize(2);

        restartWithEmptyDisk();
        assertUnavailable("is empty");
    }

    @Test
    void repeatsAnInterruptedFirstImport() throws IOException {
        Files.delete(site.markerFile);
        site.loader = (connection, table) -> {
            ONE_ROW.load(connection, table);
            throw new SQLException("interrupted");
        };
        assertThatThrownBy(this::restartWithEmptyDisk).hasMessageContaining("interrupted");

        site.loader = ONE_ROW;
        site.open();

        assertThat(site.readRows("sales", 1)).hasSize(1);
    }

    @Test
    void fencesAReplacementMachineIfAHubKnowsAnIncarnationWithoutCommits() throws IOException {
        long incarnation = site.store.getIncarnation();
        site.close();
        PathUtils.cleanDirectory(directory);
        site.advanceClock(Duration.ofMinutes(1));
        site.hasHubs = true;
        site.open();

        site.store.getVerifier().verifyCommit(incarnation, VersionedStore.IMPORT_VERSION);
        site.store.getVerifier().confirmImport();
        site.restart();

        assertUnavailable("has served incarnation=" + incarnation);
    }

    @Test
    void renumbersTheIncarnationAfterACommitBelowAClosedVersion() {
        long incarnation = site.store.getIncarnation();
        long seenVersion = commitSale(1);
        site.restart();
        site.advanceClock(Duration.ofSeconds(10));
        long version = commitSale(2);
        site.restart();
        site.store.getVerifier().verifyClosedVersion(incarnation, seenVersion, version - 1);
        assertThat(site.store.getIncarnation()).isEqualTo(incarnation);

        for (int hubIndex = 0; hubIndex < 2; hubIndex++) {
            site.store.getVerifier().verifyCommit(incarnation, seenVersion);
            site.store.getVerifier().verifyClosedVersion(incarnation, seenVersion, version + 1000);
        }
        assertThat(commitSale(3)).isGreaterThan(version + 1000);
        site.restart();
        assertThat(site.store.getIncarnation()).isEqualTo(incarnation + 1);
        assertThat(site.readRows("sales", version)).hasSize(3);
        site.store.getVerifier().verifyCommit(incarnation, seenVersion + 1);
        assertUnavailable("commit_version=" + (seenVersion + 1));
    }

    @Test
    void refusesCommitsAfterACorruptBlockUntilARecovery() {
        commitSale(1);
        assertFails(
                ErrorCode.DATA_CORRUPTED,
                "checksum",
                () -> site.database.run(_ -> {
                    throw new SQLException(
                            "IO Error: Corrupt database file: computed checksum 1 does not match stored checksum 2");
                }));
        assertFails(ErrorCode.CANNOT_CONNECT_NOW, "site.duckdb is corrupt", () -> commitSale(2));
        assertThat(site.store.getHealth().findDiskFailure()).isEmpty();
        site.restart();
        assertFails(ErrorCode.CANNOT_CONNECT_NOW, "site.duckdb is corrupt", () -> commitSale(2));

        site.store.getLifecycle().recover(ONE_ROW);
        site.restart();
        assertThat(site.readRows("sales", commitSale(2))).hasSize(2);
    }

    @Test
    void reportsAFailedWriteToTheLogAsADiskFailure() throws IOException {
        Files.delete(site.dataDirectory.resolve("commit-log"));
        assertFails(ErrorCode.IO_ERROR, "commit-log", () -> commitSale(1));
        assertThat(site.store.getHealth().findDiskFailure()).get().asString().contains("commit-log");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Read-only file system", "Disk quota exceeded", "Input/output error"})
    void reportsAFailedWriteToTheTablesAsADiskFailure(String cause) {
        assertThatThrownBy(() -> site.database.run(_ -> {
                    throw new SQLException(
                            "TransactionContext Error: Failed to commit: Could not write file: " + cause);
                }))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isIn(ErrorCode.IO_ERROR, ErrorCode.DISK_FULL));
        assertThat(site.store.getHealth().findDiskFailure()).get().asString().contains(cause);
    }

    @Test
    void refusesCommitsWhileTheDiskIsStalled() {
        AtomicLong nowNanos = new AtomicLong();
        site.writes = new WriteTracker(nowNanos::get);
        site.restart();
        try (var _ = site.writes.beginWrite()) {
            nowNanos.set(WriteTracker.STALL_THRESHOLD.toNanos());
            assertThat(site.store.getHealth().findWriteRefusal())
                    .get()
                    .asString()
                    .contains("stalled");
            assertFails(ErrorCode.CANNOT_CONNECT_NOW, "stalled", () -> commitSale(1));
        }
        assertThat(site.readRows("sales", commitSale(1))).hasSize(2);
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
        restoreBackup();
        return version;
    }

    private void restoreBackup() throws IOException {
        site.close();
        PathUtils.deleteDirectory(site.dataDirectory);
        Files.move(directory.resolve("backup"), site.dataDirectory);
        // A block-level restore keeps the stamp valid.
        new RestoreDetector(site.dataDirectory.resolve("commit-log")).confirmState();
    }

    private void damageFirstLogRecord() throws IOException {
        byte[] bytes = Files.readAllBytes(getLogSegment());
        bytes[20] ^= 1;
        Files.write(getLogSegment(), bytes);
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
        assertThat(site.store.getHealth().findUnavailableReason().orElseThrow())
                .contains(expectedReason, "/v1/recovery");
        assertFails(ErrorCode.CANNOT_CONNECT_NOW, expectedReason, () -> commitSale(9));
        assertFails(ErrorCode.CANNOT_CONNECT_NOW, expectedReason, () -> site.store.closeVersion(1));
        assertFails(ErrorCode.CANNOT_CONNECT_NOW, expectedReason, () -> site.store.openReader(1));
    }
}
