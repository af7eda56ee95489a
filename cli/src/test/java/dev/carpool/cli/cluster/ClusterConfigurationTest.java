package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.cli.cluster.ClusterSpec.Machine;
import dev.carpool.cli.cluster.ClusterSpec.Site;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.Topology;
import dev.carpool.transport.security.TlsContexts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterConfigurationTest {
    @TempDir
    Path directory;

    private Path writeSchema() throws IOException {
        return Files.writeString(directory.resolve("schema.sql"), """
                CREATE TABLE products (product_id integer PRIMARY KEY);
                CREATE TABLE stores (site_id integer PRIMARY KEY);
                CREATE TABLE sales (site_id integer, sale_id integer, PRIMARY KEY (site_id, sale_id));
                """);
    }

    @Test
    void referenceTablesAreInferredOnlyIfSiteZeroCanHoldThem() throws IOException {
        String url = "postgresql://store.example/till";

        assertThat(findReferenceTables(Map.of("source.0", url, "source.1", url)))
                .containsExactly("products", "stores");
        assertThat(findReferenceTables(Map.of("source.1", url))).isEmpty();
        assertThat(findReferenceTables(Map.of("source.0", url, "source.1", url, "reference_tables", "products")))
                .containsExactly("products");
    }

    @Test
    void addedTableIsASiteTableIfOnlyOtherSitesFollowPostgres() throws IOException {
        assertThat(findAddedReferenceTables(Map.of("source.1", "postgresql://store.example/till")))
                .isEmpty();
    }

    @Test
    void addedTableNeedsAnExplicitKindIfAllSitesFollowPostgres() throws IOException {
        String url = "postgresql://store.example/till";

        assertThatThrownBy(() -> findAddedReferenceTables(Map.of("source.0", url, "source.1", url)))
                .hasMessageContaining("--set reference_tables=products or --set site_column.products=site_id");
        assertThat(findAddedReferenceTables(Map.of("source.0", url, "source.1", url, "reference_tables", "products")))
                .containsExactly("products");
        assertThat(findAddedReferenceTables(
                        Map.of("source.0", url, "source.1", url, "site_column.products", "site_id")))
                .isEmpty();
    }

    @Test
    void absentTablesNamesOnlyTablesOfAPostgresSite() throws IOException {
        Path schemaFile = Files.writeString(directory.resolve("absent.sql"), "CREATE TABLE sales (id int, note text)");
        ClusterSpec base = createSpec(1, 0, "a.example").withReferenceTables(List.of());
        String url = "postgresql://store.example/till";
        ClusterSpec spec = base.with(schemaFile, Map.of("source.1", url, "absent_tables.1", "sales.id,sales.note"));
        Catalog current = ClusterDirectory.parseCatalog(spec);
        Files.writeString(schemaFile, "CREATE TABLE sales (id int)");

        assertThatThrownBy(() -> ClusterDirectory.parseCatalog(spec)).hasMessageContaining("[sales.note]");
        assertThatThrownBy(
                        () -> ClusterDirectory.parseCatalog(base.with(schemaFile, Map.of("absent_tables.1", "sales"))))
                .hasMessageContaining("does not name a site that follows PostgreSQL");
        assertThat(LocalSpecBuilder.changeSchema(spec, current).settings())
                .containsEntry("absent_tables.1", "sales.id");
    }

    private List<String> findAddedReferenceTables(Map<String, String> settings) throws IOException {
        String initialSql = "CREATE TABLE stores (site_id integer PRIMARY KEY);";
        Path schemaFile = Files.writeString(directory.resolve("changed.sql"), initialSql);
        ClusterSpec initial =
                createSpec(1, 0, "a.example").withReferenceTables(List.of()).with(schemaFile, Map.of());
        Catalog current = ClusterDirectory.parseCatalog(initial);
        Files.writeString(schemaFile, initialSql + "CREATE TABLE products (id integer PRIMARY KEY)");

        return ClusterDirectory.parseCatalog(LocalSpecBuilder.changeSchema(initial.with(schemaFile, settings), current))
                .tables()
                .stream()
                .filter(TableSchema::isReference)
                .map(TableSchema::name)
                .toList();
    }

    @Test
    void zonesReachTheClusterFileAndTheSites() throws IOException {
        Path data = directory.resolve("data");
        Files.createDirectories(data.resolve("site_1"));
        LocalCluster cluster = new LocalCluster(directory.resolve("cluster"), _ -> {});

        cluster.configure(new LocalClusterOptions(writeSchema(), data, 3, 4, 3, null, Map.of()));

        assertThat(cluster.readClusterFile().nodes())
                .extracting(ClusterFile.Node::zone)
                .containsExactly("zone-1", "zone-2", "zone-3", "zone-1", "zone-2", "zone-3", "zone-1", null, null);
        assertThat(NodeFile.read(directory.resolve("cluster/nodes/site-1/node.json"))
                        .topology()
                        .getHubsOfSite(1))
                .extracting(NodeAddress::zone)
                .containsExactly("zone-2", "zone-3", "zone-1", "zone-1");
    }

    @Test
    void certificateIsReplacedOnlyIfItsHostChanges() throws IOException {
        ClusterDirectory cluster = new ClusterDirectory(directory.resolve("cluster"));
        cluster.write(createSpec(1, 19, "a.example"));
        Path file = NodeFile.read(cluster.getNodeFile("hub-1")).tls().certificateFile();
        String certificate = Files.readString(file);

        cluster.write(createSpec(2, 19, "a.example"));
        assertThat(Files.readString(file)).isEqualTo(certificate);

        cluster.write(createSpec(2, 19, "b.example"));
        assertThat(Files.readString(file)).isNotEqualTo(certificate);
    }

    @Test
    void movedDirectoryUsesItsOwnCaFile() throws IOException {
        new ClusterDirectory(directory.resolve("cluster")).write(createSpec(1, 19, "a.example"));

        Path moved = Files.move(directory.resolve("cluster"), directory.resolve("moved"));

        assertThat(new ClusterDirectory(moved).readClusterFile().caFile()).isEqualTo(moved.resolve("authority/ca.pem"));
    }

    @Test
    void certificateOfAnotherNodeIsRefused() throws IOException {
        ClusterDirectory cluster = new ClusterDirectory(directory.resolve("cluster"));
        cluster.write(createSpec(1, 18, "a.example"));
        TlsFiles files = NodeFile.read(cluster.getNodeFile("site-0")).tls();

        TlsContexts.checkNodeName(files, "site-0");
        assertThatThrownBy(() -> TlsContexts.checkNodeName(files, "site-19"))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CONFIG_FILE_ERROR));
    }

    @Test
    void repeatedConfigurationKeepsTheTimeAtWhichAHubWasAdded() throws IOException {
        ClusterDirectory cluster = new ClusterDirectory(directory.resolve("cluster"));
        ClusterSpec spec = createSpec(2, 19, "a.example");
        cluster.write(spec);
        NodeConfig site = NodeFile.read(cluster.getNodeFile("site-0"));
        Map<String, Long> secondsByName = Map.of("hub-2", 1_000_000_000L);
        cluster.write(
                spec,
                site.catalog().getSnapshot(),
                TopologyBuilder.build(spec).withMinNotBefore(secondsByName),
                (_, host) -> host);

        cluster.write(spec);

        assertThat(NodeFile.read(cluster.getNodeFile("site-0")).topology().minNotBeforeByName())
                .isEqualTo(secondsByName);
    }

    @Test
    void nodeRestartsOnTheReceivedTopologyAndOnAReplacedConfiguration() throws IOException {
        ClusterDirectory cluster = new ClusterDirectory(directory.resolve("cluster"));
        Path nodeFile = cluster.getNodeFile("site-0");
        cluster.write(createSpec(1, 19, "a.example"));
        Topology received = TopologyBuilder.build(createSpec(3, 19, "a.example"));
        new LiveTopology(NodeFile.read(nodeFile)).update(new LiveTopology.Versioned(50, received));

        LiveTopology restarted = new LiveTopology(NodeFile.read(nodeFile));
        restarted.update(new LiveTopology.Versioned(49, NodeFile.read(nodeFile).topology()));
        assertThat(restarted.get()).isEqualTo(received);

        cluster.write(createSpec(2, 19, "a.example"));
        LiveTopology reconfigured = new LiveTopology(NodeFile.read(nodeFile));
        assertThat(reconfigured.get().getHubsOfSite(0)).hasSize(3);
        assertThat(reconfigured.getVersioned().version()).isLessThan(50);
    }

    @Test
    void configuringAgainKeepsTheCatalogOfARelease() throws IOException {
        ClusterDirectory cluster = new ClusterDirectory(directory.resolve("cluster"));
        ClusterSpec spec = createSpec(1, 19, "a.example");
        Files.writeString(
                spec.schema(),
                Files.readString(spec.schema()).replace("sale_id integer,", "sale_id integer, day date,"));
        cluster.write(spec);
        Path nodeFile = cluster.getNodeFile("coordinator-1");
        assertThat(NodeFile.read(nodeFile).catalog().getTable("sales").dateKey())
                .isEqualTo("day");
        Files.writeString(
                nodeFile, Files.readString(nodeFile).replace("\"date_key\" : \"day\"", "\"date_key\" : null"));

        cluster.write(spec);

        assertThat(NodeFile.read(cluster.getNodeFile("site-0"))
                        .catalog()
                        .getTable("sales")
                        .dateKey())
                .isNull();
    }

    private List<String> findReferenceTables(Map<String, String> settings) throws IOException {
        Path schemaFile = writeSchema();
        return LocalSpecBuilder.build(
                        new LocalClusterOptions(schemaFile, null, 1, 1, null, settings), schemaFile, directory, _ -> {})
                .referenceTables();
    }

    /** Returns sites 0 to 19, without those from 1 to lastRemovedSiteId. */
    private ClusterSpec createSpec(int hubCount, int lastRemovedSiteId, String host) throws IOException {
        Machine machine = new Machine(null, host, 0, "north", "east");
        List<Site> sites = IntStream.range(0, 20)
                .filter(siteId -> siteId == 0 || siteId > lastRemovedSiteId)
                .mapToObj(siteId -> new Site(siteId, host, 0, "north", 0, 0, null))
                .toList();
        return new ClusterSpec(
                writeSchema(),
                List.of("products"),
                List.of(machine),
                Collections.nCopies(hubCount, machine),
                sites,
                List.of(),
                Map.of(),
                0);
    }
}
