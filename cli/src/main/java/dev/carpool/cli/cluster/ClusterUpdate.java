package dev.carpool.cli.cluster;

import dev.carpool.coordinator.membership.MembershipStatus;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies a changed specification to a running cluster. */
public final class ClusterUpdate {
    private final ClusterDirectory directory;

    public ClusterUpdate(ClusterDirectory directory) {
        this.directory = directory;
    }

    /** Checks the specification's schema against the cluster's, and returns the steps that {@link #apply} would make. */
    public List<String> planSchemaChange(ClusterSpec spec) throws IOException, InterruptedException {
        try (ClusterClient client = new ClusterClient(directory.readClusterFile())) {
            new ClusterUsers(directory).validateAccounts(spec.users());
            return ClusterSchema.planChange(client, spec).steps();
        }
    }

    /** Checks the specification's nodes, and returns the nodes that {@link #apply} would add and remove. */
    public Difference planTopologyChange(ClusterSpec spec) throws IOException, InterruptedException {

        try (ClusterClient client = new ClusterClient(directory.readClusterFile())) {
            Topology current = client.getMembership().membership().topology();
            return computeDifference(current, TopologyBuilder.build(spec));
        }
    }

    /** Commits the specification's topology, users and schema. An impossible change of the users or the schema is refused first. */
    public Difference apply(ClusterSpec spec, boolean allowsDrop, Consumer<String> schemaSteps)
            throws IOException, InterruptedException {
        try (var _ = directory.lockMembership();
                ClusterClient client = new ClusterClient(directory.readClusterFile())) {
            ClusterSchema.Plan plan = ClusterSchema.planChange(client, spec);
            plan.checkDeletions(allowsDrop);
            ClusterUsers users = new ClusterUsers(directory);
            users.validateAccounts(spec.users());
            Difference difference = commitTopology(spec, _ -> {});
            users.applyAccounts(spec.users());
            writeLocalSpec(spec);
            if (!plan.steps().isEmpty()) {
                commitSchema(client, plan);
                plan.steps().forEach(schemaSteps);
            }
            if (isLocal()) {
                DurableFiles.replaceFile(directory.getSchemaFile(), Files.readAllBytes(spec.schema()));
            }
            return difference;
        }
    }

    Difference applyTopology(ClusterSpec spec) throws IOException, InterruptedException {
        return applyTopology(spec, _ -> {});
    }

    /**
     * Commits the specification's topology, and rewrites the node directories for it. The new nodes may start
     * afterwards. It returns the names of the added and the removed nodes.
     *
     * @param checkDifference throws to refuse the change before it is committed
     */
    Difference applyTopology(ClusterSpec spec, Consumer<Difference> checkDifference)
            throws IOException, InterruptedException {
        Difference difference = commitTopology(spec, checkDifference);
        writeLocalSpec(spec);
        return difference;
    }

    private void commitSchema(ClusterClient client, ClusterSchema.Plan plan) throws IOException, InterruptedException {
        try {
            new ClusterSchema(directory, _ -> {}).commitChange(client, plan);
        } catch (CarpoolException e) {
            throw new CarpoolException(
                    e.getCode(), "The nodes and users are applied, but not the schema: " + e.getMessage(), e);
        }
    }

    private void writeLocalSpec(ClusterSpec spec) throws IOException {
        if (isLocal()) {
            JsonFiles.write(directory.getSpecFile(), spec.with(directory.getSchemaFile(), spec.settings()));
        }
    }

    private Difference commitTopology(ClusterSpec spec, Consumer<Difference> checkDifference)
            throws IOException, InterruptedException {
        ClusterSpec.require(
                !new WanNamespace(directory).isConfigured(), "The nodes of a cluster with --wan cannot be changed");
        spec.checkSettings();

        new ClusterUsers(directory).checkAccounts(spec.users());
        try (ClusterClient client = new ClusterClient(directory.readClusterFile())) {
            CatalogSnapshot catalog = client.getCatalog();
            Membership current = client.getMembership().membership();
            Topology planned = TopologyBuilder.build(spec);
            Difference difference = computeDifference(current.topology(), planned);
            checkDifference.accept(difference);
            AddedCertificates.recordRemovals(directory, current.topology(), planned);
            MembershipStatus status = client.changeTopology(
                    current,
                    AddedCertificates.issueCertificates(directory, spec, current.topology(), planned, false, _ -> {}));
            Topology topology = status.membership().topology();

            for (String name : Topology.getNames(topology.coordinators())) {
                Path marker = directory.getNodeDirectory(name).resolve(ClusterDirectory.BOOTSTRAP_MARKER);
                if (!status.voters().contains(name) && !Files.exists(marker)) {
                    // With a marker, the node treats its empty log as lost, so it cannot found a second cluster.
                    DurableFiles.replaceFile(marker, new byte[0]);
                }
            }
            if (isLocal()) {
                new LeavingCoordinators(directory).addMarkers(status.membership());
            }
            // A node may take its users from node.json, so the files get changed ones only after their commit.
            directory.write(
                    spec.withUsers(new ClusterUsers(directory).readAccounts()),
                    catalog,
                    topology,
                    (_, hubHost) -> hubHost);
            return difference;
        }
    }

    /** The other commands for a cluster on this machine start from its own copies of the topology and the schema. */
    private boolean isLocal() {
        return Files.exists(directory.getSpecFile());
    }

    static Difference computeDifference(Topology current, Topology planned) {
        return new Difference(subtract(planned, current), subtract(current, planned));
    }

    /** Returns the nodes of {@code cluster} that are not members. */
    static List<ProgressWait.Pending> findNonmembers(ClusterFile cluster, MembershipStatus status) {
        Set<String> members = streamNames(status.membership().topology()).collect(Collectors.toSet());
        return cluster.nodes().stream()
                .map(ClusterFile.Node::name)
                .filter(name -> !members.contains(name))
                .map(ClusterUpdate::describeNonmember)
                .toList();
    }

    static ProgressWait.Pending describeNonmember(String name) {
        return new ProgressWait.Pending(
                name,
                "topology.json lists it, but it is not a member. Complete its removal with cluster remove-node " + name
                        + ", or add it with cluster apply",
                false);
    }

    /** The names of nodes. */
    public record Difference(List<String> added, List<String> removed) {}

    /** Returns what the cluster still has to do to reach its topology, one line for each node. */
    public List<String> describePending() throws IOException, InterruptedException {
        try (ClusterClient client = new ClusterClient(directory.readClusterFile())) {
            return findPending(client.getMembership()).stream()
                    .map(ProgressWait.Pending::toString)
                    .toList();
        }
    }

    static List<ProgressWait.Pending> findPending(MembershipStatus status) {
        Membership membership = status.membership();
        Topology topology = membership.topology();
        return Stream.of(
                        describe(
                                membership.getJoiningSites().stream().mapToObj(SiteLink::getNodeName),
                                "joins once a hub can read it"),
                        describe(
                                topology.hubs().stream()
                                        .map(NodeAddress::name)
                                        .filter(name -> !status.reachableNodes().contains(name)),
                                "has not confirmed the topology"),
                        describe(
                                topology.coordinators().stream()
                                        .map(NodeAddress::name)
                                        .filter(name -> !status.voters().contains(name)),
                                "votes once it has caught up"),
                        describe(
                                membership.leavingCoordinators().stream().map(NodeAddress::name),
                                "votes until the added coordinators do, and a majority of the others is reachable and has its data"),
                        status.copyingNodes().entrySet().stream()
                                .map(node -> new ProgressWait.Pending(
                                        node.getKey(),
                                        node.getValue(),
                                        node.getValue().startsWith(dev.carpool.core.Node.REFILL_REASON))))
                .flatMap(Function.identity())
                .toList();
    }

    private static Stream<ProgressWait.Pending> describe(Stream<String> names, String reason) {
        return names.map(name -> new ProgressWait.Pending(name, reason, false));
    }

    private static List<String> subtract(Topology left, Topology right) {
        Set<String> excluded = streamNames(right).collect(Collectors.toSet());
        return streamNames(left).filter(name -> !excluded.contains(name)).toList();
    }

    private static Stream<String> streamNames(Topology topology) {
        return Stream.concat(
                Stream.concat(topology.coordinators().stream(), topology.hubs().stream())
                        .map(NodeAddress::name),
                topology.getSiteIds().stream().mapToObj(SiteLink::getNodeName));
    }
}
