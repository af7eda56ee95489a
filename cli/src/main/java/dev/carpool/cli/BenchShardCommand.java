package dev.carpool.cli;

import dev.carpool.bench.Arguments;
import dev.carpool.bench.check.CheckResult;
import dev.carpool.bench.check.HistoryChecker;
import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.bench.replay.ApiClient;
import dev.carpool.bench.replay.ClusterEndpoints;
import dev.carpool.bench.replay.ReplayOptions;
import dev.carpool.bench.replay.Replayer;
import dev.carpool.bench.shard.CentralDuckDb;
import dev.carpool.bench.shard.CpuAffinity;
import dev.carpool.bench.shard.CpuLayout;
import dev.carpool.bench.shard.NodeProcess;
import dev.carpool.bench.shard.Phase;
import dev.carpool.bench.shard.Schedule;
import dev.carpool.bench.shard.ScheduleSpec;
import dev.carpool.bench.shard.ShardSummary;
import dev.carpool.bench.shard.ShardText;
import dev.carpool.bench.shard.Step;
import dev.carpool.bench.shard.StepResult;
import dev.carpool.bench.shard.StepRunner;
import dev.carpool.cli.cluster.JsonFiles;
import dev.carpool.core.Json;
import dev.carpool.core.config.Role;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures one shard of the chain on this machine. */
@Command(
        name = "bench-shard",
        description =
                "Runs a shard of the chain on pinned cores, measures waits, CPU time, rows, bytes and storage against a central DuckDB, and checks the answers. Exits with 1 on a violation.",
        showDefaultValues = true)
final class BenchShardCommand implements Callable<Integer> {
    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIR",
            description =
                    "Caches the generated data in data/, and receives each run's report, history and logs in runs/.")
    private Path directory = Path.of("");

    @Mixin
    private ShardOptions shard = new ShardOptions();

    @Option(
            names = "--launcher",
            paramLabel = "FILE",
            description = "The bin/carpool that configures and runs the nodes.")
    private Path launcher = Path.of(System.getProperty("carpool.home", ""), "bin", "carpool");

    @Option(names = "--coordinators", paramLabel = "N")
    private int coordinatorCount = 1;

    @Option(names = "--hubs", paramLabel = "N")
    private int hubCount = 1;

    @Option(
            names = "--hub-cores",
            paramLabel = "N",
            description = "The cores of each hub. Default: 8, within half of the machine for all hubs.")
    private @Nullable Integer coresPerHub;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A cluster setting.")
    private Map<String, String> settings = new TreeMap<>();

    @Option(
            names = "--java-options",
            paramLabel = "ROLE=OPTIONS",
            description = "JVM options of each coordinator, hub or site, such as hub=-Xmx4g.")
    private Map<Role, String> javaOptions = new TreeMap<>();

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "Each query's timeout, which is also the wait of a miss.")
    private int timeoutSeconds = 300;

    @Option(
            names = "--compare",
            paramLabel = "N",
            description = "The answers to compare with the oracle, besides one of each template.")
    private int sampleSize = 2000;

    @Option(names = "--max-rows", paramLabel = "N", description = "The oracle's row budget, as in check-history.")
    private long maxRowCount = 600_000_000;

    @Option(
            names = "--report",
            paramLabel = "FILE",
            description = "Receives all figures as JSON. Default: report.json in the run's directory.")
    private @Nullable Path reportFile;

    /** The content of the JSON report. */
    private record Report(
            String launcher,
            ChainSpec chain,
            ScheduleSpec schedule,
            CpuLayout cpus,
            int coordinatorCount,
            Map<String, String> settings,
            Map<Role, String> javaOptions,
            List<StepResult> steps,
            Map<String, CentralDuckDb.BurstResult> peer,
            CheckResult check,
            Map<String, @Nullable Double> summary) {}

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        Chain chain = new Chain(shard.toChainSpec());
        ScheduleSpec schedule = shard.toScheduleSpec();
        ReplayOptions replayOptions =
                new ReplayOptions(1, 1, 0, 0, Duration.ofSeconds(timeoutSeconds), schedule.seed());
        List<Integer> allCpus = CpuAffinity.readAllowedCpus();
        CpuLayout layout = CpuLayout.divideCpus(allCpus, hubCount, coresPerHub, coordinatorCount);
        Arguments.checkRange("--compare", sampleSize, 0, Integer.MAX_VALUE);
        if (!Files.isRegularFile(launcher) || !Files.isExecutable(launcher)) {
            throw Arguments.createError("--launcher=" + launcher + " is not an executable file");
        }
        List<Step> steps = Schedule.createSteps(chain, schedule);
        int queryCount = steps.stream().mapToInt(step -> step.trace().size()).sum();
        HistoryChecker.Options checkerOptions = new HistoryChecker.Options(
                Math.min(1, (double) sampleSize / queryCount),
                HistoryChecker.Options.DEFAULT_CLOCK_TOLERANCE_MS,
                false,
                schedule.seed(),
                maxRowCount);

        Path runDirectory = Files.createTempDirectory(
                Files.createDirectories(directory.toAbsolutePath().resolve("runs")),
                "%1$tY%1$tm%1$td-%1$tH%1$tM%1$tS-".formatted(LocalDateTime.now(ZoneOffset.UTC)));
        Path historyFile = runDirectory.resolve("history.jsonl");
        System.out.printf(
                "%s%n%s%n%s%nNodes: %s%nRun directory: %s%n",
                chain.getSpec(), schedule, layout.toText(), launcher, runDirectory);
        Path dataDirectory = generateData(chain.getSpec());

        List<StepResult> results;
        try (PinnedCluster cluster = new PinnedCluster(launcher.toAbsolutePath(), runDirectory.resolve("cluster"))) {
            reportProgress("Importing the data");
            cluster.importData(dataDirectory, coordinatorCount, hubCount, settings);
            reportProgress("Starting the pinned nodes");
            List<NodeProcess> nodes = cluster.startNodes(layout, javaOptions);
            CpuAffinity.setAllowedCpus(layout.client());
            ClusterEndpoints endpoints = ClusterFiles.readEndpoints(cluster.getClusterFile());
            try (ApiClient client = new ApiClient(endpoints);
                    Replayer.Session session = new Replayer(endpoints, chain, replayOptions, System.err::println)
                            .openSession(client, historyFile)) {
                reportProgress("Replaying %,d queries".formatted(queryCount));
                results = runSteps(steps, new StepRunner(nodes, client, session));
                session.stopSources();
            }
            CpuAffinity.setAllowedCpus(allCpus);
        }
        Map<String, CentralDuckDb.BurstResult> peerResults = runPeer(results, dataDirectory, layout.getAllHubCpus());
        CpuAffinity.setAllowedCpus(allCpus);

        reportProgress("Checking " + historyFile);
        CheckResult check = HistoryChecker.checkHistory(historyFile, dataDirectory, checkerOptions);
        System.out.println(check.toText());
        if (check.violations().isEmpty()
                && results.stream()
                        .allMatch(result -> result.figures().missCountsByCause().isEmpty())) {
            Files.delete(historyFile);
        }
        Map<String, @Nullable Double> summary = ShardSummary.computeValues(results, peerResults, check);
        Path outputFile = Objects.requireNonNullElse(reportFile, runDirectory.resolve("report.json"))
                .toAbsolutePath();
        reportProgress("Writing " + outputFile);
        if (schedule.phases().contains(Phase.PERIOD) && schedule.periodSeconds() < ScheduleSpec.FULL_PERIOD_SECONDS) {
            System.out.printf(
                    "The period was shortened to %d s; its CPU time is extrapolated to 15 minutes.%n",
                    schedule.periodSeconds());
        }
        System.out.println(ShardText.formatSummary(summary));
        JsonFiles.write(
                outputFile,
                new Report(
                        launcher.toString(),
                        chain.getSpec(),
                        schedule,
                        layout,
                        coordinatorCount,
                        settings,
                        javaOptions,
                        results,
                        peerResults,
                        check,
                        summary));
        return check.violations().isEmpty() ? 0 : 1;
    }

    /** Returns the chain's directory in the cache, after generating what it lacks. */
    private Path generateData(ChainSpec chain) throws IOException, InterruptedException {
        String name = "%dx%dx%d-%08x"
                .formatted(
                        chain.storeCount(),
                        chain.dayCount(),
                        chain.linesPerDay(),
                        Json.toText(chain).hashCode());
        Path dataDirectory = directory.toAbsolutePath().resolve("data", name, "chain");
        reportProgress("Generating missing data in " + dataDirectory);
        new DataGenerator(chain, dataDirectory).generateMissingSites();
        return dataDirectory;
    }

    private static List<StepResult> runSteps(List<Step> steps, StepRunner runner)
            throws IOException, InterruptedException {
        List<StepResult> results = new ArrayList<>();
        for (Step step : steps) {
            results.add(runner.runStep(step));
            System.out.println(ShardText.formatStep(results.getLast().figures()));
        }
        return results;
    }

    /** Returns the central DuckDB's figures by step name, and leaves this process on cpus. */
    private Map<String, CentralDuckDb.BurstResult> runPeer(
            List<StepResult> results, Path dataDirectory, List<Integer> cpus)
            throws IOException, InterruptedException, SQLException {
        List<StepResult> bursts = results.stream()
                .filter(result -> result.step().isMeasuredBurst()
                        && shard.getPeerPhases().contains(result.step().phase()))
                .toList();
        Map<String, CentralDuckDb.BurstResult> peerResults = new LinkedHashMap<>();
        if (bursts.isEmpty()) {
            return peerResults;
        }
        Path databaseFile = dataDirectory.resolveSibling("central.duckdb");
        if (!Files.exists(databaseFile)) {
            reportProgress("Loading " + databaseFile);
            CentralDuckDb.createDatabase(dataDirectory, databaseFile);
        }
        reportProgress("Running the central DuckDB");
        CpuAffinity.setAllowedCpus(cpus);
        try (CentralDuckDb peer = new CentralDuckDb(databaseFile, cpus.size())) {
            for (StepResult burst : bursts) {
                CentralDuckDb.BurstResult peerResult =
                        peer.runBurst(burst.step().trace());
                peerResults.put(burst.step().name(), peerResult);
                System.out.println(ShardText.formatPeer(burst.figures(), peerResult));
            }
        }
        return peerResults;
    }

    private static void reportProgress(String message) {
        System.err.printf("[%d s] %s%n", ManagementFactory.getRuntimeMXBean().getUptime() / 1000, message);
    }
}
