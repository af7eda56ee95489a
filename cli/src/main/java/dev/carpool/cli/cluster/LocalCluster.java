package dev.carpool.cli.cluster;

import dev.carpool.bench.Directories;
import dev.carpool.cli.cluster.ClusterFile.Node;
import dev.carpool.cli.cluster.ProgressWait.Pending;
import dev.carpool.cli.wan.LinkProfile;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SchemaNames;
import dev.carpool.core.config.AbsentTables;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.site.postgres.PostgresSource;
import dev.carpool.site.segment.SegmentScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster whose nodes are processes on this machine, listening on loopback. */
public final class LocalCluster {
    private static final String STALL_ADVICE =
            "The nodes keep running, so that this can be repaired. cluster down stops them.";
    private static final String FIXED_SETTINGS = "(source|site_column)\\..*|reference_tables|schema\\.exclude";
    private static final Duration START_NODE_TIMEOUT = Duration.ofSeconds(15);

    private final ClusterDirectory directory;
    private final Consumer<String> progress;
    private final Function<Node, String> javaOptions;
    private final WanNamespace wan;

    public LocalCluster(Path directory, Consumer<String> progress) {
        this(directory, progress, _ -> "");
    }

    /** javaOptions returns additional options of a node's JVM, separated by spaces. */
    LocalCluster(Path directory, Consumer<String> progress, Function<Node, String> javaOptions) {
        this.javaOptions = javaOptions;
        this.directory = new ClusterDirectory(directory);
        this.progress = progress;
        wan = new WanNamespace(this.directory);
    }

    public Path getClusterFile() {
        return directory.getClusterFile();
    }

    public ClusterFile readClusterFile() throws IOException {
        return directory.readClusterFile();
    }

    /** Creates the cluster's files, or applies changed settings to a stopped cluster. */
    public void configure(LocalClusterOptions options) throws IOException {
        Path specFile = directory.getSpecFile();
        Path schemaCopy = directory.getSchemaFile();
        Path schemaFile = options.schemaFile();
        ClusterSpec.require(
                schemaFile == null || Files.isRegularFile(schemaFile), "--schema=" + schemaFile + " is not a file");
        ClusterSpec.require(
                options.zoneCount() == null || options.zoneCount() >= 1,
                "--zones=" + options.zoneCount() + " is below 1");
        ClusterSpec spec;
        boolean hasStarted = Files.exists(specFile) && hasStarted();
        if (hasStarted || (Files.exists(specFile) && schemaFile == null)) {
            ClusterSpec existing = directory.readSpec();
            ClusterSpec.require(
                    isUnchanged(existing, options),
                    directory.resolve("")
                            + " holds a cluster with a different schema, data, sources or nodes. Restart it with --directory alone and then use cluster set-schema, or choose a new directory");
            LocalSpecBuilder.checkNoAddedSite(existing, options.dataDirectory());
            Map<String, String> settings = new TreeMap<>(existing.settings());
            settings.putAll(options.settings());
            if (settings.equals(existing.settings())) {
                return;
            }
            ClusterSpec.require(
                    findProcesses().isEmpty(), "Stop the cluster with cluster down before changing its settings");
            spec = existing.with(schemaCopy, settings);
            AbsentTables.checkSettings(
                    new Settings(settings), directory.findWrittenCatalog().orElseThrow());
        } else if (Files.exists(specFile) && isResumable(directory.readSpec(), options)) {
            // The nodes of an unfinished start have stored each other's ports, and may have imported their files.
            spec = directory.readSpec().with(schemaCopy, options.settings());
            wan.configure(spec, options.wanProfile());
        } else {
            if (schemaFile == null) {
                throw new CarpoolException(
                        ErrorCode.CONFIG_FILE_ERROR,
                        directory.resolve("") + " holds no cluster, so --schema and --data are required");
            }
            if (Files.exists(specFile)) {
                archiveUnfinishedNodes();
            }
            DurableFiles.createDirectories(directory.resolve("nodes"));
            spec = LocalSpecBuilder.build(options, schemaCopy, directory.resolve("nodes"), progress);
            DurableFiles.replaceFile(schemaCopy, Files.readAllBytes(schemaFile));
            wan.configure(spec, options.wanProfile());
        }
        Catalog catalog =
                hasStarted ? directory.findWrittenCatalog().orElseThrow() : ClusterDirectory.parseCatalog(spec);
        if (!hasStarted) {
            SchemaNames.checkNewNames(List.of(), catalog.tables());
        }
        directory.write(spec, catalog, TopologyBuilder.build(spec), wan.getDialedHosts(spec));
        JsonFiles.write(specFile, spec);
    }

    /**
     * Deletes what a stopped cluster's hubs have received, its sites' byte ledgers and its settings, so that a benchmark
     * can start again without an import. It does nothing if the directory has no cluster.
     */
    public void resetTransfers() throws IOException {
        if (!Files.exists(directory.getSpecFile())) {
            return;
        }
        ClusterSpec.require(findProcesses().isEmpty(), "Stop the cluster with cluster down first");
        for (Node node : readClusterFile().nodes()) {
            Path data = directory.getNodeDirectory(node.name()).resolve("data");
            for (String name : node.siteId() == null ? List.of("retained", "reference") : List.of("ledger")) {
                if (Files.exists(data.resolve(name))) {
                    Directories.deleteRecursively(data.resolve(name));
                }
            }
        }
        ClusterSpec spec = directory.readSpec();
        Map<String, String> settings = new TreeMap<>(spec.settings());
        settings.keySet().removeIf(key -> !key.matches(FIXED_SETTINGS));
        JsonFiles.write(directory.getSpecFile(), spec.with(directory.getSchemaFile(), settings));
    }

    /** Starts every stopped node, and returns when all are healthy and the leader reaches every hub and site. */
    public void start() throws IOException, InterruptedException {
        ClusterFile cluster = readClusterFile();
        LeavingCoordinators leaving = new LeavingCoordinators(directory);
        Map<String, ProcessHandle> leavingProcesses = new TreeMap<>();
        for (Node node : leaving.listStoppedNodes()) {
            leavingProcesses.put(node.name(), launch(node, wan.start()));
        }
        try {
            // A new coordinator takes the log for lost until a leaving one, which may have the only copy, has reached
            // it.
            startNodes(cluster.nodes(), leavingProcesses.isEmpty());
        } catch (CarpoolException e) {
            if (e.getCode() == ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE) {
                throw addNonmembers(cluster, e);
            }
            throw e;
        }
        DurableFiles.replaceFile(directory.resolve("started.marker"), new byte[0]);
        waitForLeader();
        try (ClusterClient client = new ClusterClient(cluster)) {
            ProgressWait.waitUntilReady(
                    () -> ClusterUpdate.findNonmembers(cluster, client.getMembership()), progress, STALL_ADVICE);
            for (Map.Entry<String, ProcessHandle> entry : leavingProcesses.entrySet()) {
                leaving.completeRemoval(client, entry.getKey(), entry.getValue(), progress);
            }
            client.getSourceWarnings().forEach(progress);
            Membership current = client.getMembership().membership();
            Topology limited = current.topology()
                    .withLinkLimits(new Settings(directory.readSpec().settings()));
            if (!limited.equals(current.topology())) {
                client.changeTopology(current, limited);
            }
        }
        new ClusterUsers(directory).publishUsers();
    }

    /** Returns when the leader reaches every hub and site. */
    void waitForLeader() throws IOException, InterruptedException {
        try (ClusterClient client = new ClusterClient(readClusterFile())) {
            ProgressWait.waitUntilReady(
                    () -> {
                        checkNotRestored(client);
                        return client
                                .findUnreadyReason()
                                .map(reason -> new Pending("the cluster", reason, false))
                                .stream()
                                .toList();
                    },
                    progress,
                    STALL_ADVICE);
        }
    }

    /** Throws CONFIG_FILE_ERROR if a coordinator asks for the confirmation of a restore, since waiting cannot help then. */
    private void checkNotRestored(ClusterClient client) throws IOException, InterruptedException {
        for (Node node : readClusterFile().getNodes(Role.COORDINATOR)) {
            String reason = client.findUnhealthyReason(node).orElse("");
            ClusterSpec.require(
                    !reason.contains(QueryLog.RESTORE_ADVICE),
                    reason.replace(
                            QueryLog.RESTORE_ADVICE,
                            "The nodes keep running. Run carpool cluster confirm-restore --directory "
                                    + directory.resolve("")));
        }
    }

    /** A removed node never becomes healthy, and does not know the cause. */
    private static CarpoolException addNonmembers(ClusterFile cluster, CarpoolException stall)
            throws IOException, InterruptedException {
        StringBuilder message = new StringBuilder().append(stall.getMessage());
        try (ClusterClient client = new ClusterClient(cluster)) {
            for (Pending node : ClusterUpdate.findNonmembers(cluster, client.getMembership())) {
                message.append('\n').append(node);
            }
        } catch (CarpoolException e) {
            stall.addSuppressed(e);
        }
        return new CarpoolException(stall.getCode(), message.toString(), stall);
    }

    /** Returns when the nodes are healthy. If one exits, it stops those that it started and throws CANNOT_CONNECT_NOW. */
    void startNodes(List<Node> nodes) throws IOException, InterruptedException {
        startNodes(nodes, true);
    }

    /** With {@code failsOnRestore}, a coordinator that asks for a restore's confirmation ends the wait at once. */
    private void startNodes(List<Node> nodes, boolean failsOnRestore) throws IOException, InterruptedException {
        LocalSlots slots = new LocalSlots(
                directory, nodes.stream().filter(node -> !isRunning(node)).toList(), progress);
        slots.recordNewSlots();
        List<String> wrapper = wan.start();
        Deque<Node> queued = new ArrayDeque<>(nodes);
        Map<Node, ProcessHandle> starting = new LinkedHashMap<>();
        List<ProcessHandle> started = new ArrayList<>();
        int maxStartingSites = Math.max(4, Runtime.getRuntime().availableProcessors());
        try (ClusterClient client = new ClusterClient(readClusterFile())) {
            ProgressWait.waitUntilReady(
                    () -> {
                        List<Pending> pending = findPending(client, starting);
                        long siteCount = pending.stream()
                                .filter(node -> node.isWorking() && node.name().startsWith(SiteLink.NAME_PREFIX))
                                .count();
                        while (!queued.isEmpty() && siteCount < maxStartingSites) {
                            Node node = queued.remove();
                            ProcessHandle process = findProcess(node).orElse(null);
                            if (process == null) {
                                process = launch(node, wrapper);
                                started.add(process);
                            }
                            starting.put(node, process);
                            pending.add(new Pending(node.name(), ClusterClient.STARTING, true));
                            siteCount += node.siteId() == null ? 0 : 1;
                        }
                        queued.forEach(node -> pending.addFirst(new Pending(node.name(), "queued", true)));
                        if (failsOnRestore
                                && !pending.isEmpty()
                                && pending.stream().noneMatch(Pending::isWorking)) {
                            checkNotRestored(client);
                        }
                        return pending;
                    },
                    progress,
                    STALL_ADVICE);
        } catch (CarpoolException e) {
            if (e.getCode() == ErrorCode.CANNOT_CONNECT_NOW) {
                Processes.stop(started);
                slots.dropNewSlots();
                if (findProcesses().isEmpty()) {
                    wan.stop();
                }
            }
            throw e;
        }
    }

    /** Returns the nodes that are not healthy, and removes the others from the map. */
    private List<Pending> findPending(ClusterClient client, Map<Node, ProcessHandle> starting)
            throws IOException, InterruptedException {
        List<Pending> pending = new ArrayList<>();
        for (Map.Entry<Node, ProcessHandle> entry : Map.copyOf(starting).entrySet()) {
            Node node = entry.getKey();
            findUnhealthyReason(client, node, entry.getValue())
                    .ifPresentOrElse(
                            reason -> pending.add(new Pending(node.name(), reason, isWorking(reason))),
                            () -> starting.remove(node));
        }
        pending.sort(Comparator.comparing(Pending::name));
        return pending;
    }

    private static boolean isWorking(String unhealthyReason) {
        return unhealthyReason.equals(ClusterClient.STARTING)
                || unhealthyReason.equals(SegmentScheduler.BUILDING_REASON)
                || unhealthyReason.startsWith(dev.carpool.core.Node.REFILL_REASON)
                || PostgresSource.isCopying(unhealthyReason);
    }

    /** Starts one node. It returns when the node is healthy, or reports why it is not and leaves it running. */
    public void startNode(String name) throws IOException, InterruptedException {
        ClusterFile cluster = readClusterFile();
        Node node = cluster.getNode(name);
        findProcess(node).ifPresent(process -> {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, name + " is already running with pid=" + process.pid());
        });
        ProcessHandle process = launch(node, wan.start());
        long deadlineNanos = System.nanoTime() + START_NODE_TIMEOUT.toNanos();
        try (ClusterClient client = new ClusterClient(cluster)) {
            Optional<String> reason;
            do {
                Thread.sleep(100);
                reason = findUnhealthyReason(client, node, process);
            } while (reason.isPresent() && System.nanoTime() - deadlineNanos < 0);
            reason.ifPresent(text -> progress.accept(name + " is running, but not ready: " + text));
        }
    }

    public void stop() throws IOException, InterruptedException {
        List<Node> running =
                readClusterFile().nodes().stream().filter(this::isRunning).toList();
        // An interrupted command can leave a node that cluster.json does not list, or lists with another process id.
        Processes.stop(Stream.concat(findProcesses().stream(), Processes.findNodes(directory.resolve("nodes")))
                .distinct()
                .toList());
        wan.stop();
        new LocalSlots(directory, running, progress).reportSlots();
    }

    boolean isRunning(Node node) {
        return findProcess(node).isPresent();
    }

    void stopNode(Node node) throws IOException, InterruptedException {
        Processes.stop(findProcess(node).stream().toList());
        new LocalSlots(directory, List.of(node), progress).reportSlots();
    }

    /** Gives one site's link a new profile, which takes effect within a second. */
    public void shapeLink(int siteId, String profile) throws IOException {
        wan.shapeLink(siteId, LinkProfile.parse(profile, siteId));
    }

    private boolean hasStarted() throws IOException {
        return Files.exists(directory.resolve("started.marker"))
                || !findProcesses().isEmpty()
                || directory.hasClientRecords();
    }

    /** Returns whether the stored state of a first start that did not finish is valid under {@code options}. */
    private boolean isResumable(ClusterSpec existing, LocalClusterOptions options) throws IOException {
        return isUnchanged(existing, options)
                && existing.settings().keySet().stream()
                        .filter(key -> key.matches(FIXED_SETTINGS))
                        .allMatch(options.settings()::containsKey)
                && LocalSpecBuilder.hasSameSites(existing, options);
    }

    /** A crash may have lost the record of an acknowledged request, so the directories are not deleted. */
    private void archiveUnfinishedNodes() throws IOException {
        Path archive = Files.createTempDirectory(directory.resolve(""), "unfinished-");
        Files.move(directory.resolve("nodes"), archive.resolve("nodes"));
        Files.delete(directory.getSpecFile());
        progress.accept("The unfinished start had another schema or other nodes. Its files are now in " + archive);
    }

    private boolean isUnchanged(ClusterSpec existing, LocalClusterOptions options) throws IOException {
        Path schemaFile = options.schemaFile();
        Path dataDirectory = options.dataDirectory();
        return (schemaFile == null || Files.mismatch(schemaFile, existing.schema()) < 0)
                && (dataDirectory == null
                        || existing.sites().stream()
                                .map(ClusterSpec.Site::importDirectory)
                                .allMatch(path -> path == null || path.startsWith(dataDirectory.toAbsolutePath())))
                && Objects.requireNonNullElse(
                                options.coordinatorCount(),
                                existing.coordinators().size())
                        == existing.coordinators().size()
                && Objects.requireNonNullElse(
                                options.hubCount(), existing.hubs().size())
                        == existing.hubs().size()
                && (options.zoneCount() == null
                        || Stream.of(existing.coordinators(), existing.hubs())
                                .allMatch(machines -> IntStream.range(0, machines.size())
                                        .allMatch(index ->
                                                machines.get(index).zone().equals(options.getZone(index)))))
                && (options.wanProfile() == null || wan.isConfigured())
                && options.settings().entrySet().stream()
                        .filter(setting -> setting.getKey().matches(FIXED_SETTINGS))
                        .allMatch(existing.settings().entrySet()::contains);
    }

    private ProcessHandle launch(Node node, List<String> wrapper) throws IOException {
        ClusterFile clusterFile = readClusterFile();
        // The user's options come last, so they override the limits.
        String variable = "CARPOOL_JAVA_OPTIONS=-Xmx%dm -XX:ActiveProcessorCount=%d %s %s"
                .formatted(
                        HeapLimits.computeHeapMib(clusterFile, node),
                        computeProcessorCount(clusterFile, node),
                        javaOptions.apply(node),
                        System.getenv().getOrDefault("CARPOOL_JAVA_OPTIONS", ""));
        Process process = Processes.start(
                Stream.concat(wrapper.stream(), Stream.of("env", variable)).toList(),
                List.of("node", "--config", directory.getNodeFile(node.name()).toString()),
                getLogFile(node));
        directory.updateClusterFile(cluster -> cluster.withPids(Map.of(node.name(), process.pid())));
        return process.toHandle();
    }

    /** A JVM sizes its thread pools by this count, and hundreds of sites would exhaust the machine's process ids. */
    private static int computeProcessorCount(ClusterFile cluster, Node node) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return node.siteId() == null
                ? coreCount
                : Math.clamp(4L * coreCount / cluster.getNodes(Role.SITE).size(), 1, coreCount);
    }

    private Optional<String> findUnhealthyReason(ClusterClient client, Node node, ProcessHandle process)
            throws IOException, InterruptedException {
        if (!process.isAlive()) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "%s has exited. %s".formatted(node.name(), Processes.readLogTail(getLogFile(node))));
        }
        return client.findUnhealthyReason(node);
    }

    private List<ProcessHandle> findProcesses() throws IOException {
        return readClusterFile().nodes().stream()
                .flatMap(node -> findProcess(node).stream())
                .toList();
    }

    Optional<ProcessHandle> findProcess(Node node) {
        return Processes.find(node.pid(), directory.getNodeFile(node.name()));
    }

    Path getLogFile(Node node) {
        return directory.resolve("logs").resolve(node.name() + ".log");
    }
}
