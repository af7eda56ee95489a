package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Map;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UnknownCommitOutcomeTest {
    private static final String INJECTION_POINT = "RaftServerImpl.appendEntries";
    private static final String VIEW_NAME = "view_that_no_follower_appends";

    /** The follower appends the barrier before the view's entry, and then fails. */
    @Test
    void commitThatLosesItsMajorityEndsTheConnection(@TempDir Path directory) throws Exception {
        CodeInjectionForTesting.put(INJECTION_POINT, (_, _, arguments) -> {
            if (Arrays.toString(arguments).contains(VIEW_NAME)) {
                throw new IllegalStateException("Injected append failure");
            }
            return false;
        });
        try (TestingCoordinators cluster =
                        new TestingCoordinators(directory, 2, Map.of("raft.election_timeout_ms", "600"));
                Connection connection = cluster.connect(cluster.getLeaderIndex(0), "")) {
            connection.createStatement().execute("BEGIN; CREATE VIEW " + VIEW_NAME + " AS SELECT 1");

            assertThatThrownBy(() -> connection.createStatement().execute("COMMIT"))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("08007"));
            assertThat(connection.isValid(0)).isFalse();
        } finally {
            CodeInjectionForTesting.remove(INJECTION_POINT);
        }
    }
}
