package dev.carpool.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.membership.RestoreService;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.SchemaDrops;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.core.config.User;
import dev.carpool.gateway.http.RestoreRoutes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Confirms a restored cluster with the nodes and users of a topology file. */
public final class ClusterRestore {
    /** Exceeds the longest backoff with which a running site connects. */
    private static final Duration SITE_CONNECTION_TIMEOUT = Duration.ofSeconds(5);

    private final ClusterDirectory directory;
    private final Consumer<String> output;

    public ClusterRestore(ClusterDirectory directory, Consumer<String> output) {
        this.directory = directory;
        this.output = output;
    }

    /**
     * Prints how topologyFile differs from the restored cluster, and commits it unless isDryRun. A cluster on this machine
     * defaults to its own topology file.
     */
    public void confirmRestore(@Nullable Path topologyFile, boolean isDryRun) throws IOException, InterruptedException {
        ClusterFile cluster = directory.readClusterFile();
        boolean isLocal = Files.exists(directory.getSpecFile());
        ClusterSpec.require(
                isLocal || topologyFile != null, "A deployment needs --topology, with its current nodes and users");
        try (var _ = directory.lockMembership();
                ClusterClient client = new ClusterClient(cluster)) {
            ClusterSpec spec = topologyFile == null ? directory.readSpec() : ClusterSpec.read(topologyFile);
            spec.checkSettings();
            ClusterUsers users = new ClusterUsers(directory);
            users.checkAccounts(spec.users());
            Path authority = directory.resolve("authority");
            RestoreRoutes.Preview preview =
                    waitForSites(client, authority, TopologyBuilder.build(spec).getSiteIds());
            Topology restored = preview.status().topology();
            Topology planned = TopologyBuilder.build(spec).planShards(restored);
            WanNamespace wan = new WanNamespace(directory);
            ClusterSpec.require(
                    !wan.isConfigured() || planned.getNodeNames().equals(restored.getNodeNames()),
                    "The nodes of a cluster with --wan cannot be changed");
            printNodes(preview.status(), planned);
            printUsers(preview, spec);
            Set<String> declaredNames = listDeclaredNames(spec, preview.status().droppedNames());
            checkDrops(preview.status().droppedNames(), declaredNames, spec);
            if (isDryRun) {
                return;
            }
            Topology topology = AddedCertificates.issueCertificates(directory, spec, restored, planned, true, output);
            AddedCertificates.recordRemovals(directory, restored, topology);
            Set<String> laterNames = users.findLaterNames(preview.users());
            List<String> rotatedNames = users.confirmAccounts(
                    spec.users(),
                    preview.users(),
                    requested -> client.postSigned(
                                    authority,
                                    RestoreRoutes.CONFIRMATION_PATH,
                                    new RestoreRoutes.Confirmation(topology, requested, laterNames, declaredNames),
                                    RestoreRoutes.ConfirmationReply.class)
                            .usersVersion());

            rotatedNames.forEach(name -> output.accept(
                    "Users: %s has new secrets in users.json. Its other ones work until cluster rotate-secrets --finish"
                            .formatted(name)));

            // The operator may have a new token now.
            try (ClusterClient operator = new ClusterClient(directory.readClusterFile())) {
                waitForCoordinators(operator, cluster, topology);
                if (topologyFile != null) {
                    directory.write(spec, operator.getCatalog(), topology, wan.getDialedHosts(spec));
                }
                if (topologyFile != null && isLocal) {
                    JsonFiles.write(directory.getSpecFile(), spec.with(directory.getSchemaFile(), spec.settings()));
                    stopRemovedNodes(operator, cluster, topology);
                }
                long siteVersion = operator.getLatestCatalog().version();
                if (siteVersion > operator.getCatalog().version()) {
                    output.accept(
                            "Schema: a site has the later catalog_version=%d. Take it over with cluster %s and the current schema."
                                    .formatted(siteVersion, isLocal ? "set-schema" : "apply"));
                }
            }
        }
    }

    /** A confirmation covers only the restores that have been reported, so it waits while sites are still connecting. */
    private static RestoreRoutes.Preview waitForSites(ClusterClient client, Path authority, IntRanges siteIds)
            throws IOException, InterruptedException {
        IntRanges pendingSites = siteIds;
        long changedAtNanos = System.nanoTime();
        while (true) {
            RestoreRoutes.Preview preview =
                    client.postSigned(authority, RestoreRoutes.PREVIEW_PATH, "", RestoreRoutes.Preview.class);
            IntRanges connectedSites = preview.status().connectedSites();
            if (pendingSites.intersects(connectedSites)) {
                pendingSites = pendingSites.subtract(connectedSites);
                changedAtNanos = System.nanoTime();
            }
            if (pendingSites.isEmpty() || System.nanoTime() - changedAtNanos > SITE_CONNECTION_TIMEOUT.toNanos()) {
                return preview;
            }
            Thread.sleep(250);
        }
    }

    /** A confirmation without droppedNames does not need a valid schema file. */
    private static Set<String> listDeclaredNames(ClusterSpec spec, List<String> droppedNames) throws IOException {
        try {
            return Set.copyOf(SchemaDrops.listNames(
                    ClusterDirectory.parseCatalog(spec).getSnapshot().tables()));
        } catch (IOException | RuntimeException e) {
            if (droppedNames.isEmpty()) {
                return Set.of();
            }
            throw e;
        }
    }

    /** A schema file that still declares a dropped name shows that the restore is meant to bring it back. */
    private void checkDrops(List<String> droppedNames, Set<String> declaredNames, ClusterSpec spec) {
        for (String name : droppedNames) {
            ClusterSpec.require(
                    !declaredNames.contains(name),
                    "A node has a later schema that drops %s, which %s declares. To keep its values, restore the hubs too, or start them with empty data directories on the node.json of the backup, and restart the coordinators. If that does not help, restore the coordinators too. To drop it again, remove it from that file for this command, also if that schema has added the name again"
                            .formatted(name, spec.schema()));
            output.accept("Schema: drop " + name);
        }
    }

    private void printNodes(RestoreService.Status status, Topology planned) {
        output.accept("State: " + Objects.requireNonNullElse(status.reason(), "The cluster has detected no restore."));
        ClusterUpdate.Difference difference = ClusterUpdate.computeDifference(status.topology(), planned);
        difference.added().forEach(name -> output.accept("Nodes: add " + name));
        difference.removed().forEach(name -> output.accept("Nodes: remove " + name));
        status.joiningSites().intersect(planned.getSiteIds()).stream()
                .forEach(siteId -> output.accept("Nodes: count %s, which was joining. Queries wait for it"
                        .formatted(SiteLink.getNodeName(siteId))));
        IntRanges offlineSites = planned.getSiteIds().subtract(status.connectedSites());
        if (!offlineSites.isEmpty()) {
            output.accept(
                    "Sites: site_ids=%s are offline. If one of them was restored, confirm again once it has connected"
                            .formatted(offlineSites.stream().boxed().toList()));
        }
        Set<String> names = planned.getNodeNames();
        status.nodesAhead().stream()
                .filter(name -> !names.contains(name))
                .forEach(name ->
                        output.accept("Nodes: leave out %s, which was a member after the backup".formatted(name)));
    }

    private void printUsers(RestoreRoutes.Preview preview, ClusterSpec spec) {
        Set<String> suspendedNames = preview.users().suspendedNames();
        List<String> restored = Stream.concat(
                        preview.users().users().stream().map(User::name),
                        suspendedNames.stream().sorted())
                .filter(name -> !name.equals(UserFile.OPERATOR_NAME))
                .toList();
        List<String> planned =
                spec.users().stream().map(ClusterSpec.Account::name).toList();
        planned.stream().filter(name -> !restored.contains(name)).forEach(name -> output.accept("Users: add " + name));
        planned.stream().filter(suspendedNames::contains).forEach(name -> output.accept("Users: resume " + name));
        restored.stream()
                .filter(name -> !planned.contains(name))
                .forEach(name -> output.accept("Users: remove " + name));
    }

    /** Waits until each running coordinator has applied the confirmation, and accepts the operator's token. */
    private void waitForCoordinators(ClusterClient operator, ClusterFile cluster, Topology topology)
            throws IOException, InterruptedException {
        Set<String> names = Topology.getNames(topology.coordinators());
        ProgressWait.waitUntilReady(
                () -> {
                    List<ProgressWait.Pending> pending = new ArrayList<>();
                    for (ClusterFile.Node node : cluster.getNodes(Role.COORDINATOR)) {
                        Optional<String> reason = operator.findUnhealthyReason(node);
                        boolean isPending = reason.isPresent()
                                ? reason.get().contains(QueryLog.RESTORE_ADVICE)
                                        || reason.get().equals(QueryLog.RESTORED_REPLICA_REASON)
                                : operator.findResource(node, "/v1/status", JsonNode.class)
                                        .isEmpty();
                        if (isPending && names.contains(node.name())) {
                            pending.add(
                                    new ProgressWait.Pending(node.name(), "has not applied the confirmation", false));
                        }
                    }
                    return pending;
                },
                output,
                "The restore is confirmed.");
    }

    private void stopRemovedNodes(ClusterClient operator, ClusterFile previous, Topology topology)
            throws IOException, InterruptedException {
        ProgressWait.waitUntilReady(
                () -> operator.getMembership().membership().leavingCoordinators().stream()
                        .map(node -> new ProgressWait.Pending(node.name(), "still votes", false))
                        .toList(),
                output,
                "The restore is confirmed. Start the added coordinators with cluster up.");
        LocalCluster cluster = new LocalCluster(directory.resolve(""), output);
        Set<String> names = topology.getNodeNames();
        for (ClusterFile.Node node : previous.nodes()) {
            if (!names.contains(node.name())) {
                cluster.stopNode(node);
            }
        }
    }
}
