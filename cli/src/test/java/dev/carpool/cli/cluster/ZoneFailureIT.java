package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.cli.cluster.ClusterSpec.Machine;
import dev.carpool.core.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives a running cluster zones while a store is offline, and then kills the zone with the leader and half of the hubs. */
class ZoneFailureIT {
    private static final int SITE_COUNT = 4;
    private static final int ROW_COUNT = 20_000;
    private static final int BURST_SIZE = 40;
    private static final Set<String> EAST_HUBS = Set.of("hub-1", "hub-2");

    @TempDir
    Path directory;

    private final List<Integer> amounts = new ArrayList<>();
    private final Map<String, Long> expectedSumsById = new LinkedHashMap<>();
    private TestingCluster chain;
    private ClusterFile.Node client;

    @Test
    @Timeout(300)
    void lossOfTheLeadersZoneFailsNoQueryAndRepeatsNoTransfer() throws Exception {
        try (TestingCluster started = new TestingCluster(directory)) {
            chain = started;
            startCluster();
            ClusterFile nodes = chain.cluster.readClusterFile();
            client = nodes.getNode("coordinator-1");
            String leader = waitForStatus(_ -> true).path("leader").asText();
            List<ClusterFile.Node> followers = nodes.getNodes(Role.COORDINATOR).stream()
                    .filter(node -> !node.name().equals(leader))
                    .toList();
            client = followers.getFirst();
            submitBurst();
            checkAnswers();
            long coldByteCount = sumTransferBytes();
            assertThat(waitForStatus(_ -> true).at("/zones/0/survives_loss").asBoolean(true))
                    .isFalse();

            // Both replicas of this store are in the zone that will be lost.
            assertThat(chain.getMembership().membership().topology().shards())
                    .anyMatch(shard -> shard.sites().contains(1) && EAST_HUBS.containsAll(shard.replicas()));
            chain.cluster.stopNode(nodes.getNode("site-1"));
            applyZones(name -> name.equals(leader) || EAST_HUBS.contains(name)
                    ? "east"
                    : name.equals(followers.getLast().name()) ? "north" : "west");
            waitForStatus(status -> status.path("zones").size() == 3 && survivesEachLoss(status));

            submitBurst();
            List<ClusterFile.Node> lostNodes = nodes.nodes().stream()
                    .filter(node -> node.name().equals(leader) || EAST_HUBS.contains(node.name()))
                    .toList();
            lostNodes.forEach(
                    node -> chain.cluster.findProcess(node).orElseThrow().destroyForcibly());
            submitBurst();
            checkAnswers();

            waitForStatus(status -> status.path("shards")
                    .valueStream()
                    .allMatch(shard -> shard.path("filled_replicas").size() == 2));
            // Afterwards, only temporary replicas hold the data of two shards.
            chain.killNodeAndDeleteData("hub-3");
            submitBurst();
            checkAnswers();

            chain.cluster.startNodes(nodes.nodes().stream()
                    .filter(node -> !node.name().equals("site-1"))
                    .toList());
            waitForStatus(status -> survivesEachLoss(status)
                    && status.path("shards")
                            .valueStream()
                            .allMatch(shard -> shard.path("replicas").size() == 2));
            submitBurst();
            checkAnswers();
            assertThat(sumTransferBytes() - coldByteCount).isLessThan(coldByteCount / 10);
        }
    }

    private void startCluster() throws IOException, InterruptedException {
        Random random = new Random(1);
        for (int siteId = 1; siteId <= SITE_COUNT; siteId++) {
            StringBuilder rows = new StringBuilder("site_id,sale_id,amount\n");
            for (int saleId = 0; saleId < ROW_COUNT; saleId++) {
                amounts.add(random.nextInt(1_000_000));
                rows.append("%d,%d,%d\n".formatted(siteId, saleId, amounts.getLast()));
            }
            Files.writeString(chain.writeSite(siteId, siteId).resolve("sales.csv"), rows);
        }
        chain.start(3, 4, Map.of("retention.materialization", "always", "retention.repair_delay_s", "2"));
    }

    private void applyZones(Function<String, String> getZone) throws IOException, InterruptedException {
        ClusterSpec spec = chain.clusterDirectory.readSpec();
        Function<List<Machine>, List<Machine>> addZones = machines -> machines.stream()
                .map(machine -> new Machine(
                        machine.name(),
                        machine.host(),
                        machine.port(),
                        machine.region(),
                        getZone.apply(machine.name())))
                .toList();
        new ClusterUpdate(chain.clusterDirectory)
                .applyTopology(
                        spec.withNodes(addZones.apply(spec.coordinators()), addZones.apply(spec.hubs()), spec.sites()));
    }

    /** Submits queries that no earlier one equals, and retries during an election. */
    private void submitBurst() throws Exception {
        for (int index = 0; index < BURST_SIZE; index++) {
            int minAmount = 1000 * expectedSumsById.size();
            String sql = "SELECT sum(amount) FROM sales WHERE amount >= " + minAmount;
            JsonNode submission = sendUntil("/v1/queries", Map.of("sql", sql, "idempotency_key", sql), _ -> true);
            expectedSumsById.put(
                    submission.path("query_id").asText(),
                    amounts.stream()
                            .filter(amount -> amount >= minAmount)
                            .mapToLong(Integer::longValue)
                            .sum());
        }
    }

    /** Reads the result of every query so far. Each must be complete within one poll of 10 s. */
    private void checkAnswers() throws InterruptedException {
        for (Map.Entry<String, Long> query : expectedSumsById.entrySet()) {
            JsonNode answer = sendUntil("/v1/queries/" + query.getKey() + "?wait_ms=10000", null, _ -> true);
            assertThat(answer.path("state").asText()).as(answer.toString()).isEqualTo("succeeded");
            assertThat(answer.at("/rows/0/0").asLong()).as(answer.toString()).isEqualTo(query.getValue());
        }
    }

    /** Returns the bytes of the stores that stay online. */
    private long sumTransferBytes() throws IOException, InterruptedException {
        long byteCount = 0;
        for (int siteId : IntStream.rangeClosed(2, SITE_COUNT).toArray()) {
            byteCount += chain.send(chain.cluster.readClusterFile().getNode("site-" + siteId), "/v1/bytes", null)
                    .path("transfer_bytes_sent")
                    .asLong();
        }
        return byteCount;
    }

    private static boolean survivesEachLoss(JsonNode status) {
        return status.path("zones")
                .valueStream()
                .allMatch(zone -> zone.path("survives_loss").asBoolean());
    }

    private JsonNode waitForStatus(Predicate<JsonNode> condition) throws InterruptedException {
        return sendUntil("/v1/status", null, status -> status.has("shards") && condition.test(status));
    }

    /** Repeats a request while the cluster answers 503, or until its reply satisfies a condition. */
    private JsonNode sendUntil(String path, Object body, Predicate<JsonNode> condition) throws InterruptedException {
        while (true) {
            try {
                JsonNode reply = chain.send(client, path, body);
                if (condition.test(reply)) {
                    return reply;
                }
            } catch (IOException e) {
                assertThat(e).hasMessageContaining("status=503");
            }
            Thread.sleep(100);
        }
    }
}
