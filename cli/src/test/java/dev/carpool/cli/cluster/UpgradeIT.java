package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.Json;
import dev.carpool.core.testing.TestingPorts;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens the directories of killed clusters of earlier releases, which create-upgrade-fixture.sh has written. */
class UpgradeIT {
    private static final List<String> NODE_NAMES = List.of("coordinator-1", "hub-1", "site-0", "site-1", "site-2");

    private static final int MAX_RUNNING_QUERY_ATTEMPT_COUNT = 4;
    private static final Duration RECOVERED_QUERY_TIMEOUT = Duration.ofSeconds(8);

    private static FileLock portLock;

    @TempDir
    Path directory;

    @BeforeAll
    static void lockPorts() throws IOException {
        portLock = TestingPorts.lockFixedPorts();
    }

    @AfterAll
    static void releasePorts() throws IOException {
        portLock.release();
    }

    @ParameterizedTest
    @CsvSource({
        "720d456, 1735689611243613",
        "0ee5987, 1735689612361365",
        "9749675, 1735689620528485",
        "77df4f52, 1735689612451061",
        "4b4bc3cf, 1735689622945370"
    })
    void opensWholeAndChangesItsSchemaBeforeTheLastSiteIsUpgraded(String release, long submittedMinVersion)
            throws Exception {
        ClusterDirectory files = extractCluster(release);
        try (TestingCluster chain = new TestingCluster(directory)) {
            ClusterFile nodes = chain.cluster.readClusterFile();
            ClusterFile.Node coordinator = nodes.getNode("coordinator-1");
            long minFirstQueryId = computeClockQueryId();
            chain.cluster.startNodes(
                    NODE_NAMES.subList(0, 4).stream().map(nodes::getNode).toList());
            long maxFirstQueryId = computeClockQueryId();

            JsonNode oldAnswer = chain.send(coordinator, "/v1/queries/1", null);
            assertThat(oldAnswer.path("rows")).hasToString("[[\"3.50\"]]");
            for (int number = 1; number <= 5; number++) {
                Map<String, Object> original = Map.of(
                        "sql",
                        "SELECT sum(amount) FROM sales",
                        "idempotency_key",
                        "query-" + number,
                        "min_version",
                        submittedMinVersion);
                assertThat(chain.send(coordinator, "/v1/queries", original)
                                .path("query_id")
                                .asText())
                        .isEqualTo(Integer.toString(number));
            }
            // Without the min_version, it is another request.
            Map<String, Object> query = Map.of("sql", "SELECT sum(amount) FROM sales", "idempotency_key", "query-1");
            assertThatIOException()
                    .isThrownBy(() -> chain.send(coordinator, "/v1/queries", query))
                    .withMessageContainingAll("status=409", "query 1");
            assertThat(chain.send(coordinator, "/v1/queries/1", null).path("rows"))
                    .isEqualTo(oldAnswer.path("rows"));
            Map<String, Object> row = Map.of(
                    "site_id", 1, "sale_id", 1, "day", "2024-12-01", "product_id", 1, "amount", "1.25", "note", "n1");
            JsonNode retry = chain.send(
                    nodes.getNode("site-1"),
                    "/v1/transactions",
                    Map.of(
                            "idempotency_key",
                            "sale-1",
                            "changes",
                            List.of(Map.of("table", "sales", "operation", "upsert", "row", row))));
            assertThat(retry.path("commit_version").asLong())
                    .isBetween(2L, oldAnswer.path("snapshot_version").asLong());

            String schemaSql = Files.readString(files.resolve("schema.sql"))
                    .replace("numeric(10,2)", "numeric(12,3)")
                    .replace("note text", "points int DEFAULT 3");
            new ClusterSchema(files, _ -> {})
                    .setSchema(Files.writeString(directory.resolve("new.sql"), schemaSql), Map.of(), false, true);
            chain.cluster.start();

            String sql =
                    "SELECT name, count(*), sum(amount), sum(points) FROM sales JOIN products USING (product_id) GROUP BY 1";
            String queryId = chain.send(coordinator, "/v1/queries", Map.of("sql", sql))
                    .path("query_id")
                    .asText();
            assertThat(Long.parseLong(queryId)).isBetween(minFirstQueryId, maxFirstQueryId);
            assertThat(chain.send(coordinator, "/v1/queries", Map.of("sql", "SELECT 1"))
                            .path("query_id")
                            .asLong())
                    .isEqualTo(Long.parseLong(queryId) + 1);
            assertThat(chain.send(coordinator, "/v1/queries/" + queryId + "?wait_ms=60000", null)
                            .path("rows"))
                    .hasToString("[[\"milk\",\"4\",\"7.000\",\"12\"]]");
        }
    }

    @ParameterizedTest
    @CsvSource({"9749675", "77df4f52", "4b4bc3cf"})
    void keepsUsersAndViews(String release) throws Exception {
        extractCluster(release);
        try (TestingCluster chain = new TestingCluster(directory);
                HttpClient client = HttpClient.newHttpClient()) {
            ClusterFile nodes = chain.cluster.readClusterFile();
            chain.cluster.startNodes(nodes.nodes());
            String url = nodes.getNode("coordinator-1").httpUrl() + "/v1/queries";

            for (Map.Entry<String, String> sum :
                    Map.of("carpool", "7.00", "north", "2.50").entrySet()) {
                String body = Json.toText(Map.of("sql", "SELECT * FROM revenue"));
                HttpResponse<String> submission = client.send(
                        createRequest(url, sum.getKey())
                                .POST(HttpRequest.BodyPublishers.ofString(body))
                                .build(),
                        HttpResponse.BodyHandlers.ofString());
                String queryId =
                        Json.MAPPER.readTree(submission.body()).path("query_id").asText();
                HttpResponse<String> answer = client.send(
                        createRequest(url + "/" + queryId + "?wait_ms=60000", sum.getKey())
                                .build(),
                        HttpResponse.BodyHandlers.ofString());
                assertThat(Json.MAPPER.readTree(answer.body()).at("/rows/0/0").asText())
                        .as(answer.body())
                        .isEqualTo(sum.getValue());
            }
            for (ClusterFile.Node node : nodes.nodes()) {
                HttpRequest request =
                        createRequest(node.httpUrl() + "/metrics", "removed").build();
                assertThat(client.send(request, HttpResponse.BodyHandlers.discarding())
                                .statusCode())
                        .as(node.name())
                        .isEqualTo(401);
            }
            assertUsersChangeWithAnInvalidSchemaFile(chain.clusterDirectory);
        }
    }

    /** The first archive has a snapshot of the query log, and the second has only its entries. */
    @ParameterizedTest
    @CsvSource({"4b4bc3cf", "4b4bc3cf-entries"})
    void keepsSavedTablesRolesAndQueries(String release) throws Exception {
        extractCluster(release);
        try (TestingCluster chain = new TestingCluster(directory)) {
            ClusterFile nodes = chain.cluster.readClusterFile();
            ClusterFile.Node coordinator = nodes.getNode("coordinator-1");
            chain.cluster.startNodes(nodes.nodes());

            assertGrantsAreKept(coordinator);

            assertThatIOException()
                    .isThrownBy(() -> chain.send(
                            coordinator, "/v1/statements", Map.of("sql", "INSERT INTO finance.budget VALUES (2, 0)")))
                    .withMessageContaining("23505");
            chain.send(coordinator, "/v1/statements", Map.of("sql", "INSERT INTO finance.budget VALUES (1, 30)"));
            String sql = "SELECT sum(amount) FROM finance.margin";
            assertThat(runQuery(chain, Map.of("sql", sql)).path("rows")).hasToString("[[\"93.00\"]]");

            for (Map.Entry<Integer, String> sum :
                    Map.of(6, "8.75", 7, "26.50", 9, "17.75").entrySet()) {
                JsonNode oldAnswer = chain.send(coordinator, "/v1/queries/" + sum.getKey(), null);
                JsonNode pastAnswer =
                        runQuery(chain, Map.of("sql", sql, "as_of_version", oldAnswer.get("snapshot_version")));
                assertThat(List.of(oldAnswer, pastAnswer))
                        .allSatisfy(answer -> assertThat(answer.at("/rows/0/0").asText())
                                .as(answer.toString())
                                .isEqualTo(sum.getValue()));
            }
        }
    }

    /**
     * Query 10 was running at the kill. The archive is older than any timeout, so the query has only 8 s, which a busy machine
     * can exceed. The archive is extracted again only after that timeout, and only if the query has had all of those 8 s.
     */
    @ParameterizedTest
    @CsvSource({"4b4bc3cf", "4b4bc3cf-entries"})
    void answersTheQueryThatWasRunning(String release, @TempDir Path parentDirectory) throws Exception {
        JsonNode outcome;
        boolean hasTimedOut;
        int attemptCount = 0;
        do {
            directory = Files.createDirectory(parentDirectory.resolve("attempt-" + attemptCount));
            extractCluster(release);
            try (TestingCluster chain = new TestingCluster(directory)) {
                ClusterFile nodes = chain.cluster.readClusterFile();
                chain.cluster.startNodes(nodes.nodes().stream()
                        .filter(node -> !node.name().equals("coordinator-1"))
                        .toList());
                long startNanos = System.nanoTime();
                chain.cluster.startNodes(nodes.nodes());
                outcome = chain.send(nodes.getNode("coordinator-1"), "/v1/queries/10?wait_ms=60000", null);
                hasTimedOut = outcome.at("/error/message").asText().contains("timeout_ms=")
                        && System.nanoTime() - startNanos >= RECOVERED_QUERY_TIMEOUT.toNanos();
            }
        } while (hasTimedOut && ++attemptCount < MAX_RUNNING_QUERY_ATTEMPT_COUNT);

        assertThat(outcome.path("rows")).as(outcome.toString()).hasToString("[[\"35.50\"]]");
    }

    @ParameterizedTest
    @CsvSource({
        "9749675, site-[12], SELECT sum(amount) FROM sales, 08006",
        "77df4f52, site-[12], SELECT sum(amount) FROM sales, [[\"3.50\"]]",
        // The hub copied the reference tables before their first row.
        "77df4f52, site-0, SELECT count(*) FROM products, [[\"0\"]]",
        "77df4f52-aggregates, site-[01], 'SELECT name, sum(amount) FROM sales JOIN products USING (product_id) GROUP BY 1', '[[\"milk\",\"3.50\"]]'"
    })
    void servesAnOfflineSiteOnlyFromDataOfTheLastRelease(
            String release, String offlineNames, String sql, String expectedText) throws Exception {
        assertThat(runWithOfflineSites(release, offlineNames, sql)).contains(expectedText);
    }

    @Test
    void servesAnOfflineSiteAMeasureUnderADateCondition() throws Exception {
        String sql = "SELECT max(amount) FILTER (WHERE day < '2024-12-02'), count(*) FROM sales";

        assertThat(runWithOfflineSites("77df4f52-aggregates", "site-1", sql)).contains("[[\"2.25\",\"2\"]]");
    }

    /** Starts the nodes whose names do not match offlineNames, and returns the JSON of the query's outcome. */
    private String runWithOfflineSites(String release, String offlineNames, String sql) throws Exception {
        extractCluster(release);
        try (TestingCluster chain = new TestingCluster(directory)) {
            ClusterFile nodes = chain.cluster.readClusterFile();
            chain.cluster.startNodes(NODE_NAMES.stream()
                    .filter(name -> !name.matches(offlineNames))
                    .map(nodes::getNode)
                    .toList());

            return runQuery(chain, Map.of("sql", sql, "timeout_ms", 10_000)).toString();
        }
    }

    private static JsonNode runQuery(TestingCluster chain, Map<String, Object> request) throws Exception {
        ClusterFile.Node coordinator = chain.cluster.readClusterFile().getNode("coordinator-1");
        String queryId =
                chain.send(coordinator, "/v1/queries", request).path("query_id").asText();
        return chain.send(coordinator, "/v1/queries/" + queryId + "?wait_ms=60000", null);
    }

    /** Through its role, clerk has two columns of site 2 and a view. Its grants on the other two tables were revoked. */
    private static void assertGrantsAreKept(ClusterFile.Node coordinator) throws SQLException {
        URI url = URI.create(Objects.requireNonNull(coordinator.postgresUrl()));
        try (Connection connection = DriverManager.getConnection(
                "jdbc:postgresql://%s:%d/carpool".formatted(url.getHost(), url.getPort()), "clerk", "test-password")) {
            assertThat(TestingCluster.queryLong(connection, "SELECT sum(site_id) FROM sales"))
                    .isEqualTo(4);
            assertThat(TestingCluster.queryLong(connection, "SELECT count(*) FROM finance.margin"))
                    .isEqualTo(2);
            Map.of("count(note) FROM sales", "42703", "1 FROM products", "42P01", "1 FROM finance.budget", "42P01")
                    .forEach((selection, code) -> assertThatThrownBy(
                                    () -> TestingCluster.queryLong(connection, "SELECT " + selection))
                            .hasFieldOrPropertyWithValue("SQLState", code));
        }
    }

    /** Earlier releases accepted a column definition without its comma. */
    private static void assertUsersChangeWithAnInvalidSchemaFile(ClusterDirectory files) throws Exception {
        Files.writeString(files.getSchemaFile(), "CREATE TABLE sales (sale_id integer NOT NULL note text);");
        ClusterUsers users = new ClusterUsers(files);

        users.removeUser("north");
        users.setUser(createAnalyst("amount"));

        assertThatThrownBy(() -> users.setUser(createAnalyst("typo"))).hasMessageContaining("has no column typo");
        try (ClusterClient client = new ClusterClient(files.readClusterFile())) {
            assertThat(client.getUsers().userNames()).contains("cashier").doesNotContain("north");
        }
    }

    private static ClusterSpec.Account createAnalyst(String columnName) {
        return new ClusterSpec.Account("cashier", "analyst", 0, Map.of(), null, Map.of("sales", Set.of(columnName)));
    }

    /** Returns the first id of a coordinator that restarts now. Any restart may be a restore, so ids follow the clock. */
    private static long computeClockQueryId() {
        return 10 * Instant.parse("2026-01-01T00:00:00Z").until(Instant.now()).toMillis();
    }

    private static HttpRequest.Builder createRequest(String url, String userName) {
        return HttpRequest.newBuilder(URI.create(url)).header("Authorization", "Bearer test-token-" + userName);
    }

    /** Gives each stamp the birth time of its copy, in the release's format. Another time would mark its node as restored. */
    private static void updateBirthTimes(Path nodeDirectory) throws IOException {
        try (Stream<Path> files = Files.walk(nodeDirectory)) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(".stamp")).toList()) {
                // Without birth times, the JDK returns the modification time as the creation time.
                Files.setLastModifiedTime(file, FileTime.fromMillis(0));
                Instant birthTime = ((FileTime) Files.getAttribute(file, "creationTime")).toInstant();
                Files.writeString(
                        file, Files.readString(file).replaceFirst("birth_time=\\S+", "birth_time=" + birthTime));
            }
        }
    }

    /** This issues certificates, and the users of an archive that has none. It keeps the rest of each node.json. */
    private ClusterDirectory extractCluster(String release) throws Exception {
        ClusterDirectory files = new ClusterDirectory(Files.createDirectory(directory.resolve("a cluster")));
        Path archive = directory.resolve("cluster.tar.gz");
        try (InputStream input = UpgradeIT.class.getResourceAsStream("cluster-" + release + ".tar.gz")) {
            Files.copy(input, archive);
        }
        assertThat(new ProcessBuilder(
                                "tar",
                                "-xzmf",
                                archive.toString(),
                                "-C",
                                files.resolve("").toString())
                        .start()
                        .waitFor())
                .isZero();
        updateBirthTimes(files.resolve("nodes"));
        Map<Path, ObjectNode> oldConfigs = new HashMap<>();
        for (String name : NODE_NAMES) {
            oldConfigs.put(files.getNodeFile(name), JsonFiles.read(files.getNodeFile(name), ObjectNode.class));
        }
        boolean hasUsers = Files.exists(files.resolve("users.json"));
        files.write(ClusterSpec.read(files.getSpecFile()));
        for (Map.Entry<Path, ObjectNode> old : oldConfigs.entrySet()) {
            JsonFiles.write(
                    old.getKey(),
                    hasUsers
                            ? old.getValue()
                            : old.getValue()
                                    .set(
                                            "users",
                                            JsonFiles.read(old.getKey(), ObjectNode.class)
                                                    .get("users")));
        }
        return files;
    }
}
