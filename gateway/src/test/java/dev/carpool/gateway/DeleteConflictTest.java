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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

final class DeleteConflictTest {
    @Test
    @ExpectedToFail(value = "delete_conflicts_by_file", withExceptions = AssertionFailedError.class)
    void deletesOfDifferentRowsBothCommit(@TempDir Path directory) throws IOException, SQLException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of());
                Connection first = cluster.connect(0, "");
                Connection second = cluster.connect(0, "")) {
            execute(first, "CREATE TABLE budget (id int PRIMARY KEY); INSERT INTO budget VALUES (1), (2), (3)");
            execute(first, "BEGIN; DELETE FROM budget WHERE id = 1");
            execute(second, "DELETE FROM budget WHERE id = 2");

            assertThat(getSqlState(first, "COMMIT")).isEqualTo("00000");
            assertThat(queryRows(second, "SELECT id FROM budget")).containsExactly("3");
        }
    }
}
