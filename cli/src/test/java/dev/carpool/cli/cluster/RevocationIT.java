package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.cli.cluster.ClusterSpec.Account;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.storage.Database;
import dev.carpool.transport.security.Credentials;
import dev.carpool.transport.security.LiveUsers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore of the coordinators and hubs, after which only the sites know of some changes of the users. */
class RevocationIT extends RestoreTestBase {
    private static final List<String> RESTORED_NAMES = List.of("hub-1", COORDINATOR);

    @Test
    void offlineSiteKeepsItsRevocationsAndReturnsThemToTheRestoredCluster() throws Exception {
        ClusterUsers users = new ClusterUsers(testing.clusterDirectory);
        users.setUser(new Account("till", "source", 1, Map.of(), null, null));
        users.setUser(new Account("gone", "analyst", 0, Map.of(), null, null));
        users.setUser(new Account("north", "analyst", 0, Map.of(), null, null));
        for (String name : RESTORED_NAMES) {
            backUpNode(name);
        }
        UserFile backedUpUsers = UserFile.read(users.getFile());
        ClusterSpec backedUpSpec = testing.clusterDirectory.readSpec();
        users.removeUser("till");
        users.removeUser("gone");
        users.setUser(new Account("north", "analyst", 0, Map.of(), List.of(), null));
        users.setUser(new Account("eve", "operator", 0, Map.of(), null, null));
        awaitNodes(users);
        testing.cluster.stop();
        for (String name : RESTORED_NAMES) {
            restoreNode(name);
        }
        JsonFiles.write(users.getFile(), backedUpUsers);
        JsonFiles.write(testing.clusterDirectory.getSpecFile(), backedUpSpec);
        startUnconfirmed(RESTORED_NAMES);
        confirmRestore(null, false);
        // The restored users get a version above that of every revocation.
        users.setUser(new Account("ana", "analyst", 0, Map.of(), null, null));
        assertThat(readUserNames("hub-1")).contains("till", "gone", "north", "ana");

        // The site of the removed source returns alone, so that no other site can report the removal.
        startNode("site-1");
        while (!readUserNames("site-1").contains("ana")) {
            Thread.sleep(100);
        }
        assertThat(readUserNames("site-1")).containsExactly("carpool", "ana");
        startNode("site-0");
        awaitNodes(users);

        for (String name : List.of("site-1", "hub-1", COORDINATOR)) {
            assertThat(readUserNames(name)).as(name).containsExactly("carpool", "ana");
        }
        users.applyAccounts(backedUpSpec.users());
        assertThat(readUserNames(COORDINATOR)).containsExactly("carpool", "till", "gone", "north");
        assertThat(UserFile.read(users.getFile()).getEntry("till").token())
                .isNotEqualTo(backedUpUsers.getEntry("till").token());

        testing.membership.addSite(2, testing.writeSite(2, 2), null);
        awaitNodes(users);
        assertThat(readUsers("site-2")
                        .revocations()
                        .containsSecretOf(backedUpUsers.getEntry("gone").verifiers()))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unchangedUsersRemoveAUserThatOnlyTheSitesHave(boolean areSitesOffline) throws Exception {
        ClusterUsers users = new ClusterUsers(testing.clusterDirectory);
        for (String name : RESTORED_NAMES) {
            backUpNode(name);
        }
        users.setUser(new Account("eve", "operator", 0, Map.of(), null, null));
        awaitNodes(users);
        if (areSitesOffline) {
            testing.cluster.stop();
        }
        restoreImages();
        if (areSitesOffline) {
            users.applyAccounts(List.of());
            testing.cluster.startNodes(List.of(getNode("site-0"), getNode("site-1")));
        }

        do {
            users.applyAccounts(List.of());
        } while (!users.awaitNodes().isEmpty());

        assertThat(readUserNames("site-1")).containsExactly("carpool");
    }

    @Test
    void confirmationGivesNewSecretsToAnOperatorThatTheSitesKnowAsRevoked() throws Exception {
        ClusterUsers users = new ClusterUsers(testing.clusterDirectory);
        for (String name : RESTORED_NAMES) {
            backUpNode(name);
        }
        UserFile backedUpUsers = UserFile.read(users.getFile());
        users.rotateSecrets(UserFile.OPERATOR_NAME, false);
        users.rotateSecrets(UserFile.OPERATOR_NAME, true);
        awaitNodes(users);
        restoreImages();
        JsonFiles.write(users.getFile(), backedUpUsers);
        while (!readUserNames(COORDINATOR).isEmpty()) {
            Thread.sleep(100);
        }

        confirmRestore(null, false);

        assertThat(testing.querySum()).isEqualTo(1);
        assertThat(testing.cluster.readClusterFile().token())
                .isNotEqualTo(backedUpUsers.getEntry(UserFile.OPERATOR_NAME).token());
    }

    @Test
    void restoredDirectoryLocksOutNeitherTheOperatorNorAnAddedSite() throws Exception {
        ClusterUsers users = new ClusterUsers(testing.clusterDirectory);
        UserFile backedUpUsers = UserFile.read(users.getFile());
        users.rotateSecrets(UserFile.OPERATOR_NAME, false);
        users.rotateSecrets(UserFile.OPERATOR_NAME, true);
        String rotatedToken = testing.cluster.readClusterFile().token();
        JsonFiles.write(users.getFile(), backedUpUsers);

        confirmRestore(null, false);

        UserFile.Entry operator = UserFile.read(users.getFile()).getEntry(UserFile.OPERATOR_NAME);
        assertThat(operator.verifiers().listVerifiers())
                .map(User.Verifiers::tokenSha256)
                .containsExactly(Credentials.digestToken(operator.token()), Credentials.digestToken(rotatedToken));

        Account alex = new Account("alex", "analyst", 0, Map.of(), null, null);
        users.setUser(alex);
        users.setUser(new Account("kept", "analyst", 0, Map.of(), null, null));
        try (Connection connection = testing.connect()) {
            Database.execute(
                    connection,
                    "SET ROLE alex; CREATE TABLE salaries (id int); SET ROLE kept; CREATE TABLE budget (id int)");
        }
        for (String name : RESTORED_NAMES) {
            backUpNode(name);
        }
        testing.membership.addSite(2, testing.writeSite(2, 2), null);
        // No site learns that this name has another user, so only users.json knows it.
        for (String name : List.of("site-0", "site-1", "site-2")) {
            testing.cluster.stopNode(getNode(name));
        }
        users.removeUser("alex");
        users.setUser(alex);
        testing.cluster.stop();
        for (String name : RESTORED_NAMES) {
            restoreNode(name);
        }
        // The machine keeps its certificate, which the restored directory lacks.
        Path tlsDirectory = testing.clusterDirectory.getNodeDirectory("site-2").resolve("tls");
        Path machineTls = Files.move(tlsDirectory, directory.resolve("machine-tls"));
        startUnconfirmed(RESTORED_NAMES);

        confirmRestore(null, false);

        FileUtils.deleteFully(tlsDirectory);
        Files.move(machineTls, tlsDirectory);
        testing.cluster.start();
        try (Connection connection = testing.connect()) {
            assertThat(
                            TestingCluster.queryLong(
                                    connection,
                                    "SELECT count(*) FROM pg_tables WHERE tablename || ' ' || tableowner IN ('salaries carpool', 'budget kept')"))
                    .isEqualTo(2);
        }
        assertThat(testing.querySum()).isEqualTo(3);
    }

    /** Restores the coordinator and the hub undetectably, and starts them. */
    private void restoreImages() throws Exception {
        for (String name : RESTORED_NAMES) {
            testing.cluster.stopNode(getNode(name));
            restoreImage(name);
        }
        testing.cluster.startNodes(List.of(getNode("hub-1"), getNode(COORDINATOR)));
    }

    private static void awaitNodes(ClusterUsers users) throws Exception {
        while (!users.awaitNodes().isEmpty()) {
            Thread.sleep(100);
        }
    }

    private List<String> readUserNames(String nodeName) throws IOException {
        return readUsers(nodeName).users().stream().map(User::name).toList();
    }

    private UserList readUsers(String nodeName) throws IOException {
        return new LiveUsers(NodeFile.read(testing.clusterDirectory.getNodeFile(nodeName))).get();
    }
}
