package dev.carpool.cli;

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
import dev.carpool.cli.cluster.LocalCluster;
import dev.carpool.cli.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** One trace against two fresh clusters: the first plans each query alone, and the second shares transfers. */
final class Demo {
    private static final int TRACE_SECONDS = 3 * 3600;
    private static final int SPEED = 300;
    private static final double WRITE_MULTIPLIER = 0.08;
    private static final int SNAPSHOT_INTERVAL_MS = 1000;
    /** With fewer cores, the demo has fewer nodes and queries, since every node is a JVM of its own. */
    private static final int FULL_SIZE_CORE_COUNT = 8;

    private record Run(ReplayReport report, CheckResult check) {
        boolean isCorrect() {
            return check.violations().isEmpty() && report.answerCount() == report.queryCount();
        }
    }

    private final Path directory;
    private final Path dataDirectory;
    private final Consumer<String> output;
    private final int coreCount = Runtime.getRuntime().availableProcessors();
    private final boolean isFullSize = coreCount >= FULL_SIZE_CORE_COUNT;

    private final int queriesPerHour = Math.clamp(50L * coreCount, 150, 700);

    /** Retention pays in proportion to the queries for each row, so the stores shrink with the trace. */
    private final Chain chain = new Chain(
            new ChainSpec(isFullSize ? 4 : 2, 1, 400, 300, queriesPerHour / 15, ChainSpec.DEFAULT_END_DATE, 1));

    private final long startNanos = System.nanoTime();

    Demo(Path directory, Consumer<String> output) {
        this.directory = directory;
        this.output = output;
        dataDirectory = directory.resolve("data");
    }

    /** Returns whether every query got the oracle's answer in both runs. */
    boolean runComparison() throws IOException, InterruptedException {
        printProgress("Generating %d stores and a warehouse with %d days of sales"
                .formatted(chain.getSpec().storeCount(), chain.getSpec().dayCount()));
        long rowCount = new DataGenerator(chain.getSpec(), dataDirectory).generateSites(Set.of(), _ -> {});

        List<TraceQuery> trace = WorkloadGenerator.generate(
                chain,
                new WorkloadSpec(
                        WorkloadSpec.Kind.MIXED, QueryTemplate.Group.STANDARD, TRACE_SECONDS, queriesPerHour, 1, 1));
        printProgress(
                "%,d rows. The workload has %,d dashboard and analyst queries with bursts: three hours, replayed in %d s"
                        .formatted(rowCount, trace.size(), TRACE_SECONDS / SPEED));
        Run unshared = runCluster("none", trace);
        Run shared = runCluster("full", trace);
        printComparison(unshared, shared);
        boolean isCorrect = unshared.isCorrect() && shared.isCorrect();
        output.accept(
                isCorrect
                        ? "Every answer equals the oracle's at its snapshot version."
                        : "FAILED: see the errors above.");
        return isCorrect;
    }

    private Run runCluster(String sharing, List<TraceQuery> trace) throws IOException, InterruptedException {
        int coordinatorCount = isFullSize ? 3 : 1;
        int hubCount = isFullSize ? 2 : 1;
        printProgress("sharing=%s: starting %d processes (coordinators: %d, hubs: %d, sites: %d)"
                .formatted(
                        sharing,
                        coordinatorCount + hubCount + chain.getSites().size() + 1,
                        coordinatorCount,
                        hubCount,
                        chain.getSites().size() + 1));
        LocalCluster cluster = new LocalCluster(directory.resolve(sharing), line -> printProgress("  " + line));
        cluster.configure(new LocalClusterOptions(
                dataDirectory.resolve(DataGenerator.SCHEMA_FILE_NAME),
                dataDirectory,
                coordinatorCount,
                hubCount,
                null,
                Map.of("sharing", sharing, "snapshot.interval_ms", String.valueOf(SNAPSHOT_INTERVAL_MS))));
        Path historyFile = directory.resolve(sharing + "-history.jsonl");
        ReplayReport report;
        try {
            cluster.start();
            printProgress("sharing=%s: replaying while every site commits".formatted(sharing));
            ReplayOptions options = new ReplayOptions(SPEED, WRITE_MULTIPLIER, 0, 0.01, Duration.ofMinutes(2), 1);
            report = new Replayer(
                            ClusterFiles.readEndpoints(cluster.getClusterFile()), chain, options, this::printProgress)
                    .replayTrace(trace, historyFile);
        } finally {
            cluster.stop();
        }
        printProgress("sharing=%s: checking every answer".formatted(sharing));
        CheckResult check = HistoryChecker.checkHistory(
                historyFile,
                dataDirectory,
                new HistoryChecker.Options(1, HistoryChecker.Options.DEFAULT_CLOCK_TOLERANCE_MS, false));
        printProgress(check.toText());
        if (report.answerCount() < report.queryCount()) {
            output.accept(report.toText());
        }
        return new Run(report, check);
    }

    private void printComparison(Run unshared, Run shared) {
        output.accept("%n%-36s %16s %16s".formatted("", "without sharing", "with sharing"));
        printRow("Queries answered", unshared, shared, ReplayReport::answerCount);
        printRow("Commits meanwhile", unshared, shared, ReplayReport::commitCount);
        printRow(
                "Wait, median (ms)",
                unshared,
                shared,
                report -> report.getOverallWaitsMs().p50());
        printRow(
                "Wait, 99th percentile (ms)",
                unshared,
                shared,
                report -> report.getOverallWaitsMs().p99());
        printRow(
                "Wait, maximum (ms)",
                unshared,
                shared,
                report -> report.getOverallWaitsMs().max());
        printRow(
                "Snapshot age, maximum (ms)",
                unshared,
                shared,
                report -> report.snapshotAgeMs().max());
        printRow(
                "Site link bytes, both directions",
                unshared,
                shared,
                report -> report.bytes().getTotal());
        printRow(
                "  of which after the second hour",
                unshared,
                shared,
                report -> report.bytes().getTotal()
                        - report.hourlyBytes().get(1).bytes().getTotal());
        double ratio = (double) unshared.report().bytes().getTotal()
                / shared.report().bytes().getTotal();
        output.accept("%nSharing saved %d%% of the bytes on site links (a factor of %.1f)."
                .formatted(Math.round(100 - 100 / ratio), ratio));
    }

    private void printRow(String label, Run unshared, Run shared, ToLongFunction<ReplayReport> figure) {
        output.accept("%-36s %,16d %,16d"
                .formatted(label, figure.applyAsLong(unshared.report()), figure.applyAsLong(shared.report())));
    }

    private void printProgress(String message) {
        output.accept("[%3d s] %s"
                .formatted(Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(), message));
    }
}
