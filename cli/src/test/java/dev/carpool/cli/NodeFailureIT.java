package dev.carpool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.bench.check.CheckResult;
import dev.carpool.bench.check.HistoryChecker;
import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.bench.replay.ReplayOptions;
import dev.carpool.bench.replay.ReplayReport;
import dev.carpool.bench.replay.Replayer;
import dev.carpool.bench.workload.QueryTemplate;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.bench.workload.WorkloadGenerator;
import dev.carpool.bench.workload.WorkloadSpec;
import dev.carpool.cli.cluster.ClusterFile;
import dev.carpool.cli.cluster.LocalCluster;
import dev.carpool.cli.cluster.LocalClusterOptions;
import dev.carpool.core.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills real node processes in a burst, while the sites commit. */
class NodeFailureIT {
    private static final ChainSpec CHAIN = new ChainSpec(2, 1, 400, 200, 40, ChainSpec.DEFAULT_END_DATE, 11);
    private static final int QUERY_COUNT = 120;
    private static final int ANSWER_COUNT_BEFORE_HUB_KILL = 10;

    @TempDir
    private Path directory;

    @Test
    @Timeout(300)
    void killingTheLeaderAHubAndASiteLosesNoQuery() throws Exception {
        Path dataDirectory = directory.resolve("data");
        Path historyFile = directory.resolve("history.jsonl");
        new DataGenerator(CHAIN, dataDirectory).generateSites(Set.of(), _ -> {});
        Chain chain = new Chain(CHAIN);
        List<TraceQuery> burst = WorkloadGenerator.generate(
                chain,
                new WorkloadSpec(WorkloadSpec.Kind.COLD_BURST, QueryTemplate.Group.STANDARD, 1, 1, QUERY_COUNT, 11));
        LocalCluster cluster = new LocalCluster(directory.resolve("cluster"), _ -> {});
        cluster.configure(new LocalClusterOptions(
                dataDirectory.resolve(DataGenerator.SCHEMA_FILE_NAME),
                dataDirectory,
                3,
                2,
                null,
                Map.of("snapshot.interval_ms", "1000")));
        ReplayReport report;
        try {
            cluster.start();
            ClusterFile nodes = cluster.readClusterFile();
            String leader = getLeader(nodes);
            Replayer replayer = new Replayer(
                    ClusterFiles.readEndpoints(cluster.getClusterFile()),
                    chain,
                    new ReplayOptions(1, 3000, 0.1, 0.5, Duration.ofMinutes(3), 11),
                    _ -> {});
            FutureTask<ReplayReport> replay = new FutureTask<>(() -> replayer.replayTrace(burst, historyFile));
            Thread.startVirtualThread(replay);

            waitForEvents(historyFile, "Acknowledgement", QUERY_COUNT / 2, replay);
            killNode(nodes.getNode(leader));
            waitForEvents(historyFile, "Answer", ANSWER_COUNT_BEFORE_HUB_KILL, replay);
            killNode(nodes.getNode("hub-1"));
            killNode(nodes.getNode("site-1"));
            assertThat(replay).as("the burst during the last kill").isNotDone();
            cluster.startNode("site-1");
            report = replay.get();
        } finally {
            cluster.stop();
        }

        assertThat(report.failureCounts()).isEmpty();
        assertThat(report.commitCount()).isPositive();
        CheckResult result = HistoryChecker.checkHistory(
                historyFile,
                dataDirectory,
                new HistoryChecker.Options(1, HistoryChecker.Options.DEFAULT_CLOCK_TOLERANCE_MS, false));
        assertThat(result.violations()).isEmpty();
        assertThat(result.comparedCount()).isEqualTo(QUERY_COUNT);
    }

    private static String getLeader(ClusterFile nodes) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(nodes.getNode("coordinator-1").httpUrl() + "/v1/status"))
                .header("Authorization", "Bearer " + nodes.token())
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            String body =
                    client.send(request, HttpResponse.BodyHandlers.ofString()).body();
            return Json.MAPPER.readTree(body).path("leader").asText();
        }
    }

    private static void waitForEvents(Path historyFile, String event, int minCount, FutureTask<?> replay)
            throws Exception {
        while (!replay.isDone() && countEvents(historyFile, event) < minCount) {
            Thread.sleep(20);
        }
    }

    /** The last line may be incomplete, so the file is searched and not parsed. */
    private static long countEvents(Path historyFile, String event) throws Exception {
        String history = Files.exists(historyFile) ? Files.readString(historyFile, StandardCharsets.ISO_8859_1) : "";
        return history.lines()
                .filter(line -> line.startsWith("{\"event\":\"" + event + "\""))
                .count();
    }

    private static void killNode(ClusterFile.Node node) {
        ProcessHandle process =
                ProcessHandle.of(Objects.requireNonNull(node.pid())).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
    }
}
