package dev.carpool.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.bench.Arguments;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.bench.planning.SimulatedChain;
import dev.carpool.bench.replay.ApiClient;
import dev.carpool.bench.replay.ClusterEndpoints;
import dev.carpool.bench.replay.CoordinatorClient;
import dev.carpool.bench.shard.PlanningTime;
import dev.carpool.bench.workload.QueryTemplate;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.bench.workload.WorkloadGenerator;
import dev.carpool.bench.workload.WorkloadSpec;
import dev.carpool.cli.cluster.SimulatedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures real coordinators against simulated hubs and sites. */
@Command(
        name = "bench-leader",
        description =
                "Measures the leader's CPU time and its replacement, with real coordinators and SIMULATED hubs and sites.",
        showDefaultValues = true)
final class BenchLeaderCommand implements Callable<Integer> {
    private static final Duration QUERY_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration REFUSAL_DELAY = Duration.ofSeconds(1);
    private static final int TRACE_SECONDS = 900;

    @Option(
            names = "--data",
            required = true,
            paramLabel = "DATA_DIR",
            description = "A generated chain, for its statistics.")
    private Path dataDirectory = Path.of("");

    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIR",
            description = "A new directory for the coordinators.")
    private Path directory = Path.of("");

    @Option(names = "--sites", paramLabel = "N")
    private int siteCount = 3000;

    @Option(names = "--hubs", paramLabel = "N")
    private int hubCount = 100;

    @Option(names = "--rate", paramLabel = "N", description = "Queries per hour in the steady phase.")
    private int queriesPerHour = 250_000;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "The length of the warm-up, steady and idle phases.")
    private int durationSeconds = 30;

    @Option(names = "--burst-size", paramLabel = "N", description = "Distinct queries in each burst.")
    private int burstSize = 10_000;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Arguments.checkRange("--hubs", hubCount, 1, 256);
        Arguments.checkRange("--sites", siteCount, 1, 100_000);
        Arguments.checkRange("--duration", durationSeconds, 1, TRACE_SECONDS);
        List<String> mixed = generateSql(WorkloadSpec.Kind.MIXED, 1);
        List<String> burst = generateSql(WorkloadSpec.Kind.COLD_BURST, 1);
        List<String> otherBurst = generateSql(WorkloadSpec.Kind.COLD_BURST, 2);
        int steadyCount = Math.toIntExact((long) queriesPerHour * durationSeconds / 3600);
        Duration duration = Duration.ofSeconds(durationSeconds);
        SimulatedCluster cluster = new SimulatedCluster(directory);
        try (SimulatedChain chain = new SimulatedChain(dataDirectory, siteCount, 100)) {
            cluster.start(dataDirectory.resolve(DataGenerator.SCHEMA_FILE_NAME), chain, siteCount, hubCount);
            ClusterEndpoints endpoints = ClusterFiles.readEndpoints(cluster.getClusterFile());
            try (ApiClient api = new ApiClient(endpoints)) {
                System.out.printf("SIMULATED: %d sites and %d hubs, which answer at once%n", siteCount, hubCount);
                Phases phases = new Phases(cluster, api, endpoints);
                phases.runPhase("warm-up", mixed.stream().limit(steadyCount).toList(), duration);
                phases.runPhase("burst 1", burst, Duration.ZERO);
                phases.runPhase("idle", List.of(), duration);
                phases.runPhase(
                        "steady", mixed.reversed().stream().limit(steadyCount).toList(), duration);
                phases.runPhase("burst 2", burst, Duration.ZERO);
                phases.runPhase("new burst", otherBurst, Duration.ZERO);
                phases.replaceLeader(burst.getFirst());
                return phases.failureCount == 0 ? 0 : 1;
            }
        } finally {
            cluster.stop();
        }
    }

    private List<String> generateSql(WorkloadSpec.Kind kind, long seed) throws IOException {
        WorkloadSpec spec =
                new WorkloadSpec(kind, QueryTemplate.Group.STANDARD, TRACE_SECONDS, queriesPerHour, burstSize, seed);
        List<String> statements = new ArrayList<>(WorkloadGenerator.generate(dataDirectory, spec).stream()
                .map(TraceQuery::sql)
                .toList());
        Collections.shuffle(statements, new Random(1));
        return statements;
    }

    /** Runs the phases against one cluster, and prints a line for each. */
    private static final class Phases {
        private final SimulatedCluster cluster;
        private final ApiClient api;
        private final ClusterEndpoints endpoints;
        int failureCount;

        private record Outcome(boolean hasSucceeded, double waitSeconds, String description) {}

        Phases(SimulatedCluster cluster, ApiClient api, ClusterEndpoints endpoints) {
            this.cluster = cluster;
            this.api = api;
            this.endpoints = endpoints;
        }

        /** Submits the queries evenly over {@code duration}, to the coordinators in turn. */
        void runPhase(String name, List<String> statements, Duration duration)
                throws IOException, InterruptedException, ExecutionException {
            ProcessHandle leader = findLeader();
            double startCpuSeconds = getCpuSeconds(leader);
            long startMs = System.currentTimeMillis();
            long startNanos = System.nanoTime();
            List<Future<Outcome>> futures = new ArrayList<>();
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (String sql : statements) {
                    int index = futures.size();
                    LockSupport.parkNanos(
                            startNanos + duration.toNanos() / statements.size() * index - System.nanoTime());
                    futures.add(threads.submit(() -> runQuery(sql, index)));
                }
                Thread.sleep(duration.minusNanos(System.nanoTime() - startNanos));
            }
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            double cpuSeconds = getCpuSeconds(leader) - startCpuSeconds;
            System.out.printf(
                    Locale.ROOT,
                    "%-9s %.1f s, leader %.1f CPU-s (%.2f cores)",
                    name,
                    seconds,
                    cpuSeconds,
                    cpuSeconds / seconds);
            List<Outcome> outcomes = new ArrayList<>();
            for (Future<Outcome> future : futures) {
                outcomes.add(future.get());
            }
            printOutcomes(outcomes, startMs);
            System.out.println(leader.equals(findLeader()) ? "" : "; THE LEADER HAS CHANGED");
        }

        /** Kills the leader, and times the next query. */
        void replaceLeader(String sql) throws IOException, InterruptedException {
            findLeader().destroyForcibly();
            Outcome outcome = runQuery(sql, 0);
            failureCount += outcome.hasSucceeded ? 0 : 1;
            System.out.printf(
                    Locale.ROOT,
                    "failover %.1f s until the next %s%n",
                    outcome.waitSeconds,
                    outcome.hasSucceeded ? "answer" : outcome.description);
        }

        private void printOutcomes(List<Outcome> outcomes, long startMs) throws InterruptedException {
            if (outcomes.isEmpty()) {
                return;
            }
            double[] waits =
                    outcomes.stream().mapToDouble(Outcome::waitSeconds).sorted().toArray();
            List<Outcome> failures =
                    outcomes.stream().filter(outcome -> !outcome.hasSucceeded).toList();
            failureCount += failures.size();
            PlanningTime planning = PlanningTime.measureWindows(readResource("/v1/windows"), startMs);
            System.out.printf(
                    Locale.ROOT,
                    "; %d queries, median %.3f s, p99 %.3f s; planning %.2f s, longest window %.2f s; %d failed%s",
                    waits.length,
                    waits[waits.length / 2],
                    waits[waits.length * 99 / 100],
                    planning.wallSeconds(),
                    planning.longestWindowSeconds(),
                    failures.size(),
                    failures.isEmpty() ? "" : ", such as " + failures.getFirst().description);
        }

        private Outcome runQuery(String sql, int coordinatorIndex) throws InterruptedException {
            long startNanos = System.nanoTime();
            long deadlineNanos = startNanos + QUERY_TIMEOUT.toNanos();
            CoordinatorClient client = new CoordinatorClient(api, endpoints.coordinators(), coordinatorIndex);
            String key = UUID.randomUUID().toString();
            ApiClient.Response response = client.submitQuery(sql, key, QUERY_TIMEOUT, 0, deadlineNanos);
            while (response.status() == 429 && System.nanoTime() - deadlineNanos < 0) {
                Thread.sleep(REFUSAL_DELAY);
                response = client.submitQuery(sql, key, QUERY_TIMEOUT, 0, deadlineNanos);
            }
            if (response.body().has("query_id")) {
                response = client.awaitQuery(response.body().path("query_id").asText(), deadlineNanos);
            }
            return new Outcome(
                    response.body().has("rows"), (System.nanoTime() - startNanos) / 1e9, response.description());
        }

        private ProcessHandle findLeader() throws IOException, InterruptedException {
            JsonNode status = readResource("/v1/status");
            while (status.has("unavailable_reason")) {
                Thread.sleep(100);
                status = readResource("/v1/status");
            }
            return cluster.getProcess(status.path("leader").asText());
        }

        private JsonNode readResource(String path) throws InterruptedException {
            return ClientOptions.requireSuccess(new CoordinatorClient(api, endpoints.coordinators(), 0)
                    .readResource(path, ClientOptions.getFailoverDeadline()));
        }

        private static double getCpuSeconds(ProcessHandle process) {
            return process.info().totalCpuDuration().orElseThrow().toMillis() / 1000.0;
        }
    }
}
