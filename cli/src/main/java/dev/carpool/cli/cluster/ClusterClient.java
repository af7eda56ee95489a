package dev.carpool.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.coordinator.membership.MembershipStatus;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.core.config.User;
import dev.carpool.gateway.http.MembershipRoutes;
import dev.carpool.gateway.http.RestoreRoutes;
import dev.carpool.gateway.http.UserRoutes;
import dev.carpool.transport.security.AuthoritySignature;
import dev.carpool.transport.security.TlsContexts;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The operator's HTTP calls to the nodes of a cluster. */
final class ClusterClient implements AutoCloseable {
    /** The reason of a node that does not listen yet. */
    static final String STARTING = "starting";

    private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_PERIOD = Duration.ofSeconds(30);

    private final ClusterFile cluster;
    private final HttpClient client;

    /** Sends a request to one coordinator. */
    @FunctionalInterface
    private interface Sender {
        HttpResponse<byte[]> sendRequest(ClusterFile.Node node) throws IOException, InterruptedException;
    }

    ClusterClient(ClusterFile cluster) {
        this.cluster = cluster;
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        Optional.ofNullable(cluster.caFile())
                .map(TlsContexts::createJdkClientContext)
                .ifPresent(builder::sslContext);
        client = builder.build();
    }

    Optional<String> findUnhealthyReason(ClusterFile.Node node) throws InterruptedException {
        try {
            HttpResponse<byte[]> response =
                    send(node, "/health", HttpRequest.newBuilder().timeout(HEALTH_TIMEOUT));
            return response.statusCode() == 200 ? Optional.empty() : Optional.of(readErrorMessage(response));
        } catch (ConnectException _) {
            return Optional.of(STARTING);
        } catch (IOException e) {
            return Optional.of("no answer: " + e.getMessage());
        }
    }

    /** Returns why the leader cannot read every site yet, if so. */
    Optional<String> findUnreadyReason() throws IOException, InterruptedException {
        JsonNode status = callCoordinator("/v1/status", HttpRequest.newBuilder(), JsonNode.class);
        if (!status.has("sites")) {
            return Optional.of(status.path("unavailable_reason").asText());
        }
        Optional<String> reason = Stream.concat(
                        status.path("hubs")
                                .valueStream()
                                .filter(hub -> !hub.path("live").asBoolean()
                                        && !hub.path("excluded").asBoolean())
                                .map(hub -> hub.path("name").asText()),
                        status.path("sites")
                                .valueStream()
                                .filter(site -> !site.path("connected").asBoolean())
                                .map(site -> SiteLink.getNodeName(
                                        site.path("site_id").asInt())))
                .findFirst()
                .map(name -> "the leader does not reach " + name);
        // A hub copies the reference tables once site 0 has connected to it.
        for (ClusterFile.Node hub : cluster.getNodes(Role.HUB)) {
            if (reason.isEmpty()) {
                reason = findUnhealthyReason(hub).map(text -> hub.name() + ": " + text);
            }
        }
        return reason;
    }

    /** Asks the sites themselves, since their reports may not have reached the leader yet. */
    List<String> getSourceWarnings() throws InterruptedException {
        List<String> warnings = new ArrayList<>();
        for (ClusterFile.Node site : cluster.getNodes(Role.SITE)) {
            findResource(site, "/v1/source_health", SourceHealth.class).stream()
                    .flatMap(health -> health.warnings().stream())
                    .forEach(warning -> warnings.add("Warning: %s: %s".formatted(site.name(), warning)));
        }
        return warnings;
    }

    MembershipStatus getMembership() throws IOException, InterruptedException {
        return callCoordinator("/v1/membership", HttpRequest.newBuilder(), MembershipStatus.class);
    }

    /** The leader raises the version by itself, as when a site joins. So only a topology other than {@code current}'s is a conflict. */
    MembershipStatus changeTopology(Membership current, Topology topology) throws IOException, InterruptedException {
        try {
            return putTopology(current.version(), topology);
        } catch (CarpoolException e) {
            Membership latest = getMembership().membership();
            if (latest.version() <= current.version() || !latest.topology().equals(current.topology())) {
                throw e;
            }
            return changeTopology(latest, topology);
        }
    }

    private MembershipStatus putTopology(long expectedVersion, Topology topology)
            throws IOException, InterruptedException {
        byte[] body = Json.MAPPER.writeValueAsBytes(new MembershipRoutes.Change(expectedVersion, topology));
        return callCoordinator(
                "/v1/membership",
                HttpRequest.newBuilder().PUT(HttpRequest.BodyPublishers.ofByteArray(body)),
                MembershipStatus.class);
    }

    UserRoutes.UserListStatus getUsers() throws IOException, InterruptedException {
        return callCoordinator("/v1/users", HttpRequest.newBuilder(), UserRoutes.UserListStatus.class);
    }

    UserRoutes.UserListStatus replaceUsers(long expectedVersion, List<User> users)
            throws IOException, InterruptedException {
        return changeUsers(UserRoutes.Change.of(expectedVersion, users));
    }

    UserRoutes.UserListStatus changeUsers(UserRoutes.Change change) throws IOException, InterruptedException {
        byte[] body = Json.MAPPER.writeValueAsBytes(change);
        return callCoordinator(
                "/v1/users",
                HttpRequest.newBuilder().PUT(HttpRequest.BodyPublishers.ofByteArray(body)),
                UserRoutes.UserListStatus.class);
    }

    CatalogSnapshot getCatalog() throws IOException, InterruptedException {
        return callCoordinator("/v1/catalog", HttpRequest.newBuilder(), CatalogSnapshot.class);
    }

    CatalogSnapshot getLatestCatalog() throws IOException, InterruptedException {
        return callCoordinator("/v1/catalog/latest", HttpRequest.newBuilder(), CatalogSnapshot.class);
    }

    /** The caller must have confirmed the drops from expectedVersion, and checked the added columns. */
    CatalogSnapshot changeCatalog(long expectedVersion, List<TableSchema> tables)
            throws IOException, InterruptedException {
        byte[] body =
                Json.MAPPER.writeValueAsBytes(new MembershipRoutes.CatalogChange(expectedVersion, tables, true, true));
        return callCoordinator(
                "/v1/catalog",
                HttpRequest.newBuilder().PUT(HttpRequest.BodyPublishers.ofByteArray(body)),
                CatalogSnapshot.class);
    }

    /** Returns the leader's view of each site. */
    JsonNode getSiteStatuses() throws IOException, InterruptedException {
        JsonNode status = callCoordinator("/v1/status", HttpRequest.newBuilder(), JsonNode.class);
        if (!status.has("sites")) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    status.path("unavailable_reason").asText());
        }
        return status.path("sites");
    }

    /** Throws IOException unless the node accepts {@code body}. */
    void putResource(ClusterFile.Node node, String path, Object body) throws IOException, InterruptedException {
        HttpResponse<byte[]> response = send(
                node,
                path,
                HttpRequest.newBuilder()
                        .timeout(REQUEST_TIMEOUT)
                        .header("Authorization", "Bearer " + cluster.token())
                        .PUT(HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body))));
        if (response.statusCode() != 200) {
            throw new IOException(readErrorMessage(response));
        }
    }

    /** Returns nothing if the node does not answer with the resource. */
    <T> Optional<T> findResource(ClusterFile.Node node, String path, Class<T> type) throws InterruptedException {
        try {
            HttpResponse<byte[]> response = send(
                    node,
                    path,
                    HttpRequest.newBuilder()
                            .timeout(HEALTH_TIMEOUT)
                            .header("Authorization", "Bearer " + cluster.token()));
            return response.statusCode() == 200
                    ? Optional.of(Json.MAPPER.readValue(response.body(), type))
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Posts body to a coordinator as the holder of the key in authorityDirectory. */
    <T> T postSigned(Path authorityDirectory, String path, Object body, Class<T> replyType)
            throws IOException, InterruptedException {
        String json = Json.toText(body);
        return retryAtCoordinators(path, replyType, node -> {
            HttpResponse<byte[]> challenge = send(
                    node, RestoreRoutes.CHALLENGE_PATH, HttpRequest.newBuilder().timeout(REQUEST_TIMEOUT));
            if (challenge.statusCode() != 200) {
                return challenge;
            }
            String text = Json.MAPPER
                    .readValue(challenge.body(), RestoreRoutes.Challenge.class)
                    .formatText();
            return send(
                    node,
                    path,
                    HttpRequest.newBuilder()
                            .timeout(RETRY_PERIOD)
                            .header("Authorization", "Bearer " + AuthoritySignature.signText(authorityDirectory, text))
                            .POST(HttpRequest.BodyPublishers.ofString(json)));
        });
    }

    @Override
    public void close() {
        client.close();
    }

    private <T> T callCoordinator(String path, HttpRequest.Builder request, Class<T> replyType)
            throws IOException, InterruptedException {
        request.timeout(REQUEST_TIMEOUT).header("Authorization", "Bearer " + cluster.token());
        return retryAtCoordinators(path, replyType, node -> send(node, path, request));
    }

    /** Repeats an idempotent request at the coordinators in turn, through an election. */
    private <T> T retryAtCoordinators(String path, Class<T> replyType, Sender sender)
            throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + RETRY_PERIOD.toNanos();
        Map<String, String> failures = new TreeMap<>();
        boolean isAnyListening;
        do {
            isAnyListening = false;
            for (ClusterFile.Node node : cluster.getNodes(Role.COORDINATOR)) {
                HttpResponse<byte[]> response;
                try {
                    response = sender.sendRequest(node);
                } catch (IOException e) {
                    isAnyListening |= !(e instanceof ConnectException);
                    failures.put(node.name(), e instanceof ConnectException ? "not running" : e.toString());
                    continue;
                }
                if (response.statusCode() == 200) {
                    return Json.MAPPER.readValue(response.body(), replyType);
                }
                ClusterSpec.require(response.statusCode() >= 500, readErrorMessage(response));
                isAnyListening = true;
                failures.put(node.name(), readErrorMessage(response));
            }
            Thread.sleep(200);
        } while (isAnyListening && System.nanoTime() - deadlineNanos < 0);
        throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "No coordinator answers " + path + ": " + failures);
    }

    private HttpResponse<byte[]> send(ClusterFile.Node node, String path, HttpRequest.Builder request)
            throws IOException, InterruptedException {
        return client.send(
                request.uri(URI.create(node.httpUrl() + path)).build(), HttpResponse.BodyHandlers.ofByteArray());
    }

    private static String readErrorMessage(HttpResponse<byte[]> response) throws IOException {
        return Json.MAPPER
                .readTree(response.body())
                .at("/error/message")
                .asText(new String(response.body(), StandardCharsets.UTF_8));
    }
}
