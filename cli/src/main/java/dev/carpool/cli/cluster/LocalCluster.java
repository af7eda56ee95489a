package dev.carpool.cli.cluster;

import dev.carpool.cli.cluster.ClusterFile.Node;
import dev.carpool.cli.wan.LinkProfile;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A cluster whose nodes are processes on this machine, listening on loopback. */
public final class LocalCluster {
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
    private static final Duration START_NODE_TIMEOUT = Duration.ofSeconds(15);

    private final ClusterDirectory directory;
    private final Consumer<String> progress;
    private final WanNamespace wan;

    public LocalCluster(Path directory, Consumer<String> progress) {
        this.directory = new ClusterDirectory(directory);
        this.progress = progress;
        wan = new WanNamespace(this.directory);
    }

    public Path getClusterFile() {
        return directory.getClusterFile();
    }

    public ClusterFile readClusterFile() throws IOException {
        ClusterSpec.require(
                Files.exists(getClusterFile()),
                getClusterFile() + " does not exist; create the cluster with cluster up --schema FILE --data DATA_DIR");
        return JsonFiles.read(getClusterFile(), ClusterFile.class);
    }

    /** Creates the cluster's files, or applies changed settings to a stopped cluster. */
    public void configure(LocalClusterOptions options) throws IOException {
        Path specFile = directory.resolve("topology.json");
        Path schemaCopy = directory.resolve("schema.sql");
        Path schemaFile = options.schemaFile();
        ClusterSpec.require(
                schemaFile == null || Files.isRegularFile(schemaFile), "--schema=" + schemaFile + " is not a file");
        ClusterSpec spec;
        if (Files.exists(specFile) && (schemaFile == null || hasStarted())) {
            ClusterSpec existing = ClusterSpec.read(specFile);
            checkUnchanged(existing, options);
            Map<String, String> settings = new TreeMap<>(existing.settings());
            settings.putAll(options.settings());
            if (settings.equals(existing.settings())) {
                return;
            }
            ClusterSpec.require(
                    findProcesses().isEmpty(), "Stop the cluster with cluster down before changing its settings");
            spec = existing.with(schemaCopy, settings);
        } else {
            if (schemaFile == null) {
                throw new CarpoolException(
                        ErrorCode.CONFIG_FILE_ERROR,
                        directory.resolve("") + " holds no cluster, so --schema and --data are required");
            }
            spec = LocalSpecBuilder.build(options, schemaCopy, Files.createDirectories(directory.resolve("nodes")));
            Files.copy(schemaFile, schemaCopy, StandardCopyOption.REPLACE_EXISTING);
            wan.configure(spec, options.wanProfile());
        }
        directory.write(spec, wan.getDialedHosts(spec));
        JsonFiles.write(specFile, spec);
    }

    /** Starts every stopped node, and returns when all are healthy. If one cannot start, it stops those it started. */
    public void start() throws IOException, InterruptedException {
        ClusterFile cluster = readClusterFile();
        List<String> wrapper = wan.start();
        Deque<Node> pending = new ArrayDeque<>(cluster.nodes());
        Map<Node, @Nullable Process> starting = new LinkedHashMap<>();
        List<ProcessHandle> started = new ArrayList<>();
        int maxStartingSites = Math.max(4, Runtime.getRuntime().availableProcessors());
        long nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
        try (HttpClient client = HttpClient.newHttpClient()) {
            while (!pending.isEmpty() || !starting.isEmpty()) {
                while (!pending.isEmpty()
                        && starting.keySet().stream()
                                        .filter(node -> node.siteId() != null)
                                        .count()
                                < maxStartingSites) {
                    Node node = pending.remove();
                    Process process = findProcess(node).isPresent() ? null : launch(node, wrapper);
                    starting.put(node, process);
                    Optional.ofNullable(process).ifPresent(running -> started.add(running.toHandle()));
                }
                Thread.sleep(100);
                String status = "";
                for (Node node : List.copyOf(starting.keySet())) {
                    Optional<String> reason = findUnhealthyReason(client, node, starting.get(node));
                    if (reason.isEmpty()) {
                        starting.remove(node);
                    } else {
                        status = node.name() + ": " + reason.get();
                    }
                }
                if (System.nanoTime() - nextProgressNanos > 0 && !status.isEmpty()) {
                    nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
                    progress.accept("Waiting for %d of %d nodes. %s"
                            .formatted(
                                    pending.size() + starting.size(),
                                    cluster.nodes().size(),
                                    status));
                }
            }
        } catch (CarpoolException e) {
            Processes.stop(started);
            if (findProcesses().isEmpty()) {
                wan.stop();
            }
            throw e;
        }
        Files.write(directory.resolve("started.marker"), new byte[0]);
    }

    /** Starts one node. It returns when the node is healthy, or reports why it is not and leaves it running. */
    public void startNode(String name) throws IOException, InterruptedException {
        ClusterFile cluster = readClusterFile();
        Node node = cluster.getNode(name);
        findProcess(node).ifPresent(process -> {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, name + " is already running with pid=" + process.pid());
        });
        Process process = launch(node, wan.start());
        long deadlineNanos = System.nanoTime() + START_NODE_TIMEOUT.toNanos();
        try (HttpClient client = HttpClient.newHttpClient()) {
            Optional<String> reason;
            do {
                Thread.sleep(100);
                reason = findUnhealthyReason(client, node, process);
            } while (reason.isPresent() && System.nanoTime() - deadlineNanos < 0);
            reason.ifPresent(text -> progress.accept(name + " is running, but not ready: " + text));
        }
    }

    public void stop() throws IOException, InterruptedException {
        Processes.stop(findProcesses());
        wan.stop();
    }

    /** Gives one site's link a new profile, which takes effect within a second. */
    public void shapeLink(int siteId, String profile) throws IOException {
        wan.shapeLink(siteId, LinkProfile.parse(profile, siteId));
    }

    private boolean hasStarted() throws IOException {
        return Files.exists(directory.resolve("started.marker"))
                || !findProcesses().isEmpty();
    }

    private void checkUnchanged(ClusterSpec existing, LocalClusterOptions options) throws IOException {
        Path schemaFile = options.schemaFile();
        Path dataDirectory = options.dataDirectory();
        ClusterSpec.require(
                (schemaFile == null || Files.mismatch(schemaFile, existing.schema()) < 0)
                        && (dataDirectory == null
                                || existing.sites().stream()
                                        .map(ClusterSpec.Site::importDirectory)
                                        .allMatch(path ->
                                                path == null || path.startsWith(dataDirectory.toAbsolutePath())))
                        && Objects.requireNonNullElse(
                                        options.coordinatorCount(),
                                        existing.coordinators().size())
                                == existing.coordinators().size()
                        && Objects.requireNonNullElse(
                                        options.hubCount(), existing.hubs().size())
                                == existing.hubs().size()
                        && (options.wanProfile() == null || wan.isConfigured())
                        && options.settings().entrySet().stream()
                                .filter(setting ->
                                        setting.getKey().matches("(source|site_column)\\..*|reference_tables"))
                                .allMatch(existing.settings().entrySet()::contains),
                directory.resolve("")
                        + " holds a cluster with a different schema, data, sources or nodes. Restart it with --directory alone, or choose a new directory");
    }

    private Process launch(Node node, List<String> wrapper) throws IOException {
        Process process = Processes.start(
                wrapper,
                List.of("node", "--config", directory.getNodeFile(node.name()).toString()),
                getLogFile(node));
        recordPid(node.name(), process.pid());
        return process;
    }

    /** Several start-node commands may run at once, so the update holds a file lock. */
    private void recordPid(String name, long pid) throws IOException {
        synchronized (LocalCluster.class) {
            try (FileChannel channel = FileChannel.open(
                            directory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    var _ = channel.lock()) {
                ClusterFile cluster = readClusterFile();
                List<Node> nodes = cluster.nodes().stream()
                        .map(node -> node.name().equals(name) ? node.withPid(pid) : node)
                        .toList();
                JsonFiles.write(getClusterFile(), new ClusterFile(cluster.token(), cluster.caFile(), nodes));
            }
        }
    }

    private Optional<String> findUnhealthyReason(HttpClient client, Node node, @Nullable Process process)
            throws IOException, InterruptedException {
        if (process != null && !process.isAlive()) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "%s exited with status %d. %s"
                            .formatted(node.name(), process.exitValue(), Processes.readLogTail(getLogFile(node))));
        }
        try {
            HttpResponse<String> response = client.send(
                    HttpRequest.newBuilder(URI.create(node.httpUrl() + "/health"))
                            .timeout(Duration.ofSeconds(2))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            return response.statusCode() == 200
                    ? Optional.empty()
                    : Optional.of(response.body().strip());
        } catch (IOException _) {
            return Optional.of("starting");
        }
    }

    private List<ProcessHandle> findProcesses() throws IOException {
        return readClusterFile().nodes().stream()
                .flatMap(node -> findProcess(node).stream())
                .toList();
    }

    private Optional<ProcessHandle> findProcess(Node node) {
        return Processes.find(node.pid(), directory.getNodeFile(node.name()));
    }

    private Path getLogFile(Node node) {
        return directory.resolve("logs").resolve(node.name() + ".log");
    }
}
