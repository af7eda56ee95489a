package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.coordinator.membership.MembershipStatus;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** The life of a cluster of real processes, in which a site, a hub and the leader are replaced while clients query it. */
class MembershipIT {
    private static final int CLIENT_COUNT = 3;

    private final AtomicBoolean isStopped = new AtomicBoolean();
    private final Collection<JsonNode> answers = new ConcurrentLinkedQueue<>();

    @Test
    void everyAnswerCoversTheSitesOfItsVersion(@TempDir Path directory) throws Throwable {
        try (TestingCluster testing = new TestingCluster(directory);
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            testing.start(1, 2, 1, 2);
            List<Future<Boolean>> clients = Stream.generate(() -> executor.submit(() -> runQueries(testing)))
                    .limit(CLIENT_COUNT)
                    .toList();
            try {
                replaceSite(testing);
                assertKeepsResult(testing, "coordinator-1", () -> {
                    assertThat(testing.membership.addMachine(Role.HUB)).isEqualTo("hub-3");
                    assertThatThrownBy(() -> keepOnlyLastHub(testing)).hasMessageContaining("results have no copy");
                    testing.membership.removeNode("hub-1");
                    testing.membership.removeNode("hub-2");
                });
                assertThat(testing.membership.addMachine(Role.HUB)).isEqualTo("hub-4");
                assertThat(testing.membership.addMachine(Role.COORDINATOR)).isEqualTo("coordinator-2");
                testing.membership.removeNode("coordinator-1");
                assertThat(testing.querySum()).isEqualTo(5);
            } finally {
                isStopped.set(true);
            }
            for (Future<Boolean> client : clients) {
                client.get();
            }
            assertKeepsResult(testing, "coordinator-2", () -> {
                for (String hub : List.of("hub-3", "hub-4")) {
                    testing.killNodeAndDeleteData(hub);
                    testing.cluster.startNode(hub);
                }
            });
            assertThat(testing.querySum()).isEqualTo(5);

            testing.cluster.stop();
            testing.cluster.start();
            assertThat(testing.querySum()).isEqualTo(5);
            MembershipStatus status = testing.getMembership();
            assertThat(status.voters()).containsExactly("coordinator-2");
            assertThat(status.membership().siteSets())
                    .extracting(Membership.SiteSet::sites)
                    .containsExactly(IntRanges.of(0, 1, 2), IntRanges.of(0, 1, 2, 4), IntRanges.of(0, 1, 4));
            assertThat(answers).isNotEmpty().allSatisfy(answer -> checkAnswer(answer, status.membership()));
        }
    }

    @Test
    @Timeout(300)
    void removedLeaderThatKeepsRunningVotesAgainOnceItIsAdded(@TempDir Path directory) throws Exception {
        try (TestingCluster testing = new TestingCluster(directory)) {
            testing.start(1, 1, 1);
            testing.membership.addMachine(Role.COORDINATOR);
            try (ClusterClient client = new ClusterClient(testing.cluster.readClusterFile())) {
                String leader = testing.send(
                                testing.cluster.readClusterFile().getNode("coordinator-1"), "/v1/status", null)
                        .path("leader")
                        .asText("coordinator-1");
                Topology both = client.getMembership().membership().topology();
                Topology without = both.withCoordinators(both.coordinators().stream()
                        .filter(node -> !node.name().equals(leader))
                        .toList());

                for (Topology topology : List.of(without, both)) {
                    client.changeTopology(client.getMembership().membership(), topology);
                    while (!ClusterUpdate.findPending(client.getMembership()).isEmpty()) {
                        Thread.sleep(100);
                    }
                }

                assertThat(client.getMembership().voters()).hasSize(2);
            }
        }
    }

    /** The result has a random value, so only a copy can give it again after {@code change}. */
    private static void assertKeepsResult(TestingCluster testing, String coordinatorName, Executable change)
            throws Throwable {
        ClusterFile.Node coordinator = testing.cluster.readClusterFile().getNode(coordinatorName);
        String resultPath = "/v1/queries/"
                + testing.send(coordinator, "/v1/queries", Map.of("sql", "SELECT random(), sum(amount) FROM sales"))
                        .path("query_id")
                        .asText()
                + "?wait_ms=60000";
        JsonNode randomRows = testing.send(coordinator, resultPath, null).get("rows");
        assertThat(randomRows).hasSize(1);

        change.execute();

        assertThat(testing.send(coordinator, resultPath, null).get("rows")).isEqualTo(randomRows);
    }

    private static void keepOnlyLastHub(TestingCluster testing) throws Exception {
        try (ClusterClient client = new ClusterClient(testing.cluster.readClusterFile())) {
            Membership membership = client.getMembership().membership();
            Topology current = membership.topology();
            client.changeTopology(
                    membership,
                    new Topology(
                            current.coordinators(),
                            List.of(current.hubs().getLast()),
                            current.sites(),
                            current.backboneMbit()));
        }
    }

    private static void replaceSite(TestingCluster testing) throws Exception {
        try (Connection pinned = testing.connect()) {
            pinned.setAutoCommit(false);
            pinned.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            assertThat(TestingCluster.queryLong(pinned, "SELECT sum(amount) FROM sales"))
                    .isEqualTo(3);

            Path invalidDirectory = testing.writeSite(4, 9);
            assertThatThrownBy(() -> testing.membership.addSite(4, invalidDirectory, null))
                    .hasMessageContaining("the row belongs to site 9");
            testing.membership.addSite(4, testing.writeSite(4, 4), null);
            assertThat(testing.querySum()).isEqualTo(7);
            assertThat(TestingCluster.queryLong(pinned, "SELECT sum(amount) FROM sales"))
                    .isEqualTo(3);

            testing.membership.removeNode("site-2");
            assertThat(testing.querySum()).isEqualTo(5);
            assertThat(TestingCluster.queryLong(pinned, "SELECT sum(amount) FROM sales WHERE site_id <> 2"))
                    .isEqualTo(1);
            assertThatThrownBy(() -> TestingCluster.queryLong(pinned, "SELECT sum(amount) FROM sales"))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).isEqualTo("72000"));
        }
    }

    /** Repeats each query with its idempotency key until a coordinator returns its outcome. */
    private boolean runQueries(TestingCluster testing) throws Exception {
        for (int index = 0; !isStopped.get(); index++) {
            Map<String, String> request = Map.of(
                    "sql",
                    "SELECT sum(amount) FROM sales WHERE site_id <> " + (100 + index % 5),
                    "idempotency_key",
                    UUID.randomUUID().toString());
            JsonNode answer = null;
            for (int attempt = 0; answer == null; attempt++) {
                ClusterFile.Node node = testing.cluster
                        .readClusterFile()
                        .getNodes(Role.COORDINATOR)
                        .getFirst();
                try {
                    String queryId = testing.send(node, "/v1/queries", request)
                            .path("query_id")
                            .asText();
                    answer = testing.send(node, "/v1/queries/" + queryId + "?wait_ms=60000", null);
                } catch (IOException e) {
                    assertThat(attempt).as("attempts until %s", e).isLessThan(600);
                }
                Thread.sleep(100);
            }
            answers.add(answer);
        }
        return true;
    }

    private static void checkAnswer(JsonNode answer, Membership membership) {
        assertThat(answer.path("state").asText()).as(answer.toString()).isEqualTo("succeeded");
        IntRanges sites =
                membership.findSites(answer.path("snapshot_version").asLong()).orElseThrow();
        assertThat(answer.at("/rows/0/0").asInt())
                .as(answer.toString())
                .isEqualTo(sites.stream().sum());
    }
}
