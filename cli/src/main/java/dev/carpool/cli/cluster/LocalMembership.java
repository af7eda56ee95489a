package dev.carpool.cli.cluster;

import dev.carpool.cli.cluster.ClusterSpec.Machine;
import dev.carpool.cli.cluster.ClusterSpec.Site;
import dev.carpool.cli.wan.LinkProfile;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.AbsentTables;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteLink;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds and removes the nodes of a running cluster on this machine. Each method returns once the change is complete. */
public final class LocalMembership {
    private final ClusterDirectory directory;
    private final LocalCluster cluster;
    private final Consumer<String> progress;

    public LocalMembership(Path directory, Consumer<String> progress) {
        this.directory = new ClusterDirectory(directory);
        this.progress = progress;
        cluster = new LocalCluster(directory, progress);
    }

    String addSite(int siteId, @Nullable Path importDirectory, @Nullable String sourceUrl)
            throws IOException, InterruptedException {
        return addSite(siteId, importDirectory, sourceUrl, null);
    }

    /** Adds a site that imports a directory, follows a PostgreSQL database that lacks {@code absentNames}, or starts empty. */
    public String addSite(
            int siteId, @Nullable Path importDirectory, @Nullable String sourceUrl, @Nullable String absentNames)
            throws IOException, InterruptedException {
        String name = SiteLink.getNodeName(siteId);
        ClusterSpec.require(importDirectory == null || sourceUrl == null, "--data and --source exclude each other");
        ClusterSpec.require(
                importDirectory == null || Files.isDirectory(importDirectory),
                "--data=" + importDirectory + " is not a directory");
        try (var _ = lockMembership()) {
            ClusterSpec spec = directory.readSpec();
            ClusterSpec.require(
                    spec.sites().stream().noneMatch(site -> site.siteId() == siteId),
                    name + " is already in the cluster");
            Path siteDirectory = importDirectory == null
                    ? null
                    : importDirectory.toAbsolutePath().normalize();
            if (Files.exists(directory.getNodeDirectory(name).resolve(ClusterDirectory.BOOTSTRAP_MARKER))) {
                siteDirectory = chooseImportOfReturningSite(name, siteDirectory);
                progress.accept(name + " was in this cluster before, so it resumes with the rows that it had");
            }
            Map<String, String> settings = new TreeMap<>(spec.settings());
            if (sourceUrl != null) {
                settings.put("source." + siteId, sourceUrl);
            }
            if (absentNames != null) {
                settings.put(AbsentTables.getKey(siteId), absentNames);
                AbsentTables.checkSettings(
                        new Settings(settings), directory.findWrittenCatalog().orElseThrow());
            }
            Site site = new Site(
                    siteId,
                    ClusterDirectory.LOOPBACK,
                    reservePorts(1),
                    ClusterSpec.DEFAULT_REGION,
                    LinkProfile.UNSHAPED.bandwidthMbit(),
                    LinkProfile.UNSHAPED.roundTripMs(),
                    siteDirectory);
            return addNode(
                    name,
                    spec,
                    spec.withNodes(spec.coordinators(), spec.hubs(), append(spec.sites(), site))
                            .with(spec.schema(), settings));
        }
    }

    /** A site that still has its data directory imports only added tables, from the directory that it had. */
    private @Nullable Path chooseImportOfReturningSite(String name, @Nullable Path importDirectory) throws IOException {
        Path dataDirectory = directory.getNodeDirectory(name).resolve("data");
        if (!Files.exists(dataDirectory)) {
            return importDirectory;
        }
        Path nodeFile = directory.getNodeFile(name);
        Path previous = Files.exists(nodeFile) ? NodeFile.read(nodeFile).importDirectory() : null;
        ClusterSpec.require(
                importDirectory == null || importDirectory.equals(previous),
                "%s was in this cluster before and still has its rows in %s, so it would not import --data=%s. Omit --data to keep those rows. To replace them, move that directory away, repeat this command, and follow the site's /health"
                        .formatted(name, dataDirectory, importDirectory));
        return previous;
    }

    /** Adds a hub or a coordinator under a name that the cluster has never used, and returns it. */
    public String addMachine(Role role) throws IOException, InterruptedException {
        try (var _ = lockMembership()) {
            ClusterSpec spec = directory.readSpec();
            String name = IntStream.iterate(1, number -> number + 1)
                    .mapToObj(number -> ClusterSpec.getDefaultName(role, number))
                    .filter(candidate -> !Files.exists(directory.getNodeDirectory(candidate)))
                    .findFirst()
                    .orElseThrow();
            Machine machine = new Machine(
                    name,
                    ClusterDirectory.LOOPBACK,
                    reservePorts(4),
                    ClusterSpec.DEFAULT_REGION,
                    chooseZone(spec, role));
            return addNode(
                    name,
                    spec,
                    role == Role.HUB
                            ? spec.withNodes(spec.coordinators(), append(spec.hubs(), machine), spec.sites())
                            : spec.withNodes(append(spec.coordinators(), machine), spec.hubs(), spec.sites()));
        }
    }

    /** Returns the cluster's zone with the fewest nodes of a role. */
    private static String chooseZone(ClusterSpec spec, Role role) {
        List<Machine> peers = role == Role.HUB ? spec.hubs() : spec.coordinators();
        return Stream.concat(spec.coordinators().stream(), spec.hubs().stream())
                .map(Machine::zone)
                .min(Comparator.comparingLong(zone ->
                        peers.stream().filter(peer -> peer.zone().equals(zone)).count()))
                .orElseThrow();
    }

    /** Removes a node, running or not, and stops it. Its directory stays. */
    public void removeNode(String name) throws IOException, InterruptedException {
        try (var _ = lockMembership()) {
            ClusterSpec spec = directory.readSpec();
            ClusterFile.Node node = directory.readClusterFile().getNode(name);
            Map<String, String> settings = new TreeMap<>(spec.settings());
            ClusterSpec.SITE_SETTINGS.forEach(setting -> settings.remove(setting.getKey() + "." + node.siteId()));
            settings.remove("absent_tables." + node.siteId());
            removeNode(
                    name,
                    spec.with(spec.schema(), settings)
                            .withNodes(
                                    spec.coordinators().stream()
                                            .filter(machine -> !name.equals(machine.name()))
                                            .toList(),
                                    spec.hubs().stream()
                                            .filter(machine -> !name.equals(machine.name()))
                                            .toList(),
                                    spec.sites().stream()
                                            .filter(site -> !name.equals(SiteLink.getNodeName(site.siteId())))
                                            .toList()));
        }
    }

    /** A node that exits, as after an invalid import, is removed again. */
    private String addNode(String name, ClusterSpec previous, ClusterSpec spec)
            throws IOException, InterruptedException {
        applySpec(name, spec);
        try {
            cluster.startNodes(List.of(directory.readClusterFile().getNode(name)));
        } catch (CarpoolException e) {
            if (e.getCode() == ErrorCode.CANNOT_CONNECT_NOW) {
                removeNode(name, previous);
            }
            throw e;
        }
        waitForChange(name);
        return name;
    }

    private void removeNode(String name, ClusterSpec remaining) throws IOException, InterruptedException {
        ClusterFile.Node node = directory.readClusterFile().getNode(name);
        if (node.role().equalsIgnoreCase(Role.COORDINATOR.name())) {
            checkMajorityRuns(name);
        }
        applySpec(name, remaining);
        // A coordinator that still votes may hold the only copy of a table file, so a failed wait leaves it running.
        waitForChange(name);
        cluster.stopNode(node);
        new LeavingCoordinators(directory).deleteMarker(name);
    }

    private void checkMajorityRuns(String removedName) throws IOException {
        List<ClusterFile.Node> others = directory.readClusterFile().getNodes(Role.COORDINATOR).stream()
                .filter(node -> !node.name().equals(removedName))
                .toList();
        ClusterSpec.require(
                2 * others.stream().filter(cluster::isRunning).count() > others.size(),
                "Removing " + removedName + " needs a running majority of the other coordinators");
    }

    /** Refuses a specification that would add or remove another node than {@code changedName}. */
    private void applySpec(String changedName, ClusterSpec spec) throws IOException, InterruptedException {
        new ClusterUpdate(directory).applyTopology(spec, difference -> {
            for (String name : difference.added()) {
                ClusterSpec.require(
                        name.equals(changedName),
                        ClusterUpdate.describeNonmember(name).toString());
            }
            for (String name : difference.removed()) {
                ClusterSpec.require(
                        name.equals(changedName),
                        name
                                + " is a member, but topology.json lacks it. Run cluster apply with a topology file that lists every node to keep");
            }
        });
    }

    private void waitForChange(String name) throws IOException, InterruptedException {
        try (ClusterClient client = new ClusterClient(directory.readClusterFile())) {
            ProgressWait.waitUntilReady(
                    () -> ClusterUpdate.findPending(client.getMembership()).stream()
                            .filter(pending -> pending.name().equals(name))
                            .toList(),
                    progress,
                    "The cluster completes the change by itself once it can.");
        }
    }

    private FileChannel lockMembership() throws IOException {
        directory.checkLocal();
        return directory.lockMembership();
    }

    private int reservePorts(int portCount) throws IOException {
        return PortAllocator.reserve(portCount, directory.resolve("nodes"));
    }

    private static <T> List<T> append(List<T> values, T value) {
        return Stream.concat(values.stream(), Stream.of(value)).toList();
    }
}
