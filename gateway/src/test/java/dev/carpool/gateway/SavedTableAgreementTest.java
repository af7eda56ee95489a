package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.testing.TestingPostgres;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the statements on saved tables with a real PostgreSQL. */
class SavedTableAgreementTest {
    private static final String OPTIONS = "preferQueryMode=simple&options=-c%20TimeZone=UTC";

    private static TestingCoordinators cluster;
    private static TestingPostgres server;

    @BeforeAll
    static void startDatabases(@TempDir Path directory) throws IOException, SQLException {
        cluster = new TestingCoordinators(directory, 1, Map.of());
        server = TestingPostgres.start();
        try (Connection connection = server.connect()) {
            connection.createStatement().execute("CREATE DATABASE carpool");
        }
        try (Connection connection = server.connect("carpool")) {
            connection
                    .createStatement()
                    .execute("CREATE TABLE items AS SELECT i AS id, 'item ' || i AS name,"
                            + " (i * 1.25)::numeric(8, 2) AS price FROM generate_series(1, "
                            + TestingScheduler.ITEM_COUNT + ") i");
        }
    }

    @AfterAll
    static void stopDatabases() {
        cluster.close();
        server.close();
    }

    @Test
    void scriptGivesTheResultsOfPostgres() throws IOException, SQLException {
        try (InputStream script = getClass().getResourceAsStream("saved_tables.sql")) {
            assertAgreement(new String(script.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("--"))
                    .toList());
        }
    }

    /** The many small writes also make the transactions and the commits merge files. */
    @ParameterizedTest
    @ValueSource(strings = {"TABLE", "TEMP TABLE"})
    void randomTransactionsGiveTheResultsOfPostgres(String kind) throws SQLException {
        Random random = new Random(kind.length());
        List<String> statements =
                new ArrayList<>(List.of("CREATE " + kind + " t (id int PRIMARY KEY, note text, amount numeric(8,2))"));
        for (int index = 0; index < 600; index++) {
            int id = random.nextInt(3000);
            statements.add(
                    switch (random.nextInt(24)) {
                        case 0, 1 -> "BEGIN";
                        case 2, 3 -> "COMMIT";
                        case 4 -> "ROLLBACK";
                        case 5 -> "SAVEPOINT s";
                        case 6 -> "ROLLBACK TO s";
                        case 7 -> "DELETE FROM t WHERE id %% 13 = %d".formatted(id % 13);
                        case 8 ->
                            id % 8 == 0
                                    ? "TRUNCATE t"
                                    : "DELETE FROM t WHERE id IN (SELECT id + %d FROM items)".formatted(id);
                        case 9 -> "INSERT INTO t SELECT id + %d, name, price FROM items WHERE id < 9".formatted(id);
                        case 10, 11, 12 -> "SELECT count(*), sum(id), count(note), sum(amount * id) FROM t";
                        default ->
                            "INSERT INTO t VALUES (%d, %s, %d.5)"
                                    .formatted(id, id % 3 == 0 ? "NULL" : "'n" + index + "'", index);
                    });
        }
        statements.addAll(List.of("COMMIT", "TABLE t ORDER BY id", "DROP TABLE t"));

        assertAgreement(statements);
    }

    private static void assertAgreement(List<String> statements) throws SQLException {
        List<String> differences = new ArrayList<>();
        try (Connection carpool = cluster.connect(0, OPTIONS);
                Connection postgres = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:%d/carpool?%s".formatted(server.getPort(), OPTIONS),
                        TestingPostgres.USER,
                        "")) {
            for (String sql : statements) {
                String expected = runStatement(postgres, sql);
                String actual = runStatement(carpool, sql);
                if (!actual.equals(expected)) {
                    differences.add("%s%n  expected: %s%n  actual: %s%n".formatted(sql, expected, actual));
                }
            }
        }
        assertThat(differences).isEmpty();
    }

    private static String runStatement(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            statement.setQueryTimeout(60);
            return statement.execute(sql)
                    ? TestingCoordinators.readRows(statement.getResultSet()).toString()
                    : "row count " + statement.getUpdateCount();
        } catch (SQLException e) {
            return "SQLSTATE " + e.getSQLState();
        }
    }
}
