package dev.carpool.bench.replay;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.carpool.core.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** JSON requests to the nodes of a cluster. Every request must be idempotent. Thread-safe. */
public final class ApiClient implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(20);

    /** A response. The status is 0 when none arrived, and the description names the node and the error. */
    public record Response(int status, JsonNode body, String description) {
        boolean isOutcomeUnknown() {
            return status == 0 || status >= 500;
        }
    }

    private final Map<URI, Deque<HttpConnection>> idleConnectionsByNode = new ConcurrentHashMap<>();
    private final ClusterEndpoints cluster;

    public ApiClient(ClusterEndpoints cluster) {
        this.cluster = cluster;
    }

    /** Opens about connectionCount connections, spread over the nodes, and keeps them for later requests. */
    void openConnections(List<URI> nodes, int connectionCount) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < connectionCount; index++) {
                URI node = nodes.get(index % nodes.size());
                var _ = threads.submit(() ->
                        getIdleConnections(node).add(HttpConnection.open(node, cluster.sslContext(), CONNECT_TIMEOUT)));
            }
        }
    }

    /** Sends a POST with body as JSON, or a GET if body is null. */
    Response sendRequest(URI node, String path, @Nullable Object body, Duration timeout) throws InterruptedException {
        return sendRequest(body == null ? "GET" : "POST", node, path, body, timeout);
    }

    Response sendRequest(String method, URI node, String path, @Nullable Object body, Duration timeout)
            throws InterruptedException {
        try {
            HttpConnection.Reply reply = exchange(
                    method, node, path, body == null ? new byte[0] : Json.MAPPER.writeValueAsBytes(body), timeout);
            JsonNode json = Json.MAPPER.readTree(reply.body());
            return new Response(
                    reply.status(),
                    json,
                    node + path + " answered " + reply.status() + " "
                            + json.path("error").path("message").asText());
        } catch (IOException e) {
            return new Response(0, MissingNode.getInstance(), node + path + ": " + e);
        }
    }

    /** Returns a resource that is not JSON. Throws IOException unless the status is 200. */
    public String readText(URI node, String path, Duration timeout) throws IOException, InterruptedException {
        HttpConnection.Reply reply = exchange("GET", node, path, new byte[0], timeout);
        if (reply.status() != 200) {
            throw new IOException(node + path + " answered " + reply.status());
        }
        return new String(reply.body(), StandardCharsets.UTF_8);
    }

    /** Sends the request again while the server turns out to have closed an idle connection. */
    private HttpConnection.Reply exchange(String method, URI node, String path, byte[] body, Duration timeout)
            throws IOException, InterruptedException {
        Deque<HttpConnection> idleConnections = getIdleConnections(node);
        while (true) {
            HttpConnection idle = idleConnections.pollFirst();
            HttpConnection connection = idle;
            try {
                connection = idle != null ? idle : HttpConnection.open(node, cluster.sslContext(), timeout);
                HttpConnection.Reply reply =
                        connection.sendRequest(method, node.getRawPath() + path, cluster.token(), body, timeout);
                if (connection.isReusable()) {
                    idleConnections.addFirst(connection);
                } else {
                    connection.close();
                }
                return reply;
            } catch (IOException e) {
                if (connection != null) {
                    connection.close();
                }
                // An interrupt closes the socket of a virtual thread.
                if (Thread.interrupted()) {
                    throw new InterruptedException("Interrupted while calling " + node);
                }
                if (idle == null || !(e instanceof HttpConnection.ClosedException)) {
                    throw e;
                }
            }
        }
    }

    private Deque<HttpConnection> getIdleConnections(URI node) {
        return idleConnectionsByNode.computeIfAbsent(node, _ -> new ConcurrentLinkedDeque<>());
    }

    @Override
    public void close() {
        idleConnectionsByNode.values().forEach(connections -> connections.forEach(HttpConnection::close));
    }
}
