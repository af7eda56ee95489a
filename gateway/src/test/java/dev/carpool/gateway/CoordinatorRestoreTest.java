package dev.carpool.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.membership.MembershipStatus;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.RestoreDetector;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.gateway.http.MembershipRoutes;
import dev.carpool.gateway.http.RestoreRoutes;
import dev.carpool.protocol.CommitIndexStore;
import dev.carpool.transport.security.AuthoritySignature;
import dev.carpool.transport.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores coordinator 0 with its marker, while the hubs hold the commit marks from the time of its backup. */
final class CoordinatorRestoreTest {
    @TempDir
    Path directory;

    @Test
    void restoredLogServesNothingUntilConfirmedAlsoAfterARestart() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            String queryId = CoordinatorFailureTest.runQueries(cluster, 0, 1).getFirst();
            restoreBackup(cluster, List.of(), createBackup(cluster, List.of(0)));
            cluster.startNode(0);
            awaitSuspension(cluster);
            cluster.stopNode(0);
            cluster.startNode(0);
            awaitSuspension(cluster);

            for (String request : List.of(
                    "POST /v1/queries",
                    "GET /v1/queries/" + queryId,
                    "GET /v1/history",
                    "PUT /v1/users",
                    "PUT /v1/catalog",
                    "PUT /v1/membership")) {
                int separatorIndex = request.indexOf(' ');
                assertThat(cluster.send(
                                        0,
                                        "operator",
                                        request.substring(0, separatorIndex),
                                        request.substring(separatorIndex + 1),
                                        "{}")
                                .getErrorCode())
                        .as(request)
                        .isEqualTo("57P03");
            }
            for (String sql : List.of(
                    "SELECT count(*) FROM items", "SELECT relname FROM pg_class", "CREATE VIEW v AS SELECT 1")) {
                assertThatThrownBy(() -> {
                            try (Connection connection = cluster.connect(0, "")) {
                                TestingCoordinators.queryRows(connection, sql);
                            }
                        })
                        .as(sql)
                        .hasMessageContaining(QueryLog.RESTORE_ADVICE);
            }

            confirmRestore(cluster, 0);
            CoordinatorFailureTest.assertAnswers(cluster, 0, List.of(queryId));
            cluster.stopNode(0);
            startNodes(cluster, List.of(0));
        }
    }

    @Test
    void restoreDoesNotBringBackASignedOutSession() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            CoordinatorFailureTest.runQueries(cluster, 0, 1);
            String session = startSession(cluster);
            CommitIndexStore.Marks marks = createBackup(cluster, List.of(0));
            startNodes(cluster, List.of(0));
            assertThat(getStatusCode(cluster, session)).isEqualTo(200);
            cluster.send(0, session, "DELETE", "/v1/sessions", "");
            assertThat(getStatusCode(cluster, session)).isEqualTo(401);

            restoreBackup(cluster, List.of(0), marks);
            cluster.startNode(0);
            awaitSuspension(cluster);
            assertThat(getStatusCode(cluster, session)).isEqualTo(401);

            String laterSession = startSession(cluster);
            assertThat(getStatusCode(cluster, laterSession)).isEqualTo(200);
            confirmRestore(cluster, 0);
            assertThat(getStatusCode(cluster, laterSession)).isEqualTo(401);
        }
    }

    @Test
    void confirmationNeedsTheAuthoritysKeyAndIsValidOnce() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            CoordinatorFailureTest.runQueries(cluster, 0, 1);
            CertificateAuthority.loadOrCreate(directory.resolve("other-authority"));
            Path nodeKey = Files.createDirectory(directory.resolve("node-key"));
            Files.copy(cluster.getConfig(0).tls().certificateFile(), nodeKey.resolve("ca.pem"));
            Files.copy(cluster.getConfig(0).tls().keyFile(), nodeKey.resolve("ca.key"));
            String valid = signChallenge(cluster, "authority");

            assertThat(Stream.of(
                                    "operator",
                                    signChallenge(cluster, "other-authority"),
                                    signChallenge(cluster, "node-key"),
                                    valid,
                                    valid)
                            .map(token -> sendConfirmation(cluster, token, 0).status()))
                    .containsExactly(401, 401, 401, 200, 401);
        }
    }

    /** No site reports to these coordinators, as if every site were offline. */
    @Test
    void confirmedSitesSurviveARestartAndMustReportBeforeASchemaChange() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 1, Map.of())) {
            CoordinatorFailureTest.runQueries(cluster, 0, 1);
            confirmRestore(cluster, 0, 1, 3);
            restoreBackup(cluster, List.of(), createBackup(cluster, List.of(0)));
            cluster.startNode(0);
            awaitSuspension(cluster);

            confirmRestore(cluster, 0, 1, 2);
            cluster.stopNode(0);
            startNodes(cluster, List.of(0));

            assertThat(Json.MAPPER
                            .treeToValue(
                                    cluster.send(0, "operator", "GET", "/v1/membership", "")
                                            .body(),
                                    MembershipStatus.class)
                            .membership()
                            .getSites())
                    .isEqualTo(IntRanges.of(0, 1, 2));
            TestingCoordinators.Response response = addTable(cluster);
            assertThat(response.status()).isEqualTo(409);
            assertThat(response.body().toString()).contains("site_ids=[0, 1, 2]");
        }
    }

    /** Only coordinators 0 and 1 have the query. Coordinator 1 keeps its disk, but is down. */
    @Test
    void rollbackKeepsAQueryThatIsNewerThanTheCommitMark() throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            CommitIndexStore.Marks marks = createBackup(cluster, List.of(0, 1, 2));
            startNodes(cluster, List.of(0, 1));
            String queryId = cluster.submitQuery(0, Map.of("sql", "SELECT 1"));
            restoreBackup(cluster, List.of(0, 1), marks);

            List.of(0, 2).forEach(cluster::startNode);
            assertThat(cluster.awaitQuery(2, queryId).status()).isEqualTo(503);
            cluster.startNode(1);
            cluster.awaitHealthy(0);

            assertThat(cluster.awaitQuery(0, queryId).status()).isEqualTo(200);
        }
    }

    /** The bound of an undeclared image: a query that the hubs' mark covers survives, and a retry repairs a later one. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void undeclaredImageLosesOnlyQueriesAboveTheCommitMark(boolean isMarked) throws IOException {
        try (TestingCoordinators cluster = new TestingCoordinators(directory, 3, Map.of())) {
            CommitIndexStore.Marks marks = createBackup(cluster, List.of(0, 1, 2));
            startNodes(cluster, List.of(0, 1));
            Map<String, String> request = Map.of("sql", "SELECT 0", "idempotency_key", "key");
            String queryId = cluster.submitQuery(0, request);
            CoordinatorFailureTest.assertAnswers(cluster, 0, List.of(queryId));
            CoordinatorFailureTest.awaitCurrentMark(cluster);
            restoreBackup(cluster, List.of(0, 1), isMarked ? cluster.getHubMarks() : marks);
            new RestoreDetector(cluster.getConfig(0).bootstrapMarker()).confirmState();

            List.of(0, 2).forEach(cluster::startNode);
            if (isMarked) {
                assertThat(cluster.awaitQuery(2, queryId).status()).isEqualTo(503);
                cluster.startNode(1);
            }
            cluster.awaitHealthy(0);

            String retryId = cluster.submitQuery(0, request);
            assertThat(retryId.equals(queryId)).isEqualTo(isMarked);
            CoordinatorFailureTest.assertAnswers(cluster, 0, List.of(retryId));
        }
    }

    private static void awaitSuspension(TestingCoordinators cluster) {
        TestingCoordinators.waitUntil(
                "/health names the command",
                () -> cluster.send(0, "", "GET", "/health", "")
                        .body()
                        .toString()
                        .contains(QueryLog.RESTORE_ADVICE));
        assertThat(cluster.send(0, "ann", "GET", "/v1/status", "")
                        .body()
                        .get("unavailable_reason")
                        .asText())
                .contains(QueryLog.RESTORE_ADVICE);
    }

    private static String startSession(TestingCoordinators cluster) {
        return cluster.send(0, "operator", "POST", "/v1/sessions", Json.toText(Map.of("token", "operator")))
                .body()
                .get("token")
                .asText();
    }

    private static int getStatusCode(TestingCoordinators cluster, String token) {
        return cluster.send(0, token, "GET", "/v1/status", "").status();
    }

    private void confirmRestore(TestingCoordinators cluster, int... siteIds) throws IOException {
        TestingCoordinators.Response response = sendConfirmation(cluster, signChallenge(cluster, "authority"), siteIds);
        assertThat(response.status()).as("%s", response).isEqualTo(200);
    }

    private String signChallenge(TestingCoordinators cluster, String keyDirectoryName) throws IOException {
        RestoreRoutes.Challenge challenge = Json.MAPPER.treeToValue(
                cluster.send(0, "", "GET", RestoreRoutes.CHALLENGE_PATH, "").body(), RestoreRoutes.Challenge.class);
        return AuthoritySignature.signText(directory.resolve(keyDirectoryName), challenge.formatText());
    }

    private static TestingCoordinators.Response sendConfirmation(
            TestingCoordinators cluster, String token, int... siteIds) {
        Topology topology = new Topology(
                cluster.getConfig(0).topology().coordinators(),
                List.of(),
                IntStream.of(siteIds)
                        .mapToObj(siteId -> new SiteLink(siteId, "main", 100, 0))
                        .toList(),
                1000);
        return cluster.send(
                0,
                token,
                "POST",
                RestoreRoutes.CONFIRMATION_PATH,
                Json.toText(new RestoreRoutes.Confirmation(
                        topology, cluster.getConfig(0).users())));
    }

    private CommitIndexStore.Marks createBackup(TestingCoordinators cluster, List<Integer> runningIndexes)
            throws IOException {
        runningIndexes.forEach(cluster::stopNode);
        CoordinatorFailureTest.copyDirectory(directory.resolve("coordinator-0"), directory.resolve("backup"));
        return cluster.getHubMarks();
    }

    private void restoreBackup(TestingCoordinators cluster, List<Integer> runningIndexes, CommitIndexStore.Marks marks)
            throws IOException {
        runningIndexes.forEach(cluster::stopNode);
        FileUtils.deleteFully(directory.resolve("coordinator-0"));
        Files.move(directory.resolve("backup"), directory.resolve("coordinator-0"));
        cluster.replaceHubs(marks);
    }

    private static void startNodes(TestingCoordinators cluster, List<Integer> indexes) {
        indexes.forEach(cluster::startNode);
        indexes.forEach(cluster::awaitHealthy);
    }

    private static TestingCoordinators.Response addTable(TestingCoordinators cluster) {
        TableSchema notes =
                new TableSchema("notes", List.of(new ColumnSchema("id", SqlType.INTEGER, false)), List.of("id"), null);
        List<TableSchema> tables = Stream.concat(TestingScheduler.CATALOG.tables().stream(), Stream.of(notes))
                .toList();
        return cluster.send(
                0, "operator", "PUT", "/v1/catalog", Json.toText(new MembershipRoutes.CatalogChange(0, tables, false)));
    }
}
