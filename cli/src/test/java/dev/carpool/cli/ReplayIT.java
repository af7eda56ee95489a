package dev.carpool.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.bench.check.CheckResult;
import dev.carpool.bench.check.HistoryChecker;
import dev.carpool.bench.data.BodegaSchema;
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
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every template against real node processes while the sites commit, in each sharing mode. */
class ReplayIT {
    private static final ChainSpec CHAIN = new ChainSpec(3, 1, 400, 200, 60, ChainSpec.DEFAULT_END_DATE, 7);

    @TempDir
    static Path directory;

    @BeforeAll
    static void generateData() throws Exception {
        new DataGenerator(CHAIN, directory.resolve("data")).generateSites(Set.of(), _ -> {});
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "window", "full"})
    void everyAnswerEqualsTheOracle(String sharing) throws Exception {
        Path dataDirectory = directory.resolve("data");
        Path historyFile = directory.resolve(sharing + ".jsonl");
        Chain chain = new Chain(CHAIN);
        List<TraceQuery> trace = createTrace(chain);
        LocalCluster cluster = new LocalCluster(directory.resolve(sharing), _ -> {});
        cluster.configure(new LocalClusterOptions(
                dataDirectory.resolve(DataGenerator.SCHEMA_FILE_NAME),
                dataDirectory,
                1,
                2,
                null,
                Map.of("sharing", sharing, "snapshot.interval_ms", "1000")));
        try {
            cluster.start();
            Replayer replayer = new Replayer(
                    ClusterFiles.readEndpoints(cluster.getClusterFile()),
                    chain,
                    new ReplayOptions(900, 30, 0.1, 0.1, Duration.ofMinutes(3), 7),
                    _ -> {});
            // The second run reads what the first one left on the hubs, after more commits.
            for (int runIndex = 0; runIndex < 2; runIndex++) {
                ReplayReport report = replayer.replayTrace(trace, historyFile);
                assertThat(report.failureCounts()).isEmpty();
                assertThat(report.commitCount()).isPositive();
                assertThat(report.templates().stream()
                                .mapToLong(ReplayReport.TemplateUsage::transferBytes)
                                .sum())
                        .isBetween(1L, report.bytes().transferBytesSent());
            }
        } finally {
            cluster.stop();
        }

        CheckResult result = HistoryChecker.checkHistory(
                historyFile,
                dataDirectory,
                new HistoryChecker.Options(1, HistoryChecker.Options.DEFAULT_CLOCK_TOLERANCE_MS, false));
        assertThat(result.violations()).isEmpty();
        assertThat(result.comparedCount()).isEqualTo(2 * trace.size());
        assertThat(result.versionCount()).isGreaterThan(1);
    }

    /** The first query of each template in a mixed day and a thin sample of the others, moved into one hour, and each page panel. */
    private static List<TraceQuery> createTrace(Chain chain) {
        Set<String> templateNames = new HashSet<>();
        List<TraceQuery> trace = WorkloadGenerator.generate(
                        chain,
                        new WorkloadSpec(WorkloadSpec.Kind.MIXED, QueryTemplate.Group.ALL, 8 * 3600, 10_000, 1, 7))
                .stream()
                .filter(query -> templateNames.add(query.template()) || query.timeMs() % 3200 == 7)
                .map(query -> query.withTime(query.timeMs() % 3_600_000))
                .toList();
        assertThat(templateNames).hasSameSizeAs(QueryTemplate.Group.ALL.readTemplates(BodegaSchema.NAME));
        Stream<TraceQuery> pagePanels = WorkloadGenerator.generate(
                        chain,
                        new WorkloadSpec(WorkloadSpec.Kind.DASHBOARDS, QueryTemplate.Group.ALL, 3600, 25_000, 1, 7))
                .stream()
                .filter(query -> query.timeMs() > 600_000 && templateNames.add(query.template()));
        return Stream.concat(trace.stream(), pagePanels).toList();
    }
}
