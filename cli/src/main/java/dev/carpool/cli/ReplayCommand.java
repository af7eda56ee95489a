package dev.carpool.cli;

import dev.carpool.bench.check.CheckResult;
import dev.carpool.bench.check.HistoryChecker;
import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.bench.data.SourceRows;
import dev.carpool.bench.replay.ReplayOptions;
import dev.carpool.bench.replay.ReplayReport;
import dev.carpool.bench.replay.Replayer;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.bench.workload.WorkloadSpec;
import dev.carpool.cli.cluster.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Replays a workload against a running cluster. */
@Command(
        name = "replay",
        description =
                "Replays a workload while the sites commit, reports waits and bytes, and checks the answers. Exits with 1 on a violation.",
        showDefaultValues = true)
final class ReplayCommand implements Callable<Integer> {
    @Option(names = "--cluster", required = true, paramLabel = "FILE", description = "The cluster's cluster.json.")
    private Path clusterFile = Path.of("");

    @Option(
            names = "--data",
            required = true,
            paramLabel = "DATA_DIR",
            description =
                    "The data that the cluster imported. A generated chain needs only its chain.json. Other data needs schema.sql and the Parquet files, and gets no commits.")
    private Path dataDirectory = Path.of("");

    @Option(
            names = "--trace",
            paramLabel = "FILE",
            description = "Replays this trace instead of generating a workload.")
    private @Nullable Path traceFile;

    @Mixin
    private WorkloadOptions workload = new WorkloadOptions();

    @Option(
            names = "--speed",
            paramLabel = "N",
            description = "Compresses time N times. Divide the cluster's snapshot.interval_ms by N.")
    private double speed = 1;

    @Option(
            names = "--write-multiplier",
            paramLabel = "N",
            description = "Scales the commit rate of a peak hour; 0 means no commits.")
    private double writeMultiplier = 1;

    @Option(
            names = "--min-version-fraction",
            paramLabel = "FRACTION",
            description = "The share of queries that ask for the latest acknowledged commit.")
    private double minVersionFraction;

    @Option(
            names = "--reread-fraction",
            paramLabel = "FRACTION",
            description = "The share of outcomes that are read again at another coordinator.")
    private double rereadFraction = 0.01;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "Each query's timeout, in real time.")
    private int timeoutSeconds = 300;

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "Appended to; use one file for each cluster. Default: history.jsonl beside cluster.json.")
    private @Nullable Path historyFile;

    @Option(names = "--report", paramLabel = "FILE", description = "Also writes all figures as JSON.")
    private @Nullable Path reportFile;

    @Option(names = "--skip-check", description = "Only records the history, for a later check-history.")
    private boolean skipsCheck;

    @Mixin
    private CheckOptions check = new CheckOptions();

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        boolean isOtherSchema = Files.exists(dataDirectory.resolve(DataGenerator.SCHEMA_FILE_NAME))
                && !Files.exists(dataDirectory.resolve(ChainSpec.FILE_NAME));
        Chain chain = isOtherSchema ? null : new Chain(ChainSpec.read(dataDirectory));
        WorkloadSpec spec = workload.toSpec();
        ReplayOptions options = new ReplayOptions(
                speed,
                writeMultiplier,
                minVersionFraction,
                rereadFraction,
                Duration.ofSeconds(timeoutSeconds),
                spec.seed());
        HistoryChecker.Options checkerOptions = check.toCheckerOptions(true);
        List<TraceQuery> trace =
                traceFile == null ? workload.generateTrace(dataDirectory) : TraceQuery.FILE_FORMAT.read(traceFile);
        SourceRows sourceRows = chain == null
                ? SourceRows.countFileRows(dataDirectory)
                : SourceRows.countRows(chain.getSpec(), dataDirectory);
        Path history = Objects.requireNonNullElse(historyFile, clusterFile.resolveSibling("history.jsonl"));
        ReplayReport report = new Replayer(ClusterFiles.readEndpoints(clusterFile), chain, options, System.err::println)
                .replayTrace(trace, history)
                .withSourceRows(sourceRows);
        System.out.println(report.toText() + "\n");
        if (reportFile != null) {
            JsonFiles.write(reportFile, report);
        }
        if (skipsCheck) {
            return 0;
        }
        System.err.println("Checking " + history);
        CheckResult result = HistoryChecker.checkHistory(history, dataDirectory, checkerOptions);
        System.out.println(result.toText());
        return result.violations().isEmpty() ? 0 : 1;
    }
}
