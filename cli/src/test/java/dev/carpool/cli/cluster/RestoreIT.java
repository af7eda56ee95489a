package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.cli.cluster.ClusterSpec.Account;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Backups and restores of a cluster of real processes, as docs/recovery.md describes them. */
@Timeout(300)
class RestoreIT {
    private static final String COORDINATOR = "coordinator-1";

    @TempDir
    Path directory;

    private TestingCluster testing;

    @BeforeEach
    void startCluster() throws Exception {
        testing = new TestingCluster(directory);
        testing.start(1, 1, 1);
    }

    @AfterEach
    void stopCluster() throws IOException {
        testing.close();
    }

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
    void backupUnderWritesStartsByItselfAndReusesNoQueryId() throws Exception {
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
    void removedSiteStaysRefusedWhenItsIdReturns() throws Exception {
        Path tlsDirectory = testing.clusterDirectory.getNodeDirectory("site-1").resolve("tls");
        copyDirectory(tlsDirectory, directory.resolve("old-tls"));
        testing.membership.removeNode("site-1");
        FileUtils.deleteFully(tlsDirectory);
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
    void sitesTellRestoredCoordinatorsAndHubsOfAnAddedSiteAndARemovedUser() throws Exception {
        ClusterUsers users = new ClusterUsers(testing.clusterDirectory);
        users.setUser(new Account("ana", "analyst", 0, Map.of(), null, null));
        List<String> names = List.of("hub-1", COORDINATOR);
        for (String name : names) {
            backUpNode(name);
        }
        testing.membership.addSite(2, testing.writeSite(2, 2), null);
        users.removeUser("ana");
        while (!users.awaitNodes().isEmpty()) {
            Thread.sleep(100);
        }

        for (String name : names) {
            testing.cluster.stopNode(getNode(name));
            restoreNode(name);
        }
        testing.cluster.startNodes(List.of(getNode("hub-1"), getNode(COORDINATOR)));

        try (ClusterClient client = new ClusterClient(testing.cluster.readClusterFile())) {
            while (client.getUsers().userNames().contains("ana")
                    || !client.getMembership().membership().getSites().contains(2)) {
                Thread.sleep(100);
            }
        }
        assertThat(testing.querySum()).isEqualTo(3);
    }

    @Test
    void currentSchemaTakesOverTheSitesCatalogAfterARestore() throws Exception {
        List<String> names = List.of("hub-1", COORDINATOR);
        for (String name : names) {
            backUpNode(name);
        }
        String original = Files.readString(directory.resolve("schema.sql"));
        addColumns(original, "note text");
        addColumns(original, "note text, discount integer");
        for (String name : names) {
            testing.cluster.stopNode(getNode(name));
            restoreNode(name);
        }
        testing.cluster.start();

        assertThatThrownBy(() -> addColumns(original, "other text"))
                .hasMessageContaining("A site has catalog_version=2");
        addColumns(original, "note text, discount integer");

        assertThat(testing.querySum()).isEqualTo(1);
    }

    @Test
    void siteThatWasRemovedBeforeTheBackupAndAddedAfterItReturns() throws Exception {
        testing.membership.addSite(2, testing.writeSite(2, 2), null);
        testing.membership.removeNode("site-2");
        List<String> names = List.of("hub-1", COORDINATOR);
        for (String name : names) {
            backUpNode(name);
        }
        testing.membership.addSite(2, null, null);
        for (String name : names) {
            testing.cluster.stopNode(getNode(name));
            restoreNode(name);
        }
        testing.cluster.startNodes(List.of(getNode("hub-1"), getNode(COORDINATOR)));

        assertThat(testing.querySum()).isEqualTo(3);
    }

    @Test
    void otherSitesTellRestoredCoordinatorsAndHubsOfAnOfflineSite() throws Exception {
        restoreWithOfflineAddedSite(List.of("hub-1", COORDINATOR));

        String path = "/v1/queries/" + submitQuery("SELECT sum(amount) FROM sales");
        while (!testing.send(getNode(COORDINATOR), path + "/awaited_sites", null)
                .toString()
                .contains("[2]")) {
            assertThat(testing.send(getNode(COORDINATOR), path + "?wait_ms=100", null)
                            .get("state")
                            .asText())
                    .isIn("queued", "running");
        }

        startNode("site-2");

        assertThat(testing.send(getNode(COORDINATOR), path + "?wait_ms=120000", null)
                        .at("/rows/0/0")
                        .asText())
                .isEqualTo("3");
    }

    @Test
    @ExpectedToFail(value = "restore_omits_offline_site", withExceptions = AssertionError.class)
    void restoreOfEveryRunningNodeKeepsAnOfflineSite() throws Exception {
        restoreWithOfflineAddedSite(List.of("hub-1", COORDINATOR, "site-1", "site-0"));

        assertThat(testing.getMembership().membership().getSites().contains(2)).isTrue();
    }

    @Test
    void siteReturnsAlthoughTheRestoredHubIsNewerThanTheCoordinator() throws Exception {
        backUpNode(COORDINATOR);
        testing.membership.addSite(2, testing.writeSite(2, 2), null);
        backUpNode("hub-1");
        testing.membership.addSite(4, testing.writeSite(4, 4), null);
        awaitSiteList();
        for (String name : List.of("hub-1", COORDINATOR)) {
            testing.cluster.stopNode(getNode(name));
            restoreNode(name);
        }
        startNode("hub-1");
        startAndAcceptLoss();

        while (!testing.getMembership().membership().getSites().contains(4)) {
            Thread.sleep(100);
        }
        assertThat(testing.querySum()).isEqualTo(7);
    }

    @Test
    void siteReturnsToCoordinatorsAndHubsThatAreSetUpAgain() throws Exception {
        List<String> names = List.of("hub-1", COORDINATOR);
        for (String name : names) {
            Path nodeDirectory = testing.clusterDirectory.getNodeDirectory(name);
            Path backup = Files.createDirectory(directory.resolve("backup-" + name));
            Files.copy(nodeDirectory.resolve("node.json"), backup.resolve("node.json"));
            copyDirectory(nodeDirectory.resolve("tls"), backup.resolve("tls"));
        }
        testing.membership.addSite(2, testing.writeSite(2, 2), null);
        awaitSiteList();
        for (String name : names) {
            testing.cluster.stopNode(getNode(name));
            restoreNode(name);
        }
        testing.cluster.startNodes(List.of(getNode("hub-1"), getNode(COORDINATOR)));

        testing.querySum();
        while (!testing.getMembership().membership().getSites().contains(2)) {
            Thread.sleep(100);
        }
        assertThat(testing.querySum()).isEqualTo(3);
    }

    private void startAndAcceptLoss() throws Exception {
        Thread starter = Thread.ofVirtual().start(() -> startNode(COORDINATOR));
        try (ClusterClient client = new ClusterClient(testing.cluster.readClusterFile())) {
            while (!client.findUnhealthyReason(getNode(COORDINATOR))
                    .orElseThrow()
                    .contains("POST /v1/recovery")) {
                Thread.sleep(100);
            }
        }
        testing.send(getNode(COORDINATOR), "/v1/recovery", Map.of("mode", "accept"));
        starter.join();
    }

    private void awaitSiteList() throws Exception {
        String version = Long.toString(testing.getMembership().membership().version());
        Path siteList =
                testing.clusterDirectory.getNodeDirectory("site-1").resolve("bootstrap.marker.signed-sites.json");
        while (!Files.exists(siteList) || !Files.readString(siteList).contains(version)) {
            Thread.sleep(100);
        }
    }

    /** Adds site 2 after a backup, stops it, restores the named nodes, and returns after the first answer. */
    private void restoreWithOfflineAddedSite(List<String> names) throws Exception {
        testing.cluster.stop();
        for (String name : names) {
            copyDirectory(testing.clusterDirectory.getNodeDirectory(name), directory.resolve("backup-" + name));
        }
        testing.cluster.start();
        testing.membership.addSite(2, testing.writeSite(2, 2), null);
        awaitSiteList();
        testing.cluster.stop();
        for (String name : names) {
            restoreNode(name);
        }
        testing.cluster.startNodes(
                List.of(getNode("site-0"), getNode("site-1"), getNode("hub-1"), getNode(COORDINATOR)));
        try (Connection connection = testing.connect()) {
            TestingCluster.queryLong(connection, "SELECT sum(amount) FROM sales WHERE site_id = 1");
        }
    }

    private void addColumns(String schemaSql, String columns) throws Exception {
        Path file = Files.writeString(
                directory.resolve("next.sql"), schemaSql.replace("amount bigint,", "amount bigint, " + columns + ","));
        new ClusterSchema(testing.clusterDirectory, _ -> {}).setSchema(file, Map.of(), false, false);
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

    private String submitQuery() throws Exception {
        return submitQuery("SELECT 1");
    }

    private String submitQuery(String sql) throws Exception {
        return testing.send(getNode(COORDINATOR), "/v1/queries", Map.of("sql", sql))
                .get("query_id")
                .asText();
    }

    private ClusterFile.Node getNode(String name) throws IOException {
        return testing.cluster.readClusterFile().getNode(name);
    }

    private void startNode(String name) {
        try {
            testing.cluster.startNodes(List.of(getNode(name)));
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private void backUpNode(String name) throws Exception {
        testing.cluster.stopNode(getNode(name));
        copyDirectory(testing.clusterDirectory.getNodeDirectory(name), directory.resolve("backup-" + name));
        startNode(name);
    }

    private void restoreNode(String name) throws IOException {
        FileUtils.deleteFully(testing.clusterDirectory.getNodeDirectory(name));
        Files.move(directory.resolve("backup-" + name), testing.clusterDirectory.getNodeDirectory(name));
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
