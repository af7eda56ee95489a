package dev.carpool.bench.replay;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.carpool.core.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** JSON requests to the nodes of a cluster. */
public final class ApiClient implements AutoCloseable {
    /** HttpClient's default executor starts a thread for each concurrent response, which is several times slower. */
    private static final int THREAD_COUNT = Math.max(4, Runtime.getRuntime().availableProcessors());

    static {
        // The default of 30 s would close the connections between two bursts. The nodes close them after 1,800 s.
        System.setProperty("jdk.httpclient.keepalive.timeout", "1200");
    }

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(20);

    /** A response. The status is 0 when none arrived, and the description names the node and the error. */
    public record Response(int status, JsonNode body, String description) {
        boolean isOutcomeUnknown() {
            return status == 0 || status >= 500;
        }
    }

    private final ExecutorService executor = Executors.newFixedThreadPool(
            THREAD_COUNT, Thread.ofPlatform().name("http-client-", 0).daemon().factory());
    private final HttpClient client;
    private final String token;

    public ApiClient(ClusterEndpoints cluster) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(executor);
        Optional.ofNullable(cluster.sslContext()).ifPresent(builder::sslContext);
        client = builder.build();
        token = cluster.token();
    }

    /** Opens about connectionCount connections, spread over the nodes, and keeps them for later requests. */
    void openConnections(List<URI> nodes, int connectionCount) {
        // No body ends before all are requested, so no request finds an idle connection.
        CountDownLatch started = new CountDownLatch(connectionCount);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < connectionCount; index++) {
                HttpRequest request = HttpRequest.newBuilder(
                                nodes.get(index % nodes.size()).resolve("/health"))
                        .timeout(CONNECT_TIMEOUT)
                        .build();
                var _ = threads.submit(() -> holdConnection(request, started));
            }
        }
    }

    private long holdConnection(HttpRequest request, CountDownLatch started) throws IOException, InterruptedException {
        HttpResponse<InputStream> response;
        try {
            response = client.send(request, HttpResponse.BodyHandlers.ofInputStream());
        } finally {
            started.countDown();
        }
        started.await();
        try (InputStream body = response.body()) {
            return body.transferTo(OutputStream.nullOutputStream());
        }
    }

    /** Sends a POST with body as JSON, or a GET if body is null. */
    Response sendRequest(URI node, String path, @Nullable Object body, Duration timeout) throws InterruptedException {
        return sendRequest(body == null ? "GET" : "POST", node, path, body, timeout);
    }

    Response sendRequest(String method, URI node, String path, @Nullable Object body, Duration timeout)
            throws InterruptedException {
        URI uri = URI.create(node + path);
        try {
            HttpRequest.Builder request = createRequest(uri, timeout);
            if (body == null) {
                request.method(method, HttpRequest.BodyPublishers.noBody());
            } else {
                request.header("Content-Type", "application/json")
                        .method(method, HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)));
            }
            HttpResponse<byte[]> response = client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
            JsonNode json = Json.MAPPER.readTree(response.body());
            return new Response(
                    response.statusCode(),
                    json,
                    "%s answered %d %s"
                            .formatted(
                                    uri,
                                    response.statusCode(),
                                    json.path("error").path("message").asText()));
        } catch (IOException e) {
            return new Response(0, MissingNode.getInstance(), uri + ": " + e);
        }
    }

    /** Returns a resource that is not JSON. Throws IOException unless the status is 200. */
    public String readText(URI uri, Duration timeout) throws IOException, InterruptedException {
        HttpResponse<String> response =
                client.send(createRequest(uri, timeout).build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            throw new IOException(uri + " answered " + response.statusCode());
        }
        return response.body();
    }

    private HttpRequest.Builder createRequest(URI uri, Duration timeout) {
        return HttpRequest.newBuilder(uri).timeout(timeout).header("Authorization", "Bearer " + token);
    }

    @Override
    public void close() {
        client.shutdownNow();
        executor.shutdownNow();
    }
}
