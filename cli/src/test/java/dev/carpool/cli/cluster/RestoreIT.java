package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.cli.cluster.ClusterSpec.Account;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;

/** Backups and restores of a cluster of real processes, as docs/recovery.md describes them. */
class RestoreIT extends RestoreTestBase {
    @Test
    void restoredCoordinatorKeepsTheAddedSiteAndTheRemovalOfAUser() throws Exception {
        ClusterUsers users = new ClusterUsers(testing.clusterDirectory);
        users.setUser(new Account("ana", "analyst", 0, Map.of(), null, null));
        backUpNode(COORDINATOR);
        testing.membership.addSite(2, testing.writeSite(2, 2), null);
        users.removeUser("ana");
        assertThat(testing.querySum()).isEqualTo(3);

        testing.cluster.stopNode(getNode(COORDINATOR));
        restoreNode(COORDINATOR);
        startAndAcceptLoss();

        try (ClusterClient client = new ClusterClient(testing.cluster.readClusterFile())) {
            assertThat(testing.querySum()).isEqualTo(3);
            assertThat(client.getUsers().userNames()).containsExactly("carpool");
        }
    }

    @Test
    void backupUnderWritesNeedsOneConfirmationAndReusesNoQueryId() throws Exception {
        AtomicBoolean isStopped = new AtomicBoolean();
        AtomicInteger commitCount = new AtomicInteger();
        Thread writer = Thread.ofVirtual().start(() -> commitSales(isStopped, commitCount));
        List<String> names = List.of("hub-1", COORDINATOR, "site-1", "site-0");
        int backedUpCount = 0;
        for (String name : names) {
            backedUpCount = name.equals("site-1") ? commitCount.get() : backedUpCount;
            backUpNode(name);
        }
        String lostId = submitQuery();
        isStopped.set(true);
        writer.join();

        testing.cluster.stop();
        for (String name : names) {
            restoreNode(name);
        }
        assertThatThrownBy(testing.cluster::start).hasMessageContaining("carpool cluster confirm-restore");
        confirmRestore(null, false);
        testing.cluster.start();

        assertThat(backedUpCount).isPositive();
        assertThat(Long.parseLong(submitQuery())).isGreaterThan(Long.parseLong(lostId));
        assertThat(testing.querySum()).isBetween(1L + backedUpCount, 2L + commitCount.get());
    }

    @Test
    void coordinatorFromBeforeTheGrowthWaitsForTheOthers() throws Exception {
        backUpNode(COORDINATOR);
        testing.membership.addMachine(Role.COORDINATOR);
        testing.membership.addMachine(Role.COORDINATOR);
        String queryId = submitQuery();
        testing.cluster.stop();

        restoreNode(COORDINATOR);
        testing.cluster.start();

        assertThat(testing.send(getNode(COORDINATOR), "/v1/queries/" + queryId + "?wait_ms=60000", null)
                        .at("/rows/0/0")
                        .asText())
                .isEqualTo("1");
    }

    @Test
    void startCompletesTheRemovalOfACoordinatorThatStillVotes() throws Exception {
        ClusterSpec spec = testing.clusterDirectory.readSpec();
        ClusterSpec.Machine first = spec.coordinators().getFirst();
        ClusterSpec.Machine second = new ClusterSpec.Machine(
                "coordinator-2",
                first.host(),
                PortAllocator.reserve(4, testing.clusterDirectory.resolve("nodes")),
                first.region(),
                first.zone());
        for (List<ClusterSpec.Machine> coordinators : List.of(List.of(first, second), List.of(second))) {
            new ClusterUpdate(testing.clusterDirectory)
                    .applyTopology(spec.withNodes(coordinators, spec.hubs(), spec.sites()));
        }
        testing.cluster.stop();

        testing.cluster.start();

        assertThat(testing.getMembership().voters()).containsExactly("coordinator-2");
        assertThat(testing.querySum()).isEqualTo(1);
        assertThat(Processes.findNodes(testing.clusterDirectory.resolve("nodes")))
                .hasSameSizeAs(testing.cluster.readClusterFile().nodes());
    }

    @Test
    void removedSiteStaysRefusedWhenItsIdReturns() throws Exception {
        Path tlsDirectory = testing.clusterDirectory.getNodeDirectory("site-1").resolve("tls");
        copyDirectory(tlsDirectory, directory.resolve("old-tls"));
        // No removal commits before its record is on disk.
        Path obstacle = Files.createDirectories(
                tlsDirectory.resolveSibling("certificate-bound.json").resolve("obstacle"));
        assertThatThrownBy(() -> testing.membership.removeNode("site-1"))
                .hasMessageContaining("certificate-bound.json");
        assertThat(testing.getMembership().membership().getSites()).isEqualTo(IntRanges.of(0, 1));
        FileUtils.deleteFully(obstacle.getParent());
        testing.membership.removeNode("site-1");
        testing.membership.addSite(1, null, null);
        testing.cluster.stopNode(getNode("site-1"));

        FileUtils.deleteFully(tlsDirectory);
        Files.move(directory.resolve("old-tls"), tlsDirectory);
        testing.cluster.startNode("site-1");

        while (!Files.readString(testing.cluster.getLogFile(getNode("hub-1")))
                .contains("earlier machine named site-1")) {
            Thread.sleep(100);
        }
    }

    @Test
    void recoveredLogDoesNotCountASiteThatHasNeverJoined() throws Exception {
        ClusterSpec spec = testing.clusterDirectory.readSpec();
        ClusterSpec.Site planned =
                new ClusterSpec.Site(2, ClusterDirectory.LOOPBACK, 0, ClusterSpec.DEFAULT_REGION, 100, 0, null);
        new ClusterUpdate(testing.clusterDirectory)
                .applyTopology(spec.withNodes(
                        spec.coordinators(),
                        spec.hubs(),
                        Stream.concat(spec.sites().stream(), Stream.of(planned)).toList()));
        while (!testing.getMembership().reachableNodes().contains("hub-1")) {
            Thread.sleep(100);
        }
        assertThat(testing.querySum()).isEqualTo(1);

        testing.killNodeAndDeleteData(COORDINATOR);
        startAndAcceptLoss();
        try (Connection connection = testing.connect()) {
            TestingCluster.queryLong(connection, "SELECT sum(amount) FROM sales WHERE site_id = 1");
        }

        assertThat(testing.getMembership().membership().getJoiningSites()).isEqualTo(IntRanges.of(2));
        assertThat(testing.querySum()).isEqualTo(1);
    }

    private void commitSales(AtomicBoolean isStopped, AtomicInteger commitCount) {
        while (!isStopped.get()) {
            Map<String, ?> row = Map.of("site_id", 1, "sale_id", 2 + commitCount.get(), "amount", 1);
            try {
                Thread.sleep(20);
                testing.send(
                        getNode("site-1"),
                        "/v1/transactions",
                        Map.of("changes", List.of(Map.of("table", "sales", "operation", "upsert", "row", row))));
                commitCount.incrementAndGet();
            } catch (IOException _) {
                // The site is being copied, and the same row is sent again.
            } catch (InterruptedException _) {
                return;
            }
        }
    }
}
