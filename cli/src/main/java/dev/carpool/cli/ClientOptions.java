package dev.carpool.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.bench.replay.ApiClient;
import dev.carpool.bench.replay.ClusterEndpoints;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.transport.security.TlsContexts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How {@code query} and {@code status} reach the coordinators. */
final class ClientOptions {
    /** How long a request moves among the coordinators before it fails. It exceeds an election. */
    static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(15);

    private static final String TOKEN_VARIABLE = "CARPOOL_TOKEN";

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            defaultValue = "${env:CARPOOL_CLUSTER}",
            description = "cluster.json, or its directory. Default: CARPOOL_CLUSTER in the environment.")
    private @Nullable Path clusterPath;

    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            description = "The coordinators, instead of --cluster. The token is CARPOOL_TOKEN in the environment.")
    private List<URI> urls = new ArrayList<>();

    @Option(names = "--ca-file", paramLabel = "FILE", description = "The PEM file that verifies an https --url.")
    private @Nullable Path caFile;

    ClusterEndpoints readEndpoints() throws IOException {
        String token = System.getenv(TOKEN_VARIABLE);
        if (urls.isEmpty() && clusterPath != null) {
            ClusterEndpoints cluster = ClusterFiles.readEndpoints(
                    Files.isDirectory(clusterPath) ? clusterPath.resolve("cluster.json") : clusterPath);
            return new ClusterEndpoints(
                    token == null ? cluster.token() : token,
                    cluster.sslContext(),
                    cluster.coordinators(),
                    List.of(),
                    Map.of());
        }
        if (urls.isEmpty() || token == null) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "Give --cluster, or give --url and set the environment variable " + TOKEN_VARIABLE);
        }
        return new ClusterEndpoints(
                token,
                caFile == null ? null : TlsContexts.createJdkClientContext(caFile),
                urls.stream().map(ClientOptions::toOrigin).toList(),
                List.of(),
                Map.of());
    }

    static long getFailoverDeadline() {
        return System.nanoTime() + FAILOVER_TIMEOUT.toNanos();
    }

    /** Returns the body, or throws the error that the response or the query in it reports. */
    static JsonNode requireSuccess(ApiClient.Response response) {
        JsonNode error = response.body().path("error");
        if (response.status() / 100 == 2 && !error.isObject()) {
            return response.body();
        }
        throw new CarpoolException(
                ErrorCode.CONNECTION_FAILURE,
                TextTable.escapeControlCharacters(
                        error.isObject()
                                ? "%s (SQLSTATE %s)"
                                        .formatted(
                                                error.path("message").asText(),
                                                error.path("code").asText())
                                : "No coordinator answered. " + response.description()));
    }

    private static URI toOrigin(URI url) {
        if (url.getHost() == null || !List.of("http", "https").contains(String.valueOf(url.getScheme()))) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "--url=%s is not http://HOST:PORT or https://HOST:PORT".formatted(url));
        }
        return URI.create(url.getScheme() + "://" + url.getRawAuthority());
    }
}
