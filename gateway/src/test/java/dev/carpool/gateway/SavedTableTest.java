package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static dev.carpool.gateway.TestingCoordinators.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.Json;
import dev.carpool.core.query.SavedTable;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Saved tables on three coordinators: privacy, limits, concurrency and the durability of their files. */
class SavedTableTest {
    private static final String BOB = "user=bob&password=bob";
    private static final String MARKER = "a value that only the table files may hold";

    private static TestingCoordinators cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(
                directory, 3, Map.of("tables.quota_mib.bob", "1", "tables.file_retention_ms", "2000"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void tableAndItsViewsAreHiddenFromOtherAnalysts() throws SQLException {
        try (Connection ann = cluster.connect(0, "");
                Connection bob = cluster.connect(1, BOB);
                Connection operator = cluster.connect(2, "user=operator&password=operator")) {
            execute(
                    ann,
                    "CREATE SCHEMA hr; CREATE TABLE hr.pay AS SELECT 7 AS amount; CREATE VIEW pay_view AS TABLE hr.pay");

            for (String sql : List.of(
                    "TABLE hr.pay",
                    "TABLE pay_view",
                    "INSERT INTO hr.pay VALUES (1)",
                    "DELETE FROM hr.pay",
                    "TRUNCATE hr.pay",
                    "DROP TABLE hr.pay",
                    "ALTER TABLE hr.pay SET SCHEMA public",
                    "COMMENT ON TABLE hr.pay IS 'x'",
                    "SELECT 'hr.pay'::regclass")) {
                assertSqlState("42P01", bob, sql);
            }
            assertSqlState("42501", bob, "CREATE TABLE hr.other (n int)");
            assertSqlState("42501", bob, "CREATE TABLE IF NOT EXISTS hr.pay (n int)");
            assertSqlState("42501", bob, "DROP SCHEMA hr CASCADE");
            assertThat(queryRows(operator, "TABLE pay_view")).containsExactly("7");
        }
    }

    @Test
    void schemaNamedAfterAnotherUserIsNotInItsSearchPath() throws SQLException {
        try (Connection ann = cluster.connect(0, "");
                Connection bob = cluster.connect(0, BOB)) {
            execute(bob, "CREATE SCHEMA ann; CREATE VIEW ann.items AS SELECT 1 AS id");

            assertThat(queryRows(ann, "SELECT count(*) FROM items")).containsExactly("250");
        }
    }

    @Test
    void quotaRefusesRowsBeforeTheInputEndsAndAllowsDeletes() throws SQLException {
        try (Connection bob = cluster.connect(0, BOB)) {
            execute(bob, "CREATE TABLE large AS SELECT repeat('x', 1000) || n AS text FROM generate_series(1, 800) n");

            assertSqlState("53400", bob, "INSERT INTO large TABLE large");
            assertSqlState("53400", bob, "CREATE TEMP TABLE twin AS TABLE large");
            assertThatThrownBy(() -> copyRows(bob, "large", "x".repeat(99), 100_000))
                    .hasMessageContaining("tables.quota_mib=1");
            execute(bob, "DELETE FROM large WHERE text NOT LIKE '%00'; INSERT INTO large TABLE large");
            assertThat(queryRows(bob, "SELECT count(*) FROM large")).containsExactly("16");
        }
    }

    @Test
    void tableHoldsTenMillionRowsAndNoMore() throws SQLException, IOException {
        try (Connection ann = cluster.connect(0, "")) {
            execute(ann, "CREATE TEMP TABLE ones (n int2)");

            assertThat(copyRows(ann, "ones", "1", SavedTable.MAX_ROW_COUNT)).isEqualTo(SavedTable.MAX_ROW_COUNT);
            assertSqlState("54000", ann, "INSERT INTO ones VALUES (1)");
            assertThat(queryRows(ann, "SELECT sum(n) FROM ones")).containsExactly("10000000");
        }
    }

    @Test
    void concurrentInsertsAtEveryCoordinatorApplyOnce() throws Exception {
        try (Connection ann = cluster.connect(0, "");
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            execute(ann, "CREATE TABLE events (writer int, n int)");
            List<Future<Boolean>> writers = executor.invokeAll(
                    IntStream.range(0, 6)
                            .<Callable<Boolean>>mapToObj(writer -> () -> {
                                try (Connection connection = cluster.connect(writer % 3, "")) {
                                    for (int number = 1; number <= 15; number++) {
                                        execute(
                                                connection,
                                                "INSERT INTO events VALUES (%d, %d)".formatted(writer, number));
                                        assertThat(queryRows(
                                                        connection,
                                                        "SELECT count(*) FROM events WHERE writer = " + writer))
                                                .containsExactly(Integer.toString(number));
                                    }
                                }
                                return true;
                            })
                            .toList(),
                    2,
                    TimeUnit.MINUTES);
            for (Future<Boolean> writer : writers) {
                writer.get();
            }

            assertThat(queryRows(ann, "SELECT count(*), count(DISTINCT 100 * writer + n) FROM events"))
                    .containsExactly("90|90");
        }
    }

    @Test
    void commitFailsAfterAConflictingOne() throws SQLException {
        try (Connection first = cluster.connect(0, "");
                Connection second = cluster.connect(1, "")) {
            execute(first, "CREATE TABLE seats (id int PRIMARY KEY)");
            for (List<String> conflict : List.of(
                    List.of("INSERT INTO seats VALUES (1), (2)", "INSERT INTO seats VALUES (2), (3)", "23505"),
                    List.of("DELETE FROM seats WHERE id = 2", "DELETE FROM seats WHERE id = 2", "40001"),
                    List.of(
                            "INSERT INTO seats VALUES (4)",
                            "DROP TABLE seats; CREATE TABLE seats AS SELECT 5",
                            "40001"))) {
                execute(first, "BEGIN; " + conflict.get(0));
                execute(second, conflict.get(1));
                List<String> expected = queryRows(second, "TABLE seats ORDER BY 1");

                assertSqlState(conflict.get(2), first, "COMMIT");
                assertThat(queryRows(first, "TABLE seats ORDER BY 1")).isEqualTo(expected);
            }
        }
    }

    @Test
    void repeatableReadKeepsItsSnapshotBesideItsOwnWrites() throws SQLException {
        try (Connection reader = cluster.connect(0, "");
                Connection writer = cluster.connect(1, "")) {
            execute(writer, "CREATE TABLE targets AS SELECT 1 AS n");
            execute(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM items");
            execute(writer, "TRUNCATE targets; INSERT INTO targets VALUES (2)");

            assertThat(queryRows(reader, "TABLE targets")).containsExactly("1");
            execute(reader, "INSERT INTO targets VALUES (3)");
            assertThat(queryRows(reader, "TABLE targets ORDER BY 1")).containsExactly("1", "3");
            execute(reader, "COMMIT");
            assertThat(queryRows(reader, "TABLE targets ORDER BY 1")).containsExactly("2", "3");
        }
    }

    @Test
    void preparedStatementsFollowWritesAndAReplacedTable() throws SQLException {
        try (Connection ann = cluster.connect(0, "prepareThreshold=1");
                PreparedStatement insert = ann.prepareStatement("INSERT INTO plans VALUES (?)");
                PreparedStatement delete = ann.prepareStatement("DELETE FROM plans WHERE n < ?");
                PreparedStatement sum = ann.prepareStatement("SELECT sum(n) FROM plans")) {
            for (int number = 1; number <= 3; number++) {
                execute(ann, "DROP TABLE IF EXISTS plans; CREATE TABLE plans AS SELECT 0 AS n");
                insert.setInt(1, number);
                delete.setInt(1, number);

                assertThat(List.of(insert.executeUpdate(), insert.executeUpdate(), delete.executeUpdate()))
                        .containsOnly(1);
                assertThat(TestingCoordinators.readRows(sum.executeQuery()))
                        .containsExactly(Integer.toString(2 * number));
            }
        }
    }

    @Test
    void httpRunsStatementsAsOneTransaction() {
        String sql = "CREATE TABLE uploads (n int); COPY uploads FROM STDIN CSV";

        assertThat(postStatements(Map.of("sql", sql, "data", "1\nx")).getErrorCode())
                .isEqualTo("22P02");
        assertThat(postStatements(Map.of("sql", sql)).getErrorCode()).isEqualTo("22023");
        assertThat(postStatements(Map.of("sql", sql, "data", "1\n2"))
                        .body()
                        .get("command")
                        .asText())
                .isEqualTo("COPY 2");
        assertThat(cluster.awaitQuery(1, cluster.submitQuery(1, Map.of("sql", "SELECT sum(n) FROM uploads")))
                        .body()
                        .at("/rows/0/0")
                        .asText())
                .isEqualTo("3");
    }

    @Test
    void onlyAListOfValuesMayExceedTheLengthOfAQuery() throws SQLException {
        String values = String.join(",", Collections.nCopies(10_000, "('" + "x".repeat(200) + "')"));
        try (Connection ann = cluster.connect(0, "preferQueryMode=simple")) {
            execute(ann, "CREATE TABLE seed (text text)");

            assertThat(ann.createStatement().executeUpdate("/* dbt */ INSERT INTO seed VALUES " + values))
                    .isEqualTo(10_000);
            assertSqlState("54000", ann, "INSERT INTO seed SELECT * FROM (VALUES " + values + ") v");
        }
    }

    @Test
    void preparedInsertTakesAsManyParametersAsPostgres() throws SQLException {
        int rowCount = 32_767;
        try (Connection ann = cluster.connect(0, "stringtype=unspecified");
                PreparedStatement insert = ann.prepareStatement(
                        "INSERT INTO frame VALUES " + String.join(", ", Collections.nCopies(rowCount, "(?, ?)")))) {
            execute(ann, "CREATE TABLE frame (amount numeric(12,2), seen_at timestamp(3) with time zone)");
            for (int row = 0; row < rowCount; row++) {
                insert.setString(2 * row + 1, "1.5");
                insert.setString(2 * row + 2, row == 0 ? "2026-01-01 00:00+00" : null);
            }

            assertThat(insert.getParameterMetaData().getParameterTypeName(2 * rowCount))
                    .isEqualTo("timestamptz");
            assertThat(insert.executeUpdate()).isEqualTo(rowCount);
            assertThat(queryRows(ann, "SELECT sum(amount), count(seen_at) FROM frame"))
                    .containsExactly("49150.50|1");
        }
    }

    @Test
    void rowsStayOutOfTheQueryLogAndUnusedFilesAreDeleted() throws SQLException, IOException {
        Set<String> earlierNames = listFileNames(0);
        try (Connection ann = cluster.connect(0, "")) {
            execute(ann, "CREATE TABLE secrets (text text); CREATE TEMP TABLE notes AS SELECT 1");
            copyRows(ann, "secrets", MARKER, 1);
            assertThat(queryRows(ann, "TABLE secrets")).containsExactly(MARKER);
            assertThat(findOtherFilesWithMarker(cluster.getConfig(0).dataDirectory()))
                    .isEmpty();

            execute(ann, "DROP TABLE secrets");
        }
        waitUntil("the files are deleted", () -> earlierNames.containsAll(listFileNames(0)));
    }

    @Test
    void emptyCoordinatorFetchesTheRowsOfPastVersions() throws SQLException, IOException {
        Set<String> earlierNames = listFileNames(0);
        try (Connection ann = cluster.connect(0, "")) {
            execute(ann, "CREATE TABLE emptied AS SELECT 7 AS id");
            assertThat(queryRows(ann, "TABLE emptied")).containsExactly("7");
            execute(ann, "TRUNCATE emptied");
        }
        List<String> names = listFileNames(0).stream()
                .filter(name -> !earlierNames.contains(name) && !name.endsWith(".new"))
                .toList();
        cluster.stopNode(1);
        FileUtils.deleteFully(cluster.getConfig(1).dataDirectory());
        cluster.startNode(1);
        cluster.awaitHealthy(1);

        waitUntil("the replaced file is fetched", () -> names.stream().anyMatch(listFileNames(1)::contains));
    }

    @Test
    void acknowledgedRowsOutliveTheLeaderAndAnEmptyOrDamagedDisk() throws SQLException, IOException {
        int leader = cluster.getLeaderIndex(0);
        int lagging = (leader + 1) % 3;
        int other = (leader + 2) % 3;
        cluster.stopNode(lagging);
        Set<String> earlierNames = listFileNames(other);
        try (Connection ann = cluster.connect(leader, "")) {
            execute(ann, "CREATE TABLE kept AS SELECT id FROM items");
        }
        cluster.stopNode(leader);
        String name = listFileNames(other).stream()
                .filter(next -> !earlierNames.contains(next))
                .findFirst()
                .orElseThrow();
        FileUtils.deleteFully(cluster.getConfig(leader).dataDirectory());
        cluster.startNode(lagging);
        cluster.awaitHealthy(lagging);
        assertThat(listFileNames(lagging)).contains(name);
        cluster.startNode(leader);
        cluster.awaitHealthy(leader);
        assertThat(listFileNames(leader)).contains(name);
        Path file = getFileDirectory(other).resolve(name);
        long size = Files.size(file);
        Files.writeString(file, "damaged");
        waitUntil("the damaged file is replaced", () -> file.toFile().length() == size);

        try (Connection ann = cluster.connect(leader, "")) {
            assertThat(queryRows(ann, "SELECT count(*), sum(id) FROM kept")).containsExactly("250|31375");
        }
    }

    /** A rolling backup copies this node last, so the other copies may predate the commit. */
    @Test
    void stoppedCoordinatorHasEveryFileThatItsLogNames() throws SQLException, IOException {
        int leader = cluster.getLeaderIndex(0);
        int lagging = (leader + 1) % 3;
        Path movedDirectory = getFileDirectory(lagging).resolveSibling("moved");
        Set<String> earlierNames = listFileNames(leader);
        Files.move(getFileDirectory(lagging), movedDirectory);
        try (Connection ann = cluster.connect(leader, "")) {
            execute(ann, "CREATE TABLE loaded AS SELECT id FROM items");
        }
        String name = listFileNames(leader).stream()
                .filter(next -> !earlierNames.contains(next) && !next.endsWith(".new"))
                .findFirst()
                .orElseThrow();
        try (Connection ann = cluster.connect(lagging, "")) {
            assertThat(queryRows(ann, "SELECT count(*) FROM loaded")).containsExactly("250");
        }
        Files.move(movedDirectory, getFileDirectory(lagging));

        cluster.stopNode(lagging);
        Set<String> storedNames = listFileNames(lagging);
        cluster.startNode(lagging);
        cluster.awaitHealthy(lagging);

        assertThat(storedNames).contains(name);
    }

    @Test
    void writeFailsUnlessAMajorityStoresItsFile() throws SQLException, IOException {
        try (Connection ann = cluster.connect(0, "")) {
            execute(ann, "CREATE TABLE refused (n int)");
            for (int index : List.of(1, 2)) {
                Files.move(getFileDirectory(index), getFileDirectory(index).resolveSibling("moved"));
            }
            try {
                assertSqlState("57P03", ann, "INSERT INTO refused VALUES (1)");
            } finally {
                for (int index : List.of(1, 2)) {
                    Files.move(getFileDirectory(index).resolveSibling("moved"), getFileDirectory(index));
                }
            }

            assertThat(queryRows(ann, "TABLE refused")).isEmpty();
        }
    }

    private static long copyRows(Connection connection, String tableName, String line, int lineCount)
            throws SQLException, IOException {
        return connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY " + tableName + " FROM STDIN", new StringReader((line + "\n").repeat(lineCount)));
    }

    private static TestingCoordinators.Response postStatements(Map<String, String> body) {
        return cluster.send(0, "ann", "POST", "/v1/statements", Json.toText(body));
    }

    private static Path getFileDirectory(int index) {
        return cluster.getConfig(index).dataDirectory().resolve("tables");
    }

    private static Set<String> listFileNames(int index) {
        return Set.of(getFileDirectory(index).toFile().list());
    }

    private static List<Path> findOtherFilesWithMarker(Path directory) throws IOException {
        List<Path> found = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.filter(Files::isRegularFile)
                    .filter(next -> !next.getParent().endsWith("tables"))
                    .toList()) {
                if (Files.readString(path, StandardCharsets.ISO_8859_1).contains(MARKER)) {
                    found.add(path);
                }
            }
        }
        return found;
    }

    private static void execute(Connection connection, String sql) throws SQLException {
        connection.createStatement().execute(sql);
    }

    private static void assertSqlState(String sqlState, Connection connection, String sql) {
        assertThatThrownBy(() -> execute(connection, sql), sql)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(sqlState));
    }
}
