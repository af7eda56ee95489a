package dev.carpool.bench.shard;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.bench.replay.ApiClient;
import dev.carpool.bench.replay.QueryOutcome;
import dev.carpool.bench.replay.Replayer;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.core.Json;
import dev.carpool.core.config.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Replays the steps on a running cluster, and measures the nodes around each one. */
public final class StepRunner {
    private static final int ONE_STORE_CLIENT_COUNT = 256;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);

    private final List<NodeProcess> nodes;
    private final ApiClient client;
    private final Replayer.Session session;
    private final long firstStartNanos = System.nanoTime();

    public StepRunner(List<NodeProcess> nodes, ApiClient client, Replayer.Session session) {
        this.nodes = nodes;
        this.client = client;
        this.session = session;
    }

    public StepResult runStep(Step step) throws IOException, InterruptedException {
        Counters initialCounters = Counters.readCounters(client, nodes);
        StepResult.CpuSeconds initialCpu = readCpuSeconds();
        long startMs = System.currentTimeMillis();
        long startNanos = System.nanoTime();
        List<QueryOutcome> outcomes = session.replayTrace(
                step.trace(), step.phase() == Phase.ONE_STORE ? ONE_STORE_CLIENT_COUNT : Replayer.MAX_IN_FLIGHT);
        Thread.sleep(step.minDuration().minusNanos(System.nanoTime() - startNanos));
        double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
        StepResult.CpuSeconds cpu = readCpuSeconds().minus(initialCpu);
        Counters counters = Counters.readCounters(client, nodes).minus(initialCounters);
        long hubDiskBytes = 0;
        long hubResidentBytes = 0;
        for (NodeProcess hub : getNodes(Role.HUB)) {
            hubDiskBytes += hub.readDiskBytes();
            hubResidentBytes += hub.readResidentBytes();
        }
        return new StepResult(
                step,
                outcomes,
                new StepResult.Figures(
                        step.name(),
                        step.phase(),
                        (startNanos - firstStartNanos) / 1e9,
                        elapsedSeconds,
                        Waits.of(outcomes),
                        Waits.groupWaits(outcomes, TraceQuery::queryClass),
                        Waits.groupWaits(
                                outcomes.stream()
                                        .filter(outcome -> outcome.query().kind() != null)
                                        .toList(),
                                TraceQuery::getReportedKind),
                        outcomes.stream()
                                .flatMap(outcome -> Stream.ofNullable(outcome.missCause()))
                                .collect(Collectors.groupingBy(cause -> cause, TreeMap::new, Collectors.counting())),
                        Waits.findSnapshotAgeP99Seconds(outcomes),
                        cpu,
                        counters.findSum("carpool_compute_scanned_rows_total"),
                        counters.findSum("carpool_site_scan_rows_total"),
                        counters.findSum("carpool_site_scan_streamed_rows_total"),
                        counters.findSum("carpool_site_sent_bytes_total", "carpool_site_received_bytes_total"),
                        counters.findSum("carpool_window_planning_seconds_sum"),
                        PlanningTime.measureWindows(readWindows(), startMs),
                        hubDiskBytes,
                        hubResidentBytes,
                        counters));
    }

    private JsonNode readWindows() throws IOException, InterruptedException {
        return Json.MAPPER.readTree(
                client.readText(getNodes(Role.COORDINATOR).getFirst().httpUrl(), "/v1/windows", READ_TIMEOUT));
    }

    private StepResult.CpuSeconds readCpuSeconds() throws IOException {
        return new StepResult.CpuSeconds(
                readCpuSeconds(Role.HUB),
                readCpuSeconds(Role.COORDINATOR),
                readCpuSeconds(Role.SITE),
                NodeProcess.readCpuSeconds("the client", ProcessHandle.current().pid()));
    }

    private double readCpuSeconds(Role role) throws IOException {
        double seconds = 0;
        for (NodeProcess node : getNodes(role)) {
            seconds += node.readCpuSeconds();
        }
        return seconds;
    }

    private List<NodeProcess> getNodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }
}
