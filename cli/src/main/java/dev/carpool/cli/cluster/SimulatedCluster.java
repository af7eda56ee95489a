package dev.carpool.cli.cluster;

import dev.carpool.bench.planning.SimulatedChain;
import dev.carpool.cli.cluster.ClusterSpec.Machine;
import dev.carpool.cli.cluster.ClusterSpec.Site;
import dev.carpool.core.ComponentStack;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.LiveCatalog;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Three real coordinator processes, whose hubs are {@link SimulatedHub}s in this process. 1% of the sites are offline in turn. */
public final class SimulatedCluster {
    private static final int COORDINATOR_COUNT = 3;
    private static final int PORTS_PER_NODE = 4;
    private static final int OFFLINE_SITE_STRIDE = 100;
    private static final int OUTAGE_SECONDS = 5;

    private final ClusterDirectory directory;
    private final LocalCluster cluster;
    private final ComponentStack hubs = new ComponentStack();

    /** {@code directory} must not hold a cluster. */
    public SimulatedCluster(Path directory) {
        this.directory = new ClusterDirectory(directory);
        ClusterSpec.require(
                !Files.exists(this.directory.getClusterFile()),
                "--directory=" + directory + " already holds a cluster");
        cluster = new LocalCluster(directory, System.err::println, _ -> "-Xmx3g");
    }

    /** Starts the nodes for a chain with the sites from 0 to {@code siteCount}, and returns once the coordinators are healthy. */
    public void start(Path schemaFile, SimulatedChain chain, int siteCount, int hubCount)
            throws IOException, InterruptedException {
        DurableFiles.createDirectories(directory.resolve("nodes"));
        int port = PortAllocator.reserve(PORTS_PER_NODE * (COORDINATOR_COUNT + hubCount), directory.resolve("nodes"));
        ClusterSpec spec = new ClusterSpec(
                schemaFile,
                List.copyOf(SimulatedChain.REFERENCE_TABLES),
                createMachines(COORDINATOR_COUNT, port),
                createMachines(hubCount, port + PORTS_PER_NODE * COORDINATOR_COUNT),
                IntStream.rangeClosed(0, siteCount)
                        .mapToObj(siteId ->
                                new Site(siteId, ClusterDirectory.LOOPBACK, 0, ClusterSpec.DEFAULT_REGION, 0, 0, null))
                        .toList(),
                List.of(),
                Map.of(),
                0);
        Topology topology = TopologyBuilder.build(spec);
        // No site runs, so only the mandatory site 0 gets a directory.
        directory.write(
                spec.withNodes(spec.coordinators(), spec.hubs(), spec.sites().subList(0, 1)),
                ClusterDirectory.parseCatalog(spec),
                topology,
                (_, hubHost) -> hubHost);
        List<IntRanges> outages = IntStream.range(0, OFFLINE_SITE_STRIDE)
                .mapToObj(offset -> IntRanges.from(
                        IntStream.rangeClosed(1, siteCount).filter(siteId -> siteId % OFFLINE_SITE_STRIDE == offset)))
                .toList();
        for (NodeAddress hub : topology.hubs()) {
            NodeConfig config = NodeFile.read(directory.getNodeFile(hub.name()));
            hubs.push(new SimulatedHub(
                    config.withCatalog(LiveCatalog.open(config)),
                    hub,
                    chain,
                    () -> outages.get(Math.floorMod(
                            TimeUnit.NANOSECONDS.toSeconds(System.nanoTime()) / OUTAGE_SECONDS, outages.size()))));
        }
        cluster.startNodes(cluster.readClusterFile().getNodes(Role.COORDINATOR));
    }

    public Path getClusterFile() {
        return cluster.getClusterFile();
    }

    public ProcessHandle getProcess(String name) throws IOException {
        return cluster.findProcess(cluster.readClusterFile().getNode(name)).orElseThrow();
    }

    public void stop() throws IOException, InterruptedException {
        if (Files.exists(getClusterFile())) {
            cluster.stop();
        }
        hubs.close();
    }

    private static List<Machine> createMachines(int count, int firstPort) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Machine(
                        null,
                        ClusterDirectory.LOOPBACK,
                        firstPort + PORTS_PER_NODE * index,
                        ClusterSpec.DEFAULT_REGION,
                        "zone-" + (index % COORDINATOR_COUNT + 1)))
                .toList();
    }
}
