package dev.carpool.cli.differential;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.bench.history.RecordedChange;
import dev.carpool.cli.cluster.ClusterFile;
import dev.carpool.core.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Queries and transactions over the HTTP API of a local cluster. */
final class TestingClusterClient implements AutoCloseable {
    private static final int QUERY_TIMEOUT_MS = 120_000;
    private static final Pattern COUNTER = Pattern.compile("(?m)^carpool_(\\w+_total\\S*) (\\S+)$");

    /** A failed query has an error, version 0 and no rows. */
    record Answer(long version, List<String> rows, @Nullable String error) {}

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final ClusterFile cluster;

    TestingClusterClient(ClusterFile cluster) {
        this.cluster = cluster;
    }

    Answer runQuery(String sql, long minVersion) throws IOException, InterruptedException {
        String url = cluster.getNode("coordinator-1").httpUrl();
        JsonNode page = sendRequest(
                url + "/v1/queries", Map.of("sql", sql, "min_version", minVersion, "timeout_ms", QUERY_TIMEOUT_MS));
        String queryUrl = url + "/v1/queries/" + page.path("query_id").asText() + "?wait_ms=10000";
        while (!page.hasNonNull("error") && !page.path("state").asText().equals("succeeded")) {
            page = sendRequest(queryUrl, null);
        }
        long version = page.path("snapshot_version").asLong();
        List<String> rows = new ArrayList<>();
        while (!page.hasNonNull("error")) {
            page.path("rows")
                    .forEach(row -> rows.add(
                            row.valueStream().map(JsonNode::textValue).toList().toString()));
            if (!page.hasNonNull("next_url")) {
                return new Answer(version, rows, null);
            }
            page = sendRequest(url + page.path("next_url").asText(), null);
        }
        return new Answer(0, List.of(), page.path("error").toString());
    }

    /** Returns the commit version. */
    long commitTransaction(int siteId, List<RecordedChange> changes, long minVersion)
            throws IOException, InterruptedException {
        JsonNode response = sendRequest(
                cluster.getNode("site-" + siteId).httpUrl() + "/v1/transactions",
                Map.of("idempotency_key", UUID.randomUUID().toString(), "min_version", minVersion, "changes", changes));
        if (!response.has("commit_version")) {
            throw new IOException("siteId=%d refused changes=%s: %s".formatted(siteId, changes, response));
        }
        return response.path("commit_version").asLong();
    }

    /** Returns the names, with labels, of the counters that are positive on some node. */
    Set<String> readPositiveCounters() throws IOException, InterruptedException {
        Set<String> names = new TreeSet<>();
        for (ClusterFile.Node node : cluster.nodes()) {
            String metrics = client.send(
                            createRequest(node.httpUrl() + "/metrics").build(), HttpResponse.BodyHandlers.ofString())
                    .body();
            COUNTER.matcher(metrics)
                    .results()
                    .filter(counter -> Double.parseDouble(counter.group(2)) > 0)
                    .forEach(counter -> names.add(counter.group(1)));
        }
        return names;
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private JsonNode sendRequest(String url, @Nullable Object body) throws IOException, InterruptedException {
        HttpRequest.Builder request = createRequest(url);
        if (body != null) {
            request.POST(HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(body)));
        }
        return Json.MAPPER.readTree(client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .body());
    }

    private HttpRequest.Builder createRequest(String url) {
        return HttpRequest.newBuilder(URI.create(url)).header("Authorization", "Bearer " + cluster.token());
    }
}
