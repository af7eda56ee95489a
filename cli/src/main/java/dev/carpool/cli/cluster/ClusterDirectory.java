package dev.carpool.cli.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.cli.cluster.ClusterSpec.Machine;
import dev.carpool.cli.cluster.ClusterSpec.Site;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.catalog.SchemaNames;
import dev.carpool.core.config.AbsentTables;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.SourceSettings;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.Topology;
import dev.carpool.core.config.User;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.transport.security.CertificateAuthority;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster's files: cluster.json, users.json, the certificate authority, and one directory for each node. */
public final class ClusterDirectory {
    static final String LOOPBACK = "127.0.0.1";
    static final String BOOTSTRAP_MARKER = "bootstrap.marker";

    private final Path directory;

    public ClusterDirectory(Path directory) {
        this.directory = directory.toAbsolutePath().normalize();
    }

    Path resolve(String name) {
        return directory.resolve(name);
    }

    Path getClusterFile() {
        return resolve("cluster.json");
    }

    /** Returns whether a node has recorded a client's transaction, query or change. Nodes outlive the command that starts them. */
    boolean hasClientRecords() throws IOException {
        Path nodes = resolve("nodes");
        PathMatcher matcher =
                nodes.getFileSystem().getPathMatcher("glob:*/data/{commit-tokens.jsonl,audit/*,history/*}");
        if (!Files.isDirectory(nodes)) {
            return false;
        }
        try (Stream<Path> files = Files.find(
                nodes, 4, (file, attributes) -> attributes.size() > 0 && matcher.matches(nodes.relativize(file)))) {
            return files.findAny().isPresent();
        }
    }

    /** Returns the specification of a cluster on this machine. */
    Path getSpecFile() {
        return resolve("topology.json");
    }

    /** The specification names this file by an absolute path, which is outdated once the directory has moved. */
    Path getSchemaFile() {
        return resolve("schema.sql");
    }

    ClusterFile readClusterFile() throws IOException {
        ClusterSpec.require(
                Files.exists(getClusterFile()),
                getClusterFile() + " does not exist; create the cluster with cluster up or cluster configure");
        return ClusterFile.read(getClusterFile());
    }

    /** Several commands may run at once, so the update holds a file lock. */
    void updateClusterFile(UnaryOperator<ClusterFile> update) throws IOException {
        synchronized (ClusterDirectory.class) {
            try (FileChannel channel = FileChannel.open(
                            resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    var _ = channel.lock()) {
                JsonFiles.write(getClusterFile(), update.apply(readClusterFile()));
            }
        }
    }

    void checkLocal() {
        ClusterSpec.require(
                Files.exists(getSpecFile()),
                directory + " holds no cluster from cluster up; use cluster apply for a topology file");
    }

    /** Excludes the other commands that change nodes or users, until the channel is closed. */
    FileChannel lockMembership() throws IOException {
        FileChannel channel =
                FileChannel.open(resolve("membership.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = channel.lock();
        return channel;
    }

    /** Reads the specification that was last written, without the settings that a later release has removed. */
    ClusterSpec readSpec() throws IOException {
        ClusterSpec spec = ClusterSpec.read(getSpecFile());
        Map<String, String> settings = new TreeMap<>(spec.settings());
        new Settings(settings).getUnknownKeys().forEach(settings::remove);
        return spec.with(getSchemaFile(), settings);
    }

    /** Checks the schema and the settings. */
    static Catalog parseCatalog(ClusterSpec spec) throws IOException {
        Settings settings = new Settings(spec.settings());
        spec.checkSettings();
        Set<String> referenceTables = new HashSet<>(spec.referenceTables());
        referenceTables.addAll(settings.get(SourceSettings.REFERENCE_TABLES));
        Catalog catalog = SchemaParser.parse(Files.readString(spec.schema()), referenceTables, settings);
        spec.users().forEach(account -> account.checkTables(catalog));
        AbsentTables.checkSettings(settings, catalog);
        return catalog;
    }

    Path getNodeDirectory(String name) {
        return resolve("nodes").resolve(name);
    }

    Path getNodeFile(String name) {
        return getNodeDirectory(name).resolve("node.json");
    }

    /** Sets one field in each node.json that exists. */
    void updateNodeFiles(String fieldName, Object value) throws IOException {
        for (ClusterFile.Node node : readClusterFile().nodes()) {
            Path nodeFile = getNodeFile(node.name());
            if (Files.exists(nodeFile)) {
                JsonFiles.write(
                        nodeFile, JsonFiles.read(nodeFile, ObjectNode.class).putPOJO(fieldName, value));
            }
        }
    }

    /** Returns the catalog in the existing node directories. */
    Optional<CatalogSnapshot> findWrittenCatalog() throws IOException {
        if (Files.exists(getClusterFile())) {
            for (ClusterFile.Node node : readClusterFile().nodes()) {
                if (Files.exists(getNodeFile(node.name()))) {
                    return Optional.of(
                            NodeFile.read(getNodeFile(node.name())).catalog().getSnapshot());
                }
            }
        }
        return Optional.empty();
    }

    /**
     * Writes the directories without a running cluster, which alone can extend the history of a changed schema. It returns
     * the steps of the schema that are left to {@code cluster apply}.
     */
    public List<String> write(ClusterSpec spec) throws IOException {
        CatalogSnapshot declared = parseCatalog(spec).getSnapshot();
        Optional<CatalogSnapshot> writtenCatalog = findWrittenCatalog();
        // The names of an existing cluster are unknown if its node directories were moved.
        if (writtenCatalog.isPresent() || !Files.exists(getClusterFile())) {
            SchemaNames.checkNewNames(
                    writtenCatalog.map(CatalogSnapshot::tables).orElse(List.of()), declared.tables());
        }
        // Nodes must agree on the catalog, and an earlier release may have read other date keys and defaults from the
        // file.
        CatalogSnapshot catalog = writtenCatalog
                .filter(written -> written.version() > 0 || hasSameColumns(written, declared))
                .orElse(declared);
        SchemaChange.Result change = SchemaChange.derive(catalog, declared.tables());
        ClusterSpec.require(
                catalog.version() == 0 || hasSameColumns(catalog, change.catalog()),
                spec.schema() + " differs from the cluster's schema; change that with cluster apply");
        write(spec, catalog, copyAdditionTimes(TopologyBuilder.build(spec)), (_, hubHost) -> hubHost);
        return change.steps();
    }

    /** Keeps the times that {@code cluster apply} has written. Without them, a site takes an added hub for a newer namesake. */
    private Topology copyAdditionTimes(Topology topology) throws IOException {
        Map<String, Long> secondsByName = new HashMap<>();
        for (String name : Topology.getNames(topology.hubs())) {
            if (Files.exists(getNodeFile(name))) {
                Topology written = NodeFile.read(getNodeFile(name)).topology();
                Optional.ofNullable(written.minNotBeforeByName().get(name))
                        .ifPresent(seconds -> secondsByName.put(name, seconds));
            }
        }
        return topology.withMinNotBefore(secondsByName);
    }

    private static boolean hasSameColumns(CatalogSnapshot left, CatalogSnapshot right) {
        return Catalog.of(left.withoutDateKeys().tables())
                .computeId()
                .equals(Catalog.of(right.withoutDateKeys().tables()).computeId());
    }

    /** {@code getDialedHost} maps a site id and a hub's host to the address at which that site reaches the hub. */
    void write(ClusterSpec spec, Catalog catalog, Topology topology, BiFunction<Integer, String, String> getDialedHost)
            throws IOException {
        Settings settings = new Settings(spec.settings());
        spec.checkSettings();
        DurableFiles.createDirectories(resolve("nodes"));
        Files.setPosixFilePermissions(resolve("nodes"), PosixFilePermissions.fromString("rwx------"));
        NodeWriter writer = new NodeWriter(catalog, settings, UserFile.update(resolve("users.json"), spec.users()));
        for (int index = 0; index < spec.coordinators().size(); index++) {
            Machine machine = spec.coordinators().get(index);
            writer.write(
                    topology.coordinators().get(index).name(),
                    Role.COORDINATOR,
                    machine.host(),
                    machine.port(),
                    null,
                    topology);
        }
        for (int index = 0; index < spec.hubs().size(); index++) {
            Machine machine = spec.hubs().get(index);
            writer.write(topology.hubs().get(index).name(), Role.HUB, machine.host(), machine.port(), null, topology);
        }
        for (Site site : spec.sites()) {
            Topology ownPart = topology.selectSites(IntRanges.of(site.siteId()));
            Topology siteView = new Topology(
                    topology.coordinators(),
                    topology.hubs().stream()
                            .map(hub -> new NodeAddress(
                                    hub.name(),
                                    getDialedHost.apply(site.siteId(), hub.host()),
                                    hub.rpcPort(),
                                    0,
                                    hub.region(),
                                    hub.zone()))
                            .toList(),
                    ownPart.sites(),
                    ownPart.shards(),
                    topology.backboneMbit(),
                    topology.getSiteView(site.siteId()).minNotBeforeByName());
            writer.write(SiteLink.getNodeName(site.siteId()), Role.SITE, site.host(), site.port(), site, siteView);
        }
        ClusterFile cluster = new ClusterFile(writer.operator.token(), writer.httpsCaFile, writer.nodes);
        if (Files.exists(getClusterFile())) {
            updateClusterFile(previous -> cluster.withPids(previous.getPids()));
        } else {
            JsonFiles.write(getClusterFile(), cluster);
        }
    }

    private final class NodeWriter {
        private final CertificateAuthority authority = CertificateAuthority.loadOrCreate(resolve("authority"));
        private final List<ClusterFile.Node> nodes = new ArrayList<>();
        private final Catalog catalog;
        private final Settings settings;
        private final List<User> users;
        private final UserFile.Entry operator;
        private @Nullable Path httpsCaFile;

        NodeWriter(Catalog catalog, Settings settings, UserFile userFile) {
            this.catalog = catalog;
            this.settings = settings;
            users = userFile.listVerifiers();
            operator = userFile.users().getFirst();
        }

        void write(String name, Role role, String host, int port, @Nullable Site site, Topology topology)
                throws IOException {
            Path nodeDirectory = getNodeDirectory(name);
            TlsFiles tls = authority.loadOrIssue(
                    name,
                    CertificateNames.listNames(host, role == Role.COORDINATOR, settings),
                    nodeDirectory.resolve("tls"));
            Path caCopy = nodeDirectory.resolve("tls/ca.pem");
            // A running node reads its TLS files again when it dials a new peer, so current ones are not rewritten.
            if (!Files.exists(caCopy) || Files.mismatch(caCopy, tls.caFile()) >= 0) {
                DurableFiles.replaceFile(caCopy, Files.readAllBytes(tls.caFile()));
            }
            boolean isLoopback = host.equals(LOOPBACK);
            int postgresPort = role == Role.COORDINATOR ? port + 3 : 0;
            // A source URL holds a password, so only its own site receives it.
            Map<String, String> nodeSettings = new TreeMap<>(settings.values());
            nodeSettings
                    .keySet()
                    .removeIf(key ->
                            key.startsWith("source.") && (site == null || !key.equals("source." + site.siteId())));
            NodeFile.write(
                    getNodeFile(name),
                    new NodeConfig(
                            name,
                            role,
                            site == null ? 0 : site.siteId(),
                            isLoopback ? LOOPBACK : "0.0.0.0",
                            port,
                            postgresPort,
                            Path.of("data"),
                            site == null ? null : site.importDirectory(),
                            Path.of(BOOTSTRAP_MARKER),
                            new TlsFiles(
                                    nodeDirectory.relativize(caCopy),
                                    nodeDirectory.relativize(tls.certificateFile()),
                                    nodeDirectory.relativize(tls.keyFile())),
                            users,
                            catalog,
                            topology,
                            new Settings(nodeSettings)));
            httpsCaFile = isLoopback ? httpsCaFile : tls.caFile();
            nodes.add(new ClusterFile.Node(
                    name,
                    role.name().toLowerCase(Locale.ROOT),
                    site == null ? null : site.siteId(),
                    Stream.concat(topology.coordinators().stream(), topology.hubs().stream())
                            .filter(node -> node.name().equals(name))
                            .map(NodeAddress::zone)
                            .findFirst()
                            .orElse(null),
                    null,
                    nodeDirectory.resolve("data"),
                    "%s://%s:%d".formatted(isLoopback ? "http" : "https", host, port),
                    postgresPort == 0
                            ? null
                            : "postgresql://%s:%s@%s:%d/carpool"
                                    .formatted(UserFile.OPERATOR_NAME, operator.password(), host, postgresPort)));
        }
    }
}
