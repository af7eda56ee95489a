package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.cli.cluster.ClusterSpec.Account;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.gateway.http.UserDefinition;
import dev.carpool.gateway.http.UserRoutes;
import dev.carpool.transport.security.LiveUsers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores of both coordinators and hubs, after which only the sites have the later configuration. */
class SignedStateRestoreIT extends RestoreTestBase {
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

    @Test
    void restoredUsersReplaceThoseOfTheSitesOnlyOnceASiteHasReportedAnAddedUser() throws Exception {
        ClusterUsers users = new ClusterUsers(testing.clusterDirectory);
        List<String> names = List.of("hub-1", COORDINATOR);
        for (String name : names) {
            backUpNode(name);
        }
        users.setUser(new Account("eve", "operator", 0, Map.of(), null, null));
        while (!users.awaitNodes().isEmpty()) {
            Thread.sleep(100);
        }
        testing.cluster.stop();
        for (String name : names) {
            restoreNode(name);
        }
        testing.cluster.startNodes(List.of(getNode("hub-1"), getNode(COORDINATOR)));

        try (ClusterClient client = new ClusterClient(testing.cluster.readClusterFile())) {
            UserRoutes.UserListStatus restored = client.getUsers();
            List<User> restoredUsers =
                    restored.users().stream().map(UserDefinition::toUser).toList();
            // A new version would void the revocations that the offline sites may hold.
            assertThat(client.replaceUsers(restored.version(), restoredUsers).version())
                    .isEqualTo(restored.version());

            testing.cluster.startNodes(List.of(getNode("site-0"), getNode("site-1")));
            while (!client.replaceUsers(restored.version(), restoredUsers)
                    .pendingNodes()
                    .isEmpty()) {
                Thread.sleep(100);
            }
        }
        assertThat(readSiteUsers("site-1").users()).extracting(User::name).containsExactly("carpool");
    }

    @Test
    @ExpectedToFail(value = "granting_site_voids_offline_revocation", withExceptions = AssertionError.class)
    void restoredUsersDoNotReviveASourceThatOnlyAnOfflineSiteKnowsAsRemoved() throws Exception {
        ClusterUsers users = new ClusterUsers(testing.clusterDirectory);
        users.setUser(new Account("till", "source", 1, Map.of(), null, null));
        List<String> names = List.of("hub-1", COORDINATOR);
        for (String name : names) {
            backUpNode(name);
        }
        users.removeUser("till");
        users.setUser(new Account("ana", "analyst", 0, Map.of(), null, null));
        while (!users.awaitNodes().isEmpty()) {
            Thread.sleep(100);
        }
        testing.cluster.stop();
        for (String name : names) {
            restoreNode(name);
        }
        testing.cluster.startNodes(List.of(getNode("hub-1"), getNode(COORDINATOR), getNode("site-0")));

        try (ClusterClient client = new ClusterClient(testing.cluster.readClusterFile())) {
            UserRoutes.UserListStatus restored = client.getUsers();
            List<User> restoredUsers =
                    restored.users().stream().map(UserDefinition::toUser).toList();
            // site-1 must start only after the new version has reached the hub, or it would report the removal in time.
            while (readSiteUsers("site-0").users().stream().map(User::name).anyMatch("ana"::equals)) {
                client.replaceUsers(restored.version(), restoredUsers);
                Thread.sleep(100);
            }
            testing.cluster.startNodes(List.of(getNode("site-1")));
            while (!client.getUsers().pendingNodes().isEmpty()) {
                Thread.sleep(100);
            }
        }
        assertThat(readSiteUsers("site-1").users()).extracting(User::name).doesNotContain("till");
    }

    private UserList readSiteUsers(String siteName) throws IOException {
        return new LiveUsers(NodeFile.read(testing.clusterDirectory.getNodeFile(siteName))).get();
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
}
