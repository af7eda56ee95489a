package dev.carpool.cli;

import dev.carpool.cli.cluster.JsonFiles;
import dev.carpool.cli.cluster.NodeFile;
import dev.carpool.coordinator.CoordinatorNode;
import dev.carpool.core.Node;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.RestoreDetector;
import dev.carpool.core.config.Role;
import dev.carpool.gateway.Gateway;
import dev.carpool.hub.HubNode;
import dev.carpool.site.SiteNode;
import dev.carpool.site.source.SettingWriter;
import dev.carpool.transport.http.HttpServer;
import dev.carpool.transport.http.Routes;
import dev.carpool.transport.security.LiveUsers;
import dev.carpool.transport.security.TlsContexts;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs one node until the process is told to stop. */
@Command(name = "node", description = "Runs one node in the foreground.")
final class NodeCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    private static final long MIN_FREE_MIB = 32;

    @Spec
    private @Nullable CommandSpec spec;

    @Option(names = "--config", paramLabel = "FILE", description = "The node's node.json. Required.")
    private @Nullable Path configFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        // Picocli would also demand a required option before each subcommand.
        if (configFile == null) {
            throw new ParameterException(
                    Objects.requireNonNull(spec).commandLine(), "Missing required option: '--config=FILE'");
        }
        return runNode(configFile);
    }

    @Command(
            name = "mark-restored",
            description = "Declares that a stopped node was restored from a disk image or a volume snapshot.")
    void markRestored(
            @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's node.json.")
                    Path nodeFile)
            throws IOException {
        NodeConfig config = NodeFile.read(nodeFile);
        new RestoreDetector(config.bootstrapMarker()).markRestored();
        System.out.println(config.name() + " counts as restored from its next start.");
    }

    /** Never returns normally. */
    static int runNode(Path configFile) throws IOException, InterruptedException {
        NodeConfig config = NodeFile.read(configFile);
        config.settings().checkValues();
        config.settings()
                .getUnknownKeys()
                .forEach(key -> LoggerFactory.getLogger(NodeCommand.class)
                        .warn("Setting {} does not exist, and is ignored", key));
        TlsContexts.checkNodeName(config.tls(), config.name());
        // The launcher's umask covers new files. This also covers a directory that was created or restored otherwise.
        Files.setPosixFilePermissions(
                Files.createDirectories(config.dataDirectory()), PosixFilePermissions.fromString("rwx------"));
        AtomicReference<NodeConfig> latestConfig = new AtomicReference<>(config);
        SettingWriter settingWriter = (key, value) -> {
            JsonFiles.putSettings(configFile, Map.of(key, value));
            latestConfig.set(NodeFile.read(configFile));
        };
        NodeSupervisor supervisor = new NodeSupervisor(
                () -> startNode(Objects.requireNonNull(latestConfig.get()), settingWriter),
                reason -> startFailureServer(config, reason),
                () -> config.dataDirectory().toFile().getUsableSpace() >= MIN_FREE_MIB << 20,
                System.nanoTime());
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(supervisor)));
        IdleCollector collector =
                new IdleCollector(NodeMetrics::getCpuTime, IdleCollector::shrinkHeap, System.nanoTime());
        while (true) {
            Thread.sleep(CHECK_INTERVAL);
            supervisor.checkNode(System.nanoTime());
            if (config.role() == Role.SITE) {
                collector.collectIfIdle(System.nanoTime());
            }
        }
    }

    private static void stopNode(NodeSupervisor supervisor) {
        supervisor.close();
        supervisor.findBackupFailure().ifPresent(reason -> {
            LOG.error("{}", reason);
            // A shutdown hook has no other way to change the exit status.
            Runtime.getRuntime().halt(1);
        });
    }

    private static Node startNode(NodeConfig config, SettingWriter settingWriter) {
        // A gauge stays bound to the first object that registers its name.
        Metrics.globalRegistry.getMeters().stream()
                .filter(meter -> meter instanceof Gauge || meter instanceof FunctionCounter)
                .forEach(Metrics.globalRegistry::remove);
        Node node = switch (config.role()) {
            case COORDINATOR -> CoordinatorNode.start(config, Gateway::start);
            case HUB -> HubNode.start(config);
            case SITE -> SiteNode.start(config, settingWriter);
        };
        NodeMetrics.register(config.dataDirectory());
        LOG.info(
                "Started: name={}, pid={}",
                config.name(),
                ProcessHandle.current().pid());
        return node;
    }

    private static Runnable startFailureServer(NodeConfig config, String reason) {
        String message = "%s stopped after a disk error, and restarts once its data directory has %d MiB free: %s"
                .formatted(config.name(), MIN_FREE_MIB, reason);
        return HttpServer.start(config, new LiveUsers(config), Routes.createUnavailable(message))::close;
    }
}
