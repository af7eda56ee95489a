package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.config.Membership;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands for a cluster on one machine, where the directory's files and the committed membership can differ. */
class LocalMembershipIT {
    @Test
    void keepsASiteThatApplyAdded(@TempDir Path root) throws Exception {
        try (TestingCluster testing = new TestingCluster(root)) {
            testing.start(1, 1, 1, 2);
            ClusterDirectory directory = getDirectory(testing);
            Path topologyFile = Files.copy(directory.getSpecFile(), root.resolve("two-sites.json"));
            testing.membership.removeNode("site-2");
            new ClusterUpdate(directory).apply(ClusterSpec.read(topologyFile), false, _ -> {});
            testing.cluster.start();

            testing.membership.removeNode("site-1");

            assertThat(testing.getMembership().membership().topology().getSiteIds().stream())
                    .containsExactly(0, 2);
        }
    }

    @Test
    void namesANodeWhoseRemovalWasInterrupted(@TempDir Path root) throws Exception {
        try (TestingCluster testing = new TestingCluster(root)) {
            testing.start(1, 1, 1, 2);
            ClusterSpec spec = getDirectory(testing).readSpec();
            Topology remaining = TopologyBuilder.build(spec.withNodes(
                    spec.coordinators(),
                    spec.hubs(),
                    spec.sites().stream().filter(site -> site.siteId() != 2).toList()));
            try (ClusterClient client = new ClusterClient(testing.cluster.readClusterFile())) {
                client.changeTopology(client.getMembership().membership(), remaining);
            }

            assertThatThrownBy(() -> testing.membership.addMachine(Role.HUB))
                    .hasMessageContaining("cluster remove-node site-2");
            assertThatThrownBy(testing.cluster::start).hasMessageContaining("cluster remove-node site-2");

            testing.membership.removeNode("site-2");
            testing.cluster.start();
            assertThat(testing.querySum()).isEqualTo(1);
        }
    }

    @Test
    void changeOfTheTopologyConflictsOnlyWithAnotherTopology(@TempDir Path root) throws Exception {
        try (TestingCluster testing = new TestingCluster(root)) {
            testing.start(1, 1, 1, 2);
            Membership current = testing.getMembership().membership();
            Membership outdated = Membership.createInitial(current.version() - 1, current.topology());
            ClusterSpec spec = getDirectory(testing).readSpec();
            IntFunction<Topology> removeSite = siteId -> TopologyBuilder.build(spec.withNodes(
                    spec.coordinators(),
                    spec.hubs(),
                    spec.sites().stream()
                            .filter(site -> site.siteId() != siteId)
                            .toList()));

            try (ClusterClient client = new ClusterClient(testing.cluster.readClusterFile())) {
                assertThat(
                                client
                                        .changeTopology(outdated, removeSite.apply(2))
                                        .membership()
                                        .topology()
                                        .getSiteIds()
                                        .stream())
                        .containsExactly(0, 1);
                assertThatThrownBy(() -> client.changeTopology(current, removeSite.apply(1)))
                        .hasMessageContaining("has changed meanwhile");
            }
        }
    }

    @Test
    void refusesFilesThatAReturningSiteWouldNotImport(@TempDir Path root) throws Exception {
        try (TestingCluster testing = new TestingCluster(root)) {
            testing.start(1, 1, 1);
            testing.membership.addSite(2, null, null);
            testing.membership.removeNode("site-2");

            assertThatThrownBy(() -> testing.membership.addSite(2, testing.writeSite(2, 2), null))
                    .hasMessageContaining("would not import --data");

            assertThat(testing.getMembership().membership().topology().getSiteIds().stream())
                    .containsExactly(0, 1);
        }
    }

    @Test
    void returningSiteKeepsItsImportDirectory(@TempDir Path root) throws Exception {
        try (TestingCluster testing = new TestingCluster(root)) {
            testing.start(1, 1, 1);
            Path importDirectory =
                    getDirectory(testing).readSpec().sites().getLast().importDirectory();
            testing.membership.removeNode("site-1");

            testing.membership.addSite(1, null, null);

            assertThat(NodeFile.read(getDirectory(testing).getNodeFile("site-1"))
                            .importDirectory())
                    .isNotNull()
                    .isEqualTo(importDirectory);
        }
    }

    private static ClusterDirectory getDirectory(TestingCluster testing) {
        return new ClusterDirectory(testing.cluster.getClusterFile().resolveSibling(""));
    }
}
