package dev.carpool.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.coordinator.CoordinatorNode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.Topology;
import dev.carpool.core.config.User;
import dev.carpool.core.config.User.UserRole;
import dev.carpool.core.testing.TestingPorts;
import dev.carpool.protocol.CommitIndexStore;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.security.CertificateAuthority;
import dev.carpool.transport.security.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Real coordinators in this process, on loopback. A user's name is also its token and its password. */
final class TestingCoordinators implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final List<String> HUB_NAMES = List.of("hub-1", "hub-2");

    final TestingScheduler scheduler = new TestingScheduler();
    /** The node that is cut off from cutHubNames, or -1. */
    volatile int indexWithoutHubs = -1;

    volatile List<String> cutHubNames = HUB_NAMES;

    /** The node that reaches no hub with a result, or -1. */
    volatile int indexWithoutResults = -1;

    private final Path hubDirectory;
    private final Map<String, CommitIndexStore> commitIndexStoresByHub = new HashMap<>();

    private final Map<String, LiveTopology> topologiesByHub = new HashMap<>();
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<NodeConfig> configs = new ArrayList<>();
    private final Map<Integer, CoordinatorNode> nodesByIndex = new HashMap<>();
    private final Map<Integer, CoordinatorNode.Services> servicesByIndex = new ConcurrentHashMap<>();

    record Response(int status, JsonNode body, Optional<String> retryAfter) {
        String getErrorCode() {
            return body.at("/error/code").asText();
        }
    }

    /** Returns once every node is healthy. */
    TestingCoordinators(Path directory, int nodeCount, Map<String, String> settings) throws IOException {
        List<NodeAddress> addresses = new ArrayList<>();
        for (int index = 0; index < nodeCount; index++) {
            addresses.add(new NodeAddress(
                    "coordinator-" + index,
                    "127.0.0.1",
                    TestingPorts.reservePort(),
                    TestingPorts.reservePort(),
                    "main"));
        }
        CertificateAuthority authority = CertificateAuthority.loadOrCreate(directory.resolve("authority"));
        List<User> users = Map.of(
                        "ann",
                        UserRole.ANALYST,
                        "bob",
                        UserRole.ANALYST,
                        "operator",
                        UserRole.OPERATOR,
                        "till",
                        UserRole.SOURCE)
                .entrySet()
                .stream()
                .map(user -> Credentials.createUser(user.getKey(), user.getValue(), 1, user.getKey(), user.getKey()))
                .toList();

        for (NodeAddress address : addresses) {
            Path home = directory.resolve(address.name());
            configs.add(new NodeConfig(
                    address.name(),
                    Role.COORDINATOR,
                    0,
                    "127.0.0.1",
                    TestingPorts.reservePort(),
                    TestingPorts.reservePort(),
                    home.resolve("data"),
                    null,
                    home.resolve("marker"),
                    authority.issue(address.name(), List.of("127.0.0.1"), home.resolve("tls")),
                    users,
                    TestingScheduler.CATALOG,
                    new Topology(addresses, List.of(), List.of(), 1000),
                    new Settings(settings)));
        }
        hubDirectory = Files.createDirectories(directory.resolve("hubs"));
        replaceHubs(CommitIndexStore.Marks.NONE);
        IntStream.range(0, nodeCount).forEach(this::startNode);
        IntStream.range(0, nodeCount).forEach(this::awaitHealthy);
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                throw new AssertionError("Timed out waiting until " + description);
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
    }

    /** Returns each row as its values, separated by {@code |}. */
    static List<String> queryRows(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            return readRows(result);
        }
    }

    static List<String> readRows(ResultSet result) throws SQLException {
        List<String> rows = new ArrayList<>();
        while (result.next()) {
            StringJoiner row = new StringJoiner("|");
            for (int number = 1; number <= result.getMetaData().getColumnCount(); number++) {
                row.add(result.getString(number));
            }
            rows.add(row.toString());
        }
        return rows;
    }

    NodeConfig getConfig(int index) {
        return configs.get(index);
    }

    CoordinatorNode getNode(int index) {
        return nodesByIndex.get(index);
    }

    CoordinatorNode.Services getServices(int index) {
        return servicesByIndex.get(index);
    }

    void startNode(int index) {
        nodesByIndex.put(
                index,
                CoordinatorNode.start(
                        configs.get(index),
                        (services, routes) -> {
                            scheduler.tableFilesByNode.put(index, services.tableFiles());
                            servicesByIndex.put(index, services);
                            return Gateway.start(services, routes);
                        },
                        scheduler::startScheduler,
                        (result, pageIndex) -> index == indexWithoutResults
                                ? CompletableFuture.failedFuture(
                                        new CarpoolException(ErrorCode.CONNECTION_FAILURE, "No hub"))
                                : scheduler.readPage(result, pageIndex),
                        request -> HUB_NAMES.stream()
                                .collect(Collectors.toMap(name -> name, name -> exchangeMark(index, name, request)))));
    }

    /** Replaces every hub by one that holds the given marks, as a restore or a lost disk does. */
    synchronized void replaceHubs(CommitIndexStore.Marks marks) throws IOException {
        commitIndexStoresByHub.values().forEach(CommitIndexStore::close);
        NodeConfig template = configs.getFirst();
        for (String name : HUB_NAMES) {
            Path home = Files.createTempDirectory(hubDirectory, name);
            NodeConfig config = new NodeConfig(
                    name,
                    Role.HUB,
                    0,
                    "127.0.0.1",
                    0,
                    0,
                    home,
                    null,
                    home.resolve("marker"),
                    template.tls(),
                    template.users(),
                    template.catalog(),
                    template.topology(),
                    template.settings());
            topologiesByHub.put(name, new LiveTopology(config));
            CommitIndexStore commitIndexStore =
                    new CommitIndexStore(config, topologiesByHub.get(name), new RpcHandlers());
            commitIndexStore.exchangeMark(new CommitIndexStore.Request(marks, 0, 0));
            commitIndexStoresByHub.put(name, commitIndexStore);
        }
    }

    /** Returns the highest marks that any hub holds. */
    synchronized CommitIndexStore.Marks getHubMarks() {
        return commitIndexStoresByHub.values().stream()
                .map(commitIndexStore -> commitIndexStore
                        .exchangeMark(new CommitIndexStore.Request(CommitIndexStore.Marks.NONE, 0, 0))
                        .marks())
                .reduce(CommitIndexStore.Marks.NONE, CommitIndexStore.Marks::max);
    }

    private synchronized CompletableFuture<CommitIndexStore.Reply> exchangeMark(
            int index, String hubName, CommitIndexStore.Request request) {
        if (index == indexWithoutHubs && cutHubNames.contains(hubName)) {
            return CompletableFuture.failedFuture(new CarpoolException(ErrorCode.CONNECTION_FAILURE, "No hub"));
        }
        if (request.publication() != null) {
            // A real hub receives the topology in a separate call.
            LiveTopology topology = topologiesByHub.get(hubName);
            Topology published = Optional.ofNullable(servicesByIndex.get(index))
                    .flatMap(services -> services.log().getTable().findMembership())
                    .map(Membership::getConnectedTopology)
                    .orElseGet(topology::get);
            topology.update(new LiveTopology.Versioned(
                    request.publication().latestChange().version(), published));
        }
        return CompletableFuture.completedFuture(
                commitIndexStoresByHub.get(hubName).exchangeMark(request));
    }

    void stopNode(int index) {
        scheduler.tableFilesByNode.remove(index);
        servicesByIndex.remove(index);
        nodesByIndex.remove(index).close();
    }

    void awaitHealthy(int index) {
        try {
            waitUntil(
                    "node " + index + " is healthy",
                    () -> send(index, "ann", "GET", "/health", "").status() == 200);
        } catch (AssertionError e) {
            throw new AssertionError(
                    e.getMessage() + ": "
                            + send(index, "ann", "GET", "/health", "").body(),
                    e);
        }
    }

    /** Returns the index of the leader that a node knows, or -1. */
    int getLeaderIndex(int index) {
        JsonNode leader = send(index, "ann", "GET", "/v1/status", "").body().get("leader");
        return leader.isNull() ? -1 : Integer.parseInt(leader.asText().substring("coordinator-".length()));
    }

    Response post(int index, String user, Map<String, ?> body) {
        return send(
                index,
                user,
                "POST",
                "/v1/queries",
                Json.MAPPER.valueToTree(body).toString());
    }

    /** Returns the id of a query that was acknowledged. */
    String submitQuery(int index, Map<String, ?> body) {
        Response response = post(index, "ann", body);
        if (response.status() != 202) {
            throw new AssertionError("Expected status 202: " + response);
        }
        return response.body().get("query_id").asText();
    }

    Response awaitQuery(int index, String queryId) {
        return send(index, "ann", "GET", "/v1/queries/" + queryId + "?wait_ms=" + TIMEOUT.toMillis(), "");
    }

    Response send(int index, String user, String method, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://127.0.0.1:" + configs.get(index).httpPort() + path))
                .header("Authorization", "Bearer " + user)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        HttpResponse<String> response = httpClient
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .join();
        try {
            return new Response(
                    response.statusCode(),
                    Json.MAPPER.readTree(response.body()),
                    response.headers().firstValue("Retry-After"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Connects with pgjdbc. options is a URL query string, which may override the user and password. */
    Connection connect(int index, String options) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/carpool?%s"
                        .formatted(configs.get(index).postgresPort(), options),
                "ann",
                "ann");
    }

    @Override
    public void close() {
        nodesByIndex.values().forEach(CoordinatorNode::close);
        commitIndexStoresByHub.values().forEach(CommitIndexStore::close);
        scheduler.close();
        httpClient.shutdownNow();
    }
}
