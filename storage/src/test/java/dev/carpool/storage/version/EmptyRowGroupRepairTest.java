package dev.carpool.storage.version;

import static dev.carpool.storage.version.TestingStore.deleteSale;
import static dev.carpool.storage.version.TestingStore.upsertSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EmptyRowGroupRepairTest {
    private TestingStore site;
    private long incarnation;

    @BeforeEach
    void createStore(@TempDir Path directory) {
        site = new TestingStore(directory, TableLoader.EMPTY);
        incarnation = site.store.getIncarnation();
        site.commit(upsertSale(1, 1, "2030-01-01", "1.00"));
        site.store.flush();
    }

    @AfterEach
    void closeStore() {
        site.close();
    }

    @Test
    void upgradeRevealsHiddenHistoryAndRaisesTheIncarnationOnce() throws SQLException {
        site.database.execute("""
                CREATE TABLE removed AS
                SELECT 7 AS site_id, n AS receipt_id, 1 AS "$version", 2 AS "$removed_version" FROM range(130000) r(n)""");
        try (Connection reader = site.database.openConnection()) {
            // Beside an older transaction, the checkpoint writes the empty row group to the file.
            Database.execute(reader, "BEGIN; FROM store.state");
            site.database.execute("""
                    BEGIN;
                    INSERT INTO history.sales BY NAME FROM removed WHERE receipt_id % 2 = 3;
                    INSERT INTO history.sales BY NAME FROM removed;
                    COMMIT;
                    CHECKPOINT""");
        }
        assertThat(site.readRows("sales", 1)).isEmpty();

        upgradeStore();

        assertThat(site.readRows("sales", 1)).hasSize(130_000);
        assertThat(site.store.getIncarnation()).isEqualTo(incarnation + 1);
        site.restart();
        assertThat(site.store.getIncarnation()).isEqualTo(incarnation + 1);
        assertThat(site.store.getHealth().findUnavailableReason()).isEmpty();
    }

    @Test
    void upgradeAfterAPurgeRaisesTheIncarnationForASmallSiteTable() {
        deleteStoredSale();
        purgeHistory();

        upgradeStore();

        assertThat(site.store.getIncarnation()).isEqualTo(incarnation + 1);
    }

    @ParameterizedTest
    @CsvSource({"122879, 0", "122880, 1"})
    void upgradeAfterAPurgeRaisesTheIncarnationOnlyForALargeReferenceTable(
            int rowCount, int expectedIncrement, @TempDir Path directory) {
        site.close();
        site = new TestingStore(
                directory,
                TableLoader.EMPTY,
                0,
                SchemaParser.parse("CREATE TABLE products (id int PRIMARY KEY)", Set.of("products"), Settings.EMPTY));
        incarnation = site.store.getIncarnation();
        site.commit(new Change("products", Change.Operation.UPSERT, List.of("0")));
        site.store.flush();
        site.database.execute("INSERT INTO live.products BY NAME SELECT id, 1 AS \"$version\" FROM range(1, %d) r(id)"
                .formatted(rowCount));
        site.commit(new Change("products", Change.Operation.UPSERT, List.of("0")));
        site.store.flush();
        purgeHistory();

        upgradeStore();

        assertThat(site.store.getIncarnation()).isEqualTo(incarnation + expectedIncrement);
    }

    @Test
    void upgradeKeepsTheIncarnationIfHistoryIsSmallAndComplete() {
        deleteStoredSale();

        upgradeStore();

        assertThat(site.store.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void completeBackupFromBeforeTheFirstPurgeNeedsAcceptAfterTheUpgrade(@TempDir Path backupDirectory)
            throws IOException {
        deleteStoredSale();
        long commitVersion = site.store.getLatestCommitVersion();
        downgradeFormatVersion();
        site.close();
        PathUtils.copyDirectory(site.dataDirectory, backupDirectory);
        site.open();
        purgeHistory();
        upgradeStore();
        long seenIncarnation = site.store.getIncarnation();

        site.close();
        PathUtils.cleanDirectory(site.dataDirectory);
        PathUtils.copyDirectory(backupDirectory, site.dataDirectory);
        site.open();
        site.store.getVerifier().verifyCommit(seenIncarnation, commitVersion);
        assertThat(site.store.getHealth().findUnavailableReason())
                .get()
                .asString()
                .contains("accept");
        site.store.getLifecycle().recover(null);
        site.store.getVerifier().verifyCommit(seenIncarnation, commitVersion);

        assertThat(site.store.getIncarnation()).isGreaterThan(seenIncarnation);
        assertThat(site.store.getHealth().findUnavailableReason()).isEmpty();
    }

    private void purgeHistory() {
        site.advanceClock(Duration.ofDays(9));
        site.store.closeVersion(site.getWallVersion());
        site.store.purgeHistory();
    }

    private void deleteStoredSale() {
        site.commit(deleteSale(1, 1));
        site.store.flush();
    }

    private void upgradeStore() {
        downgradeFormatVersion();
        site.restart();
    }

    private void downgradeFormatVersion() {
        site.database.execute("""
                UPDATE store.state SET json = regexp_replace(json, '"format_version":\\d+', '"format_version":3');
                PRAGMA disable_checkpoint_on_shutdown""");
    }
}
