package dev.carpool.bench.replay;

import java.net.URI;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** How a client reaches a cluster. The sites include site 0; sslContext is null unless a private CA signs the URLs. */
public record ClusterEndpoints(
        String token,
        @Nullable SSLContext sslContext,
        List<URI> coordinators,
        List<URI> hubs,
        Map<Integer, URI> sites) {}
