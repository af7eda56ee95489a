package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.VersionedStore;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresSourceTest extends TestingSourceBase {
    private static final String SCHEMA = """
            CREATE TABLE accounts (site_id int, id int, balance numeric(12,2) NOT NULL, note text, PRIMARY KEY (site_id, id));
            CREATE TABLE events (site_id int, id int, day date NOT NULL, PRIMARY KEY (site_id, id)) PARTITION BY RANGE (id);
            CREATE TABLE events_low PARTITION OF events FOR VALUES FROM (0) TO (100);
            CREATE TABLE events_high PARTITION OF events FOR VALUES FROM (100) TO (200);
            """;
    private static final String ACCOUNTS = "SELECT id, balance, md5(note) FROM %s ORDER BY id";
    private static final String EVENTS = "SELECT id, day FROM %s ORDER BY id";

    @BeforeEach
    void createDatabase() throws SQLException {
        createSite(SCHEMA);
        site.execute("""
                INSERT INTO accounts SELECT 7, n, 100 FROM generate_series(0, 49) n;
                INSERT INTO events SELECT 7, n, DATE '2024-01-01' + n FROM generate_series(90, 110) n""");
    }

    @Test
    void appliesEachTransactionOnceAndAtomicallyAcrossCrashesOfBothSides() throws Exception {
        AtomicBoolean isStopped = new AtomicBoolean();
        String totalSql = "SELECT count(*), sum(balance) FROM %s";
        Map<Long, List<List<String>>> snapshots = new HashMap<>();
        long incarnation;
        try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
            List<Future<Integer>> writers = IntStream.range(0, 2)
                    .mapToObj(seed -> executor.submit(() -> transferUntil(isStopped, new Random(seed))))
                    .toList();
            try {
                site.start();
                site.awaitVersion();
                incarnation = site.getIncarnation();
                for (int round = 0; round < 6; round++) {
                    for (int index = 0; index < 5; index++) {
                        long version = site.awaitVersion();
                        assertThat(site.querySite(totalSql, "accounts", version))
                                .containsExactly(List.of("50", "5000.00"));
                        snapshots.put(version, site.querySite(ACCOUNTS, "accounts", version));
                    }
                    if (round % 2 == 0) {
                        site.close();
                        site.start();
                    } else {
                        server.stopImmediately();
                        server.restart();
                    }
                }
            } finally {
                isStopped.set(true);
            }
            for (Future<Integer> writer : writers) {
                assertThat(writer.get()).isPositive();
            }
        }
        site.assertEqualToSource(ACCOUNTS, "accounts");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
        snapshots.forEach((version, rows) ->
                assertThat(site.querySite(ACCOUNTS, "accounts", version)).isEqualTo(rows));
    }

    @ParameterizedTest
    @ValueSource(strings = {"DEFAULT", "FULL"})
    void followsKeyUpdatesAndUnchangedToastValues(String replicaIdentity) throws SQLException {
        site.execute("ALTER TABLE accounts REPLICA IDENTITY %s; UPDATE accounts SET note = id || %s WHERE id < 5"
                .formatted(replicaIdentity, TOASTED_TEXT));
        long incarnation = site.startAndAwait();
        site.execute("UPDATE accounts SET balance = 1 WHERE id < 3");
        site.execute(
                "UPDATE accounts SET id = id + 100 WHERE id IN (2, 3); UPDATE accounts SET balance = 2 WHERE id = 102");
        site.execute("INSERT INTO accounts VALUES (7, 2, 0, 'é' || %s); UPDATE accounts SET id = 3 WHERE id = 2"
                .formatted(TOASTED_TEXT));
        site.execute("DELETE FROM accounts WHERE id = 4; UPDATE events SET id = id + 50 WHERE id = 95");
        site.assertEqualToSource(ACCOUNTS, "accounts");
        site.assertEqualToSource(EVENTS, "events");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void spillsLargeTransactionWithTruncate() throws SQLException {
        long incarnation = site.startAndAwait();
        long before = site.awaitVersion();
        site.execute("""
                UPDATE accounts SET balance = 5; TRUNCATE accounts;
                INSERT INTO accounts VALUES (7, -1, 0, %s);
                INSERT INTO accounts SELECT 7, n, n FROM generate_series(1, 80000) n;
                UPDATE accounts SET balance = 3 WHERE id %% 7 = 0 OR id = -1; DELETE FROM accounts WHERE id %% 5 = 0""".formatted(TOASTED_TEXT));
        site.assertEqualToSource(ACCOUNTS, "accounts");
        site.assertEqualToSource(EVENTS, "events");
        assertThat(site.querySite("SELECT sum(balance) FROM %s", "accounts", before))
                .containsExactly(List.of("5000.00"));
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void ordersCommitAfterMinVersionAndAfterClosedVersion() throws SQLException {
        site.startAndAwait();
        long minVersion = site.awaitVersion() + TimeUnit.MINUTES.toMicros(10);
        site.execute(
                "DELETE FROM accounts WHERE id = 0; SELECT pg_logical_emit_message(true, 'carpool.min_version', '%d')"
                        .formatted(minVersion));
        assertThat(site.awaitVersion()).isEqualTo(minVersion + 1);

        site.execute("DELETE FROM accounts WHERE id = 1");
        assertThat(site.querySite(ACCOUNTS, "accounts", minVersion + 100)).hasSize(48);
        site.execute("DELETE FROM accounts WHERE id = 2");
        assertThat(site.awaitVersion()).isEqualTo(minVersion + 101);
        assertThat(site.querySite(ACCOUNTS, "accounts", minVersion)).hasSize(50);
    }

    @Test
    void followsHarmlessDdlWithoutCopying() throws SQLException {
        long incarnation = site.startAndAwait();
        for (String ddl : List.of(
                "ALTER TABLE accounts ADD extra jsonb DEFAULT '{}'",
                "VACUUM FULL accounts",
                "ALTER TABLE accounts ALTER note SET STATISTICS 50",
                "CREATE INDEX ON accounts (balance)",
                "ALTER TABLE accounts DROP extra")) {
            site.execute(ddl);
            site.execute("UPDATE accounts SET balance = balance + 1 WHERE id < 5");
            site.assertEqualToSource(ACCOUNTS, "accounts");
        }
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE accounts ALTER balance TYPE numeric(12,2) USING balance * 2",
                "ALTER TABLE accounts DROP note; ALTER TABLE accounts ADD note text DEFAULT 'new'"
            })
    void commitsColumnChangeThatStreamCannotCarry(String sql) throws SQLException {
        long incarnation = site.startAndAwait();
        long version = site.awaitVersion();
        site.execute(sql);
        site.assertEqualToSource(ACCOUNTS, "accounts");
        site.assertEqualToSource(EVENTS, "events");
        assertThat(site.queryChanges(ACCOUNTS.formatted("(FROM %s WHERE \"$weight\" > 0)"), "accounts", version))
                .isEqualTo(site.querySource(ACCOUNTS.formatted("accounts")));
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void copiesAgainAfterChangeThatStreamCannotCarry() throws SQLException {
        long incarnation = site.startAndAwait();
        site.execute(
                "ALTER PUBLICATION %1$s DROP TABLE accounts; DELETE FROM accounts WHERE id = 1; ALTER PUBLICATION %1$s ADD TABLE accounts"
                        .formatted(site.name));
        site.assertEqualToSource(ACCOUNTS, "accounts");
        site.assertEqualToSource(EVENTS, "events");
        assertThat(site.getIncarnation()).isGreaterThan(incarnation);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"pg_drop_replication_slot('%s')", "pg_replication_slot_advance('%s', pg_current_wal_lsn())"})
    void copiesAgainAfterSlotLostChanges(String call) throws SQLException {
        long incarnation = site.startAndAwait();
        site.close();
        site.execute("DELETE FROM accounts WHERE id = 1");
        while (!site.querySource("SELECT 1 FROM pg_replication_slots WHERE active")
                .isEmpty()) {
            LockSupport.parkNanos(10_000_000);
        }
        site.execute("SELECT " + call.formatted(site.name));
        site.start();
        site.assertEqualToSource(ACCOUNTS, "accounts");
        assertThat(site.getIncarnation()).isGreaterThan(incarnation);
    }

    /** A writer passes the result as min_version at a third site, whose queries need not read this copy. */
    @Test
    void commitVersionOfACopiedWriteIsAboveItsMinVersion() throws SQLException {
        long minVersion = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()) + TimeUnit.MINUTES.toMicros(10);
        site.execute(
                "DELETE FROM accounts WHERE id = 0; SELECT pg_logical_emit_message(true, 'carpool.min_version', '%d')"
                        .formatted(minVersion));

        site.startAndAwait();
        VersionedStore store = site.source.getStore();
        long copyId = store.getVerifier().getCopyId();
        store.getCopyBarrier().admitCopy(copyId + 1, minVersion + 1);
        assertThatThrownBy(store.getCopyBarrier()::getVersion).hasMessageContaining("returns no commit_version");

        CompletableFuture<Long> version = CompletableFuture.supplyAsync(site.source::awaitOrderedVersion);
        store.getCopyBarrier().admitCopy(copyId, minVersion + 1);

        assertThat(version.join()).isGreaterThan(minVersion);
    }

    @Test
    void copiesAgainAfterDiskLoss() throws SQLException, IOException {
        long incarnation = site.startAndAwait();
        site.close();
        PathUtils.deleteDirectory(site.dataDirectory);
        site.execute("DELETE FROM accounts WHERE id = 1");
        site.start();
        site.assertEqualToSource(ACCOUNTS, "accounts");
        assertThat(site.getIncarnation()).isGreaterThan(incarnation);
    }

    @Test
    void stopsWithMessageUntilSourceIsRepaired() throws SQLException {
        site.startAndAwait();
        site.execute("ALTER TABLE accounts RENAME note TO remark");
        site.awaitVersion();
        assertThat(site.source.getUndeclaredAbsences()).containsExactly("accounts.note");
        site.execute("ALTER TABLE accounts RENAME remark TO note; ALTER TABLE events RENAME TO old_events");
        site.awaitVersion();
        assertThat(site.source.getUndeclaredAbsences()).containsExactly("events");
        site.execute("ALTER TABLE old_events RENAME TO events; UPDATE events SET day = 'infinity' WHERE id = 91");
        site.awaitUnavailableReason("column \"day\" of table \"events\" has a value");
        site.execute("DELETE FROM events WHERE id = 91");
        site.assertEqualToSource(EVENTS, "events");
        site.awaitBackfill();
        site.assertEqualToSource(ACCOUNTS, "accounts");
        assertThat(site.source.findUnavailableReason()).isEmpty();
    }

    @Test
    void advancesSlotWhileTablesAreIdle() throws SQLException {
        site.startAndAwait();
        site.execute("CREATE TABLE unrelated AS SELECT generate_series(1, 1000)");
        String lsn = site.querySource("SELECT pg_current_wal_lsn()").getFirst().getFirst();
        String sql = "SELECT 1 FROM pg_replication_slots WHERE slot_name = '%s' AND confirmed_flush_lsn >= '%s'"
                .formatted(site.name, lsn);
        site.waitUntilSourceHasRow(sql);
    }

    @Test
    void namesEachMissingPrivilegeAndThenFollowsWithoutOwnership() throws SQLException {
        site.execute("CREATE ROLE reader LOGIN; ALTER TABLE accounts REPLICA IDENTITY NOTHING");
        assertThatThrownBy(() -> site.start("reader"))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CONFIG_FILE_ERROR))
                .hasMessageContainingAll(
                        "ALTER ROLE reader REPLICATION", "GRANT SELECT ON events", "accounts REPLICA IDENTITY DEFAULT");
        site.execute(
                "ALTER ROLE reader REPLICATION; GRANT SELECT ON accounts, events TO reader; ALTER TABLE accounts REPLICA IDENTITY DEFAULT");
        assertThatThrownBy(() -> site.start("reader"))
                .satisfies(error -> site.execute(error.getMessage().replaceFirst(".*as their owner: ", "")));
        site.start("reader");
        site.awaitVersion();
        site.execute("DELETE FROM accounts WHERE id = 1");
        site.assertEqualToSource(ACCOUNTS, "accounts");
    }

    @Test
    void namesMissingServerSetting() throws SQLException {
        try (TestingPostgres otherServer = TestingPostgres.start("max_replication_slots=0");
                TestingReplica otherSite = new TestingReplica(otherServer, directory, "store", SCHEMA)) {
            assertThatThrownBy(otherSite::start)
                    .hasMessageContainingAll(
                            "wal_level = logical", "max_replication_slots", "ALTER SYSTEM SET max_slot_wal_keep_size");
        }
    }

    /** Moves money between accounts, reconnecting after each failure. Returns the number of commits. */
    private int transferUntil(AtomicBoolean isStopped, Random random) {
        int commitCount = 0;
        while (!isStopped.get()) {
            try (Connection connection = server.connect(site.name)) {
                while (!isStopped.get()) {
                    Database.execute(connection, """
                            UPDATE accounts SET balance = balance - %1$d WHERE id = %2$d;
                            UPDATE accounts SET balance = balance + %1$d WHERE id = %3$d""".formatted(
                                    random.nextInt(100), random.nextInt(25), 25 + random.nextInt(25)));
                    commitCount++;
                    LockSupport.parkNanos(1_000_000);
                }
            } catch (SQLException e) {
                LockSupport.parkNanos(20_000_000);
            }
        }
        return commitCount;
    }
}
