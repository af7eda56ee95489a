package dev.carpool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.cli.cluster.ClusterDirectory;
import dev.carpool.cli.cluster.ClusterFile;
import dev.carpool.cli.cluster.ClusterSpec;
import dev.carpool.cli.cluster.JsonFiles;
import dev.carpool.cli.cluster.LocalCluster;
import dev.carpool.cli.cluster.LocalClusterOptions;
import dev.carpool.core.Json;
import dev.carpool.transport.security.ScramVerifier;
import dev.carpool.transport.security.TlsContexts;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The console, the terminal commands and the metrics, against real node processes. */
class OperationsIT {
    private static final ChainSpec CHAIN = new ChainSpec(1, 1, 30, 100, 50, ChainSpec.DEFAULT_END_DATE, 7);
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static ClusterFile clusterFile;

    private record ProcessOutput(int exitCode, String output, String errors) {}

    @BeforeAll
    static void startCluster() throws Exception {
        Path data = directory.resolve("data");
        new DataGenerator(CHAIN, data).generateSites(Set.of(), _ -> {});
        cluster = new LocalCluster(directory.resolve("cluster"), _ -> {});
        cluster.configure(
                new LocalClusterOptions(data.resolve(DataGenerator.SCHEMA_FILE_NAME), data, 1, 1, null, Map.of()));
        // On any host but 127.0.0.1, the coordinator serves HTTPS.
        ClusterDirectory clusterDirectory = new ClusterDirectory(directory.resolve("cluster"));
        Path specFile = directory.resolve("cluster/topology.json");
        ObjectNode spec = JsonFiles.read(specFile, ObjectNode.class);
        spec.withObject("/coordinators/0").put("host", "127.0.0.2");
        JsonFiles.write(specFile, spec);
        clusterDirectory.write(ClusterSpec.read(specFile));
        cluster.start();
        clusterFile = JsonFiles.read(cluster.getClusterFile(), ClusterFile.class);
        assertThat(runCarpool("query", "SELECT count(*) FROM stock").exitCode()).isZero();
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.stop();
    }

    @Test
    void consoleWorksInChromium() throws Exception {
        ProcessOutput chromium = runProcess(
                Map.of(), List.of("sh", "-c", "node -e \"require('playwright-core')\" && command -v chromium"));
        assumeTrue(chromium.exitCode() == 0, "The test needs chromium on PATH, and the packages of package.json");

        assertThat(runCarpool(
                                "cluster",
                                "set-user",
                                "--directory",
                                directory + "/cluster",
                                "north",
                                "--sites",
                                "2",
                                "--table",
                                "stock")
                        .exitCode())
                .isZero();
        String analystToken = JsonFiles.read(directory.resolve("cluster/users.json"), JsonNode.class)
                .at("/users/1/token")
                .asText();
        byte[] serverKey = sendGet("coordinator-1", "/")
                .sslSession()
                .orElseThrow()
                .getPeerCertificates()[0]
                .getPublicKey()
                .getEncoded();

        ProcessOutput result = runProcess(
                Map.of(
                        "CARPOOL_URL",
                        clusterFile.getNode("coordinator-1").httpUrl(),
                        "NODE_EXTRA_CA_CERTS",
                        clusterFile.caFile().toString(),
                        "SERVER_KEY_SHA256",
                        Base64.getEncoder().encodeToString(ScramVerifier.sha256(serverKey)),
                        "ANALYST_TOKEN",
                        analystToken,
                        "OPERATOR_TOKEN",
                        clusterFile.token(),
                        "CHROMIUM",
                        chromium.output().strip()),
                List.of("node", "src/test/browser/console.js"));

        assertThat(result.exitCode()).as(result.errors()).isZero();
    }

    @Test
    void consoleServesOnlyItsOwnFiles() throws Exception {
        assertThat(sendGet("coordinator-1", "/console/main.js").statusCode()).isEqualTo(200);
        assertThat(sendGet("coordinator-1", "/console/missing.js").statusCode()).isEqualTo(404);
        assertThat(sendGet("coordinator-1", "/console/..%2Fcatalog%2Ftables.sql")
                        .statusCode())
                .isEqualTo(404);
    }

    @Test
    void queryPrintsATableWithoutControlCharacters() throws Exception {
        ProcessOutput result =
                runCarpool("query", "SELECT 12 AS number, 'a' || chr(27) || chr(10) AS text, NULL AS missing");

        assertThat(result.output()).isEqualTo("""
                number  text     missing
                ------  -------  -------
                    12  a\\x1B\\n  NULL
                """);
        assertThat(result.errors()).containsPattern("Rows: 1, snapshot version \\d{16}, staleness \\d+ ms");
    }

    @Test
    void queryPrintsEveryPageAsCsv() throws Exception {
        ProcessOutput result = runCarpool(
                "query",
                "--csv",
                "SELECT n, 'a,\"b' AS quoted, '' AS empty, NULL AS missing FROM generate_series(1, 50000) s(n) ORDER BY n");

        assertThat(result.output().lines())
                .hasSize(50_001)
                .startsWith("n,quoted,empty,missing")
                .endsWith("50000,\"a,\"\"b\",\"\",");
    }

    @Test
    void queryReportsTheSqlState() throws Exception {
        ProcessOutput result = runCarpool("query", "SELECT count(*) / 0 FROM stock");

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains("SQLSTATE 22012");
    }

    @Test
    void nodesKeepTheirFilesPrivate() throws Exception {
        for (ClusterFile.Node node : clusterFile.nodes()) {
            ProcessOutput result =
                    runProcess(Map.of(), List.of("find", node.dataDirectory().toString(), "-printf", "%m\\n"));
            assertThat(result.output().lines()).isNotEmpty().allMatch(mode -> mode.endsWith("00"));
        }
    }

    @Test
    void statusListsEverySite() throws Exception {
        ProcessOutput result = runCarpool("status");

        assertThat(result.exitCode()).isZero();
        assertThat(result.output().lines().filter(line -> line.matches(" +[012] .* connected +hub-1 .*")))
                .hasSize(3);
    }

    @Test
    void siteBytesAtTheHubEqualTheSitesLedger() throws Exception {
        long deadlineNanos = System.nanoTime() + REPORT_TIMEOUT.toNanos();
        List<Long> expected;
        List<Long> actual;
        do {
            Thread.sleep(100);
            JsonNode ledger =
                    Json.MAPPER.readTree(sendGet("site-1", "/v1/bytes").body());
            JsonNode site = Json.MAPPER
                    .readTree(sendGet("coordinator-1", "/v1/status").body())
                    .at("/sites/1");
            expected = List.of(
                    ledger.path("transfer_bytes_sent").asLong()
                            + ledger.path("control_bytes_sent").asLong(),
                    ledger.path("bytes_received").asLong());
            actual = List.of(
                    site.path("bytes_sent").asLong(),
                    site.path("bytes_received").asLong());
        } while (!actual.equals(expected) && System.nanoTime() - deadlineNanos < 0);

        assertThat(actual).isEqualTo(expected).allMatch(byteCount -> byteCount > 0);
    }

    @ParameterizedTest
    @CsvSource({
        "coordinator-1, carpool_leader",
        "coordinator-1, carpool_hubs_live",
        "coordinator-1, carpool_answer_wait_seconds_count",
        "hub-1, carpool_hub_connected_sites",
        "hub-1, carpool_disk_free_bytes",
        "site-1, carpool_site_received_bytes_total",
        "site-1, process_cpu_seconds_total"
    })
    void metricIsPositive(String nodeName, String metric) throws Exception {
        assertThat(sendGet(nodeName, "/metrics").body().lines().filter(line -> line.startsWith(metric + " ")))
                .singleElement()
                .matches(line -> Double.parseDouble(line.substring(metric.length())) > 0);
    }

    private static HttpResponse<String> sendGet(String nodeName, String path) throws Exception {
        try (HttpClient client = HttpClient.newBuilder()
                .sslContext(TlsContexts.createJdkClientContext(clusterFile.caFile()))
                .build()) {
            return client.send(
                    HttpRequest.newBuilder(
                                    URI.create(clusterFile.getNode(nodeName).httpUrl() + path))
                            .header("Authorization", "Bearer " + clusterFile.token())
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"C", "xx_XX.UTF-8"})
    void queryArgumentIsUtf8WithoutAUsableLocale(String locale) throws Exception {
        ProcessOutput result = runProcess(
                Map.of("LC_ALL", locale),
                List.of(
                        "sh",
                        "-c",
                        "\"$0\" query --cluster \"$1\" --csv \"$(printf \"SELECT ascii('\\303\\251') AS code\")\"",
                        System.getProperty("carpool.home") + "/bin/carpool",
                        cluster.getClusterFile().toString()));

        assertThat(result.output()).as(result.errors()).isEqualTo("code\n233\n");
    }

    private static ProcessOutput runCarpool(String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(System.getProperty("carpool.home") + "/bin/carpool"));
        command.addAll(List.of(arguments));
        return runProcess(Map.of("CARPOOL_CLUSTER", cluster.getClusterFile().toString()), command);
    }

    private static ProcessOutput runProcess(Map<String, String> environment, List<String> command) throws Exception {
        Path errorFile = Files.createTempFile(directory, "stderr", ".txt");
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(errorFile.toFile());
        builder.environment().putAll(environment);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new ProcessOutput(process.waitFor(), output, Files.readString(errorFile));
    }
}
