package dev.carpool.gateway;

import static dev.carpool.gateway.TestingCoordinators.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.protocol.CommitIndexStore;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PartitionedFollowerTest {
    private static final String INJECTION_POINT = "RaftServerImpl.appendEntries";

    @Test
    void catalogQueryFailsWithoutAMajority(@TempDir Path directory) throws Exception {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            int follower = (cluster.getLeaderIndex(0) + 1) % 3;
            int peer = (follower + 1) % 3;
            try (Connection reader = cluster.connect(follower, "");
                    Connection writer = cluster.connect(peer, "")) {
                cluster.indexWithoutHubs = follower;
                CommitIndexStore.Marks marks = cluster.getHubMarks();
                // The read barrier makes the follower apply every entry up to the marks.
                listViews(reader);
                partitionFollower(cluster, follower, peer);
                writer.createStatement().execute("CREATE VIEW report AS SELECT 1");

                // The follower now reaches only the hubs, and they have no mark from after the partition.
                cluster.stopNode(peer);
                cluster.stopNode((follower + 2) % 3);
                cluster.replaceHubs(marks);
                cluster.indexWithoutHubs = -1;

                assertThatThrownBy(() -> listViews(reader))
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                e -> assertThat(e.getSQLState()).isEqualTo("57P03"));

                CodeInjectionForTesting.remove(INJECTION_POINT);
                cluster.startNode(peer);
                assertThat(listViews(reader)).contains("report");
            }
        } finally {
            CodeInjectionForTesting.remove(INJECTION_POINT);
        }
    }

    @Test
    void leaderDescribesNothingOnceItsFollowersAreGone(@TempDir Path directory) throws Exception {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            int leader = cluster.getLeaderIndex(0);
            try (Connection reader = cluster.connect(leader, "")) {
                listViews(reader);
                cluster.stopNode((leader + 1) % 3);
                cluster.stopNode((leader + 2) % 3);

                assertThatThrownBy(() -> listViews(reader))
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                e -> assertThat(e.getSQLState()).isEqualTo("57P03"));
            }
        }
    }

    @Test
    void signOutIsRetriableAtAFollowerThatLacksTheSession(@TempDir Path directory) throws Exception {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            int follower = (cluster.getLeaderIndex(0) + 1) % 3;
            int peer = (follower + 1) % 3;
            partitionFollower(cluster, follower, peer);
            String session = ConsoleSessionsTest.signIn(cluster, peer, "ann");

            assertThat(cluster.send(follower, session, "DELETE", "/v1/sessions", "")
                            .status())
                    .isEqualTo(503);
            assertThat(ConsoleSessionsTest.getStatus(cluster, follower, session))
                    .isEqualTo(503);

            CodeInjectionForTesting.remove(INJECTION_POINT);
            ConsoleSessionsTest.awaitStatus(cluster, session, 200);
            assertThat(cluster.send(follower, session, "DELETE", "/v1/sessions", "")
                            .status())
                    .isEqualTo(200);
            ConsoleSessionsTest.awaitStatus(cluster, session, 401);
        } finally {
            CodeInjectionForTesting.remove(INJECTION_POINT);
        }
    }

    private static void partitionFollower(TestingCoordinators cluster, int follower, int peer) {
        failAppends("coordinator-" + follower);
        // Once another leader has committed an entry, the follower cannot win an election.
        cluster.submitQuery(peer, Map.of("sql", "SELECT 1"));
        TestingCoordinators.waitUntil(
                "another node leads", () -> !List.of(-1, follower).contains(cluster.getLeaderIndex(peer)));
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
