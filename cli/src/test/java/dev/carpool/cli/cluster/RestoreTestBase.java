package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.config.RestoreDetector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts a cluster of real processes for each test, and backs up and restores its nodes. */
@Timeout(300)
abstract class RestoreTestBase {
    static final String COORDINATOR = "coordinator-1";

    @TempDir
    Path directory;

    TestingCluster testing;

    @BeforeEach
    void startCluster() throws Exception {
        testing = new TestingCluster(directory);
        testing.start(1, 1, 1);
    }

    @AfterEach
    void stopCluster() throws IOException {
        testing.close();
    }

    void startAndAcceptLoss() throws Exception {
        Thread starter = Thread.ofVirtual().start(() -> startNode(COORDINATOR));
        try (ClusterClient client = new ClusterClient(testing.cluster.readClusterFile())) {
            while (!client.findUnhealthyReason(getNode(COORDINATOR))
                    .orElseThrow()
                    .contains("POST /v1/recovery")) {
                Thread.sleep(100);
            }
        }
        testing.send(getNode(COORDINATOR), "/v1/recovery", Map.of("mode", "accept"));
        starter.join();
    }

    /** Starts nodes, and expects the start to ask for the confirmation of a restore. */
    void startUnconfirmed(List<String> names) throws IOException {
        List<ClusterFile.Node> nodes = testing.cluster.readClusterFile().nodes().stream()
                .filter(node -> names.contains(node.name()))
                .toList();
        assertThatThrownBy(() -> {
                    testing.cluster.startNodes(nodes);
                    // A site may reveal the restore after the coordinator has become healthy.
                    testing.cluster.waitForLeader();
                })
                .hasMessageContaining("carpool cluster confirm-restore");
    }

    /** Returns the command's output. */
    List<String> confirmRestore(@Nullable Path topologyFile, boolean isDryRun) throws Exception {
        List<String> lines = new ArrayList<>();
        new ClusterRestore(testing.clusterDirectory, lines::add).confirmRestore(topologyFile, isDryRun);
        return lines;
    }

    /** Restores a node as an undeclared disk image does, which leaves no evidence on the node itself. */
    void restoreImage(String name) throws IOException {
        restoreNode(name);
        new RestoreDetector(testing.clusterDirectory.getNodeDirectory(name).resolve(ClusterDirectory.BOOTSTRAP_MARKER))
                .confirmState();
    }

    String submitQuery() throws Exception {
        return submitQuery("SELECT 1");
    }

    String submitQuery(String sql) throws Exception {
        return testing.send(getNode(COORDINATOR), "/v1/queries", Map.of("sql", sql))
                .get("query_id")
                .asText();
    }

    ClusterFile.Node getNode(String name) throws IOException {
        return testing.cluster.readClusterFile().getNode(name);
    }

    void startNode(String name) {
        try {
            testing.cluster.startNodes(List.of(getNode(name)));
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    void backUpNode(String name) throws Exception {
        testing.cluster.stopNode(getNode(name));
        copyDirectory(testing.clusterDirectory.getNodeDirectory(name), directory.resolve("backup-" + name));
        startNode(name);
    }

    void restoreNode(String name) throws IOException {
        FileUtils.deleteFully(testing.clusterDirectory.getNodeDirectory(name));
        Files.move(directory.resolve("backup-" + name), testing.clusterDirectory.getNodeDirectory(name));
    }

    static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
