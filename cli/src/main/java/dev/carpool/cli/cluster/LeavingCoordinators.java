package dev.carpool.cli.cluster;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The removed coordinators of a local cluster that may still vote. cluster.json lacks them, but a majority may need them. */
final class LeavingCoordinators {
    private static final String MARKER = "leaving.marker";

    private final ClusterDirectory directory;

    LeavingCoordinators(ClusterDirectory directory) {
        this.directory = directory;
    }

    /** Call it before cluster.json is written for the membership. */
    void addMarkers(Membership membership) throws IOException {
        for (NodeAddress node : membership.leavingCoordinators()) {
            if (Files.exists(directory.getNodeFile(node.name()))) {
                DurableFiles.replaceFile(getMarker(node.name()), new byte[0]);
            }
        }
    }

    void deleteMarker(String name) throws IOException {
        Files.deleteIfExists(getMarker(name));
    }

    /** Returns those that have no process. They have no addresses, and serve only to launch one. */
    List<ClusterFile.Node> listStoppedNodes() throws IOException {
        Set<String> listedNames = directory.readClusterFile().nodes().stream()
                .map(ClusterFile.Node::name)
                .collect(Collectors.toSet());
        Path nodesDirectory = directory.resolve("nodes");
        try (Stream<Path> paths = Files.list(nodesDirectory)) {
            return paths.map(path -> path.getFileName().toString())
                    .filter(name -> !listedNames.contains(name) && Files.exists(getMarker(name)))
                    .filter(name -> Processes.findNodes(nodesDirectory)
                            .allMatch(process -> Processes.find(process.pid(), directory.getNodeFile(name))
                                    .isEmpty()))
                    .map(name -> new ClusterFile.Node(
                            name, Role.COORDINATOR.name(), null, null, null, nodesDirectory.resolve(name), "", null))
                    .toList();
        }
    }

    /** Stops a coordinator once it no longer votes. If that makes no progress, it reports the reason and leaves it running. */
    void completeRemoval(ClusterClient client, String name, ProcessHandle process, Consumer<String> progress)
            throws IOException, InterruptedException {
        try {
            ProgressWait.waitUntilReady(
                    () -> Topology.getNames(client.getMembership().membership().leavingCoordinators())
                                    .contains(name)
                            ? List.of(new ProgressWait.Pending(name, "was removed, and still votes", false))
                            : List.of(),
                    progress,
                    "The cluster completes the removal by itself once it can.");
        } catch (CarpoolException e) {
            progress.accept(e.getMessage());
            return;
        }
        Processes.stop(List.of(process));
        deleteMarker(name);
    }

    private Path getMarker(String name) {
        return directory.getNodeDirectory(name).resolve(MARKER);
    }
}
