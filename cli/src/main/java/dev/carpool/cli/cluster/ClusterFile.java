package dev.carpool.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** cluster.json: the addresses and the operator's credentials, for clients. */
public record ClusterFile(String token, @Nullable Path caFile, List<Node> nodes) {
    /** One node. A cluster of many machines has no process ids. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Node(
            String name,
            String role,
            @Nullable Integer siteId,
            @Nullable String zone,
            @Nullable Long pid,
            Path dataDirectory,
            String httpUrl,
            @Nullable String postgresUrl) {
        Node withPassword(String password) {
            String url = postgresUrl == null ? null : postgresUrl.replaceFirst(":[^:@]*@", ":" + password + "@");
            return new Node(name, role, siteId, zone, pid, dataDirectory, httpUrl, url);
        }

        Node withPid(long newPid) {
            return new Node(name, role, siteId, zone, newPid, dataDirectory, httpUrl, postgresUrl);
        }
    }

    /** Reads the file. Its absolute {@code ca_file} is outdated once the cluster's directory has moved. */
    public static ClusterFile read(Path file) throws IOException {
        ClusterFile stored = JsonFiles.read(file, ClusterFile.class);
        Path relativeCaFile = Path.of("authority", "ca.pem");
        Path ownCaFile = file.toAbsolutePath().resolveSibling(relativeCaFile);
        return stored.caFile != null && stored.caFile.endsWith(relativeCaFile) && Files.exists(ownCaFile)
                ? new ClusterFile(stored.token, ownCaFile, stored.nodes)
                : stored;
    }

    Map<String, Long> getPids() {
        return nodes.stream().filter(node -> node.pid() != null).collect(Collectors.toMap(Node::name, Node::pid));
    }

    ClusterFile withPids(Map<String, Long> pidsByName) {
        return new ClusterFile(
                token,
                caFile,
                nodes.stream()
                        .map(node -> Optional.ofNullable(pidsByName.get(node.name()))
                                .map(node::withPid)
                                .orElse(node))
                        .toList());
    }

    ClusterFile withSecrets(String newToken, String password) {
        return new ClusterFile(
                newToken,
                caFile,
                nodes.stream().map(node -> node.withPassword(password)).toList());
    }

    public Node getNode(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() ->
                        new CarpoolException(ErrorCode.UNDEFINED_OBJECT, "The cluster has no node named " + name));
    }

    public List<Node> getNodes(Role role) {
        return nodes.stream()
                .filter(node -> node.role().equalsIgnoreCase(role.name()))
                .toList();
    }
}
