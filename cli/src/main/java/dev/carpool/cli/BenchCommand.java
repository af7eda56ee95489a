package dev.carpool.cli;

import dev.carpool.bench.baseline.Baseline;
import dev.carpool.bench.baseline.BaselineResult;
import dev.carpool.bench.baseline.BenchSpec;
import dev.carpool.bench.baseline.ClusterLauncher;
import dev.carpool.bench.baseline.Comparison;
import dev.carpool.bench.baseline.ResultTable;
import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.bench.peer.StarQuery;
import dev.carpool.bench.replay.ClusterEndpoints;
import dev.carpool.bench.replay.ReplayOptions;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.bench.workload.WorkloadSpec;
import dev.carpool.cli.cluster.LocalCluster;
import dev.carpool.cli.cluster.LocalClusterOptions;
import dev.carpool.cli.wan.LinkProfile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Compares the bytes of baselines on one trace. */
@Command(
        name = "bench",
        description =
                "Replays one trace against each baseline, checks the answers, and writes a table and a plot of the bytes on site links. Exits with 1 on a wrong or missing answer.",
        showDefaultValues = true)
final class BenchCommand implements Callable<Integer> {
    @Option(
            names = "--directory",
            required = true,
            paramLabel = "DIR",
            description = "Receives table.md, bytes.svg and results.jsonl, and holds the clusters while they run.")
    private Path directory = Path.of("");

    @Option(names = "--data", required = true, paramLabel = "DATA_DIR", description = "A generated chain.")
    private Path dataDirectory = Path.of("");

    @Option(
            names = "--baselines",
            split = ",",
            paramLabel = "NAME",
            defaultValue = "full,none,cache,window,central-copy",
            description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<Baseline> baselines = new ArrayList<>();

    @Mixin
    private WorkloadOptions workload = new WorkloadOptions();

    @Option(
            names = "--speed",
            paramLabel = "N",
            description = "Compresses time N times, or less where the machine cannot keep up.")
    private double speed = 10;

    @Option(
            names = "--extrapolate-from",
            paramLabel = "N",
            description =
                    "The stateless baselines run a stratified sample of N queries after a pilot. 0 runs the whole trace.")
    private int sampleSize;

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            description = "Sampled queries, or encodings of the central copy, that run at once.")
    private int concurrency = 8;

    @Option(
            names = "--keep-cluster",
            description =
                    "Imports the data once for all baselines, and keeps the stopped cluster and the results for the next command.")
    private boolean keepsCluster;

    @Option(names = "--wan", paramLabel = "PROFILE", description = LinkProfile.SYNTAX)
    private @Nullable String wanProfile;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Each query's timeout, in real time.")
    private int timeoutSeconds = 1800;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of every Carpool cluster.")
    private Map<String, String> settings = new HashMap<>();

    @Option(
            names = "--peer-queries",
            description = "Keeps only the queries that are rewritten for the peers. Choosing a peer implies it.")
    private boolean isPeerQueriesOnly;

    @Option(names = "--clickhouse-server", paramLabel = "FILE")
    private Path clickHouseServer = Path.of("/usr/sbin/clickhouse-server");

    @Option(names = "--postgres-bin", paramLabel = "DIR", description = "Holds initdb and postgres.")
    private Path postgresDirectory = Path.of("/usr/lib/postgresql/15/bin");

    @Mixin
    private CheckOptions check = new CheckOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Chain chain = new Chain(ChainSpec.read(dataDirectory));
        WorkloadSpec workloadSpec = workload.toSpec();
        List<TraceQuery> trace = workload.generateTrace(dataDirectory);
        if (isPeerQueriesOnly || baselines.stream().anyMatch(Baseline::isPeer)) {
            trace = trace.stream()
                    .filter(query -> StarQuery.parse(query.sql()).isPresent())
                    .toList();
        }
        BenchSpec spec = new BenchSpec(
                directory,
                dataDirectory,
                chain,
                trace,
                workloadSpec.durationSeconds() * 1000L,
                new ReplayOptions(speed, 1, 0, 0, Duration.ofSeconds(timeoutSeconds), workloadSpec.seed()),
                check.toCheckerOptions(false),
                sampleSize,
                concurrency,
                keepsCluster);
        List<BaselineResult> results = Comparison.runBaselines(
                baselines.stream().distinct().toList(),
                spec,
                this::startCluster,
                new Comparison.PeerPrograms(clickHouseServer.toAbsolutePath(), postgresDirectory.toAbsolutePath()),
                System.err::println);
        System.out.print(ResultTable.formatResults(results));
        return results.stream().allMatch(BaselineResult::isValid) ? 0 : 1;
    }

    private ClusterLauncher.Cluster startCluster(Path clusterDirectory, Map<String, String> baselineSettings)
            throws IOException, InterruptedException {
        Map<String, String> allSettings = new HashMap<>(settings);
        allSettings.putAll(baselineSettings);
        LocalCluster cluster = new LocalCluster(clusterDirectory, System.err::println);
        cluster.resetTransfers();
        cluster.configure(new LocalClusterOptions(
                dataDirectory.resolve(DataGenerator.SCHEMA_FILE_NAME),
                dataDirectory,
                1,
                null,
                wanProfile,
                allSettings));
        RunningCluster running = new RunningCluster(cluster);
        try {
            cluster.start();
        } catch (IOException | InterruptedException | RuntimeException e) {
            running.close();
            throw e;
        }
        return running;
    }

    /** The nodes outlive this process, so an interrupted benchmark stops them in a shutdown hook. */
    private static final class RunningCluster implements ClusterLauncher.Cluster {
        private final LocalCluster cluster;
        private boolean isStopped;

        RunningCluster(LocalCluster cluster) {
            this.cluster = cluster;
            Runtime.getRuntime().addShutdownHook(new Thread(this::close));
        }

        @Override
        public ClusterEndpoints readEndpoints() throws IOException {
            return ClusterFiles.readEndpoints(cluster.getClusterFile());
        }

        @Override
        public synchronized void close() {
            try {
                if (!isStopped) {
                    cluster.stop();
                    isStopped = true;
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
