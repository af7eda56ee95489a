package dev.carpool.cli.cluster;

import dev.carpool.cli.cluster.ClusterFile.Node;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Builds one AOT cache for each role, in the directory that the launcher derives from the JDK and the jars. */
public final class AotCaches {
    private static final List<String> RECORDING_NODES = List.of("coordinator-1", "hub-1", "site-1");
    private static final long EXIT_TIMEOUT_MINUTES = 2;

    private final Path clusterDirectory;
    private final Path cacheDirectory = Path.of(System.getProperty("carpool.aot.directory"));

    /** Throws if the installation is not writable. */
    public AotCaches(Path clusterDirectory) throws IOException {
        this.clusterDirectory = clusterDirectory;
        Files.setPosixFilePermissions(
                Files.createDirectories(cacheDirectory), PosixFilePermissions.fromString("rwxr-xr-x"));
    }

    public LocalCluster createRecordingCluster() {
        return new LocalCluster(clusterDirectory, _ -> {}, this::getRecordingOptions);
    }

    /** Stops the recording nodes, which write their recordings as they exit, and returns the directory of the caches. */
    public Path buildCaches(LocalCluster cluster) throws IOException, InterruptedException {
        Map<Node, ProcessHandle> processes = new LinkedHashMap<>();
        for (String name : RECORDING_NODES) {
            Node node = cluster.readClusterFile().getNode(name);
            ProcessHandle process = cluster.findProcess(node).orElseThrow();
            process.destroy();
            processes.put(node, process);
        }
        for (Map.Entry<Node, ProcessHandle> entry : processes.entrySet()) {
            Node node = entry.getKey();
            entry.getValue()
                    .onExit()
                    .orTimeout(EXIT_TIMEOUT_MINUTES, TimeUnit.MINUTES)
                    .join();
            if (!Files.exists(getOutputFile(node))) {
                throw new CarpoolException(
                        ErrorCode.IO_ERROR,
                        "%s wrote no AOT cache. %s"
                                .formatted(node.name(), Processes.readLogTail(cluster.getLogFile(node))));
            }

            installCache(getOutputFile(node), cacheDirectory.resolve(node.role() + ".aot"));
        }
        return cacheDirectory;
    }

    /** Nodes write private files, but may run as another user than the installation's owner. */
    static void installCache(Path recording, Path cache) throws IOException {
        // A node that starts meanwhile must not see half a file.
        Path copy = Files.move(recording, cache.resolveSibling(cache.getFileName() + ".tmp"));
        Files.setPosixFilePermissions(copy, PosixFilePermissions.fromString("rw-r--r--"));
        Files.move(copy, cache, StandardCopyOption.ATOMIC_MOVE);
    }

    private String getRecordingOptions(Node node) {
        return RECORDING_NODES.contains(node.name()) ? "-XX:AOTCacheOutput=" + getOutputFile(node) : "";
    }

    private Path getOutputFile(Node node) {
        return clusterDirectory.resolve(node.role() + ".aot");
    }
}
