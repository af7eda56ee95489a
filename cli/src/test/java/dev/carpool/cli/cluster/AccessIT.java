package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.cli.cluster.ClusterSpec.Account;
import dev.carpool.core.Json;
import dev.carpool.transport.security.LiveUsers;
import dev.carpool.transport.security.TlsContexts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes of users on a cluster of real processes. */
class AccessIT {
    private static final String SUM = "SELECT sum(amount) FROM sales";

    private static TestingCluster testing;
    private static ClusterUsers users;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        testing = new TestingCluster(directory);
        testing.writeSite(1, 1);
        testing.writeSite(2, 2);
        testing.start(1, 1, Map.of("snapshot.interval_ms", "200", "tls.coordinator_names", "localhost, 10.1.2.3"));
        users = new ClusterUsers(testing.clusterDirectory);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        testing.close();
    }

    @Test
    void applyAddsAndRemovesAUserOnEveryNode() throws Exception {
        ClusterSpec spec = ClusterSpec.read(testing.clusterDirectory.getSpecFile());
        ClusterUpdate update = new ClusterUpdate(testing.clusterDirectory);
        update.apply(spec.withUsers(List.of(createAnalyst("maria"))), false, _ -> {});
        assertThat(users.awaitNodes()).isEmpty();
        UserFile.Entry maria = getEntry("maria");
        assertThat(getStatusCodes(maria)).hasSize(5).containsOnly(200);
        Path nodeFile = testing.clusterDirectory.getNodeFile("site-1");
        String outdatedConfig = Files.readString(nodeFile);

        try (Connection connection = connect(maria)) {
            assertThat(TestingCluster.queryLong(connection, SUM)).isEqualTo(3);
            update.apply(spec, false, _ -> {});
            assertThatThrownBy(() -> TestingCluster.queryLong(connection, SUM)).isInstanceOf(SQLException.class);
            assertThat(connection.isValid(60)).isFalse();
        }
        assertThat(users.awaitNodes()).isEmpty();
        assertThat(getStatusCodes(maria)).containsOnly(401);

        // In a deployment, a node restarts from the node.json that was copied before the removal.
        Files.writeString(nodeFile, outdatedConfig);
        assertThat(new LiveUsers(NodeFile.read(nodeFile)).getAuthenticator().findUser("maria"))
                .isEmpty();
    }

    @Test
    void oldSecretsOfTheOperatorWorkUntilTheRotationIsFinished() throws Exception {
        UserFile.Entry old = getEntry(UserFile.OPERATOR_NAME);
        assertThat(users.rotateSecrets(UserFile.OPERATOR_NAME, false)).isEmpty();
        UserFile.Entry rotated = getEntry(UserFile.OPERATOR_NAME);
        assertThat(getStatusCodes(old)).containsOnly(200);

        try (Connection oldConnection = connect(old);
                Connection newConnection = testing.connect()) {
            assertThat(TestingCluster.queryLong(oldConnection, SUM)).isEqualTo(3);
            assertThat(users.rotateSecrets(UserFile.OPERATOR_NAME, true)).isEmpty();
            assertThat(oldConnection.isValid(60)).isFalse();
            assertThat(TestingCluster.queryLong(newConnection, SUM)).isEqualTo(3);
        }
        assertThat(getStatusCodes(old)).containsOnly(401);
        assertThat(getStatusCodes(rotated)).containsOnly(200);
    }

    @Test
    void userLimitedToSitesSeesNoRowOfAnotherSite() throws Exception {
        users.setUser(new Account("north", "analyst", 0, Map.of(), List.of(2), null));
        users.setUser(new Account("nowhere", "analyst", 0, Map.of(), List.of(), null));
        Map<String, Long> expectedBySql = Map.of(
                SUM,
                2L,
                "SELECT total FROM totals",
                2L,
                "SELECT count(*) FROM sales WHERE site_id = 1",
                0L,
                "SELECT count(*) FROM sales a, sales b",
                1L,
                "SELECT sum(b.amount) FROM sales a JOIN sales b USING (sale_id)",
                2L,
                "SELECT site_id FROM sales GROUP BY site_id ORDER BY sum(amount) LIMIT 1",
                2L,
                "SELECT (SELECT min(amount) FROM sales) FROM (VALUES (1)) v",
                2L);
        try (Connection operator = testing.connect();
                Connection north = connect(getEntry("north"));
                Connection nowhere = connect(getEntry("nowhere"))) {
            operator.createStatement().execute("CREATE VIEW totals (total) AS " + SUM);
            for (Map.Entry<String, Long> expected : expectedBySql.entrySet()) {
                // The operator's query runs first, so its transfers, result and compiled form are there to be reused.
                assertThat(TestingCluster.queryLong(operator, expected.getKey()))
                        .isNotEqualTo(expected.getValue());
                assertThat(TestingCluster.queryLong(north, expected.getKey()))
                        .as(expected.getKey())
                        .isEqualTo(expected.getValue());
            }
            String failingAtSite1 = "SELECT count(*) FROM sales WHERE 1 / (amount - 1) > 0";
            assertThatThrownBy(() -> TestingCluster.queryLong(operator, failingAtSite1))
                    .hasMessageContaining("division by zero");
            assertThat(TestingCluster.queryLong(north, failingAtSite1)).isEqualTo(1);
            assertThat(TestingCluster.queryLong(nowhere, "SELECT count(*) FROM sales"))
                    .isZero();
        } finally {
            users.removeUser("north");
            users.removeUser("nowhere");
        }
    }

    @Test
    void temporaryTablesOfOneNameStayApartWhenJoinedWithSiteTables() throws Exception {
        String sql = SUM + " JOIN picks ON pick = amount";
        try (Connection first = testing.connect();
                Connection second = testing.connect()) {
            first.createStatement()
                    .execute("CREATE TEMP TABLE picks (pick bigint); INSERT INTO picks VALUES (1), (1), (1)");
            second.createStatement().execute("CREATE TEMP TABLE picks (pick) AS SELECT generate_series(2, 10001)");
            assertThat(TestingCluster.queryLong(first, sql)).isEqualTo(3);
            assertThat(TestingCluster.queryLong(second, sql)).isEqualTo(2);
        }
    }

    @Test
    void runningNodesFollowARotationOfTheAuthority() throws Exception {
        Path caFile = testing.clusterDirectory.resolve("authority/ca.pem");
        Path oldCaFile = Files.copy(caFile, caFile.resolveSibling("old.pem"));
        CertificateRotation rotation = new CertificateRotation(testing.clusterDirectory);
        UserFile.Entry operator = getEntry(UserFile.OPERATOR_NAME);
        assertThatThrownBy(() -> rotation.runStep(CertificateRotation.Step.FINISH))
                .hasMessageContaining("No rotation");

        // The directory of a cluster on several machines has no specification.
        Path specFile = testing.clusterDirectory.getSpecFile();
        Path movedSpecFile = Files.move(specFile, specFile.resolveSibling("moved.json"));
        try (Connection opened = connect(operator, oldCaFile)) {
            for (CertificateRotation.Step step : CertificateRotation.Step.values()) {
                rotation.runStep(step);
                connect(operator, caFile).close();
                assertThat(TestingCluster.queryLong(opened, SUM)).isEqualTo(3);
                checkBalancerName(caFile);
            }
        } finally {
            Files.move(movedSpecFile, specFile);
        }
        assertThatThrownBy(() -> connect(operator, oldCaFile)).hasMessageContaining("PKIX");

        // The restarted hub trusts only the new authority, and the other nodes must dial it with their new
        // certificates.
        testing.killNodeAndDeleteData("hub-1");
        testing.cluster.startNode("hub-1");
        assertThat(testing.querySum()).isEqualTo(3);
    }

    @Test
    void certificateOfACoordinatorHasTheFurtherNames() throws Exception {
        checkBalancerName(testing.clusterDirectory.resolve("authority/ca.pem"));
        assertThat(TlsContexts.readCertificate(NodeFile.read(testing.clusterDirectory.getNodeFile("site-1"))
                                .tls())
                        .getSubjectAlternativeNames())
                .containsExactly(List.of(2, "site-1"), List.of(7, "127.0.0.1"));
    }

    @Test
    void commandsKeepARemovalThroughTheApi() throws Exception {
        users.setUser(createAnalyst("ana"));
        UserFile.Entry ana = getEntry("ana");
        try (ClusterClient client = new ClusterClient(testing.cluster.readClusterFile())) {
            client.replaceUsers(
                    client.getUsers().version(),
                    List.of(getEntry(UserFile.OPERATOR_NAME).verifiers()));
        }

        testing.cluster.start();
        users.setUser(createAnalyst("other"));
        assertThat(getStatusCodes(ana)).containsOnly(401);

        users.setUser(createAnalyst("ana"));
        assertThat(getStatusCodes(ana)).containsOnly(401);
        assertThat(getStatusCodes(getEntry("ana"))).containsOnly(200);
        users.removeUser("ana");
        users.removeUser("other");
    }

    @Test
    @Timeout(180)
    void offlineSiteAcceptsARemovedSourceUntilItReconnectsAndThenAuditsItsCommits() throws Exception {
        users.setUser(new Account("gone", "source", 1, Map.of(), null, null));
        users.setUser(new Account("locked", "source", 1, Map.of(), null, null));
        UserFile.Entry gone = getEntry("gone");
        UserFile.Entry locked = getEntry("locked");
        awaitStatusCode("site-1", locked, 200);
        assertThat(commitSale(gone).statusCode()).isEqualTo(200);
        testing.cluster.stopNode(testing.cluster.readClusterFile().getNode("hub-1"));
        long offlineVersion;
        try {
            assertThat(users.removeUser("gone")).contains("site-1");
            offlineVersion = Json.MAPPER
                    .readTree(commitSale(gone).body())
                    .get("commit_version")
                    .asLong();
            sendToSite(getEntry(UserFile.OPERATOR_NAME), "DELETE", "/v1/users/locked", "");
            assertThat(commitSale(locked).statusCode()).isEqualTo(401);
        } finally {
            testing.cluster.start();
        }
        while (!users.awaitNodes().isEmpty()) {
            Thread.sleep(100);
        }

        assertThat(commitSale(gone).statusCode()).isEqualTo(401);
        assertThat(commitSale(locked).statusCode()).isEqualTo(401);
        JsonNode event = testing.send(testing.cluster.readClusterFile().getNode("site-1"), "/v1/audit", null)
                .at("/events/0");
        assertThat(event.path("action").asText()).isEqualTo("token_revoked");
        assertThat(event.path("user").asText()).isEqualTo("gone");
        assertThat(event.path("detail").asText())
                .contains("later_commit_count=1, first_later_commit_version=" + offlineVersion);
        users.removeUser("locked");
    }

    @Test
    @Timeout(180)
    void hubTellsAReturningSiteOfARemovalWhileNoCoordinatorRuns() throws Exception {
        users.setUser(createAnalyst("left"));
        UserFile.Entry left = getEntry("left");
        awaitStatusCode("site-1", left, 200);
        testing.cluster.stopNode(testing.cluster.readClusterFile().getNode("site-1"));
        try {
            users.removeUser("left");
            awaitStatusCode("hub-1", left, 401);
            testing.cluster.stopNode(testing.cluster.readClusterFile().getNode("coordinator-1"));

            testing.cluster.startNode("site-1");

            awaitStatusCode("site-1", left, 401);
        } finally {
            testing.cluster.start();
        }
    }

    /** Writes the imported row of site 1 again, so that no sum changes. */
    private static HttpResponse<String> commitSale(UserFile.Entry user) throws Exception {
        return sendToSite(user, "POST", "/v1/transactions", """
                {"changes": [{"table": "sales", "operation": "upsert", "row": {"site_id": 1, "sale_id": 1, "amount": 1}}]}""");
    }

    private static HttpResponse<String> sendToSite(UserFile.Entry user, String method, String path, String body)
            throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(
                        testing.cluster.readClusterFile().getNode("site-1").httpUrl() + path))
                .header("Authorization", "Bearer " + user.token())
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }

    private static void awaitStatusCode(String nodeName, UserFile.Entry user, int expectedCode) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(
                        testing.cluster.readClusterFile().getNode(nodeName).httpUrl() + "/metrics"))
                .header("Authorization", "Bearer " + user.token())
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            while (client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() != expectedCode) {
                Thread.sleep(100);
            }
        }
    }

    @Test
    void refusedApplyChangesNothing() throws Exception {
        ClusterSpec spec = ClusterSpec.read(testing.clusterDirectory.getSpecFile());
        ClusterSpec withoutSite =
                spec.withNodes(spec.coordinators(), spec.hubs(), spec.sites().subList(0, 2));
        ClusterUpdate update = new ClusterUpdate(testing.clusterDirectory);

        assertThatThrownBy(() ->
                        update.applyTopology(withoutSite.withUsers(List.of(createAnalyst("a"), createAnalyst("a")))))
                .hasMessageContaining("occurs twice");
        Path moved = Files.move(users.getFile(), users.getFile().resolveSibling("moved.json"));
        try {
            assertThatThrownBy(() -> update.applyTopology(withoutSite)).hasMessageContaining("users.json is missing");
        } finally {
            Files.move(moved, users.getFile());
        }

        try (Connection operator = testing.connect()) {
            operator.createStatement().execute("CREATE ROLE taken");
        }
        Path nodeFile = testing.clusterDirectory.getNodeFile("coordinator-1");
        assertThatThrownBy(() -> update.apply(withoutSite.withUsers(List.of(createAnalyst("taken"))), false, _ -> {}))
                .hasMessageContaining("name of a role");
        for (Path file : List.of(users.getFile(), nodeFile, testing.clusterDirectory.getSpecFile())) {
            assertThat(file).content().doesNotContain("taken");
        }

        assertThat(testing.querySum()).isEqualTo(3);
    }

    @Test
    void interruptedCommandsOnUsersCanBeRepeated() throws Exception {
        users.setUser(createAnalyst("leaver"));
        ClusterSpec withLeaver = testing.clusterDirectory.readSpec();
        users.removeUser("leaver");
        JsonFiles.write(testing.clusterDirectory.getSpecFile(), withLeaver);
        users.removeUser("leaver");
        assertThat(testing.clusterDirectory.getSpecFile()).content().doesNotContain("leaver");

        // A directory in place of the lock file ends each command where it would write cluster.json.
        Path lockFile = testing.clusterDirectory.resolve("cluster.lock");
        Files.deleteIfExists(lockFile);
        Files.createDirectory(lockFile);
        try {
            for (boolean isFinish : List.of(false, true)) {
                assertThatThrownBy(() -> users.rotateSecrets(UserFile.OPERATOR_NAME, isFinish))
                        .isInstanceOf(IOException.class);
            }
        } finally {
            Files.delete(lockFile);
        }
        assertThat(users.rotateSecrets(UserFile.OPERATOR_NAME, true)).isEmpty();
        assertThat(testing.querySum()).isEqualTo(3);
    }

    private static Account createAnalyst(String name) {
        return new Account(name, "analyst", 0, Map.of(), null, null);
    }

    private static UserFile.Entry getEntry(String name) throws IOException {
        return UserFile.read(users.getFile()).getEntry(name);
    }

    private static Connection connect(UserFile.Entry user) throws IOException, SQLException {
        return connect(user, testing.clusterDirectory.resolve("authority/ca.pem"));
    }

    /** The coordinator's own address is 127.0.0.1, so only its further names have localhost. */
    private static void checkBalancerName(Path caFile) throws IOException, SQLException {
        connect(getEntry(UserFile.OPERATOR_NAME), caFile, "localhost").close();
    }

    private static Connection connect(UserFile.Entry user, Path caFile) throws IOException, SQLException {
        return connect(user, caFile, "127.0.0.1");
    }

    private static Connection connect(UserFile.Entry user, Path caFile, String host) throws IOException, SQLException {
        URI url = URI.create(Objects.requireNonNull(
                testing.cluster.readClusterFile().getNode("coordinator-1").postgresUrl()));
        return DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/carpool?sslmode=verify-full&sslrootcert=%s"
                        .formatted(host, url.getPort(), caFile.toUri().getRawPath()),
                user.account().name(),
                user.password());
    }

    /** Returns each node's answer to a request with the user's token. */
    private static List<Integer> getStatusCodes(UserFile.Entry user) throws IOException, InterruptedException {
        List<Integer> statusCodes = new ArrayList<>();
        try (HttpClient client = HttpClient.newHttpClient()) {
            for (ClusterFile.Node node : testing.cluster.readClusterFile().nodes()) {
                HttpRequest request = HttpRequest.newBuilder(URI.create(node.httpUrl() + "/metrics"))
                        .header("Authorization", "Bearer " + user.token())
                        .build();
                statusCodes.add(client.send(request, HttpResponse.BodyHandlers.discarding())
                        .statusCode());
            }
        }
        return statusCodes;
    }
}
