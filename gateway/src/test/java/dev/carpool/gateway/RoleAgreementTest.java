package dev.carpool.gateway;

import static dev.carpool.gateway.TestingSessions.getSqlState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.testing.TestingPostgres;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs one script on Carpool and on PostgreSQL, and compares the SQLSTATE and the rows of each statement. */
class RoleAgreementTest {
    @Test
    void statementsHavePostgresOutcomes(@TempDir Path directory) throws Exception {
        Map<String, Connection> postgresSessions = new HashMap<>();
        Map<String, Connection> carpoolSessions = new HashMap<>();
        List<String> differences = new ArrayList<>();
        try (TestingPostgres server = TestingPostgres.start();
                Connection setup = server.connect();
                TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of());
                InputStream script = Objects.requireNonNull(RoleAgreementTest.class.getResourceAsStream("roles.sql"))) {
            TestingSessions.execute(setup, "CREATE ROLE operator SUPERUSER LOGIN");
            TestingSessions.execute(setup, "CREATE DATABASE carpool OWNER operator");
            String url = "jdbc:postgresql://127.0.0.1:%d/carpool".formatted(server.getPort());
            postgresSessions.put("operator", DriverManager.getConnection(url, "operator", ""));
            TestingSessions.execute(postgresSessions.get("operator"), """
                    GRANT CREATE ON SCHEMA public TO PUBLIC; GRANT CREATE ON DATABASE carpool TO PUBLIC;
                    CREATE TABLE items AS SELECT i AS id, 'item ' || i AS name, (i * 1.25)::numeric(8, 2) AS price
                    FROM generate_series(1, 250) i""");
            for (String line : new String(script.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(text -> text.matches("\\w+: .*"))
                    .toList()) {
                String name = line.substring(0, line.indexOf(':'));
                String sql = line.substring(name.length() + 2);
                if (!carpoolSessions.containsKey(name)) {
                    carpoolSessions.put(name, TestingSessions.connect(cluster, 0, name, name, ""));
                }
                if (!postgresSessions.containsKey(name)) {
                    postgresSessions.put(name, DriverManager.getConnection(url, name, name));
                }
                String expected = runStatement(postgresSessions.get(name), sql);
                String actual = runStatement(carpoolSessions.get(name), sql);
                // What a role may not read does not exist for it.
                boolean isHidden =
                        sql.endsWith("-- hidden") && expected.equals("42501") && actual.matches("42P01|42703");
                if (!isHidden && !expected.equals(actual)) {
                    differences.add("%s: expected %s, actual %s".formatted(line, expected, actual));
                }
            }
        }
        assertThat(carpoolSessions).hasSize(4);
        assertThat(String.join("\n", differences)).isEmpty();
    }

    private static String runStatement(Connection connection, String sql) {
        if (!sql.matches("(SELECT|SHOW|EXECUTE|FETCH) .*")) {
            return getSqlState(connection, sql);
        }
        try {
            return TestingCoordinators.queryRows(connection, sql).toString();
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }
}
