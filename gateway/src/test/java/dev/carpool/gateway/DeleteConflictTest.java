package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static dev.carpool.gateway.TestingSessions.execute;
import static dev.carpool.gateway.TestingSessions.getSqlState;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DeleteConflictTest {
    private static TestingCoordinators cluster;

    private Connection first;
    private Connection second;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingCoordinators(directory, 1, Map.of());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createTable() throws SQLException {
        first = cluster.connect(0, "");
        second = cluster.connect(0, "");
        execute(first, "DROP TABLE IF EXISTS budget");
        execute(first, "CREATE TABLE budget (id int PRIMARY KEY); INSERT INTO budget VALUES (1), (2), (3)");
    }

    @AfterEach
    void closeConnections() throws SQLException {
        first.close();
        second.close();
    }

    @Test
    void deletesOfDifferentRowsBothCommit() throws SQLException {
        execute(first, "BEGIN; DELETE FROM budget WHERE id = 1");
        execute(second, "DELETE FROM budget WHERE id = 2");

        assertThat(getSqlState(first, "COMMIT")).isEqualTo("00000");
        assertThat(queryRows(second, "SELECT id FROM budget")).containsExactly("3");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "DELETE FROM budget WHERE id = 1 | COMMIT | 40001 | 2,3",
                "DELETE FROM budget WHERE id = 1; INSERT INTO budget VALUES (1) | COMMIT | 40001 | 1,2,3",
                "TRUNCATE budget; INSERT INTO budget VALUES (1) | COMMIT | 40001 | 1",
                "DELETE FROM budget WHERE id = 2; INSERT INTO budget VALUES (2), (5) | COMMIT | 00000 | 2,3,4,5",
                "DELETE FROM budget WHERE id = 2; INSERT INTO budget VALUES (4) | COMMIT | 23505 | 1,3,4",
                "DELETE FROM budget WHERE id = 2; INSERT INTO budget VALUES (4) | DELETE FROM budget WHERE id = 3 | 40001 | 1,3,4",
                "DELETE FROM budget WHERE id = 2 | INSERT INTO budget VALUES (2); DELETE FROM budget WHERE id = 3; COMMIT | 00000 | 2,4"
            })
    void onlyTheSameRowOrKeyConflicts(String concurrentSql, String laterSql, String sqlState, String ids)
            throws SQLException {
        execute(first, "BEGIN; DELETE FROM budget WHERE id = 1; INSERT INTO budget VALUES (4)");
        execute(second, concurrentSql);

        assertThat(getSqlState(first, laterSql)).isEqualTo(sqlState);
        assertThat(String.join(",", queryRows(second, "SELECT id FROM budget ORDER BY id")))
                .isEqualTo(ids);
    }

    @Test
    void deleteFromAConcurrentFileDoesNotHideItsDuplicateKey() throws SQLException {
        execute(first, "BEGIN; INSERT INTO budget VALUES (4)");
        execute(second, "INSERT INTO budget VALUES (4), (5)");

        assertThat(getSqlState(first, "DELETE FROM budget WHERE id = 5; COMMIT"))
                .isEqualTo("40001");
        assertThat(queryRows(second, "SELECT id FROM budget WHERE id > 3 ORDER BY id"))
                .containsExactly("4", "5");
    }

    @ParameterizedTest
    @CsvSource({"10, 00000, 80", "4, 23505, 42"})
    void deletionFollowsItsRowsThroughMerges(int firstId, String sqlState, String rowCount) throws SQLException {
        execute(first, "BEGIN; DELETE FROM budget WHERE id = 1");
        for (int index = 0; index < 39; index++) {
            execute(first, "INSERT INTO budget VALUES (%d)".formatted(index == 0 ? 4 : 100 + index));
        }
        for (int index = 0; index < 39; index++) {
            execute(second, "INSERT INTO budget VALUES (%d)".formatted(firstId + index));
        }

        assertThat(getSqlState(first, "COMMIT")).isEqualTo(sqlState);
        assertThat(queryRows(second, "SELECT count(*) FROM budget")).containsExactly(rowCount);
    }
}
