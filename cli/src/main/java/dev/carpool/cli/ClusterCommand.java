package dev.carpool.cli;

import dev.carpool.cli.cluster.ClusterDirectory;
import dev.carpool.cli.cluster.ClusterSpec;
import dev.carpool.cli.cluster.LocalCluster;
import dev.carpool.cli.cluster.LocalClusterOptions;
import dev.carpool.cli.wan.LinkProfile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that create, start and stop clusters. */
@Command(name = "cluster", description = "Creates, starts and stops a cluster.")
final class ClusterCommand {
    @Command(
            name = "up",
            description = "Starts every node on this machine and waits until queries can be answered. "
                    + "With --directory alone, it restarts an existing cluster.")
    void startCluster(
            @Option(names = "--directory", required = true, paramLabel = "DIR") Path directory,
            @Option(names = "--schema", paramLabel = "FILE", description = "CREATE TABLE statements.") @Nullable
                    Path schemaFile,
            @Option(names = "--data", paramLabel = "DATA_DIR", description = "Holds site_<id>/<table>.parquet or .csv.")
                    @Nullable
                    Path dataDirectory,
            @Option(names = "--coordinators", paramLabel = "N", description = "Default: 3.") @Nullable
                    Integer coordinatorCount,
            @Option(names = "--hubs", paramLabel = "N", description = "Default: one for 32 sites, from 2 to 8.")
                    @Nullable
                    Integer hubCount,
            @Option(names = "--wan", paramLabel = "PROFILE", description = LinkProfile.SYNTAX) @Nullable
                    String wanProfile,
            @Option(names = "--set", paramLabel = "KEY=VALUE") @Nullable Map<String, String> settings)
            throws IOException, InterruptedException {
        LocalCluster cluster = new LocalCluster(directory, System.err::println);
        cluster.configure(new LocalClusterOptions(
                schemaFile,
                dataDirectory,
                coordinatorCount,
                hubCount,
                wanProfile,
                settings == null ? Map.of() : settings));
        cluster.start();
        System.out.println("The cluster is ready. Its addresses and credentials are in " + cluster.getClusterFile());
    }

    @Command(name = "start-node", description = "Starts one stopped node on its old addresses.")
    void startNode(
            @Option(names = "--directory", required = true, paramLabel = "DIR") Path directory,
            @Parameters(paramLabel = "NAME") String name)
            throws IOException, InterruptedException {
        new LocalCluster(directory, System.err::println).startNode(name);
    }

    @Command(name = "down", description = "Stops every node.")
    void stopCluster(@Option(names = "--directory", required = true, paramLabel = "DIR") Path directory)
            throws IOException, InterruptedException {
        new LocalCluster(directory, System.err::println).stop();
    }

    @Command(name = "shape", description = "Changes one site's link in a cluster that was started with --wan.")
    void shapeLink(
            @Option(names = "--directory", required = true, paramLabel = "DIR") Path directory,
            @Parameters(paramLabel = "SITE_ID") int siteId,
            @Parameters(paramLabel = "PROFILE", description = LinkProfile.SYNTAX) String profile)
            throws IOException {
        new LocalCluster(directory, System.err::println).shapeLink(siteId, profile);
    }

    @Command(
            name = "configure",
            description = "Writes a directory with the configuration and certificates of each node in a topology file. "
                    + "Running it again keeps the certificate authority and the credentials.")
    void writeConfiguration(
            @Option(names = "--directory", required = true, paramLabel = "DIR") Path directory,
            @Option(names = "--topology", required = true, paramLabel = "FILE") Path topologyFile)
            throws IOException {
        new ClusterDirectory(directory).write(ClusterSpec.read(topologyFile));
        System.out.println("Copy each directory under " + directory.resolve("nodes") + " to its machine.");
    }
}
