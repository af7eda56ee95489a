package dev.carpool.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.Topology;
import dev.carpool.core.config.User;
import dev.carpool.core.config.User.UserRole;
import dev.carpool.site.source.EmbeddedSource;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.TableLoader;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.security.CertificateAuthority;
import dev.carpool.transport.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import jdk.jfr.consumer.RecordingStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SiteNodeTest {
    private static final Catalog CATALOG = SchemaParser.parse("""
            CREATE TABLE products (product_id int PRIMARY KEY);
            CREATE TABLE waste (product_id int);
            CREATE TABLE stock (site_id int, product_id int, on_hand numeric(6,2) NOT NULL, PRIMARY KEY (site_id, product_id));
            """, Set.of("products"), Settings.EMPTY);
    private static final List<User> USERS = List.of(
            Credentials.createUser("till", UserRole.SOURCE, 7, "till", "password"),
            Credentials.createUser("other", UserRole.SOURCE, 8, "other", "password"),
            Credentials.createUser("analyst", UserRole.ANALYST, 7, "analyst", "password"),
            Credentials.createUser("operator", UserRole.OPERATOR, 0, "operator", "password"));
    private static final String IMPORT_REQUEST = "{'mode': 'import', 'empty_tables': ['waste']}";
    private static final String UPSERT =
            "{'table': 'stock', 'operation': 'upsert', 'row': {'site_id': 7, 'product_id': 2, 'on_hand': 1.01}}";

    private final HttpClient client = HttpClient.newHttpClient();
    private NodeConfig config;
    private SiteNode node;

    private record Reply(int status, JsonNode body) {}

    @BeforeEach
    void startNode(@TempDir Path directory) throws IOException {
        Path importDirectory = Files.createDirectory(directory.resolve("import"));
        Files.writeString(importDirectory.resolve("stock.csv"), "site_id,product_id,on_hand\n7,1,5\n");
        TlsFiles tls = CertificateAuthority.loadOrCreate(directory.resolve("ca"))
                .issue("site-7", List.of("127.0.0.1"), directory.resolve("tls"));
        Topology topology = new Topology(List.of(), List.of(), List.of(new SiteLink(7, "north", 20, 10)), 1000);
        config = new NodeConfig(
                "site-7",
                Role.SITE,
                7,
                "127.0.0.1",
                0,
                0,
                directory.resolve("data"),
                importDirectory,
                directory.resolve("marker"),
                tls,
                USERS,
                CATALOG,
                topology,
                Settings.EMPTY);
        node = SiteNode.start(config);
    }

    @AfterEach
    void stopNode() {
        node.close();
        client.close();
    }

    @Test
    void commitsInOrderAndOnceAcrossRestart() throws Exception {
        String body = "{'idempotency_key': 'k', 'changes': [%s, %s, %s]}"
                .formatted(
                        UPSERT.replace("1.01", "9"),
                        UPSERT,
                        "{'table': 'stock', 'operation': 'delete', 'row': {'site_id': '7', 'product_id': 1}}");
        Reply reply = post("/v1/transactions", "till", body);
        assertThat(reply.status()).isEqualTo(200);
        assertThat(reply.body().get("commit_version").asLong()).isGreaterThan(1);
        node.close();
        node = SiteNode.start(config);
        assertThat(post("/v1/transactions", "till", body)).isEqualTo(reply);
        assertThat(post("/v1/transactions", "till", body.replace("1.01", "'1.010'")))
                .isEqualTo(reply);
        assertThat(post("/v1/transactions", "till", body.replace("1.01", "1.02"))
                        .status())
                .isEqualTo(409);
        assertThat(readStock()).containsExactly("2=1.01");
    }

    @ParameterizedTest
    @ValueSource(strings = {", on_hand numeric NOT NULL", ""})
    void recognizesARetryAfterItsColumnIsWidenedOrDropped(String columnDdl) throws Exception {
        String body = "{'idempotency_key': 'k', 'changes': [%s]}".formatted(UPSERT.replace("1.01", "2.50"));
        Reply reply = post("/v1/transactions", "till", body);
        node.close();
        Catalog declared = SchemaParser.parse(
                "CREATE TABLE stock (site_id int, product_id int%s, PRIMARY KEY (site_id, product_id));"
                        .formatted(columnDdl),
                Set.of(),
                Settings.EMPTY);
        node = SiteNode.start(config.withCatalog(
                SchemaChange.derive(CATALOG.getSnapshot(), declared.tables()).catalog()));
        assertThat(reply.status()).isEqualTo(200);
        assertThat(post("/v1/transactions", "till", body)).isEqualTo(reply);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{}",
                "{'changes': 1}",
                "{'changes': [1]}",
                "{'changes': [{'row': []}]}",
                "{'changes': [{'rows': {}}]}",
                "{'changes': [{'row': {'a': [1",
                "{'changes': [], 'changes': []}",
                "{'idempotency_key': '', 'changes': []}",
                "{'idempotency_key': '\\ud800', 'changes': []}"
            })
    void refusesAMalformedBody(String body) throws Exception {
        assertThat(post("/v1/transactions", "till", body).status()).isEqualTo(400);
    }

    @Test
    void refusesInvalidChangeAndAppliesNothing() throws Exception {
        Map<String, ErrorCode> invalidChanges = Map.of(
                UPSERT.replace("'site_id': 7", "'site_id': 8"),
                ErrorCode.CHECK_VIOLATION,
                UPSERT.replace("1.01", "null"),
                ErrorCode.NOT_NULL_VIOLATION,
                UPSERT.replace("1.01", "10000"),
                ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                UPSERT.replace("1.01", "[1]"),
                ErrorCode.DATATYPE_MISMATCH,
                UPSERT.replace("1.01", "1, 'colour': null"),
                ErrorCode.UNDEFINED_COLUMN,
                UPSERT.replace("stock", "shelf"),
                ErrorCode.UNDEFINED_TABLE,
                UPSERT.replace("upsert", "merge"),
                ErrorCode.INVALID_PARAMETER_VALUE,
                "{'table': 'stock', 'operation': 'delete', 'row': {'site_id': 7}}",
                ErrorCode.NOT_NULL_VIOLATION,
                "{'table': 'products', 'operation': 'upsert', 'row': {'product_id': 1}}",
                ErrorCode.CHECK_VIOLATION,
                "null",
                ErrorCode.INVALID_PARAMETER_VALUE);
        for (Map.Entry<String, ErrorCode> entry : invalidChanges.entrySet()) {
            Reply reply = post("/v1/transactions", "till", "{'changes': [%s, %s]}".formatted(UPSERT, entry.getKey()));
            assertThat(reply.status()).as(entry.getKey()).isEqualTo(400);
            assertThat(reply.body().at("/error/code").asText())
                    .as(entry.getKey())
                    .isEqualTo(entry.getValue().getSqlState());
            assertThat(reply.body().at("/error/message").asText()).startsWith("changes[1]: ");
        }
        Reply inexact =
                post("/v1/transactions", "till", "{'changes': [%s]}".formatted(UPSERT.replace("1.01", "1.005")));
        assertThat(inexact.body().at("/error/code").asText()).isEqualTo(ErrorCode.DATA_EXCEPTION.getSqlState());
        Reply oversized = post("/v1/transactions", "till", "{'changes': [%s{}]}".formatted("{},".repeat(100_000)));
        assertThat(oversized.body().at("/error/code").asText())
                .isEqualTo(ErrorCode.PROGRAM_LIMIT_EXCEEDED.getSqlState());
        assertThat(readStock()).containsExactly("1=5.00");
    }

    @Test
    void acceptsWritesOnlyFromOwnSource() throws Exception {
        assertThat(post("/v1/transactions", "other", "{'changes': []}").status())
                .isEqualTo(403);
        assertThat(post("/v1/transactions", "analyst", "{'changes': []}").status())
                .isEqualTo(403);
        assertThat(post("/v1/transactions", "unknown", "{'changes': []}").status())
                .isEqualTo(401);
        assertThat(post("/v1/recovery", "till", "{'mode': 'import'}").status()).isEqualTo(403);
    }

    @Test
    void synchronizesTheTokenOfACommitBeforeItsReply() throws Exception {
        List<String> forcedPaths = new CopyOnWriteArrayList<>();
        try (RecordingStream recording = new RecordingStream()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.onEvent(event -> forcedPaths.add(event.getString("path")));
            recording.startAsync();
            assertThat(post("/v1/transactions", "till", "{'changes': [%s]}".formatted(UPSERT))
                            .status())
                    .isEqualTo(200);
            recording.stop();
        }

        assertThat(forcedPaths)
                .contains(config.dataDirectory().resolve("commit-tokens.jsonl").toString());
    }

    @Test
    void tellsOperatorHowToRecoverFromDiskLoss() throws Exception {
        String body = "{'changes': [%s]}".formatted(UPSERT);
        assertThat(post("/v1/transactions", "till", body).status()).isEqualTo(200);
        assertThat(post("/v1/recovery", "operator", "{'mode': 'import'}").status())
                .isEqualTo(409);
        node.close();
        PathUtils.deleteDirectory(config.dataDirectory());
        node = SiteNode.start(config);

        Reply health = send(HttpRequest.newBuilder(getUri("/health")));
        assertThat(health.status()).isEqualTo(503);
        assertThat(health.body().at("/error/message").asText()).contains("data directory is empty", "/v1/recovery");
        assertThat(post("/v1/transactions", "till", body).status()).isEqualTo(503);
        assertThat(post("/v1/recovery", "operator", IMPORT_REQUEST).status()).isEqualTo(200);
        Reply refusal = post("/v1/transactions", "till", body);
        assertThat(refusal.status()).isEqualTo(503);
        assertThat(refusal.body().at("/error/message").asText()).contains("returns no commit_version");
        long minVersion = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis() + 600_000);
        assertThat(declareMinVersion("till", minVersion)).isEqualTo(403);
        assertThat(declareMinVersion("operator", Long.MAX_VALUE)).isEqualTo(400);
        assertThat(declareMinVersion("operator", minVersion)).isEqualTo(200);
        assertThat(post("/v1/transactions", "till", body)
                        .body()
                        .get("commit_version")
                        .asLong())
                .isGreaterThan(minVersion);
        JsonNode events = getAsOperator("/v1/audit");
        assertThat(events.findValuesAsText("action"))
                .containsExactly(
                        "import_min_version_declared",
                        "recovery_finished",
                        "recovery_requested",
                        "recovery_failed",
                        "recovery_requested");
        assertThat(events.findValuesAsText("user")).containsOnly("operator");
        assertThat(readStock()).containsExactly("1=5.00", "2=1.01");
    }

    @ParameterizedTest
    @CsvSource({"at timestamp(0), 200", "other int, 409"})
    void namesTheVersionOfAnOldKeyWhoseChangesTheSchemaRefuses(String columnDdl, int expectedStatus) throws Exception {
        String body =
                "{'idempotency_key': 'k', 'changes': [{'table': 'events', 'operation': 'upsert', 'row': {'at': '2026-01-01 10:00:00.6'}}]}";
        node.close();
        startWithEventColumn("at timestamp");
        String version = post("/v1/transactions", "till", body)
                .body()
                .get("commit_version")
                .asText();
        node.close();
        try (Database database = Database.open(
                        new Database.Options(config.dataDirectory().resolve("site.duckdb"), 1, 128, null));
                VersionedStore _ = VersionedStore.open(database, StoreOptions.of(config), TableLoader.EMPTY)) {
            database.execute("UPDATE store.idempotency_keys SET request_digest = NULL");
        }
        startWithEventColumn(columnDdl);

        Reply reply = post("/v1/transactions", "till", body);
        assertThat(reply.status()).isEqualTo(expectedStatus);
        assertThat(reply.body().toString()).contains(version);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesToRecoverFromAnEmptyImportDirectory(boolean hasCommit) throws Exception {
        if (hasCommit) {
            assertThat(post("/v1/transactions", "till", "{'changes': [%s]}".formatted(UPSERT))
                            .status())
                    .isEqualTo(200);
        }
        node.close();
        PathUtils.deleteDirectory(config.dataDirectory());
        PathUtils.cleanDirectory(config.importDirectory());
        node = SiteNode.start(config);
        Reply reply = post("/v1/recovery", "operator", "{'mode': 'import'}");
        assertThat(reply.status()).isEqualTo(409);
        assertThat(reply.body().at("/error/message").asText()).contains("empty_tables", "stock", "waste");

        Files.writeString(config.importDirectory().resolve("stock.csv"), "product_id,on_hand\n");
        assertThat(post("/v1/recovery", "operator", IMPORT_REQUEST).status()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"import", "accept"})
    void refusesAnEmptyImportOnAReplacementMachineBeforeAHubConnects(String mode, @TempDir Path directory)
            throws Exception {
        post("/v1/transactions", "till", "{'changes': [%s]}".formatted(UPSERT));
        node.close();
        // Hubs open the connections, so the site never uses this address.
        NodeAddress hub = new NodeAddress("hub-1", "127.0.0.1", 0, 0, "north");
        node = SiteNode.start(new NodeConfig(
                "site-7",
                Role.SITE,
                7,
                "127.0.0.1",
                0,
                0,
                directory.resolve("data"),
                Files.createDirectory(directory.resolve("import")),
                directory.resolve("marker"),
                config.tls(),
                USERS,
                CATALOG,
                new Topology(List.of(), List.of(hub), config.topology().sites(), 1000),
                Settings.EMPTY));

        assertThat(post("/v1/recovery", "operator", "{'mode': '%s'}".formatted(mode))
                        .status())
                .isEqualTo(409);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "{'mode': 'other'}", "{'mode': 'import', 'ignored_fields': [null]}"})
    void refusesAMalformedRecovery(String body) throws Exception {
        assertThat(post("/v1/recovery", "operator", body).status()).isEqualTo(400);
    }

    @Test
    void refusesARetryWhosePreviousCommitPrecedesTheLossOfTheKeys() throws Exception {
        String body = "{'idempotency_key': '%s', 'previous_commit_version': %d, 'changes': []}";
        long version = post("/v1/transactions", "till", body.formatted("first", 0))
                .body()
                .get("commit_version")
                .asLong();
        assertThat(post("/v1/transactions", "till", body.formatted("second", -1))
                        .status())
                .isEqualTo(400);
        assertThat(post("/v1/transactions", "till", body.formatted("second", version + 1))
                        .status())
                .isEqualTo(409);
        assertThat(post("/v1/transactions", "till", body.formatted("second", version))
                        .status())
                .isEqualTo(200);
        node.close();
        PathUtils.deleteDirectory(config.dataDirectory());
        node = SiteNode.start(config);
        assertThat(post("/v1/recovery", "operator", IMPORT_REQUEST).status()).isEqualTo(200);
        assertThat(declareMinVersion("operator", 0)).isEqualTo(200);

        Reply retry = post("/v1/transactions", "till", body.formatted("second", version));

        assertThat(retry.status()).isEqualTo(409);
        assertThat(retry.body().at("/error/message").asText()).contains("precedes a recovery");
        assertThat(getAsOperator("/v1/source_health").toString()).contains("may have lost");
        assertThat(getAsOperator("/v1/audit").findValuesAsText("action")).startsWith("previous_commit_refused");
    }

    @Test
    void listsTableWithoutFileAsAbsentUntilItIsWritten() throws Exception {
        assertThat(readAbsentTables()).containsExactly("waste");
        node = SiteNode.start(config);
        String body = "{'changes': [{'table': 'waste', 'operation': 'upsert', 'row': {'product_id': 1}}]}";
        assertThat(post("/v1/transactions", "till", body).status()).isEqualTo(200);
        assertThat(readAbsentTables()).isEmpty();
    }

    private void startWithEventColumn(String columnDdl) throws IOException {
        Catalog declared = SchemaParser.parse(
                "CREATE TABLE events (site_id int, %s);".formatted(columnDdl), Set.of(), Settings.EMPTY);
        config = config.withCatalog(SchemaChange.derive(config.catalog().getSnapshot(), declared.tables())
                .catalog());
        node = SiteNode.start(config);
    }

    /** Stops the node and opens its source. */
    private List<String> readAbsentTables() {
        node.close();
        try (Database database = Database.open(
                        new Database.Options(config.dataDirectory().resolve("site.duckdb"), 1, 128, null));
                EmbeddedSource source = EmbeddedSource.open(config, database)) {
            return source.getAbsentTables();
        }
    }

    /** Stops the node and reads its store. */
    private List<String> readStock() {
        node.close();
        try (Database database = Database.open(
                        new Database.Options(config.dataDirectory().resolve("site.duckdb"), 1, 128, null));
                VersionedStore store = VersionedStore.open(database, StoreOptions.of(config), TableLoader.EMPTY);
                StoreReader reader = store.openReader(store.getLatestCommitVersion())) {
            return database.query(
                    "SELECT product_id || '=' || on_hand FROM %s ORDER BY 1"
                            .formatted(reader.getSnapshotSql("stock", store.getLatestCommitVersion())),
                    row -> row.getString(1));
        }
    }

    private JsonNode getAsOperator(String path) throws Exception {
        return send(HttpRequest.newBuilder(getUri(path)).header("Authorization", "Bearer operator"))
                .body();
    }

    private int declareMinVersion(String user, long minVersion) throws Exception {
        return post("/v1/import_min_version", user, "{'min_version': %d}".formatted(minVersion))
                .status();
    }

    private Reply post(String path, String token, String singleQuotedJson) throws Exception {
        return send(HttpRequest.newBuilder(getUri(path))
                .header("Authorization", "Bearer " + token)
                .POST(HttpRequest.BodyPublishers.ofString(singleQuotedJson.replace('\'', '"'))));
    }

    private Reply send(HttpRequest.Builder request) throws Exception {
        HttpResponse<String> response =
                client.send(request.version(HttpClient.Version.HTTP_1_1).build(), HttpResponse.BodyHandlers.ofString());
        return new Reply(response.statusCode(), Json.MAPPER.readTree(response.body()));
    }

    private URI getUri(String path) {
        return URI.create("http://127.0.0.1:" + node.getHttpPort() + path);
    }
}
