package dev.carpool.bench.baseline;

import dev.carpool.bench.Directories;
import dev.carpool.bench.baseline.BaselineResult.AnswerCounts;
import dev.carpool.bench.baseline.StratifiedSample.Unit;
import dev.carpool.bench.check.CheckResult;
import dev.carpool.bench.check.HistoryChecker;
import dev.carpool.bench.history.HistoryEvent;
import dev.carpool.bench.replay.ClusterEndpoints;
import dev.carpool.bench.replay.ReplayOptions;
import dev.carpool.bench.replay.ReplayReport;
import dev.carpool.bench.replay.Replayer;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Measures the baselines that are Carpool clusters, from the sites' byte ledgers. Each run starts with empty hubs. */
final class CarpoolBaselines {
    private static final long IDLE_PING_INTERVAL_MS = 45_000;
    private static final long MISS_HALF_LIFE_S = 3600;
    /** Sampled windows are this far apart, plus the time to submit them, so that each stays one window. */
    private static final long WINDOW_SPACING_MS = 2 * TraceWindows.GAP_MS;

    private static final long SUBMISSION_MS = 10;
    private static final int MIN_BURST_SIZE = 32;

    @FunctionalInterface
    private interface Replays {
        List<ReplayReport> runReplays(ClusterEndpoints endpoints, Path historyFile)
                throws IOException, InterruptedException;
    }

    private record Run(List<ReplayReport> reports, AnswerCounts answers) {}

    /** The bytes that the ledgers attribute to no query are split into a part for each unit and a one-time part. */
    private record SampledRun(
            StratifiedSample sample, double unitOverheadBytes, double initialBytes, AnswerCounts answers) {}

    private final BenchSpec spec;
    private final ClusterLauncher launcher;
    private final Consumer<String> progress;
    private @Nullable SampledRun querySample;

    CarpoolBaselines(BenchSpec spec, ClusterLauncher launcher, Consumer<String> progress) {
        this.spec = spec;
        this.launcher = launcher;
        this.progress = progress;
    }

    BaselineResult measureBytes(Baseline baseline) throws IOException, InterruptedException {
        if (baseline == Baseline.FULL || spec.sampleSize() == 0) {
            return replayWholeTrace(baseline);
        }
        SampledRun run = baseline == Baseline.WINDOW ? sampleWindows() : sampleQueries();
        StratifiedSample.Estimate estimate = run.sample().estimateBytes(baseline, run.unitOverheadBytes());
        List<ByteCurve.Point> increments = new ArrayList<>(estimate.increments());
        increments.add(new ByteCurve.Point(0, run.initialBytes()));
        return new BaselineResult(
                baseline,
                ByteCurve.fromIncrements(increments, spec.durationMs()),
                estimate.standardError(),
                run.answers());
    }

    private Run replayOnTraceClock(Baseline baseline, List<TraceQuery> trace) throws IOException, InterruptedException {
        Map<String, String> settings = new HashMap<>(
                switch (baseline) {
                    case FULL -> Map.of("sharing", "full");
                    case WINDOW -> Map.of("sharing", "window", "window.min_gap_ms", scaleInterval(TraceWindows.GAP_MS));

                    default -> Map.of("sharing", "none");
                });
        settings.put("snapshot.interval_ms", scaleInterval(BenchSpec.SNAPSHOT_INTERVAL_MS));
        settings.put("rpc.site_link.idle_ping_interval_ms", scaleInterval(IDLE_PING_INTERVAL_MS));
        settings.put("window.max_ms", scaleInterval(TraceWindows.MAX_LENGTH_MS));
        settings.put("retention.miss_half_life_s", scaleInterval(MISS_HALF_LIFE_S));
        return runCluster(
                settings,
                (endpoints, historyFile) -> List.of(new Replayer(endpoints, spec.chain(), spec.replay(), progress)
                        .replayWithoutBacklog(trace, historyFile)));
    }

    private BaselineResult replayWholeTrace(Baseline baseline) throws IOException, InterruptedException {
        List<Reuse> reuses = Reuse.classifyQueries(spec.trace());
        Run run = replayOnTraceClock(
                baseline,
                IntStream.range(0, reuses.size())
                        .filter(index -> baseline != Baseline.CACHE || reuses.get(index) != Reuse.CACHED)
                        .mapToObj(spec.trace()::get)
                        .toList());
        ReplayReport report = run.reports().getFirst();
        List<ByteCurve.Point> increments = new ArrayList<>(List.of(
                new ByteCurve.Point(0, (double) report.bytesBeforeStart().getTotal())));
        long previousBytes = 0;
        for (ReplayReport.ByteSample sample : report.byteSamples()) {
            increments.add(new ByteCurve.Point(
                    sample.traceTimeMs(), (double) (sample.bytes().getTotal() - previousBytes)));
            previousBytes = sample.bytes().getTotal();
        }
        return new BaselineResult(
                baseline,
                ByteCurve.fromIncrements(increments, spec.durationMs()),
                false,
                null,
                run.answers(),
                report.byteSamples());
    }

    private SampledRun sampleQueries() throws IOException, InterruptedException {
        if (querySample == null) {
            querySample = runSample(
                    StratifiedSample.ofQueries(spec.trace(), spec.replay().seed()), false);
        }
        return querySample;
    }

    /** Groups the windows by the magnitude of their bytes without sharing, and bursts also by their size. */
    private SampledRun sampleWindows() throws IOException, InterruptedException {
        StratifiedSample queries = sampleQueries().sample();
        List<Unit> windows = new ArrayList<>();
        for (List<TraceQuery> window : TraceWindows.splitTrace(spec.trace())) {
            double bytes = window.stream()
                    .mapToDouble(query -> queries.getGroupMean(query.getShape()))
                    .sum();
            String group = window.size() < MIN_BURST_SIZE
                    ? "bytes " + Math.getExponent(bytes)
                    : "size " + Math.getExponent(window.size());
            windows.add(new Unit(window, group, Reuse.FIRST));
        }
        return runSample(new StratifiedSample(windows, spec.replay().seed()), true);
    }

    private SampledRun runSample(StratifiedSample sample, boolean isWindowed) throws IOException, InterruptedException {
        Map<String, String> settings =
                isWindowed ? Map.of("sharing", "window", "window.max_ms", "60000") : Map.of("sharing", "none");
        List<Integer> unitCounts = new ArrayList<>();
        Run run = runCluster(settings, (endpoints, historyFile) -> {
            Replayer replayer = new Replayer(
                    endpoints,
                    spec.chain(),
                    new ReplayOptions(
                            1,
                            spec.replay().writeMultiplier(),
                            0,
                            0,
                            spec.replay().queryTimeout(),
                            spec.replay().seed()),
                    progress);
            List<ReplayReport> reports = new ArrayList<>();
            for (Supplier<List<Unit>> phase : sample.getPhases(spec.sampleSize())) {
                List<Unit> units = phase.get();
                ReplayReport report = replayer.replayTrace(
                        toTrace(units, isWindowed),
                        historyFile,
                        isWindowed ? Replayer.MAX_IN_FLIGHT : spec.concurrency());
                addObservations(sample, units, report);
                reports.add(report);
                unitCounts.add(units.size());
            }
            return reports;
        });
        // The pilot pays for connections, statistics and reference data, which must not be extrapolated.
        ReplayReport pilot = run.reports().getFirst();
        int mainUnitCount =
                unitCounts.stream().skip(1).mapToInt(Integer::intValue).sum();
        double mainOverheadBytes = run.reports().stream()
                .skip(1)
                .mapToDouble(CarpoolBaselines::getUnattributedBytes)
                .sum();
        double unitOverheadBytes = mainUnitCount == 0 ? 0 : mainOverheadBytes / mainUnitCount;
        double initialBytes = pilot.bytesBeforeStart().getTotal()
                + Math.max(0, getUnattributedBytes(pilot) - unitOverheadBytes * unitCounts.getFirst());
        progress.accept("Requests and other overhead: %,.0f bytes once, and %,.0f for each %s"
                .formatted(initialBytes, unitOverheadBytes, isWindowed ? "window" : "query"));
        return new SampledRun(sample, unitOverheadBytes, initialBytes, run.answers());
    }

    /** Puts a unit's index in the template field, by which a replay reports transfer bytes. */
    private static TraceQuery toLabelledQuery(TraceQuery query, long timeMs, int unitIndex) {
        return new TraceQuery(timeMs, Integer.toString(unitIndex), query.queryClass(), query.sql());
    }

    private static void addObservations(StratifiedSample sample, List<Unit> units, ReplayReport report) {
        for (ReplayReport.TemplateUsage usage : report.templates()) {
            int unitIndex = Integer.parseInt(usage.template());
            sample.addObservation(units.get(unitIndex), (double) usage.transferBytes());
        }
    }

    private static List<TraceQuery> toTrace(List<Unit> units, boolean isWindowed) {
        List<TraceQuery> trace = new ArrayList<>();
        long timeMs = 0;
        for (int index = 0; index < units.size(); index++) {
            List<TraceQuery> queries = units.get(index).queries();
            for (TraceQuery query : queries) {
                trace.add(toLabelledQuery(query, timeMs, index));
            }
            timeMs += isWindowed ? WINDOW_SPACING_MS + SUBMISSION_MS * queries.size() : 0;
        }
        return trace;
    }

    private Run runCluster(Map<String, String> settings, Replays replays) throws IOException, InterruptedException {
        Path runDirectory = spec.keepsCluster()
                ? Files.createDirectories(spec.directory().resolve("kept"))
                : Files.createTempDirectory(spec.directory(), "cluster");
        Path historyFile = runDirectory.resolve("history.jsonl");
        removeQueries(historyFile);
        Map<String, String> allSettings = new HashMap<>(settings);
        // A refused query would lower the byte count, and a compressed clock overloads the cluster in bursts.
        allSettings.put(
                "admission.max_backlog_ms",
                Long.toString(spec.replay().queryTimeout().toMillis()));
        List<ReplayReport> reports;
        try (ClusterLauncher.Cluster cluster = launcher.startCluster(runDirectory.resolve("cluster"), allSettings)) {
            reports = replays.runReplays(cluster.readEndpoints(), historyFile);
        }
        for (ReplayReport report : reports) {
            if (!report.unreadSiteIds().isEmpty()) {
                throw new CarpoolException(
                        ErrorCode.CONNECTION_FAILURE,
                        "Cannot read the byte ledgers of the sites %s; the logs are in %s"
                                .formatted(report.unreadSiteIds(), runDirectory));
            }
            progress.accept(
                    report.toText().lines().takeWhile(line -> !line.isEmpty()).collect(Collectors.joining("\n")));
        }
        CheckResult check = HistoryChecker.checkHistory(historyFile, spec.dataDirectory(), spec.check());
        progress.accept(check.toText());
        int queryCount = reports.stream().mapToInt(ReplayReport::queryCount).sum();
        if (!check.violations().isEmpty() || check.answerCount() != queryCount) {
            Path copy = Files.createTempFile(runDirectory, "failed-", ".jsonl");
            Files.copy(historyFile, copy, StandardCopyOption.REPLACE_EXISTING);
            progress.accept("The history is %s, and the logs are beside it".formatted(copy));
        } else if (!spec.keepsCluster()) {
            Directories.deleteRecursively(runDirectory);
        }
        return new Run(
                reports,
                new AnswerCounts(
                        queryCount,
                        queryCount - check.answerCount(),
                        reports.stream().mapToInt(ReplayReport::staleCount).sum(),
                        check.comparedCount(),
                        check.violations().size()));
    }

    /** The oracle needs the commits of a kept cluster's earlier runs, but their queries have been checked. */
    private static void removeQueries(Path historyFile) throws IOException {
        if (Files.exists(historyFile)) {
            List<HistoryEvent> events = new ArrayList<>();
            HistoryEvent.FILE_FORMAT.read(historyFile, event -> {
                if (event instanceof HistoryEvent.RunStart
                        || event instanceof HistoryEvent.Write
                        || event instanceof HistoryEvent.Commit) {
                    events.add(event);
                }
            });
            HistoryEvent.FILE_FORMAT.write(historyFile, events);
        }
    }

    private String scaleInterval(long traceInterval) {
        return Long.toString(
                Math.max(1, Math.round(traceInterval / spec.replay().speed())));
    }

    private static double getUnattributedBytes(ReplayReport report) {
        return (double) (report.bytes().getTotal()
                - report.templates().stream()
                        .mapToLong(ReplayReport.TemplateUsage::transferBytes)
                        .sum());
    }
}
