package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.cli.cluster.ClusterSpec.Account;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.RestoreDetector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Restores of both coordinators and hubs, after which only the sites have the later configuration. */
class SignedStateRestoreIT extends RestoreTestBase {
    private static final List<String> CENTRAL_NAMES = List.of("hub-1", COORDINATOR);
    private static final List<String> INITIAL_NAMES = List.of("hub-1", COORDINATOR, "site-1", "site-0");

    @Test
    void confirmationCommitsTheCurrentSitesAndUsersWithoutARevokedToken() throws Exception {
        ClusterUsers users = new ClusterUsers(testing.clusterDirectory);
        users.setUser(new Account("ana", "analyst", 0, Map.of(), null, null));
        ClusterFile revoked = testing.cluster.readClusterFile();
        backUpNode(COORDINATOR);
        testing.membership.addSite(2, testing.writeSite(2, 2), null);
        backUpNode("hub-1");
        testing.membership.addSite(4, testing.writeSite(4, 4), null);
        testing.membership.removeNode("site-1");
        users.removeUser("ana");
        users.rotateSecrets("carpool", false);
        users.rotateSecrets("carpool", true);
        while (!users.awaitNodes().isEmpty()) {
            Thread.sleep(100);
        }
        for (String name : CENTRAL_NAMES) {
            testing.cluster.stopNode(getNode(name));
            restoreNode(name);
        }
        startUnconfirmed(CENTRAL_NAMES);

        assertThat(confirmRestore(null, true)).contains("Nodes: add site-4", "Nodes: remove site-1");
        startUnconfirmed(CENTRAL_NAMES);
        // Without its own topology file, the directory is that of a deployment.
        confirmRestore(Files.move(testing.clusterDirectory.getSpecFile(), directory.resolve("deployment.json")), false);

        assertThat(testing.querySum()).isEqualTo(6);
        try (ClusterClient client = new ClusterClient(testing.cluster.readClusterFile());
                ClusterClient revokedClient = new ClusterClient(revoked)) {
            assertThat(client.getUsers().userNames()).containsExactly("carpool");
            assertThat(revokedClient.findResource(getNode(COORDINATOR), "/v1/status", JsonNode.class))
                    .isEmpty();
        }
    }

    @Test
    void schemaChangeWaitsForOfflineSitesAndContinuesTheirCatalog() throws Exception {
        for (String name : CENTRAL_NAMES) {
            backUpNode(name);
        }
        String original = Files.readString(directory.resolve("schema.sql"));
        addColumns(original, "note text");
        addColumns(original, "note text, discount integer");
        awaitSignedChange("site-1");
        testing.cluster.stop();
        for (String name : CENTRAL_NAMES) {
            restoreNode(name);
        }
        startUnconfirmed(CENTRAL_NAMES);
        confirmRestore(null, false);

        assertThatThrownBy(() -> addColumns(original, "note text, discount integer"))
                .hasMessageContaining("site_ids=[0, 1]");
        testing.cluster.start();
        assertThatThrownBy(() -> addColumns(original, "other text"))
                .hasMessageContaining("A site has catalog_version=2");
        addColumns(original, "note text, discount integer");
        addColumns(original, "note text, discount integer, other text");
        assertThat(testing.querySum()).isEqualTo(1);
    }

    @Test
    void intactHubDoesNotRepeatADropThatTheRestoreUndoes() throws Exception {
        List<String> restoredNames = List.of(COORDINATOR, "site-0", "site-1");
        for (String name : List.of("hub-1", COORDINATOR, "site-0", "site-1")) {
            backUpNode(name);
        }
        Path schemaFile = testing.clusterDirectory.getSchemaFile();
        String original = Files.readString(schemaFile);
        Path reduced = Files.writeString(directory.resolve("next.sql"), original.replace("amount bigint,", ""));
        new ClusterSchema(testing.clusterDirectory, _ -> {}).setSchema(reduced, Map.of(), false, true);
        testing.cluster.stop();
        for (String name : restoredNames) {
            restoreNode(name);
        }
        Files.writeString(schemaFile, original);
        startUnconfirmed(List.of("hub-1", COORDINATOR, "site-0", "site-1"));

        assertThatThrownBy(() -> confirmRestore(null, false)).hasMessageContaining("drops column sales.amount");

        testing.cluster.stopNode(getNode("hub-1"));
        testing.cluster.stopNode(getNode(COORDINATOR));
        restoreNode("hub-1");
        startUnconfirmed(CENTRAL_NAMES);
        confirmRestore(null, false);
        assertThat(testing.querySum()).isEqualTo(1);
    }

    @Test
    void hubThatReturnsAfterTheConfirmationDoesNotRepeatADrop() throws Exception {
        for (String name : INITIAL_NAMES) {
            backUpNode(name);
        }
        Path schemaFile = testing.clusterDirectory.getSchemaFile();
        String original = Files.readString(schemaFile);
        Path reduced = Files.writeString(directory.resolve("next.sql"), original.replace("amount bigint,", ""));
        new ClusterSchema(testing.clusterDirectory, _ -> {}).setSchema(reduced, Map.of(), false, true);
        new ClusterSchema(testing.clusterDirectory, _ -> {})
                .setSchema(Files.writeString(reduced, original), Map.of(), false, false);
        testing.cluster.stop();
        Path hubDirectory = testing.clusterDirectory.getNodeDirectory("hub-1");
        Path intactHub = Files.move(hubDirectory, directory.resolve("intact-hub"));
        Files.createDirectory(hubDirectory);
        for (String name : INITIAL_NAMES) {
            restoreNode(name);
        }
        Files.writeString(schemaFile, original);
        startUnconfirmed(INITIAL_NAMES);
        confirmRestore(null, false);
        assertThat(testing.querySum()).isEqualTo(1);

        testing.cluster.stopNode(getNode("hub-1"));
        Files.move(hubDirectory, directory.resolve("backup-hub-1"));
        Files.move(intactHub, hubDirectory);
        startUnconfirmed(CENTRAL_NAMES);
        assertThatThrownBy(() -> testing.send(getNode(COORDINATOR), "/v1/recovery", Map.of("mode", "accept")))
                .hasMessageContainingAll("status=409", "drops column sales.amount");
        assertThatThrownBy(() -> confirmRestore(null, false)).hasMessageContaining("drops column sales.amount");

        testing.cluster.stopNode(getNode(COORDINATOR));
        Path logDirectory =
                testing.clusterDirectory.getNodeDirectory(COORDINATOR).resolve("data");
        Files.move(logDirectory, directory.resolve("lost-log"));
        startUnconfirmed(CENTRAL_NAMES);
        assertDropIsRefused();

        testing.cluster.stopNode(getNode("hub-1"));
        testing.cluster.stopNode(getNode(COORDINATOR));
        restoreNode("hub-1");
        startUnconfirmed(CENTRAL_NAMES);
        confirmRestore(null, false);
        assertThat(testing.querySum()).isEqualTo(1);
    }

    @Test
    void logThatHasMissedTheConfirmationDoesNotRepeatADrop() throws Exception {
        testing.cluster.stop();
        for (String name : INITIAL_NAMES) {
            copyDirectory(testing.clusterDirectory.getNodeDirectory(name), directory.resolve("backup-" + name));
        }
        testing.cluster.start();
        Path schemaFile = testing.clusterDirectory.getSchemaFile();
        String original = Files.readString(schemaFile);
        Path reduced = Files.writeString(directory.resolve("next.sql"), original.replace("amount bigint,", ""));
        new ClusterSchema(testing.clusterDirectory, _ -> {}).setSchema(reduced, Map.of(), false, true);
        testing.cluster.stop();
        swapWithBackups(INITIAL_NAMES);
        Files.writeString(schemaFile, original);
        startUnconfirmed(INITIAL_NAMES);
        confirmRestore(null, false);
        awaitSignedChange("site-0");
        awaitSignedChange("site-1");

        testing.cluster.stop();
        swapWithBackups(CENTRAL_NAMES);
        testing.cluster.startNodes(List.of(getNode("hub-1"), getNode(COORDINATOR)));
        startUnconfirmed(INITIAL_NAMES);
        assertDropIsRefused();

        testing.cluster.stop();
        swapWithBackups(CENTRAL_NAMES);
        testing.cluster.start();
        assertThat(testing.querySum()).isEqualTo(1);
    }

    @Test
    void restartedSiteKeepsAColumnThatWasDroppedAndAddedAgain() throws Exception {
        for (String name : INITIAL_NAMES) {
            backUpNode(name);
        }
        Path schemaFile = testing.clusterDirectory.getSchemaFile();
        String original = Files.readString(schemaFile);
        for (String schemaSql : List.of(original.replace("amount bigint,", ""), original)) {
            new ClusterSchema(testing.clusterDirectory, _ -> {})
                    .setSchema(Files.writeString(directory.resolve("next.sql"), schemaSql), Map.of(), false, true);
        }
        testing.cluster.stop();
        for (String name : List.of(COORDINATOR, "site-0", "site-1")) {
            restoreNode(name);
        }
        startUnconfirmed(INITIAL_NAMES);

        assertThatThrownBy(() -> confirmRestore(null, false)).hasMessageContaining("drops column sales.amount");

        testing.cluster.stop();
        restoreNode("hub-1");
        startUnconfirmed(INITIAL_NAMES);
        confirmRestore(null, false);
        assertThat(testing.querySum()).isEqualTo(1);
    }

    @Test
    void siteThatWasRemovedBeforeTheBackupAndAddedAfterItReturns() throws Exception {
        testing.membership.addSite(2, testing.writeSite(2, 2), null);
        testing.membership.removeNode("site-2");
        for (String name : CENTRAL_NAMES) {
            backUpNode(name);
        }
        testing.membership.addSite(2, null, null);
        for (String name : CENTRAL_NAMES) {
            testing.cluster.stopNode(getNode(name));
            restoreNode(name);
        }
        startUnconfirmed(CENTRAL_NAMES);
        confirmRestore(null, false);

        assertThat(testing.querySum()).isEqualTo(3);
    }

    @Test
    void restoreOfEveryRunningNodeKeepsAnOfflineSite() throws Exception {
        addSiteAfterBackup();
        for (String name : INITIAL_NAMES) {
            restoreNode(name);
        }
        startUnconfirmed(INITIAL_NAMES);
        assertSuspended();

        confirmRestore(null, false);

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
    void siteThatAnOutdatedTopologyOmitsSuspendsTheClusterAgain() throws Exception {
        ClusterSpec outdatedSpec = testing.clusterDirectory.readSpec();
        addSiteAfterBackup();
        for (String name : INITIAL_NAMES) {
            restoreNode(name);
        }
        JsonFiles.write(testing.clusterDirectory.getSpecFile(), outdatedSpec);
        startUnconfirmed(INITIAL_NAMES);
        confirmRestore(null, false);
        assertThat(testing.querySum()).isEqualTo(1);

        assertThatThrownBy(() -> testing.cluster.startNodes(List.of(getNode(COORDINATOR), getNode("site-2"))))
                .hasMessageContaining("site-2 has stored");
        assertSuspended();

        assertThat(confirmRestore(null, false)).anyMatch(line -> line.contains("leave out site-2"));
        assertThat(testing.querySum()).isEqualTo(1);
    }

    @Test
    void confirmationDoesNotCoverALaterRestoreOfAnOfflineSite() throws Exception {
        verifyLaterRestoreNeedsRecovery(true);
    }

    @Test
    void confirmationDoesNotCoverACopyThatIsLaterRenamedIntoPosition() throws Exception {
        verifyLaterRestoreNeedsRecovery(false);
    }

    private void verifyLaterRestoreNeedsRecovery(boolean isDeclared) throws Exception {
        backUpNode("site-1");
        testing.cluster.stopNode(getNode("site-1"));
        confirmRestore(null, false);

        restoreNode("site-1");
        Path siteDirectory = testing.clusterDirectory.getNodeDirectory("site-1");
        if (isDeclared) {
            new RestoreDetector(siteDirectory.resolve(ClusterDirectory.BOOTSTRAP_MARKER)).markRestored();
        }
        Thread starter = Thread.ofVirtual().start(() -> startNode("site-1"));
        awaitSignedChange("site-1");

        try (ClusterClient client = new ClusterClient(testing.cluster.readClusterFile())) {
            while (client.findResource(getNode("site-1"), "/v1/audit", JsonNode.class)
                    .isEmpty()) {
                Thread.sleep(100);
            }
            assertThat(client.findUnhealthyReason(getNode("site-1")).orElse("")).contains("restored from a backup");
        }
        if (isDeclared) {
            testing.send(getNode("site-1"), "/v1/recovery", Map.of("mode", "accept"));
        } else {
            confirmRestore(null, false);
        }
        starter.join();
    }

    /** The bound of an undeclared block-level restore of every reachable node. */
    @Test
    void undeclaredImagesServeOnlyUntilAnInformedSiteConnects() throws Exception {
        addSiteAfterBackup();
        for (String name : INITIAL_NAMES) {
            restoreImage(name);
        }
        testing.cluster.startNodes(
                List.of(getNode("site-0"), getNode("site-1"), getNode("hub-1"), getNode(COORDINATOR)));
        assertThat(testing.querySum()).isEqualTo(1);

        assertThatThrownBy(testing.cluster::start).hasMessageContaining("site-2 has stored");
        assertSuspended();
        assertThatThrownBy(() -> testing.send(getNode(COORDINATOR), "/v1/recovery", Map.of("mode", "accept")))
                .hasMessageContaining("status=409");
        assertThat(testing.getMembership().membership().getSites()).isEqualTo(IntRanges.of(0, 1));

        confirmRestore(null, false);
        assertThat(testing.querySum()).isEqualTo(3);
    }

    @Test
    void coordinatorsAndHubsThatAreSetUpAgainNeedAConfirmation() throws Exception {
        for (String name : CENTRAL_NAMES) {
            Path nodeDirectory = testing.clusterDirectory.getNodeDirectory(name);
            Path backup = Files.createDirectory(directory.resolve("backup-" + name));
            Files.copy(nodeDirectory.resolve("node.json"), backup.resolve("node.json"));
            copyDirectory(nodeDirectory.resolve("tls"), backup.resolve("tls"));
        }
        testing.membership.addSite(2, testing.writeSite(2, 2), null);
        awaitSignedChange("site-2");
        for (String name : CENTRAL_NAMES) {
            testing.cluster.stopNode(getNode(name));
            restoreNode(name);
        }

        startUnconfirmed(CENTRAL_NAMES);
        confirmRestore(null, false);

        assertThat(testing.querySum()).isEqualTo(3);
    }

    private void assertDropIsRefused() {
        assertThatThrownBy(() -> testing.send(getNode(COORDINATOR), "/v1/recovery", Map.of("mode", "accept")))
                .hasMessageContainingAll("status=409", "drops column sales.amount");
        assertThatThrownBy(() -> confirmRestore(null, false)).hasMessageContaining("drops column sales.amount");
    }

    /** A directory that is moved keeps its birth times, so it is not taken for a copy when it returns. */
    private void swapWithBackups(List<String> names) throws IOException {
        for (String name : names) {
            Path nodeDirectory = testing.clusterDirectory.getNodeDirectory(name);
            Path previous = Files.move(nodeDirectory, directory.resolve("previous"));
            Files.move(directory.resolve("backup-" + name), nodeDirectory);
            Files.move(previous, directory.resolve("backup-" + name));
        }
    }

    private void assertSuspended() {
        assertThatThrownBy(testing::querySum)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState()).isEqualTo("57P03"))
                .hasMessageContaining("carpool cluster confirm-restore");
    }

    private void awaitSignedChange(String siteName) throws IOException, InterruptedException {
        String version = "version\\\":" + testing.getMembership().membership().version() + ",";
        Path file = testing.clusterDirectory.getNodeDirectory(siteName).resolve("bootstrap.marker.signed-change.json");
        while (!Files.exists(file) || !Files.readString(file).contains(version)) {
            Thread.sleep(100);
        }
    }

    /** Backs up the initial nodes, adds site 2, and stops the cluster. */
    private void addSiteAfterBackup() throws Exception {
        testing.cluster.stop();
        for (String name : INITIAL_NAMES) {
            copyDirectory(testing.clusterDirectory.getNodeDirectory(name), directory.resolve("backup-" + name));
        }
        testing.cluster.start();
        testing.membership.addSite(2, testing.writeSite(2, 2), null);
        awaitSignedChange("site-2");
        testing.cluster.stop();
    }

    private void addColumns(String schemaSql, String columns) throws Exception {
        Path file = Files.writeString(
                directory.resolve("next.sql"), schemaSql.replace("amount bigint,", "amount bigint, " + columns + ","));
        new ClusterSchema(testing.clusterDirectory, _ -> {}).setSchema(file, Map.of(), false, false);
    }
}
