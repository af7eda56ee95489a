package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.storage.Database;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values and settings that keep a site from following its database. */
class SourceStallTest extends TestingSourceBase {
    private static final String SCHEMA = "CREATE TABLE t (site_id int, id int PRIMARY KEY, code varchar(3), note text)";
    private static final String SOURCE = """
            CREATE TABLE t (site_id int DEFAULT 7, id int PRIMARY KEY, code text, note text, extra text);
            INSERT INTO t VALUES (7, 4711, 'a', %s)""".formatted(TOASTED_TEXT);
    private static final String WIN1252 = "ENCODING 'WIN1252' TEMPLATE template0";
    private static final String ROWS = "SELECT id, code, note FROM %s ORDER BY id";

    private final AtomicInteger copyAttemptCount = new AtomicInteger();
    private final Semaphore copyPermits = new Semaphore(0);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            code    | 'secret'              | UPDATE t SET code = 'é€'
            site_id | 8                     | DELETE FROM t WHERE site_id = 8
            note    | chr(129)              | UPDATE t SET note = NULL, id = -id
            note    | repeat('x', 17000000) | UPDATE t SET note = 'short'
            """)
    void stallsAtInvalidRowUntilItIsCorrected(String column, String value, String correctionSql) throws SQLException {
        createSite(WIN1252, SOURCE, SCHEMA);
        String cause = "column \"%s\" of table \"t\"".formatted(column);
        long incarnation = site.startAndAwait();
        site.execute("UPDATE t SET %s = %s".formatted(column, value));
        site.execute("INSERT INTO t (id) VALUES (1)");
        site.awaitUnavailableReason(cause);
        assertThat(site.source.findUnavailableReason().orElseThrow().replace(":" + server.getPort(), ""))
                .doesNotContain("4711", "secret");
        site.close();
        site.start();
        site.awaitUnavailableReason(cause);

        site.execute(correctionSql);
        site.assertEqualToSource(ROWS, "t");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
        assertThat(site.source.findUnavailableReason()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"chr(129)", "repeat('x', 17000000)"})
    void failedCopyLeavesNoSlot(String value) throws SQLException {
        createSite(WIN1252, SOURCE + "; UPDATE t SET note = " + value, SCHEMA);
        site.start();
        site.awaitUnavailableReason("The last copy failed");
        waitUntilSlotIsDropped();
        site.execute("UPDATE t SET note = 'corrected'");
        site.assertEqualToSource(ROWS, "t");
    }

    @Test
    void retryAfterALostConnectionCountsAsACopy() throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY)");
        String waitingSql = "FROM pg_stat_activity WHERE datname = current_database()"
                + " AND backend_type = 'walsender' AND wait_event = 'transactionid'";
        try (Connection writer = server.connect()) {
            // The creation of a slot waits for this transaction.
            Database.execute(writer, "BEGIN; SELECT pg_current_xact_id()");
            site.start();
            site.waitUntilSourceHasRow("SELECT 1 " + waitingSql);
            site.execute("CREATE TABLE first_sender AS SELECT pid " + waitingSql);
            site.execute("SELECT pg_terminate_backend(pid) FROM first_sender");
            site.waitUntilSourceHasRow("SELECT 1 " + waitingSql + " AND pid NOT IN (TABLE first_sender)");

            assertThat(site.source.findUnavailableReason().orElseThrow()).matches(PostgresSource::isCopying);
        }
        site.awaitVersion();
    }

    @Test
    void copyFailsOnlyAfterRepeatedConnectionLosses() throws SQLException, IOException {
        createSite("", SOURCE, SCHEMA);
        int lossCount = PostgresSource.MAX_IMMEDIATE_COPY_RETRIES + 1;
        try (TestingSourceProxy _ = startWithBlockedCopies(lossCount)) {
            for (int attempt = 1; attempt <= lossCount; attempt++) {
                assertThat(awaitCopyAttempt(attempt)).matches(PostgresSource::isCopying);
                copyPermits.release();
            }
            assertThat(awaitCopyAttempt(lossCount + 1)).contains("The last copy failed");
            copyPermits.release();

            site.assertEqualToSource(ROWS, "t");
        }
    }

    @Test
    void schemaChangeDoesNotFailACopy() throws SQLException, IOException {
        createSite("", SOURCE + "; UPDATE t SET extra = 'added'", SCHEMA);
        try (TestingSourceProxy _ = startWithBlockedCopies(1)) {
            awaitCopyAttempt(1);
            site.beginSchemaChange(SCHEMA.replace("note text", "note text, extra text"));

            assertThat(awaitCopyAttempt(2)).matches(PostgresSource::isCopying);
            copyPermits.release(2);
            site.assertEqualToSource("SELECT id, extra FROM %s", "t");
        }
    }

    /** Each COPY request waits for one of {@link #copyPermits}. The first {@code lossCount} then lose their connection. */
    private TestingSourceProxy startWithBlockedCopies(int lossCount) throws IOException {
        TestingSourceProxy proxy = new TestingSourceProxy(server.getPort());
        proxy.interceptor = request -> {
            if (request.contains("COPY (SELECT")) {
                int attempt = copyAttemptCount.incrementAndGet();
                copyPermits.acquire();
                if (attempt <= lossCount) {
                    throw new IOException("The test closes the connection of attempt=" + attempt);
                }
            }
        };
        site.port = proxy.getPort();
        site.start();
        return proxy;
    }

    /** Returns the site's unavailable reason during that attempt. */
    private String awaitCopyAttempt(int attempt) {
        site.waitUntil(() -> copyAttemptCount.get() == attempt);
        return site.source.findUnavailableReason().orElseThrow();
    }

    @Test
    void reportsACopyThatTheServerRefusesAsFailed() throws SQLException {
        createSite("CREATE TABLE t (id int PRIMARY KEY)");
        site.urlOptions = "slot=slot_of_other_database";
        try (Connection otherDatabase = server.connect()) {
            Database.execute(
                    otherDatabase,
                    "SELECT pg_create_logical_replication_slot('slot_of_other_database', 'pgoutput', true)");
            site.start();

            site.awaitUnavailableReason("The last copy failed");
        }
        site.awaitVersion();
    }

    @Test
    void ignoresAnyValueOfAnUndeclaredColumn() throws SQLException {
        createSite(WIN1252, SOURCE, SCHEMA);
        long incarnation = site.startAndAwait();
        site.execute("UPDATE t SET code = 'b', extra = repeat(chr(129), 20000000)");
        site.assertEqualToSource(ROWS, "t");
        assertThat(site.getIncarnation()).isEqualTo(incarnation);
    }

    @Test
    void copiesAgainAfterChangeThatTheServerCannotConvert() throws SQLException {
        createSite("ENCODING 'LATIN3' TEMPLATE template0", SOURCE, SCHEMA);
        site.startAndAwait();
        site.execute("UPDATE t SET code = 'b', extra = chr(165)");
        site.assertEqualToSource(ROWS, "t");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            UPDATE t SET code = 'long'         | UPDATE t SET code = 'b'
            ALTER TABLE t RENAME TO u          | ALTER TABLE u RENAME TO t
            """)
    void stalledSiteGivesUpItsSlotAtTheWalLimit(String stallSql, String correctionSql) throws SQLException {
        createSite("", SOURCE, SCHEMA);
        site.urlOptions = "max_wal_mib=1";
        site.startAndAwait();
        site.execute("ALTER SYSTEM SET max_slot_wal_keep_size = -1");
        try {
            site.execute("SELECT pg_reload_conf()");
            site.close();
            site.startAndAwait();
            assertThat(site.source.getWarnings()).singleElement().asString().contains("max_slot_wal_keep_size");
            site.execute(stallSql + "; CREATE TABLE filler AS SELECT generate_series(1, 50000)");
            assertThatThrownBy(site.source::awaitCommitVersion).hasMessageContaining("not up to date");
            waitUntilSlotIsDropped();
        } finally {
            site.execute("ALTER SYSTEM RESET max_slot_wal_keep_size");
            site.execute("SELECT pg_reload_conf()");
        }

        site.execute(correctionSql);
        site.assertEqualToSource(ROWS, "t");
    }

    @Test
    void siteThatCannotLockATableGivesUpItsSlotAtTheWalLimit() throws SQLException {
        createSite("", SOURCE, SCHEMA);
        site.urlOptions = "max_wal_mib=1";
        site.startAndAwait();
        site.close();
        site.execute("ALTER SYSTEM SET max_slot_wal_keep_size = -1");
        try (Connection holder = server.connect(site.name)) {
            site.execute(
                    "SELECT pg_reload_conf(); TRUNCATE t; CREATE TABLE filler AS SELECT generate_series(1, 50000)");
            Database.execute(holder, "BEGIN; LOCK t");
            site.start();

            waitUntilSlotIsDropped();
        } finally {
            site.execute("ALTER SYSTEM RESET max_slot_wal_keep_size");
            site.execute("SELECT pg_reload_conf()");
        }
        site.assertEqualToSource(ROWS, "t");
    }

    @Test
    void stoppingSiteDropsItsSlotOnAServerWithoutWalLimit() throws SQLException {
        createSite("", SOURCE, SCHEMA);
        site.startAndAwait();
        site.execute("ALTER SYSTEM SET max_slot_wal_keep_size = -1");
        try {
            site.execute("SELECT pg_reload_conf()");
            site.waitUntil(
                    () -> site.awaitVersion() > 0 && !site.source.getWarnings().isEmpty());
            site.close();

            assertThat(site.querySource("SELECT 1 FROM pg_replication_slots WHERE database = current_database()"))
                    .isEmpty();
        } finally {
            site.execute("ALTER SYSTEM RESET max_slot_wal_keep_size");
            site.execute("SELECT pg_reload_conf()");
        }
        site.execute("INSERT INTO t (id) VALUES (1)");
        site.start();
        site.assertEqualToSource(ROWS, "t");
    }

    @ParameterizedTest
    @ValueSource(strings = {"*", "lagging_standby"})
    void neitherConfirmsNorShowsCommitThatWaitsForStandby(String standbyNames) throws Exception {
        createSite("", SOURCE, SCHEMA);
        site.startAndAwait();
        String waitingSql = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> writer;
            setStandbyNames(standbyNames);
            try {
                site.awaitVersion();
                writer = executor.submit(() -> {
                    site.execute("INSERT INTO t (id) VALUES (1)");
                    return null;
                });
                site.waitUntilSourceHasRow(waitingSql);
                assertThat(site.querySite(ROWS, "t", site.awaitVersion())).hasSize(1);
                if (standbyNames.equals("*")) {
                    // Another site would have confirmed a position after 5 s.
                    Thread.sleep(5500);
                    site.awaitVersion();
                    site.awaitVersion();
                    assertThat(site.querySource(
                                    "SELECT sync_state, num_nonnulls(write_lsn, flush_lsn) FROM pg_stat_replication"))
                            .containsExactly(List.of("async", "0"));
                }
                site.execute("SET synchronous_commit = local; INSERT INTO t (id) VALUES (2)");
                site.awaitUnavailableReason(CommitGate.STANDBY_WAIT_REASON);
                assertThat(site.querySource(waitingSql)).hasSize(1);
            } finally {
                setStandbyNames("");
            }
            writer.get();
        }
        assertThat(site.querySite(ROWS, "t", site.awaitVersion())).hasSize(3);
    }

    /** Commits wait only once the checkpointer has read the setting. */
    private void setStandbyNames(String names) throws SQLException {
        site.execute("ALTER SYSTEM SET synchronous_standby_names = '%s'".formatted(names));
        site.execute("SELECT pg_reload_conf()");
        site.waitUntilSourceHasRow(
                "SELECT 1 WHERE current_setting('synchronous_standby_names') = '%s'".formatted(names));
        site.execute("CHECKPOINT");
    }

    private void waitUntilSlotIsDropped() {
        site.waitUntilSourceHasRow(
                "SELECT 1 WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database())");
    }
}
