package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.gateway.session.StatementParser;
import dev.carpool.gateway.session.StatementSource;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;

/** Runs a coordinator in a process with a small heap. */
@Timeout(300)
final class SessionMemoryTest {
    private static final int HEAP_MIB = 96;
    private static final int SESSION_COUNT = 14;
    private static final int STATEMENTS_PER_SESSION = 15;
    private static final int COMMENT_LENGTH = 1_000_000;

    private static final String URL_PREFIX = "jdbc:postgresql://127.0.0.1:";

    /** Each session stays within its own limit. Together, their statements exceed twice HEAP_MIB. */
    @Test
    void preparedStatementsOfManySessionsDoNotExhaustTheHeap(@TempDir Path directory) throws Exception {
        assertSessionsAreLimited(directory, SessionMemoryTest::prepareStatements);
    }

    @Test
    void preparedInsertsOfManySessionsDoNotExhaustTheHeap(@TempDir Path directory) throws Exception {
        assertSessionsAreLimited(directory, SessionMemoryTest::prepareInserts);
    }

    @Test
    void catalogCursorsOfManySessionsDoNotExhaustTheHeap(@TempDir Path directory) throws Exception {
        assertSessionsAreLimited(directory, SessionMemoryTest::declareCatalogCursors);
    }

    /** Together, the messages and their texts exceed twice HEAP_MIB. */
    @Test
    void simultaneousLargeInsertsDoNotExhaustTheHeap(@TempDir Path directory) throws Exception {
        String sql = "INSERT INTO notes VALUES (1) /* %s */".formatted("x".repeat(3 << 20));
        Process server = startServer(directory);
        try (ExecutorService clients = Executors.newCachedThreadPool()) {
            String url = readUrl(server) + "?preferQueryMode=simple";
            CyclicBarrier start = new CyclicBarrier(40);
            Callable<Integer> insert = () -> {
                try (Connection connection = DriverManager.getConnection(url, "ann", "ann");
                        Statement statement = connection.createStatement()) {
                    statement.execute("CREATE TEMP TABLE notes (id integer)");
                    start.await();
                    return statement.executeUpdate(sql);
                }
            };

            assertThat(clients.invokeAll(Collections.nCopies(start.getParties(), insert)))
                    .map(Future::get)
                    .containsOnly(1);
        } finally {
            server.destroyForcibly().waitFor();
        }
    }

    /** It is as large for HEAP_MIB as the largest message for a heap of 384 MiB. */
    @Test
    void insertOfManyShortValuesFitsTheHeap(@TempDir Path directory) throws Exception {
        int rowCount = (2 << 20) / "(1,1),".length();
        Process server = startServer(directory);
        try (Connection connection =
                        DriverManager.getConnection(readUrl(server) + "?preferQueryMode=simple", "ann", "ann");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TEMP TABLE pairs (a integer, b integer)");

            assertThat(statement.executeUpdate("INSERT INTO pairs VALUES %s(2,3)".formatted("(1,1),".repeat(rowCount))))
                    .isEqualTo(rowCount + 1);
        } finally {
            server.destroyForcibly().waitFor();
        }
    }

    /** The stalled messages exceed their user's share of the heap. */
    @Test
    void stalledSendersDelayNoOtherSession(@TempDir Path directory) throws Exception {
        int messageLength = 5 << 20;
        Process server = startServer(directory);
        List<Connection> stalledConnections = new ArrayList<>();
        try {
            String url = readUrl(server) + "?preferQueryMode=simple&socketTimeout=120";
            for (int index = 0; index < 3; index++) {
                stalledConnections.add(DriverManager.getConnection(url, "ann", "ann"));
                PGStream stream = getStream(stalledConnections.getLast());
                stream.sendChar('Q');
                stream.sendInteger4(messageLength);
                stream.send(new byte[messageLength - 100]);
                stream.flush();
            }

            for (String userName : List.of("ann", "bob")) {
                try (Connection connection = DriverManager.getConnection(url, userName, userName);
                        Statement statement = connection.createStatement()) {
                    statement.execute("CREATE TEMP TABLE notes (id integer)");
                    for (int commentLength : List.of(20_000, 4 << 20)) {
                        assertThat(statement.executeUpdate(
                                        "INSERT INTO notes VALUES (1) /* %s */".formatted("x".repeat(commentLength))))
                                .isEqualTo(1);
                    }
                }
            }
        } finally {
            server.destroyForcibly().waitFor();
            for (Connection connection : stalledConnections) {
                connection.close();
            }
        }
    }

    @Test
    void valuesOfAShortInsertCountAgainstItsUser(@TempDir Path directory) throws Exception {
        Process server = startServer(directory);
        try (Connection connection =
                        DriverManager.getConnection(readUrl(server) + "?preferQueryMode=simple", "ann", "ann");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TEMP TABLE pairs (a integer, b integer)");
            assertThatThrownBy(() -> {
                        for (int index = 0; index < 2000; index++) {
                            statement.execute("PREPARE s%d AS SELECT /* %s */ 1".formatted(index, "x".repeat(30_000)));
                        }
                    })
                    .hasFieldOrPropertyWithValue("SQLState", "53200");
            String sql = "INSERT INTO pairs VALUES %s(1,1)".formatted("(1,1),".repeat(2500));

            assertThatThrownBy(() -> statement.execute(sql)).hasFieldOrPropertyWithValue("SQLState", "53200");
            statement.execute("DEALLOCATE ALL");
            assertThat(statement.executeUpdate(sql)).isEqualTo(2501);
        } finally {
            server.destroyForcibly().waitFor();
        }
    }

    @Test
    void refusedParseLeavesNoEarlierUnnamedStatementToBind(@TempDir Path directory) throws Exception {
        Process server = startServer(directory);
        try (Connection connection = DriverManager.getConnection(readUrl(server), "ann", "ann")) {
            // pgjdbc never binds after a failed Parse, so this writes to its socket.
            PGStream stream = getStream(connection);

            assertThat(exchangeMessage(stream, 'P', "\0SELECT 1\0\0\0")).isEqualTo("1Z");
            assertThat(exchangeMessage(stream, 'P', "\0SELECT 2" + " ".repeat(7 << 20) + "\0\0\0"))
                    .isEqualTo("EZ");
            assertThat(exchangeMessage(stream, 'B', "\0".repeat(8))).isEqualTo("EZ");
        } finally {
            server.destroyForcibly().waitFor();
        }
    }

    @Test
    void scriptOfManyShortStatementsCountsThemAll() {
        long byteCount = StatementParser.parseSources("SELECT 1;".repeat(1000)).stream()
                .mapToLong(StatementSource::estimateParsedBytes)
                .sum();

        // A parsed statement of this kind holds two records and two strings, about 150 bytes.
        assertThat(byteCount).isGreaterThanOrEqualTo(1000 * 150);
    }

    private static PGStream getStream(Connection connection) throws ReflectiveOperationException, SQLException {
        Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
        field.setAccessible(true);
        return (PGStream) field.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
    }

    /** Sends a message and a Sync, and returns the types of the replies. */
    private static String exchangeMessage(PGStream stream, char type, String body) throws IOException {
        stream.sendChar(type);
        stream.sendInteger4(4 + body.length());
        stream.send(body.getBytes(StandardCharsets.US_ASCII));
        stream.sendChar('S');
        stream.sendInteger4(4);
        stream.flush();
        StringBuilder replyTypes = new StringBuilder();
        while (replyTypes.indexOf("Z") < 0) {
            replyTypes.append((char) stream.receiveChar());
            stream.skip(stream.receiveInteger4() - 4);
        }
        return replyTypes.toString();
    }

    private static String readUrl(Process server) {
        return server.inputReader()
                .lines()
                .filter(line -> line.startsWith(URL_PREFIX))
                .findFirst()
                .orElseThrow();
    }

    private static void assertSessionsAreLimited(Path directory, ThrowingConsumer<Connection> fillSession)
            throws Exception {
        Process server = startServer(directory);
        List<Connection> connections = new ArrayList<>();
        try {
            String url = readUrl(server);
            assertThatThrownBy(() -> {
                        while (connections.size() < SESSION_COUNT) {
                            connections.add(DriverManager.getConnection(url, "ann", "ann"));
                            fillSession.acceptThrows(connections.getLast());
                        }
                    })
                    .hasFieldOrPropertyWithValue("SQLState", "53200");

            try (Connection other = DriverManager.getConnection(url, "ann", "ann");
                    Statement statement = other.createStatement()) {
                assertThat(statement.execute("SELECT version()")).isTrue();
                for (Connection connection : connections) {
                    try (Statement discard = connection.createStatement()) {
                        discard.execute("DISCARD ALL");
                    }
                }
                statement.execute("PREPARE large AS SELECT /* %s */ 1".formatted("x".repeat(COMMENT_LENGTH)));
            }
        } finally {
            server.destroyForcibly().waitFor();
            for (Connection connection : connections) {
                connection.close();
            }
        }
    }

    private static void declareCatalogCursors(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            for (int index = 0; index < STATEMENTS_PER_SESSION; index++) {
                statement.execute("DECLARE cursor_%d CURSOR WITH HOLD FOR SELECT version(), repeat('x', %d)"
                        .formatted(index, COMMENT_LENGTH));
            }
        }
    }

    private static void prepareStatements(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            for (int index = 0; index < STATEMENTS_PER_SESSION; index++) {
                statement.execute(
                        "PREPARE statement_%d AS SELECT /* %s */ 1".formatted(index, "x".repeat(COMMENT_LENGTH)));
            }
        }
    }

    /** The driver keeps a statement at the server from its first use if prepareThreshold is 1. */
    private static void prepareInserts(Connection connection) throws SQLException {
        connection.unwrap(PGConnection.class).setPrepareThreshold(1);
        try (Statement statement = connection.createStatement()) {
            statement.execute("CREATE TEMP TABLE pairs (a integer, b integer)");
        }
        for (int index = 0; index < STATEMENTS_PER_SESSION; index++) {
            connection
                    .prepareStatement("INSERT INTO pairs VALUES %s(%d,0)".formatted("(1,1),".repeat(5000), index))
                    .execute();
        }
    }

    private static Process startServer(Path directory) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx" + HEAP_MIB + "m",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-XX:ActiveProcessorCount=2",
                        "-XX:TieredStopAtLevel=1",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ServerMain.class.getName(),
                        directory.toString())
                .redirectError(directory.resolve("server.log").toFile())
                .start();
    }

    /** Prints the coordinator's JDBC URL, and serves until the standard input ends. */
    static final class ServerMain {
        public static void main(String[] arguments) throws IOException {
            try (TestingCoordinators cluster = new TestingCoordinators(Path.of(arguments[0]), 1, Map.of())) {
                System.out.println(URL_PREFIX + cluster.getConfig(0).postgresPort() + "/carpool");
                // The parent stops reading here, so the logger must not fill the pipe.
                System.setOut(System.err);
                IO.readln();
                Runtime.getRuntime().halt(0);
            }
        }
    }
}
