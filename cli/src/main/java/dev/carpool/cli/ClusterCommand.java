package dev.carpool.cli;

import dev.carpool.cli.cluster.CertificateRotation;
import dev.carpool.cli.cluster.ClusterDirectory;
import dev.carpool.cli.cluster.ClusterRestore;
import dev.carpool.cli.cluster.ClusterSchema;
import dev.carpool.cli.cluster.ClusterSpec;
import dev.carpool.cli.cluster.ClusterUpdate;
import dev.carpool.cli.cluster.ClusterUsers;
import dev.carpool.cli.cluster.LocalCluster;
import dev.carpool.cli.cluster.LocalClusterOptions;
import dev.carpool.cli.cluster.LocalMembership;
import dev.carpool.cli.wan.LinkProfile;
import dev.carpool.core.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that create, start and stop clusters. */
@Command(
        name = "cluster",
        description = "Creates, starts and stops a cluster.",
        subcommands = {
            DeclareAbsentCommand.class,
            UserCommands.SetUser.class,
            UserCommands.RemoveUser.class,
            UserCommands.RotateSecrets.class
        })
final class ClusterCommand {
    private static final String ALLOW_DROP_DESCRIPTION =
            "Lets sites with the embedded source delete the tables and columns that the schema omits.";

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
            @Option(
                            names = "--zones",
                            paramLabel = "N",
                            description = "Assigns N zones in turn to the coordinators and to the hubs.")
                    @Nullable
                    Integer zoneCount,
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
                zoneCount,
                wanProfile,
                settings == null ? Map.of() : settings));
        cluster.start();
        new ClusterSchema(new ClusterDirectory(directory), System.err::println).recordUnsupportedDefaults();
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

    @Command(
            name = "add-site",
            description = "Starts a new site in a running cluster, and waits until snapshots cover it.")
    void addSite(
            @Option(names = "--directory", required = true, paramLabel = "DIR") Path directory,
            @Parameters(paramLabel = "SITE_ID") int siteId,
            @Option(names = "--data", paramLabel = "SITE_DIR", description = "Holds <table>.parquet or .csv.") @Nullable
                    Path importDirectory,
            @Option(names = "--source", paramLabel = "URL", description = "A postgresql:// database to follow.")
                    @Nullable
                    String sourceUrl,
            @Option(
                            names = "--absent-tables",
                            paramLabel = "NAMES",
                            description = "The tables and table.column names that --source lacks.")
                    @Nullable
                    String absentNames)
            throws IOException, InterruptedException {
        System.out.println("Added "
                + new LocalMembership(directory, System.err::println)
                        .addSite(siteId, importDirectory, sourceUrl, absentNames));
    }

    @Command(name = "add-hub", description = "Starts a new hub in a running cluster.")
    void addHub(@Option(names = "--directory", required = true, paramLabel = "DIR") Path directory)
            throws IOException, InterruptedException {
        System.out.println("Added " + new LocalMembership(directory, System.err::println).addMachine(Role.HUB));
    }

    @Command(
            name = "add-coordinator",
            description = "Starts a new coordinator in a running cluster, and waits until it votes.")
    void addCoordinator(@Option(names = "--directory", required = true, paramLabel = "DIR") Path directory)
            throws IOException, InterruptedException {
        System.out.println("Added " + new LocalMembership(directory, System.err::println).addMachine(Role.COORDINATOR));
    }

    @Command(
            name = "remove-node",
            description = "Removes a site, hub or coordinator from a running cluster, and stops it.")
    void removeNode(
            @Option(names = "--directory", required = true, paramLabel = "DIR") Path directory,
            @Parameters(paramLabel = "NAME") String name)
            throws IOException, InterruptedException {
        new LocalMembership(directory, System.err::println).removeNode(name);
        System.out.println("Removed " + name + ". Its files are still in "
                + directory.resolve("nodes").resolve(name));
    }

    @Command(
            name = "set-schema",
            description = "Changes a running cluster's schema to that of a file, and waits until queries can use it.")
    void setSchema(
            @Option(names = "--directory", required = true, paramLabel = "DIR") Path directory,
            @Option(
                            names = "--schema",
                            required = true,
                            paramLabel = "FILE",
                            description = "The complete new schema. What it omits is dropped.")
                    Path schemaFile,
            @Option(
                            names = "--set",
                            paramLabel = "KEY=VALUE",
                            description = "reference_tables, site_column.<table> or schema.exclude.")
                    @Nullable
                    Map<String, String> settings,
            @Option(names = "--dry-run", description = "Checks and lists the changes, and makes none.")
                    boolean isDryRun,
            @Option(names = "--allow-drop", description = ALLOW_DROP_DESCRIPTION) boolean allowsDrop)
            throws IOException, InterruptedException {
        List<String> steps = new ClusterSchema(new ClusterDirectory(directory), System.err::println)
                .setSchema(schemaFile, settings == null ? Map.of() : settings, isDryRun, allowsDrop);
        steps.forEach(System.out::println);
        System.out.println(
                steps.isEmpty()
                        ? "The cluster already has this schema."
                        : isDryRun ? "Nothing was changed." : "The schema is changed.");
    }

    @Command(
            name = "apply",
            description =
                    "Makes the schema and the nodes of a running cluster those of a changed topology file, and lists what remains to be done.")
    void applyTopology(
            @Option(names = "--directory", required = true, paramLabel = "DIR") Path directory,
            @Option(names = "--topology", required = true, paramLabel = "FILE") Path topologyFile,
            @Option(
                            names = "--dry-run",
                            description =
                                    "Checks and lists the changes of the schema and the nodes, and changes nothing.")
                    boolean isDryRun,
            @Option(names = "--allow-drop", description = ALLOW_DROP_DESCRIPTION) boolean allowsDrop)
            throws IOException, InterruptedException {
        ClusterUpdate update = new ClusterUpdate(new ClusterDirectory(directory));
        if (isDryRun) {
            update.planSchemaChange(ClusterSpec.read(topologyFile))
                    .forEach(step -> System.out.println("Schema: " + step));
            ClusterUpdate.Difference planned = update.planTopologyChange(ClusterSpec.read(topologyFile));
            planned.added().forEach(name -> System.out.println("Nodes: add " + name));
            planned.removed().forEach(name -> System.out.println("Nodes: remove " + name));
            System.out.println("Nothing was changed.");
            return;
        }
        ClusterUpdate.Difference difference =
                update.apply(ClusterSpec.read(topologyFile), allowsDrop, step -> System.out.println("Schema: " + step));
        difference
                .added()
                .forEach(name -> System.out.printf(
                        "Added %s. Copy %s to its machine and start it.%n",
                        name, directory.resolve("nodes").resolve(name)));
        difference
                .removed()
                .forEach(name -> System.out.printf("Removed %s. Stop it once it is not listed as pending.%n", name));
        List<String> pending = new ArrayList<>(update.describePending());
        new ClusterUsers(new ClusterDirectory(directory))
                .awaitNodes()
                .forEach(name -> pending.add(name + " has not confirmed the users"));
        pending.forEach(line -> System.out.println("Pending: " + line));
        System.out.println(
                pending.isEmpty()
                        ? "The cluster matches the topology file."
                        : "Run this command again to see the progress.");
    }

    @Command(
            name = "confirm-restore",
            description = "Lets a restored cluster serve again, with the nodes and users of a topology file.")
    void confirmRestore(
            @Option(names = "--directory", required = true, paramLabel = "DIR") Path directory,
            @Option(
                            names = "--topology",
                            paramLabel = "FILE",
                            description =
                                    "The current nodes and users. Default for a cluster from cluster up: DIR/topology.json.")
                    @Nullable
                    Path topologyFile,
            @Option(names = "--dry-run", description = "Lists the differences, and changes nothing.") boolean isDryRun)
            throws IOException, InterruptedException {
        new ClusterRestore(new ClusterDirectory(directory), System.out::println).confirmRestore(topologyFile, isDryRun);
        System.out.println(isDryRun ? "Nothing was changed." : "The restore is confirmed.");
    }

    @Command(
            name = "rotate-certificates",
            description =
                    "Replaces the certificate authority and every node's certificate without a restart, in three steps.")
    void rotateCertificates(
            @Option(names = "--directory", required = true, paramLabel = "DIR") Path directory,
            @Parameters(paramLabel = "STEP", description = "trust, then issue, then finish.")
                    CertificateRotation.Step step)
            throws IOException {
        new CertificateRotation(new ClusterDirectory(directory)).runStep(step);
        System.out.printf(
                "Before any next step, copy %s to each node's machine, and give %s to the clients.%n",
                directory.resolve("nodes/NAME/tls"), directory.resolve("authority/ca.pem"));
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
        new ClusterDirectory(directory)
                .write(ClusterSpec.read(topologyFile))
                .forEach(step -> System.out.println("The nodes keep their schema. cluster apply will " + step));
        System.out.println(
                "Copy each directory under " + directory.resolve("nodes")
                        + " to its machine. If the cluster has run before, first run cluster apply, which changes its nodes and users.");
    }
}
