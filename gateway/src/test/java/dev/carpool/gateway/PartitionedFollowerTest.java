package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.protocol.HubWitness;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

final class PartitionedFollowerTest {
    private static final String INJECTION_POINT = "RaftServerImpl.appendEntries";

    /** A refusal with 57P03 would be correct too. It does not pass, since a slow reply of the hubs also causes one. */
    @Test
    @ExpectedToFail(
            value = "catalog_queries_need_majority",
            withExceptions = {AssertionError.class, SQLException.class})
    void catalogListsAViewThatNoHubHasSeen(@TempDir Path directory) throws Exception {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            int follower = (cluster.getLeaderIndex(0) + 1) % 3;
            int peer = (follower + 1) % 3;
            try (Connection reader = cluster.connect(follower, "");
                    Connection writer = cluster.connect(peer, "")) {
                cluster.indexWithoutHubs = follower;
                HubWitness.Marks marks = cluster.getHubMarks();
                // The read barrier makes the follower apply every entry up to the marks.
                listViews(reader);
                failAppends("coordinator-" + follower);
                // Once another leader has committed an entry, the follower cannot win an election.
                cluster.submitQuery(peer, Map.of("sql", "SELECT 1"));
                TestingCoordinators.waitUntil(
                        "another node leads", () -> !List.of(-1, follower).contains(cluster.getLeaderIndex(peer)));
                writer.createStatement().execute("CREATE VIEW report AS SELECT 1");

                // The follower now reaches only the hubs, and they have no mark from after the partition.
                cluster.stopNode(peer);
                cluster.stopNode((follower + 2) % 3);
                cluster.replaceHubs(marks);
                cluster.indexWithoutHubs = -1;

                assertThat(listViews(reader)).contains("report");
            }
        } finally {
            CodeInjectionForTesting.remove(INJECTION_POINT);
        }
    }

    private static List<String> listViews(Connection connection) throws SQLException {
        return queryRows(connection, "SELECT table_name FROM information_schema.views WHERE table_schema = 'public'");
    }

    private static void failAppends(String nodeName) {
        CodeInjectionForTesting.put(INJECTION_POINT, (localId, _, _) -> {
            if (localId.toString().equals(nodeName)) {
                throw new IllegalStateException("Injected append failure");
            }
            return false;
        });
    }
}
