package dev.carpool.cli;

import dev.carpool.cli.cluster.NodeFile;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.gateway.CoordinatorNode;
import dev.carpool.hub.HubNode;
import dev.carpool.site.SiteNode;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node until the process is told to stop. */
@Command(name = "node", description = "Runs one node in the foreground.")
final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's node.json.")
    private Path configFile = Path.of("");

    @Override
    public Integer call() throws Exception {
        NodeConfig config = NodeFile.read(configFile);
        AutoCloseable node = switch (config.role()) {
            case COORDINATOR -> CoordinatorNode.start(config);
            case HUB -> HubNode.start(config);
            case SITE -> SiteNode.start(config);
        };
        Runtime.getRuntime().addShutdownHook(new Thread(() -> closeNode(node)));
        Thread.currentThread().join();
        return 0;
    }

    private static void closeNode(AutoCloseable node) {
        try {
            node.close();
        } catch (Exception e) {
            LoggerFactory.getLogger(NodeCommand.class).warn("The node did not close cleanly", e);
        }
    }
}
