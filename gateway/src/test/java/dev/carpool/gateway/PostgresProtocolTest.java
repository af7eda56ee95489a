package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.util.PGBinaryObject;
import org.postgresql.util.PGobject;

class PostgresProtocolTest {
    private static TestingCoordinators cluster;

    private Connection connection;
    private Statement statement;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(directory, 3, Map.of());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void connect() throws SQLException {
        connection = cluster.connect(0, "");
        statement = connection.createStatement();
    }

    @AfterEach
    void disconnect() throws SQLException {
        connection.close();
        cluster.scheduler.isHolding = false;
        cluster.scheduler.stalenessMs = 0;
        cluster.scheduler.heldExecutions.clear();
    }

    @ParameterizedTest
    @CsvSource({
        "password=wrong, 28P01",
        "user=nobody, 28P01",
        "user=till&password=till, 42501",
        "options=-c%20unknown=1, 42704"
    })
    void invalidLoginIsRefused(String options, String sqlState) {
        assertSqlState(sqlState, () -> cluster.connect(0, options).close());
    }

    @Test
    void valuesSurviveTheSwitchToBinaryFormat() throws SQLException {
        List<Object> values = List.of(
                true,
                7,
                Long.MIN_VALUE,
                1.5f,
                -2.5e-300,
                "it's ü",
                new BigDecimal("-12345.67890"),
                new BigDecimal("0.00"),
                new BigDecimal("100000000"),
                new BigDecimal("0.00001"),
                LocalDate.of(1999, 12, 31),
                LocalTime.parse("23:59:59.000001"),
                LocalDateTime.parse("1969-07-20T20:17:40.123456"),
                OffsetDateTime.parse("2024-03-31T01:30Z"),
                new UUID(-1, 42));
        try (PreparedStatement query =
                connection.prepareStatement("SELECT " + String.join(", ", Collections.nCopies(values.size(), "?")))) {
            statement.execute("SET TIME ZONE 'Asia/Kolkata'");
            for (int repetition = 0; repetition < 8; repetition++) {
                for (int index = 0; index < values.size(); index++) {
                    query.setObject(index + 1, values.get(index));
                }
                ResultSet result = query.executeQuery();
                assertThat(result.next()).isTrue();
                for (int index = 0; index < values.size(); index++) {
                    assertThat((Object) result.getObject(
                                    index + 1, values.get(index).getClass()))
                            .isEqualTo(values.get(index));
                }
            }
        }
    }

    @Test
    void arraysAndNullsSurviveTheSwitchToBinaryFormat() throws SQLException {
        try (PreparedStatement query =
                connection.prepareStatement("SELECT array_agg(id ORDER BY id), ?::text FROM items WHERE id = ANY(?)")) {
            for (int repetition = 0; repetition < 8; repetition++) {
                query.setString(1, null);
                query.setObject(2, new int[] {3, 1});
                ResultSet result = query.executeQuery();
                assertThat(result.next()).isTrue();
                assertThat((Object[]) result.getArray(1).getArray()).containsExactly(1, 3);
                assertThat(result.getString(2)).isNull();
            }
        }
    }

    @Test
    void binaryArrayWithAnotherLowerBoundIsRefusedWhereTheBoundMatters() throws SQLException {
        try (PreparedStatement membership = connection.prepareStatement("SELECT 5 = ANY (?)");
                PreparedStatement subscript = connection.prepareStatement("SELECT (?::int[])[0]")) {
            membership.setObject(1, new ZeroBasedArray());
            subscript.setObject(1, new ZeroBasedArray());

            try (ResultSet rows = membership.executeQuery()) {
                assertThat(rows.next() && rows.getBoolean(1)).isTrue();
            }
            assertSqlState("0A000", subscript::executeQuery);
        }
    }

    /** The integer array {@code [0:0]={5}} in the binary format. */
    private static final class ZeroBasedArray extends PGobject implements PGBinaryObject {
        private static final long serialVersionUID = 1;
        private static final int[] WORDS = {1, 0, 23, 1, 0, 4, 5};

        ZeroBasedArray() {
            setType("_int4");
        }

        @Override
        public void setByteValue(byte[] bytes, int offset) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int lengthInBytes() {
            return WORDS.length * Integer.BYTES;
        }

        @Override
        public void toBytes(byte[] bytes, int offset) {
            ByteBuffer.wrap(bytes, offset, lengthInBytes()).asIntBuffer().put(WORDS);
        }
    }

    @Test
    void timeZoneAppliesToAnswersAndIsTransactional() throws SQLException {
        String sql = "SELECT '2024-07-01 12:00Z'::timestamptz::text";
        statement.execute("SET timezone = 'europe/berlin'");
        assertThat(queryText(sql)).isEqualTo("2024-07-01 14:00:00+02");
        statement.execute("BEGIN; SET TIME ZONE 'GMT+05:30'");
        assertThat(queryText(sql)).isEqualTo("2024-07-01 06:30:00-05:30");
        statement.execute("ROLLBACK");

        assertThat(connection.unwrap(PGConnection.class).getParameterStatus("TimeZone"))
                .isEqualTo("Europe/Berlin");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "SET timezone = 'Nowhere' | 22023",
                "SET DateStyle = 'German' | 22023",
                "SET carpool.on_stale = 'x' | 22023",
                "SET server_version = '1' | 55P02",
                "SHOW missing | 42704",
                "DEALLOCATE missing | 26000",
                "FETCH missing | 34000",
                "DECLARE c CURSOR FOR SELECT 1 | 25P01",
                "SET | 42601",
                "SELECT missing FROM items | 42703"
            })
    void invalidStatementLeavesTheSessionUsable(String sql, String sqlState) throws SQLException {
        assertSqlState(sqlState, () -> statement.execute(sql));
        assertThat(connection.isValid(60)).isTrue();
    }

    @Test
    void answerReportsItsSnapshotVersionAndStaleness() throws SQLException {
        String version = queryText("SELECT snapshot_version()");
        assertThat(statement.getWarnings().getMessage()).startsWith("snapshot version " + version + ", query id ");
        assertThat(queryText("SHOW carpool.snapshot_version")).isEqualTo(version);

        cluster.scheduler.stalenessMs = 61_000;
        assertThatThrownBy(() -> statement.execute("SELECT sum(price) FROM items"))
                .hasMessageContainingAll("age 61000 ms", "lagging sites [7]", "SET carpool.on_stale = 'warning'");
        statement.execute("SET carpool.on_stale = 'warning'; SET client_min_messages = error");
        statement.execute("SELECT 1");
        assertThat(statement.getWarnings().getSQLState()).isEqualTo("01000");
        assertThat(statement.getWarnings().getMessage()).contains("age 61000 ms", "lagging sites [7]");
        statement.execute("DISCARD ALL");
        assertSqlState("72000", () -> statement.execute("SELECT 1"));
    }

    @Test
    void staleAnswerIsReturnedOnlyIfItShowsItsSnapshot() throws SQLException {
        cluster.scheduler.stalenessMs = 61_000;
        for (String sql : List.of(
                "SELECT sum(price), snapshot_version() FROM items",
                "SELECT * FROM (SELECT id, snapshot_time() AS t FROM items) q ORDER BY id LIMIT 1",
                "SELECT max(snapshot_time()), count(*) FROM items",
                "SELECT now() - snapshot_time(), count(*) FROM items GROUP BY 1",
                "SELECT (SELECT snapshot_time()), id FROM items UNION SELECT snapshot_time(), 0")) {
            statement.execute(sql);
            assertThat(statement.getWarnings().getSQLState()).as(sql).isEqualTo("01000");
        }
        for (String sql : List.of(
                "SELECT sum(price) FROM items WHERE id < snapshot_version()",
                "SELECT sum(CASE WHEN id < snapshot_version() THEN price END) FROM items",
                "SELECT id FROM (SELECT id, snapshot_time() FROM items) q",
                "SELECT 'snapshot_time()' AS snapshot_version FROM items")) {
            assertSqlState("72000", () -> statement.execute(sql));
        }
    }

    @Test
    void connectionOptionAcceptsStaleAnswers() throws SQLException {
        cluster.scheduler.stalenessMs = 61_000;
        try (Connection lenient = cluster.connect(1, "options=-c%20carpool.on_stale=warning")) {
            statement = lenient.createStatement();
            statement.execute("DISCARD ALL");
            assertThat(queryText("SELECT count(*) FROM items")).isEqualTo("250");
        }
    }

    @Test
    void minVersionAboveThePinnedSnapshotIsAnError() throws SQLException {
        statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
        long pinnedVersion = Long.parseLong(queryText("SELECT snapshot_version()"));
        statement.execute("SET carpool.min_version = " + pinnedVersion);
        assertThat(queryText("SELECT snapshot_version()")).isEqualTo(Long.toString(pinnedVersion));

        String setHigherVersion = "SET carpool.min_version = " + (pinnedVersion + 1_000_000);
        statement.execute(setHigherVersion);
        assertSqlState("40001", () -> statement.execute("SELECT count(*) FROM items"));
        statement.execute("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; " + setHigherVersion);
        assertThat(queryText("SELECT snapshot_version()")).isEqualTo(Long.toString(pinnedVersion + 1_000_000));
    }

    @Test
    void onlyRepeatableReadPinsTheSnapshot() throws SQLException {
        String sql = "SELECT snapshot_version()";
        connection.setAutoCommit(false);
        assertThat(queryText(sql)).isNotEqualTo(queryText(sql));
        connection.commit();

        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        String version = queryText(sql);
        assertThat(queryText(sql)).isEqualTo(version);
        connection.commit();
        assertThat(queryText(sql)).isNotEqualTo(version);
    }

    @Test
    void failedTransactionRecoversAtSavepoint() throws SQLException {
        statement.execute("BEGIN; SAVEPOINT s");
        assertSqlState("42P01", () -> statement.execute("SELECT * FROM missing"));
        assertSqlState("25P02", () -> statement.execute("SELECT 1"));
        statement.execute("ROLLBACK TO s");

        assertThat(queryText("SELECT 1")).isEqualTo("1");
    }

    @Test
    void suspendedPortalReadsPagesOnDemand() throws SQLException {
        connection.setAutoCommit(false);
        statement.setFetchSize(30);
        cluster.scheduler.pageReadCount.set(0);
        ResultSet result = statement.executeQuery("SELECT id FROM items ORDER BY id");
        assertThat(cluster.scheduler.pageReadCount).hasValue(1);

        for (int id = 1; id <= TestingScheduler.ITEM_COUNT; id++) {
            assertThat(result.next()).isTrue();
            assertThat(result.getInt(1)).isEqualTo(id);
        }
        assertThat(result.next()).isFalse();
    }

    @Test
    void cursorWithHoldOutlivesItsTransaction() throws SQLException {
        statement.execute("DECLARE c CURSOR WITH HOLD FOR SELECT id FROM items ORDER BY id");
        assertThat(queryText("FETCH 2 FROM c")).isEqualTo("1");
        statement.execute("MOVE FORWARD 120 IN c");
        assertThat(queryText("FETCH NEXT c")).isEqualTo("123");
        statement.execute("CLOSE c");

        assertSqlState("34000", () -> statement.execute("FETCH c"));
    }

    @Test
    void cancelRequestWorksAtAnotherCoordinator() throws Exception {
        FutureTask<Boolean> execution = startHeldQuery();
        // pgjdbc sends a cancel request to the session's own address only, so this reads its key and sends one by hand.
        Object executor = connection.unwrap(BaseConnection.class).getQueryExecutor();
        Field secret = QueryExecutorBase.class.getDeclaredField("cancelKey");
        secret.setAccessible(true);
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), cluster.getConfig(1).postgresPort())) {
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            output.writeInt(16);
            output.writeInt(80877102);
            output.writeInt(connection.unwrap(PGConnection.class).getBackendPID());
            output.write((byte[]) secret.get(executor));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }

        assertThatThrownBy(execution::get)
                .cause()
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("57014"));
        cluster.scheduler.isHolding = false;
        assertThat(queryText("SELECT 1")).isEqualTo("1");
    }

    @Test
    void lostConnectionCancelsItsQuery() throws SQLException {
        FutureTask<Boolean> execution = startHeldQuery();
        connection.abort(Runnable::run);

        assertThatThrownBy(execution::get).hasCauseInstanceOf(SQLException.class);
        TestingCoordinators.waitUntil(
                "the execution is cancelled", cluster.scheduler.heldExecutions.getFirst()::isCancelled);
    }

    private FutureTask<Boolean> startHeldQuery() {
        cluster.scheduler.isHolding = true;
        FutureTask<Boolean> execution = new FutureTask<>(() -> statement.execute("SELECT 1"));
        Thread.ofVirtual().start(execution);
        TestingCoordinators.waitUntil("the query runs", () -> !cluster.scheduler.heldExecutions.isEmpty());
        return execution;
    }

    private String queryText(String sql) throws SQLException {
        ResultSet result = statement.executeQuery(sql);
        assertThat(result.next()).isTrue();
        return result.getString(1);
    }

    private static void assertSqlState(String sqlState, ThrowingCallable action) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(sqlState));
    }
}
