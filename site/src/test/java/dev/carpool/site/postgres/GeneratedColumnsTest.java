package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.MergeIntervals;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Generated values of rows that change again before the site reads them. */
class GeneratedColumnsTest extends TestingSourceBase {
    private static final String LOOKUP = "LEFT JOIN public.\"t\" stored";
    private static final String SCHEMA = "CREATE TABLE t (id int PRIMARY KEY, net int, gross int)";
    private static final String SOURCE = """
            CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 2 * $1;
            CREATE TABLE t (id int PRIMARY KEY, net int, factor int DEFAULT 2, note text,
                            gross int GENERATED ALWAYS AS (%s) STORED);
            ALTER TABLE t ALTER note SET STORAGE EXTERNAL;
            INSERT INTO t (id, net, note) SELECT n, 0, repeat('x', 9000) FROM generate_series(1, 2) n""";
    private static final String UPDATE = "UPDATE t SET net = net + 1";
    private static final String KEYLESS_SCHEMA = """
            CREATE FUNCTION get_day(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END';
            CREATE TABLE t (sold_at timestamptz, is_paid boolean, note text, day date GENERATED ALWAYS AS (get_day(sold_at)) STORED);
            ALTER TABLE t REPLICA IDENTITY FULL""";
    private static final String KEYLESS_INSERT = "INSERT INTO t VALUES ('2026-03-02 03:00Z', true, %s);";

    private TestingSourceProxy proxy;

    @BeforeEach
    void startProxy() throws IOException {
        proxy = new TestingSourceProxy(server.getPort());
    }

    @AfterEach
    void stopProxy() throws IOException {
        proxy.close();
    }

    /** The site cannot trust the first expression, and the stream omits an input of the others. */
    @ParameterizedTest
    @ValueSource(strings = {"twice(net)", "net * factor", "2 * net + length(note) - 9000"})
    void followsRowsThatAreAlwaysOverwritten(String expressionSql) throws SQLException {
        createSite("", SOURCE.formatted(expressionSql), SCHEMA);
        site.execute("CREATE PUBLICATION %s FOR TABLE t (id, net, note)".formatted(site.name));
        startBehindProxy();
        AtomicInteger copyCount = new AtomicInteger();
        AtomicInteger lookupCount = new AtomicInteger();
        proxy.interceptor = request -> {
            copyCount.addAndGet(request.contains("COPY (") ? 1 : 0);
            // Each update causes two lookups.
            if (request.contains(LOOKUP) && lookupCount.getAndIncrement() % 2 == 0) {
                site.execute(UPDATE);
            }
        };
        site.execute(UPDATE);

        assertThat(site.querySite("SELECT id FROM %s WHERE net > 0 AND gross = 2 * net", "t", site.awaitVersion()))
                .hasSize(2);
        assertThat(copyCount).hasValue(0);
    }

    @Test
    void readsAnOverwrittenRowInOneRoundTrip() throws SQLException {
        createSite("", SOURCE.formatted("net * 2"), SCHEMA);
        startBehindProxy();
        site.close();
        for (int index = 0; index < 10; index++) {
            site.execute(UPDATE);
        }
        AtomicInteger requestCount = new AtomicInteger();
        proxy.interceptor = request -> requestCount.addAndGet(request.contains(") inputs)") ? 1 : 0);
        site.start();

        site.assertEqualToSource("SELECT id, gross FROM %s ORDER BY id", "t");
        assertThat(requestCount).hasValueBetween(20, 30);
    }

    @Test
    void retainedSnapshotHoldsNoLockAndEnds() throws SQLException {
        createSite("", SOURCE.formatted("twice(net)"), SCHEMA);
        startBehindProxy();
        site.close();
        site.execute(UPDATE);
        site.execute(UPDATE);
        CompletableFuture<List<List<String>>> locks = new CompletableFuture<>();
        AtomicInteger retainedLookupCount = new AtomicInteger();
        proxy.interceptor = request -> {
            if (request.contains("ROLLBACK TO") && retainedLookupCount.incrementAndGet() == 2) {
                locks.complete(site.querySource("""
                        SELECT mode FROM pg_locks JOIN pg_stat_activity USING (pid)
                        WHERE relation = 't'::regclass AND datname = current_database() AND application_name = 'carpool'"""));
            }
        };
        site.startAndAwait();

        assertThat(locks).isCompletedWithValue(List.of());
        assertThat(
                        site.querySource(
                                "SELECT query FROM pg_stat_activity WHERE datname = current_database() AND state = 'idle in transaction'"))
                .isEmpty();
    }

    @Test
    void noVersionHasALaterValueOfEqualInputs() throws SQLException {
        createSite(
                "CREATE TABLE t (id int PRIMARY KEY, weight float8, label text GENERATED ALWAYS AS ((weight * 3)::text) STORED)");
        startBehindProxy();
        AtomicBoolean isFirstLookup = new AtomicBoolean(true);
        CompletableFuture<Long> versionBetween = new CompletableFuture<>();
        proxy.interceptor = request -> {
            if (request.contains(LOOKUP) && isFirstLookup.getAndSet(false)) {
                long version = getCurrentVersion();
                String nextXid = site.querySource("SELECT pg_snapshot_xmax(pg_current_snapshot())")
                        .getFirst()
                        .getFirst();
                // A heartbeat commits between the two writes.
                site.waitUntilSourceHasRow(
                        "SELECT 1 WHERE pg_snapshot_xmax(pg_current_snapshot()) > '%s'".formatted(nextXid));
                site.execute("UPDATE t SET weight = 0.1");
                versionBetween.complete(version);
            }
        };
        site.execute("SET extra_float_digits = 0; INSERT INTO t VALUES (1, 0.1)");
        site.waitUntil(() -> !isFirstLookup.get());
        site.awaitVersion();

        site.assertInsideMerge(versionBetween.join());
        site.assertEqualToSource("SELECT label FROM %s", "t");
    }

    @Test
    void noVersionHasAValueOfAnOperatorsLaterFunction() throws SQLException {
        String functionSql = "CREATE OR REPLACE FUNCTION add_tax(int) RETURNS int IMMUTABLE RETURN $1 + %d;";
        createSite("", functionSql.formatted(19) + """
                CREATE OPERATOR !! (RIGHTARG = int, FUNCTION = add_tax);
                CREATE TABLE t (id int PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (!! net) STORED)""", SCHEMA);
        site.startAndAwait();
        site.close();
        site.execute("INSERT INTO t VALUES (1, 100)");
        long versionBetween = getCurrentVersion();
        site.execute(functionSql.formatted(21) + "DELETE FROM t");
        site.startAndAwait();

        site.assertInsideMerge(versionBetween);
    }

    @Test
    void followsInsertsWithoutAKeyAndWithoutARepair() throws SQLException {
        createSite(KEYLESS_SCHEMA);
        startBehindProxy();
        AtomicInteger copyCount = new AtomicInteger();
        proxy.interceptor = request -> copyCount.addAndGet(request.contains("COPY (") ? 1 : 0);
        site.execute("SET TimeZone = 'America/New_York';"
                + KEYLESS_INSERT.formatted("NULL").repeat(2));
        site.execute("BEGIN; SAVEPOINT s;" + KEYLESS_INSERT.formatted("'café'") + "COMMIT");

        site.assertEqualToSource("SELECT note, day FROM %s ORDER BY note", "t");
        assertThat(copyCount).hasValue(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "DELETE FROM t;"})
    void noVersionHasTheValueOfAnEqualRowWithoutAKey(String deleteSql) throws SQLException {
        createSite(KEYLESS_SCHEMA);
        site.startAndAwait();
        site.close();
        site.execute("SET TimeZone = 'America/New_York';" + KEYLESS_INSERT.formatted("NULL"));
        long versionBetween = getCurrentVersion();
        site.execute("SET TimeZone = 'UTC';" + deleteSql + KEYLESS_INSERT.formatted("NULL"));
        site.startAndAwait();

        site.assertInsideMerge(versionBetween);
        site.assertEqualToSource("SELECT day FROM %s ORDER BY day", "t");
    }

    @Test
    void followsUpdatesWithoutAKeyDuringEachRead() throws SQLException {
        checkSteadyUpdates("COPY (");
    }

    /** An update between a repair's snapshot and its heartbeat discards that repair. */
    @Test
    @ExpectedToFail(value = "keyless_generated_updates_stall_site", withExceptions = AssertionError.class)
    void followsSteadyUpdatesWithoutAKey() throws SQLException {
        AtomicInteger copyCount = startSteadyUpdates();

        site.waitUntil(() -> isTableReadable(site.awaitVersion()) || copyCount.get() >= 3);
        assertThat(copyCount).hasValueLessThan(3);
    }

    @Test
    void followsOtherTablesDuringSteadyUpdatesWithoutAKey() throws SQLException {
        var _ = startSteadyUpdates();
        site.assertEqualToSource("SELECT id FROM %s", "other");

        proxy.interceptor = _ -> {};
        site.waitUntil(() -> isTableReadable(site.awaitVersion()));
    }

    /** Updates a row before each heartbeat. Returns the number of the site's reads of a table. */
    private AtomicInteger startSteadyUpdates() throws SQLException {
        createSite(KEYLESS_SCHEMA + "; CREATE TABLE other (id int PRIMARY KEY)");
        site.execute(KEYLESS_INSERT.formatted("NULL"));
        startBehindProxy();
        AtomicInteger copyCount = new AtomicInteger();
        proxy.interceptor = request -> {
            copyCount.addAndGet(request.contains("COPY (") ? 1 : 0);
            if (request.contains(Heartbeats.PREFIX)) {
                site.execute("UPDATE t SET is_paid = NOT is_paid");
            }
        };
        site.execute("UPDATE t SET is_paid = NOT is_paid; INSERT INTO other VALUES (1)");
        return copyCount;
    }

    private boolean isTableReadable(long version) {
        MergeIntervals merges = site.source.getStore().closeVersion(version).merges();
        return merges.getTableMerges("t").findInterval(version).isEmpty();
    }

    /** Updates a row before each request that contains {@code trigger}. */
    private void checkSteadyUpdates(String trigger) throws SQLException {
        createSite(KEYLESS_SCHEMA);
        site.execute(KEYLESS_INSERT.formatted("NULL"));
        startBehindProxy();
        String updateSql = "UPDATE t SET is_paid = NOT is_paid";
        long version = site.source.getStore().getLatestCommitVersion();
        AtomicInteger copyCount = new AtomicInteger();
        proxy.interceptor = request -> {
            if (request.contains("COPY (") && site.source.getStore().getLatestCommitVersion() == version) {
                copyCount.incrementAndGet();
            }
            if (request.contains(trigger)
                    && copyCount.get() < 3
                    && site.source.getStore().getLatestCommitVersion() == version) {
                site.execute(updateSql);
            }
        };
        site.execute(updateSql);
        site.awaitVersion();

        assertThat(copyCount).hasValueLessThan(3);
    }

    private void startBehindProxy() {
        site.port = proxy.getPort();
        site.startAndAwait();
    }
}
