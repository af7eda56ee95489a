package dev.carpool.storage.version;

import static dev.carpool.storage.TestingErrors.assertFails;
import static dev.carpool.storage.version.TestingStore.deleteSale;
import static dev.carpool.storage.version.TestingStore.upsertSale;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.ErrorCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdempotencyKeysTest {
    private static final Change FIRST = upsertSale(1, 1, "2029-12-31", "1.00");
    private static final Change SECOND = upsertSale(2, 1, "2029-12-31", "2.00");

    private TestingStore site;

    @BeforeEach
    void openStore(@TempDir Path directory) {
        site = new TestingStore(directory, TableLoader.EMPTY);
    }

    @AfterEach
    void closeStore() {
        site.close();
    }

    @Test
    void keepsAKeyForADayWhateverFollowsIt() {
        long version = commitChanges("first", FIRST);
        IntStream.range(0, 150).forEach(index -> commitChanges("key" + index));
        assertThat(commitChanges("first", FIRST)).isEqualTo(version);
        site.store.flush();
        site.advanceClock(Duration.ofHours(23));
        site.store.purgeHistory();
        assertThat(commitChanges("first", FIRST)).isEqualTo(version);
        site.restart();
        assertThat(commitChanges("first", FIRST)).isEqualTo(version);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, ExpiredKeys.RUN_ROW_COUNT})
    void appliesNoRetryOfAnExpiredKeyButAcceptsItsReuse(int earlierKeyCount) {
        site.database.execute(
                "INSERT INTO store.expired_keys SELECT range, 1, 1, 1 FROM range(%d)".formatted(earlierKeyCount));
        long version = commitChanges("first", FIRST);
        IntStream.range(0, 150).forEach(index -> commitChanges("key" + index));
        commitChanges("deletion", deleteSale(1, 1));
        site.store.flush();
        site.advanceClock(IdempotencyKeys.MIN_RETENTION.plusSeconds(1));
        site.store.purgeHistory();

        assertThat(commitChanges("first", FIRST)).isEqualTo(version);
        site.restart();
        assertThat(commitChanges("first", FIRST)).isEqualTo(version);
        Transaction retry = new Transaction("first", 0, List.of(FIRST));
        assertThat(site.store.getCommitter().findRefusedRetry("first", retry.requestDigest(), () -> retry))
                .contains(version);
        assertThat(site.readRows("sales", commitChanges("first", SECOND))).hasSize(1);
    }

    @Test
    void comparesAKeyWithoutADigestByItsRows() {
        commitChanges("earlier", SECOND);
        long version = commitChanges("old", FIRST, deleteSale(2, 1));
        commitChanges("later", upsertSale(1, 1, "2029-12-31", "9.00"));
        site.store.flush();
        site.database.execute("UPDATE store.idempotency_keys SET changes_digest = NULL, request_digest = NULL");

        assertThat(commitChanges("old", FIRST, deleteSale(2, 1))).isEqualTo(version);
        Change note = new Change("notes", Change.Operation.UPSERT, List.of("7", "1", "", ""));
        for (List<Change> other : List.of(
                List.of(FIRST),
                List.of(FIRST, SECOND),
                List.of(deleteSale(1, 1), deleteSale(2, 1)),
                List.of(upsertSale(1, 1, "2029-12-31", "1.01"), deleteSale(2, 1)),
                List.of(FIRST, deleteSale(2, 1), note))) {
            assertFails(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "commit_version=" + version,
                    () -> site.store.getCommitter().commit(new Transaction("old", 0, other)));
        }
    }

    @Test
    void refusesAKeyFromBeforeARecoveryWithAnImport() {
        long appliedVersion = commitChanges("applied", FIRST);
        site.store.flush();
        long pendingVersion = commitChanges("pending", SECOND);
        site.store.fence("A test fences it.");
        site.store.getLifecycle().recover(TableLoader.EMPTY);
        site.restart();

        assertFails(
                ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "commit_version=" + appliedVersion,
                () -> commitChanges("applied", FIRST));
        assertFails(
                ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "commit_version=" + pendingVersion,
                () -> commitChanges("pending", SECOND));
        assertThat(commitChanges("new", FIRST)).isEqualTo(commitChanges("new", FIRST));
    }

    private long commitChanges(String key, Change... changes) {
        return site.store.getCommitter().commit(new Transaction(key, 0, List.of(changes)));
    }
}
