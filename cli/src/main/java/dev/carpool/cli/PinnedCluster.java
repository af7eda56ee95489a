package dev.carpool.cli;

import dev.carpool.bench.Directories;
import dev.carpool.bench.Parallel;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.bench.shard.CpuAffinity;
import dev.carpool.bench.shard.CpuLayout;
import dev.carpool.bench.shard.NodeProcess;
import dev.carpool.cli.cluster.ClusterFile;
import dev.carpool.core.config.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A local cluster whose nodes are pinned to CPUs. It uses only the {@code cluster} commands of a launcher, so that can be of any release. */
final class PinnedCluster implements AutoCloseable {
    /** The default heap, 60% of the memory, on a machine with 4 GiB for each core. */
    private static final int HUB_HEAP_MIB_PER_CORE = 4096 * 60 / 100;

    private static final String SITE_JAVA_OPTIONS = "-Xmx1g -XX:ActiveProcessorCount=1";

    private final Path launcher;
    private final Path directory;
    /** The nodes outlive this process, so an interrupted benchmark must stop them. */
    private final Thread shutdownHook = new Thread(this::stopCluster);

    private final Set<Process> runningCommands = ConcurrentHashMap.newKeySet();

    PinnedCluster(Path launcher, Path directory) {
        this.launcher = launcher;
        this.directory = directory;
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    Path getClusterFile() {
        return directory.resolve("cluster.json");
    }

    /** Creates the cluster and imports its data on all CPUs, and leaves it stopped. */
    void importData(Path dataDirectory, int coordinatorCount, int hubCount, Map<String, String> settings)
            throws IOException, InterruptedException {
        ProcessBuilder command = createCommand(
                "up",
                "--schema=" + dataDirectory.resolve(DataGenerator.SCHEMA_FILE_NAME),
                "--data=" + dataDirectory,
                "--coordinators=" + coordinatorCount,
                "--hubs=" + hubCount);
        settings.forEach((key, value) -> command.command().add("--set=" + key + "=" + value));
        runCommand(command);
        runCommand(createCommand("down"));
    }

    /** Starts each node on its CPUs, from which its JVM sizes the thread pools, and waits until the cluster is ready. */
    List<NodeProcess> startNodes(CpuLayout layout, Map<Role, String> javaOptions)
            throws IOException, InterruptedException {
        ClusterFile cluster = ClusterFile.read(getClusterFile());
        List<Callable<Boolean>> tasks = new ArrayList<>();
        for (Role role : Role.values()) {
            List<ClusterFile.Node> nodes = cluster.getNodes(role);
            for (ClusterFile.Node node : nodes) {
                List<Integer> cpus = switch (role) {
                    case COORDINATOR -> layout.coordinators();
                    case HUB -> layout.hubs().get(nodes.indexOf(node));
                    case SITE -> layout.sites();
                };
                String limits = switch (role) {
                    case COORDINATOR -> "";
                    case HUB -> "-Xmx%dm".formatted(HUB_HEAP_MIB_PER_CORE * cpus.size());
                    case SITE -> SITE_JAVA_OPTIONS;
                };
                ProcessBuilder command = createCommand("start-node", node.name());
                command.command().addAll(0, List.of("taskset", "--cpu-list", CpuAffinity.formatCpus(cpus)));
                command.environment()
                        .compute(
                                "CARPOOL_JAVA_OPTIONS",
                                (_, inherited) -> String.join(
                                        " ",
                                        limits,
                                        Objects.toString(inherited, ""),
                                        javaOptions.getOrDefault(role, "")));
                tasks.add(() -> {
                    runCommand(command);
                    return true;
                });
            }
        }
        Parallel.runAll(tasks.size(), tasks);
        runCommand(createCommand("up"));
        ClusterFile started = ClusterFile.read(getClusterFile());
        return Stream.of(Role.values())
                .flatMap(role -> started.getNodes(role).stream()
                        .map(node -> new NodeProcess(
                                node.name(),
                                role,
                                Objects.requireNonNull(node.pid()),
                                URI.create(node.httpUrl()),
                                node.dataDirectory())))
                .toList();
    }

    /** Stops the nodes and deletes their data. The logs stay. */
    @Override
    public void close() throws IOException {
        stopCluster();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        if (Files.exists(directory.resolve("nodes"))) {
            Directories.deleteRecursively(directory.resolve("nodes"));
        }
    }

    private synchronized void stopCluster() {
        try {
            for (Process process : runningCommands) {
                process.destroy();
                process.waitFor();
            }
            if (Files.exists(getClusterFile())) {
                runCommand(createCommand("down"));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private ProcessBuilder createCommand(String subcommand, String... arguments) {
        List<String> command =
                new ArrayList<>(List.of(launcher.toString(), "cluster", subcommand, "--directory=" + directory));
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT);
    }

    private void runCommand(ProcessBuilder command) throws IOException, InterruptedException {
        Process process = command.start();
        runningCommands.add(process);
        int status = process.waitFor();
        runningCommands.remove(process);
        if (status != 0) {
            throw new IOException("%s exited with status %d".formatted(String.join(" ", command.command()), status));
        }
    }
}
