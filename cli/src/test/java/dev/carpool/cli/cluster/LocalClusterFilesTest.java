package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.schema.SchemaParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the commands of a local cluster make of the user's files, without running nodes. */
class LocalClusterFilesTest {
    private static final String SCHEMA = """
            CREATE TABLE products (product_id integer PRIMARY KEY);
            CREATE TABLE sales (sale_id integer PRIMARY KEY, amount integer);
            """;

    @TempDir
    Path directory;

    private ClusterDirectory cluster;

    @BeforeEach
    void writeInputs() throws IOException {
        cluster = new ClusterDirectory(directory.resolve("cluster"));
        writeFile("schema.sql", SCHEMA);
        writeFile("data/site_0/Products.csv", "product_id\n");
        writeFile("data/site_1/sales.csv", "sale_id,amount\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Site_2/notes.txt", "site-3/sales.csv", "store_4/sales.parquet", "site_5.zip"})
    void refusesMisnamedSiteDirectory(String path) throws IOException {
        writeFile("data/" + path, "");

        assertThatThrownBy(() -> configureCluster(Map.of()))
                .hasMessageContaining("[" + Path.of(path).getName(0) + "]");
    }

    @Test
    void matchesReferenceFilesInAnyCase() throws IOException {
        ClusterSpec spec = configureCluster(Map.of());
        writeFile("data/site_0/Suppliers.csv", "id\n");
        Path changed = writeFile("changed.sql", SCHEMA + "CREATE TABLE suppliers (id integer)");

        assertThat(LocalSpecBuilder.changeSchema(spec.with(changed, Map.of()), ClusterDirectory.parseCatalog(spec))
                        .referenceTables())
                .containsExactly("products", "suppliers");
    }

    @Test
    void repeatedFirstStartKeepsPortsAndImports() throws IOException {
        ClusterSpec first = configureCluster(Map.of());
        Path imported = writeFile("cluster/nodes/site-0/data/site.duckdb", "");
        ClusterSpec second = configureCluster(Map.of("import.date_order", "dmy"));

        assertThat(second).isEqualTo(first.with(first.schema(), Map.of("import.date_order", "dmy")));
        assertThat(imported).exists();
    }

    @ParameterizedTest
    @ValueSource(strings = {"schema.sql", "data/site_2/sales.csv"})
    void repeatedFirstStartWithOtherInputsGetsEmptyNodes(String changedFile) throws IOException {
        configureCluster(Map.of());
        Path log = writeFile("cluster/nodes/coordinator-1/data/log", "");
        writeFile(changedFile, SCHEMA.replace("amount integer", "amount bigint"));
        configureCluster(Map.of());

        assertThat(log).doesNotExist();
        assertThat(cluster.resolve(""))
                .isDirectoryRecursivelyContaining("glob:**/unfinished-*/nodes/coordinator-1/data/log");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"site-1/data/commit-tokens.jsonl", "coordinator-1/data/audit/1", "coordinator-1/data/history/1"})
    void clusterThatServedAfterAnInterruptedFirstStartIsNotReplaced(String recordFile) throws IOException {
        configureCluster(Map.of());
        Path records = writeFile("cluster/nodes/" + recordFile, "{}\n");
        writeFile("schema.sql", SCHEMA.replace("amount integer", "amount bigint"));

        assertThatThrownBy(() -> configureCluster(Map.of())).hasMessageContaining("a different schema");
        assertThat(records).exists();
    }

    @Test
    void stopEndsANodeThatTheClusterFileNoLongerLists() throws Exception {
        configureCluster(Map.of());
        Process removed = startIdleNode(writeFile("cluster/nodes/site-9/node.json", ""));
        Process foreign = startIdleNode(writeFile("other/nodes/site-9/node.json", ""));
        try {
            new LocalCluster(cluster.resolve(""), _ -> {}).stop();

            assertThat(removed.waitFor(Duration.ofSeconds(30))).isTrue();
            assertThat(foreign.isAlive()).isTrue();
        } finally {
            removed.destroy();
            foreign.destroy();
        }
    }

    /** Starts a process with a node's arguments, which waits for input. */
    private static Process startIdleNode(Path nodeFile) throws IOException {
        return new ProcessBuilder("bash", "-c", "read", "dev.carpool.cli.Main", "node", "--config", nodeFile.toString())
                .start();
    }

    @Test
    void movedDirectoryUsesItsOwnSchemaFile() throws IOException {
        configureCluster(Map.of());
        Path moved = Files.move(cluster.resolve(""), directory.resolve("moved"));

        assertThat(new ClusterDirectory(moved).readSpec().schema()).isEqualTo(moved.resolve("schema.sql"));
    }

    @Test
    void configuringKeepsTheCatalogOfAReleaseWithoutDefaultsAndDateKeys() throws IOException {
        writeFile("schema.sql", SCHEMA + """
                CREATE TABLE calendar (id integer PRIMARY KEY, day date);
                CREATE TABLE stock (counted_on date);
                CREATE TABLE refunds (paid integer REFERENCES calendar, amount integer DEFAULT 0)""");
        ClusterSpec spec = configureCluster(Map.of("reference_tables", "calendar"));
        ObjectNode catalog =
                Json.MAPPER.valueToTree(cluster.findWrittenCatalog().orElseThrow());
        for (String name : List.of("date_key", "default_value")) {
            catalog.findParents(name).forEach(parent -> ((ObjectNode) parent).remove(name));
        }
        cluster.updateNodeFiles("catalog", catalog);
        CatalogSnapshot before = cluster.findWrittenCatalog().orElseThrow();

        assertThat(cluster.write(spec)).contains("change the default of column refunds.amount");
        assertThat(cluster.findWrittenCatalog()).contains(before);
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s (id int)", "%s.stock (id int)", "stock (%s int)"})
    void refusesANewNameOfOver63Bytes(String tableFormat) throws IOException {
        String schemaFormat = SCHEMA + "CREATE TABLE " + tableFormat;
        String truncatedName = "я".repeat(31);
        String expectedMessage = "write \"" + truncatedName + "\"";
        writeFile("schema.sql", schemaFormat.formatted(truncatedName + "a"));
        ClusterSpec original = configureCluster(Map.of());
        CatalogSnapshot current = cluster.findWrittenCatalog().orElseThrow();
        ClusterSpec changed =
                original.with(writeFile("schema.sql", schemaFormat.formatted(truncatedName + "я")), Map.of());

        assertThatThrownBy(() -> ClusterSchema.planChange(changed, current, current))
                .hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> cluster.write(changed)).hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> new ClusterDirectory(directory.resolve("other")).write(changed))
                .hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> configureCluster(Map.of())).hasMessageContaining(expectedMessage);
    }

    @Test
    void keepsAStoredNameOfOver63Bytes() throws IOException {
        ClusterSpec spec = configureCluster(Map.of());
        String schema = SCHEMA + "CREATE TABLE %1$s.%1$s (%1$s int)".formatted("a".repeat(64));
        writeFile("schema.sql", schema);
        writeFile("cluster/schema.sql", schema);
        writeFile("cluster/started.marker", "");
        CatalogSnapshot stored = ClusterDirectory.parseCatalog(spec).getSnapshot();
        cluster.updateNodeFiles("catalog", stored);

        configureCluster(Map.of("import.date_order", "dmy"));

        assertThat(cluster.write(spec)).isEmpty();
        assertThat(cluster.findWrittenCatalog()).contains(stored);
        assertThat(ClusterSchema.planChange(spec, stored, stored).steps()).isEmpty();

        Files.move(cluster.resolve("nodes"), directory.resolve("deployed"));
        assertThat(cluster.write(spec)).isEmpty();
        assertThat(cluster.findWrittenCatalog()).contains(stored);
    }

    @Test
    void requiresConfirmationOnlyForValuesOfEmbeddedSites() throws IOException {
        ClusterSpec spec = configureCluster(Map.of());
        CatalogSnapshot current = ClusterDirectory.parseCatalog(spec).getSnapshot();
        CatalogSnapshot next = SchemaChange.derive(
                        current,
                        SchemaParser.parse(
                                        "CREATE TABLE sales (sale_id integer PRIMARY KEY, net integer)",
                                        Set.of(),
                                        Settings.EMPTY)
                                .tables())
                .catalog();
        List<String> deletions = ClusterSchema.findDeletions(spec, current, next);
        ClusterSchema.Plan plan = new ClusterSchema.Plan(0, next.tables(), List.of(), deletions, List.of(), next);

        assertThatThrownBy(() -> plan.checkDeletions(false))
                .hasMessageContainingAll("table products", "column sales.amount", "--allow-drop");
        plan.checkDeletions(true);
        assertThat(ClusterSchema.findDeletions(
                        spec.with(spec.schema(), Map.of("source.1", "postgresql://store/till")), current, next))
                .containsExactly("table products");
    }

    @ParameterizedTest
    @ValueSource(strings = {"integer", "text"})
    void takesOverTheSitesCatalogWithAColumnThatWasAddedAgain(String type) throws IOException {
        ClusterSpec configured = configureCluster(Map.of());
        String ddl = "CREATE TABLE products (id integer); CREATE TABLE sales (id integer%s)";
        ClusterSpec original = configured.with(writeFile("original.sql", ddl.formatted(", coupon integer")), Map.of());
        ClusterSpec dropped = configured.with(writeFile("dropped.sql", ddl.formatted("")), Map.of());
        ClusterSpec added = configured.with(writeFile("added.sql", ddl.formatted(", coupon " + type)), Map.of());
        CatalogSnapshot restored = ClusterDirectory.parseCatalog(original).getSnapshot();
        CatalogSnapshot latest = restored;
        for (ClusterSpec spec : List.of(dropped, added)) {
            latest = ClusterSchema.planChange(spec, latest, latest).catalog();
        }

        ClusterSchema.Plan plan = ClusterSchema.planChange(added, restored, latest);

        assertThat(plan.catalog()).isEqualTo(latest);
        assertThat(plan.steps()).containsExactly("take over the sites' catalog_version=2");
        assertThat(plan.deletions()).containsExactly("column sales.coupon");
    }

    /** An overwritten file is empty after a power loss. A replacement is synchronized, and leaves the old file's links alone. */
    @ParameterizedTest
    @ValueSource(strings = {"nodes/site-1/tls/ca.pem", "schema.sql"})
    void writesFilesByDurableReplacement(String name) throws IOException {
        Path link = Files.createLink(directory.resolve("link"), writeFile("cluster/" + name, "outdated"));
        try (RecordingStream recording = new RecordingStream()) {
            List<String> forcedPaths = new CopyOnWriteArrayList<>();
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.onEvent(event -> forcedPaths.add(event.getString("path")));
            recording.startAsync();
            configureCluster(Map.of());
            recording.stop();

            assertThat(forcedPaths).contains(cluster.resolve(name).getParent().toString());
        }
        assertThat(link).hasContent("outdated");
    }

    @Test
    void restartRefusesAddedSiteDirectory() throws IOException {
        configureCluster(Map.of());
        writeFile("cluster/started.marker", "");
        writeFile("data/site_2/sales.csv", "");

        assertThatThrownBy(() -> configureCluster(Map.of())).hasMessageContainingAll("site_2", "add-site");
    }

    @Test
    void topologyFileTakesReferenceTablesFromItsSettings() throws IOException {
        ClusterSpec spec = configureCluster(Map.of());

        assertThat(ClusterDirectory.parseCatalog(spec.with(spec.schema(), Map.of("reference_tables", "sales")))
                        .getTable("sales")
                        .isReference())
                .isTrue();
    }

    @Test
    void installsAotCacheForAllUsers() throws IOException {
        Path cache = directory.resolve("site.aot");
        AotCaches.installCache(Files.createTempFile(directory, null, null), cache);

        assertThat(Files.getPosixFilePermissions(cache)).contains(PosixFilePermission.OTHERS_READ);
    }

    private ClusterSpec configureCluster(Map<String, String> settings) throws IOException {
        new LocalCluster(cluster.resolve(""), _ -> {})
                .configure(new LocalClusterOptions(
                        directory.resolve("schema.sql"), directory.resolve("data"), 1, 1, null, settings));
        return cluster.readSpec();
    }

    private Path writeFile(String name, String content) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        return Files.writeString(directory.resolve(name), content);
    }
}
