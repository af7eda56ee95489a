package dev.carpool.cli;

import dev.carpool.bench.replay.ClusterEndpoints;
import dev.carpool.cli.cluster.ClusterFile;
import dev.carpool.core.config.Role;
import dev.carpool.transport.security.TlsContexts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Gives the benchmark tools a cluster's addresses. */
final class ClusterFiles {
    private ClusterFiles() {}

    static ClusterEndpoints readEndpoints(Path clusterFile) throws IOException {
        ClusterFile cluster = ClusterFile.read(clusterFile);
        Path caFile = cluster.caFile();
        return new ClusterEndpoints(
                cluster.token(),
                caFile == null ? null : TlsContexts.createJdkClientContext(clusterFile.resolveSibling(caFile)),
                listUrls(cluster, Role.COORDINATOR),
                listUrls(cluster, Role.HUB),
                cluster.getNodes(Role.SITE).stream()
                        .collect(Collectors.toMap(
                                node -> Objects.requireNonNull(node.siteId()), node -> URI.create(node.httpUrl()))));
    }

    private static List<URI> listUrls(ClusterFile cluster, Role role) {
        return cluster.getNodes(role).stream()
                .map(node -> URI.create(node.httpUrl()))
                .toList();
    }
}
