package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A chain whose schema changes while it commits and is queried. Sites 0 to 2 follow PostgreSQL. Site 3 has the embedded
 * source, and a copy in PostgreSQL as its reference. Each site's tables are in the PostgreSQL schema of its name.
 */
class SchemaChangeIT {
    private static final String PRODUCTS = "CREATE TABLE products (product_id int PRIMARY KEY, name text NOT NULL);";
    private static final String SALES = """
            CREATE TABLE sales (sale_id int, day date, product_id int NOT NULL, amount numeric(10,2) NOT NULL, note text,
                PRIMARY KEY (sale_id, day)) PARTITION BY RANGE (day);""";
    private static final String BY_PRODUCT =
            "SELECT site_id, day, name, count(*), sum(amount) FROM sales JOIN products USING (product_id) GROUP BY 1, 2, 3";
    private static final String BY_CHANNEL =
            "SELECT site_id, channel, sum(amount) FROM sales WHERE site_id IN (%s) GROUP BY 1, 2";
    private static final String BY_BRAND =
            "SELECT site_id, brand, count(*) FROM sales JOIN products USING (product_id) GROUP BY 1, 2";
    private static final String POINTS = "SELECT site_id, sum(points) FROM sales GROUP BY 1";
    private static final String ROWS_OF_SITE_3 =
            "SELECT site_id, sale_id, day, product_id, amount, note FROM sales WHERE site_id = 3";
    private static final List<Integer> STORES = List.of(1, 2, 3);
    /** Site 3 has 3,000 MD5 digests. */
    private static final long NOTE_BYTES = 3000 * 16;

    @TempDir
    Path directory;

    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> tasks = new ArrayList<>();
    /** Held to keep PostgreSQL unchanged during a comparison. */
    private final ReentrantLock writeLock = new ReentrantLock(true);

    private final AtomicInteger lastSaleId = new AtomicInteger(10_000);
    private final AtomicInteger checkedAnswerCount = new AtomicInteger();
    /** The nodes of another schema. A site among them has copied its source anew, and so returns no commit_version. */
    private final Set<String> refusedNodes = new HashSet<>();

    private volatile long minVersion;
    private volatile boolean isStopped;
    private TestingPostgres server;
    private TestingCluster chain;
    private String schemaSql = PRODUCTS + SALES;

    @BeforeEach
    void startCluster() throws Exception {
        server = TestingPostgres.start("wal_level=logical", "max_slot_wal_keep_size=10GB");
        execute(
                0,
                "CREATE SCHEMA site_0;" + PRODUCTS
                        + "INSERT INTO products SELECT n, 'p' || n FROM generate_series(0, 9) n");
        for (int siteId : STORES) {
            execute(
                    siteId,
                    "CREATE SCHEMA site_" + siteId + ";" + SALES + createPartitionSql(1) + createPartitionSql(2));
            execute(
                    siteId,
                    "INSERT INTO sales SELECT n, DATE '2026-01-01' + n %% 59, n %% 10, n %% 97 / 4.0, md5(n::text) FROM generate_series(1, %d) n"
                            .formatted(1000 * siteId));
        }
        Path importDirectory = Files.createDirectories(directory.resolve("data/site_3"));
        Files.writeString(
                importDirectory.resolve("sales.csv"),
                "sale_id|day|product_id|amount|note|site_id\n"
                        + String.join("\n", queryPostgres("SELECT * FROM sales", List.of(3))));
        Map<String, String> settings =
                new HashMap<>(Map.of("reference_tables", "products", "snapshot.interval_ms", "200"));
        for (int siteId = 0; siteId <= 2; siteId++) {
            settings.put(
                    "source." + siteId,
                    "postgresql://postgres@127.0.0.1:%d/postgres?currentSchema=site_%d"
                            .formatted(server.getPort(), siteId));
        }
        chain = new TestingCluster(directory);
        chain.cluster.configure(
                new LocalClusterOptions(writeSchema(schemaSql), directory.resolve("data"), 1, 2, null, settings));
        chain.cluster.start();
    }

    @AfterEach
    void stopCluster() throws IOException {
        isStopped = true;
        executor.shutdownNow();
        chain.close();
        server.close();
    }

    @Test
    void everyAnswerEqualsThatOfPostgresOrIsAnError() throws Exception {
        startTask(this::commitSales);
        startTask(() -> checkConcurrentAnswer("sum(amount)", Set.of()));
        startTask(() -> checkConcurrentAnswer("sum(amount * coalesce(length(channel), 0))", Set.of("42703")));
        assertEqualToPostgres(BY_PRODUCT);

        refuseImpossibleChanges();
        addColumnsStoreByStore();
        addReferenceColumn();
        widenAndDrop();

        isStopped = true;
        for (Future<?> task : tasks) {
            task.get();
        }
        assertThat(checkedAnswerCount).hasValueGreaterThan(10);
        refuseNodesOfAnotherSchema();
    }

    private void refuseImpossibleChanges() throws Exception {
        assertThatThrownBy(() -> changeSchema("numeric(10,2) NOT NULL, note text", "int NOT NULL"))
                .hasMessageContaining("sales.amount");
        assertThatThrownBy(() -> changeSchema("note text", "till int NOT NULL"))
                .hasMessageContainingAll("sales.till", "site 3");
        assertEqualToPostgres("SELECT site_id, max(note) FROM sales GROUP BY 1");
    }

    private void addColumnsStoreByStore() throws Exception {
        String upgradeSql = "ALTER TABLE sales ADD channel text DEFAULT 'till', ADD points int NOT NULL DEFAULT 2;"
                + "UPDATE sales SET channel = 'web', points = 5 WHERE sale_id < 100;"
                + createPartitionSql(3) + "INSERT INTO sales VALUES (0, '2026-03-02', 1, 9.99); DROP TABLE sales_1";
        String notesSql = "SELECT site_id, day, note, count(*) FROM sales WHERE site_id = 3 GROUP BY 1, 2, 3";
        long coldBytes = measureSiteBytes(false, () -> assertEqualToPostgres(notesSql));
        chain.cluster.stopNode(getNode("site-2"));

        changeSchema("note text", "note text, channel text, points int NOT NULL DEFAULT 2");
        execute(3, "ALTER TABLE sales ADD channel text, ADD points int NOT NULL DEFAULT 2");
        assertThat(measureSiteBytes(false, () -> assertEqualToPostgres(notesSql)))
                .isLessThan(coldBytes / 4);
        // The hub now copies the columns, and its standby has them long before the next schema change.
        assertEqualToPostgres(ROWS_OF_SITE_3);
        assertFails(BY_CHANNEL.formatted("1, 3"), "42703", "sales.channel does not exist at site 1");
        assertThat(queryRows("SELECT sum(points) = 2 * count(*) FROM sales WHERE site_id <> 2"))
                .containsExactly("t");

        execute(1, upgradeSql);
        assertEqualToPostgres(BY_CHANNEL.formatted("1, 3"), List.of(1, 3));
        chain.cluster.startNode("site-2");
        assertEqualToPostgres(BY_PRODUCT);
        assertFails(BY_CHANNEL.formatted("1, 2, 3"), "42703", "sales.channel does not exist at site 2");

        chain.cluster.stopNode(getNode("site-2"));
        execute(2, upgradeSql);
        chain.cluster.startNode("site-2");
        assertEqualToPostgres(BY_CHANNEL.formatted("1, 2, 3"));
        assertEqualToPostgres(POINTS);
        assertEqualToPostgres(BY_PRODUCT);
    }

    private void addReferenceColumn() throws Exception {
        assertThat(measureSiteBytes(awaitCopyOfNotes(), () -> {
                    changeSchema("name text NOT NULL", "brand text, name text NOT NULL");
                    return assertEqualToPostgres(ROWS_OF_SITE_3);
                }))
                .isLessThan(NOTE_BYTES / 4);
        assertFails(BY_BRAND, "42703", "products.brand does not exist at site 0");
        assertFails("SELECT count(brand) FROM products", "42703", "products.brand does not exist at site 0");
        assertFails(
                "SELECT count(*) FROM sales JOIN products p ON p.product_id = site_id WHERE brand = 'b1'",
                "42703",
                "products.brand");
        execute(0, "UPDATE products SET name = 'renamed' WHERE product_id = 1");
        assertEqualToPostgres(BY_PRODUCT);

        execute(
                0,
                "ALTER TABLE products ADD brand text DEFAULT 'own'; UPDATE products SET brand = 'b' || product_id WHERE product_id < 3");
        assertEqualToPostgres(BY_BRAND);
    }

    private void widenAndDrop() throws Exception {
        String returnsSql = "CREATE TABLE returns (return_id int PRIMARY KEY);";
        execute(1, returnsSql + "INSERT INTO returns VALUES (4)");
        schemaSql = schemaSql.replace("sale_id int", "sale_id bigint")
                + returnsSql
                + returnsSql.replace("returns", "refunds");
        changeSchema("numeric(10,2) NOT NULL, note text", "numeric(12,3) NOT NULL");
        assertThat(queryRows("SELECT site_id, return_id FROM returns WHERE site_id <> 2"))
                .containsExactly("1|4");
        // The database of site 2 has this table only in another schema.
        assertFails("SELECT site_id, return_id FROM returns", "42703", "site 2 cannot read table returns");
        assertThat(queryRows("SELECT site_id, return_id FROM refunds")).isEmpty();
        assertThatThrownBy(() -> queryRows("SELECT note FROM sales")).hasMessageContaining("42703");

        changeSchema("channel text", "note text, channel text");
        for (int siteId : STORES) {
            execute(
                    siteId,
                    "ALTER TABLE sales ALTER amount TYPE numeric(12,3), ALTER sale_id TYPE bigint, DROP note; ALTER TABLE sales ADD note text;"
                            + "INSERT INTO sales (sale_id, day, product_id, amount, note) VALUES (9000000000, '2026-02-01', 1, 1.234, 'new')");
        }
        Map<String, Object> row = Map.of(
                "sale_id", 9_000_000_000L, "day", "2026-02-01", "product_id", 1, "amount", "1.234", "note", "new");
        chain.send(
                getNode("site-3"),
                "/v1/transactions",
                Map.of("changes", List.of(Map.of("table", "sales", "operation", "upsert", "row", row))));
        assertEqualToPostgres(BY_PRODUCT);
        assertEqualToPostgres("SELECT site_id, max(sale_id), count(note), max(note) FROM sales GROUP BY 1");
    }

    private void refuseNodesOfAnotherSchema() throws Exception {
        ClusterDirectory files = new ClusterDirectory(directory.resolve("a cluster"));
        try (ClusterClient client = new ClusterClient(chain.cluster.readClusterFile())) {
            for (String name : List.of("hub-2", "site-1")) {
                awaitCommits();
                chain.killNodeAndDeleteData(name);
                Files.delete(files.getNodeDirectory(name).resolve("bootstrap.marker.catalog.json"));
                JsonFiles.write(
                        files.getNodeFile(name),
                        JsonFiles.read(files.getNodeFile(name), ObjectNode.class)
                                .putPOJO(
                                        "catalog",
                                        SchemaParser.parse(
                                                schemaSql + "CREATE TABLE \"" + name + "\" (id int)",
                                                Set.of("products"),
                                                Settings.EMPTY)));
                Future<?> start = executor.submit(() -> {
                    chain.cluster.startNode(name);
                    return null;
                });
                for (int attempt = 0;
                        !client.findUnhealthyReason(getNode(name)).orElse("").contains("not a version of the schema");
                        attempt++) {
                    assertThat(attempt).as("the health checks of " + name).isLessThan(600);
                    Thread.sleep(100);
                }
                start.cancel(true);
                refusedNodes.add(name);
                assertEqualToPostgres(BY_CHANNEL.formatted("2, 3"));
            }
        }
        // A version from the refused site would name a snapshot that can never have its rows.
        Future<JsonNode> version = executor.submit(() -> chain.send(getNode("site-1"), "/v1/commit_version", null));
        assertThat(runQuery("SELECT min(amount) FROM sales", 2000)
                        .at("/error/code")
                        .asText())
                .isEqualTo("08006");
        assertThatThrownBy(() -> version.get(60, TimeUnit.SECONDS)).hasMessageContainingAll("status=503", "57P03");
    }

    /** The sales of one day only grow, so PostgreSQL can repeat an answer from its highest sale_id. */
    private boolean checkConcurrentAnswer(String measureSql, Set<String> allowedCodes) throws Exception {
        String sql =
                "SELECT site_id, max(sale_id), count(*), round(%s, 2) FROM sales WHERE day = '2026-02-28'%s GROUP BY 1";
        JsonNode answer;
        try {
            answer = runQuery(sql.formatted(measureSql, ""), 120_000);
        } catch (IOException e) {
            assertThat(allowedCodes)
                    .as(e.getMessage())
                    .anyMatch(code -> String.valueOf(e.getMessage()).contains(code));
            return false;
        }
        if (answer.hasNonNull("error")) {
            assertThat(allowedCodes)
                    .as(answer.toString())
                    .contains(answer.at("/error/code").asText());
            return false;
        }
        List<String> expectedRows = new ArrayList<>();
        for (JsonNode row : answer.path("rows")) {
            expectedRows.addAll(queryPostgres(
                    sql.formatted(measureSql, " AND sale_id <= " + row.get(1).asLong()),
                    List.of(row.get(0).asInt())));
        }
        assertThat(getRows(answer)).hasSameSizeAs(STORES).isEqualTo(expectedRows);
        checkedAnswerCount.incrementAndGet();
        return true;
    }

    private boolean commitSales() throws SQLException {
        writeLock.lock();
        try {
            int saleId = lastSaleId.incrementAndGet();
            execute(
                    1 + saleId % 2,
                    "INSERT INTO sales (sale_id, day, product_id, amount) VALUES (%d, '2026-02-28', %1$d %% 10, %1$d %% 89 / 4.0)"
                            .formatted(saleId));
            return true;
        } finally {
            writeLock.unlock();
        }
    }

    private void startTask(Callable<?> step) {
        tasks.add(executor.submit(() -> {
            while (!isStopped) {
                step.call();
                Thread.sleep(50);
            }
            return null;
        }));
    }

    private void changeSchema(String oldText, String newText) throws Exception {
        String changedSql = schemaSql.replace(oldText, newText);
        new ClusterSchema(new ClusterDirectory(directory.resolve("a cluster")), _ -> {})
                .setSchema(writeSchema(changedSql), Map.of(), false, true);
        schemaSql = changedSql;
    }

    private List<String> assertEqualToPostgres(String sql) throws Exception {
        return assertEqualToPostgres(sql, STORES);
    }

    private List<String> assertEqualToPostgres(String sql, List<Integer> siteIds) throws Exception {
        writeLock.lock();
        try {
            awaitCommits();
            List<String> rows = queryRows(sql).stream().sorted().toList();
            assertThat(rows)
                    .as(sql)
                    .isNotEmpty()
                    .isEqualTo(queryPostgres(sql, siteIds).stream().sorted().toList());
            return rows;
        } finally {
            writeLock.unlock();
        }
    }

    /** DDL makes a site merge transactions, whose common version can be later than their commits. */
    private void awaitCommits() throws Exception {
        for (int siteId = 0, attempt = 0; siteId <= 2; attempt++) {
            ClusterFile.Node site = getNode("site-" + siteId);
            try {
                if (chain.cluster.isRunning(site) && !refusedNodes.contains(site.name())) {
                    minVersion = Math.max(
                            minVersion,
                            chain.send(site, "/v1/commit_version", null)
                                    .path("commit_version")
                                    .asLong());
                }
                siteId++;
            } catch (IOException e) {
                assertThat(attempt).as(e.getMessage()).isLessThan(600);
                Thread.sleep(100);
            }
        }
    }

    private void assertFails(String sql, String expectedCode, String expectedPart) throws Exception {
        JsonNode answer = runQuery(sql, 60_000);
        assertThat(answer.at("/error/code").asText()).as(answer.toString()).isEqualTo(expectedCode);
        assertThat(answer.at("/error/message").asText()).contains(expectedPart);
    }

    /** The hub copies the columns for a second large aggregate. Returns false if a busy hub has put that off for 30 s. */
    private boolean awaitCopyOfNotes() throws Exception {
        Pattern pattern =
                Pattern.compile("Materialized columns: site_id=3, table=sales, columns=\\[[^]]*note.*row_count=3000,");
        for (int attempt = 0; attempt < 300; attempt++) {
            for (String hub : List.of("hub-1", "hub-2")) {
                byte[] log = Files.readAllBytes(directory.resolve("a cluster/logs/" + hub + ".log"));
                if (pattern.matcher(new String(log, StandardCharsets.UTF_8)).find()) {
                    return true;
                }
            }
            Thread.sleep(100);
        }
        return false;
    }

    private long measureSiteBytes(boolean countsBackground, Callable<?> action) throws Exception {
        long before = sumTransferBytes(countsBackground);
        action.call();
        return sumTransferBytes(countsBackground) - before;
    }

    private long sumTransferBytes(boolean countsBackground) throws Exception {
        return chain.send(getNode("site-3"), "/v1/bytes/transfers", null)
                .valueStream()
                .filter(transfer ->
                        countsBackground || !transfer.path("query_ids").isEmpty())
                .mapToLong(transfer -> transfer.path("bytes_sent").asLong())
                .sum();
    }

    private List<String> queryRows(String sql) throws Exception {
        JsonNode answer = runQuery(sql, 60_000);
        assertThat(answer.path("state").asText()).as(answer.toString()).isEqualTo("succeeded");
        return getRows(answer);
    }

    private JsonNode runQuery(String sql, int timeoutMs) throws IOException, InterruptedException {
        ClusterFile.Node coordinator =
                chain.cluster.readClusterFile().getNodes(Role.COORDINATOR).getFirst();
        JsonNode reply = chain.send(
                coordinator,
                "/v1/queries",
                Map.of(
                        "sql",
                        sql,
                        "timeout_ms",
                        timeoutMs,
                        "min_version",
                        Math.max(minVersion, (System.currentTimeMillis() + 1) * 1000)));
        return chain.send(
                coordinator,
                "/v1/queries/%s?wait_ms=%d".formatted(reply.path("query_id").asText(), 3 * timeoutMs),
                null);
    }

    private static List<String> getRows(JsonNode answer) {
        return answer.path("rows")
                .valueStream()
                .map(row ->
                        String.join("|", row.valueStream().map(JsonNode::asText).toList()))
                .toList();
    }

    /** Runs a query at each site. It must select or group by site_id. */
    private List<String> queryPostgres(String sql, List<Integer> siteIds) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Connection connection = server.connect()) {
            for (int siteId : siteIds) {
                rows.addAll(Database.query(
                        connection,
                        "WITH sales AS (SELECT *, %d AS site_id FROM site_%1$d.sales), products AS (TABLE site_0.products) %2$s"
                                .formatted(siteId, sql),
                        row -> String.join("|", Database.getTexts(row, 1))));
            }
        }
        return rows;
    }

    private void execute(int siteId, String sql) throws SQLException {
        try (Connection connection = server.connect()) {
            Database.execute(connection, "SET search_path = site_" + siteId + ";" + sql);
        }
    }

    private ClusterFile.Node getNode(String name) throws IOException {
        return chain.cluster.readClusterFile().getNode(name);
    }

    private Path writeSchema(String sql) throws IOException {
        return Files.writeString(directory.resolve("schema.sql"), sql);
    }

    private static String createPartitionSql(int month) {
        return "CREATE TABLE sales_%d PARTITION OF sales FOR VALUES FROM ('2026-%1$d-1') TO ('2026-%2$d-1');"
                .formatted(month, month + 1);
    }
}
