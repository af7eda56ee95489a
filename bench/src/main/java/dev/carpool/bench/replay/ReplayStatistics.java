package dev.carpool.bench.replay;

import dev.carpool.bench.history.HistoryEvent;
import dev.carpool.bench.history.HistoryEvent.Acknowledgement;
import dev.carpool.bench.history.HistoryEvent.Answer;
import dev.carpool.bench.history.HistoryEvent.Commit;
import dev.carpool.bench.history.HistoryEvent.QueryError;
import dev.carpool.bench.history.HistoryEvent.RequestFailure;
import dev.carpool.bench.history.HistoryEvent.RunStart;
import dev.carpool.bench.history.HistoryEvent.Submission;
import dev.carpool.bench.history.HistoryEvent.Write;
import dev.carpool.bench.replay.ReplayReport.ByteSample;
import dev.carpool.bench.replay.ReplayReport.Failures;
import dev.carpool.bench.replay.ReplayReport.Percentiles;
import dev.carpool.bench.replay.ReplayReport.TemplateUsage;
import dev.carpool.bench.workload.TracePhase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** Derives a replay's figures from its events and ledger samples. */
final class ReplayStatistics {
    private static final long HOUR_MS = 3_600_000;

    private static final class TemplateStatistics {
        final Histogram waitsMs = createHistogram();
        final List<String> queryIds = new ArrayList<>();
    }

    private final Map<String, Submission> pendingQueries = new HashMap<>();
    private final Map<String, Histogram> waitsMs = new TreeMap<>(Map.of(ReplayReport.ALL_CLASSES, createHistogram()));
    private final Map<TracePhase, Map<String, Histogram>> waitsMsByPhase = new EnumMap<>(TracePhase.class);
    private final Histogram snapshotAgesMs = createHistogram();
    private final Map<String, TemplateStatistics> templates = new TreeMap<>();
    private final Map<String, Failures> failures = new TreeMap<>();
    private final List<ByteSample> byteSamples =
            new ArrayList<>(List.of(new ByteSample(0, LedgerTotals.ZERO, HubTotals.ZERO)));
    private final LedgerTotals bytesBeforeStart;
    private long lastDueTimeMs;
    private int queryCount;
    private int answerCount;
    private int refusedCount;
    private int staleCount;
    private int commitCount;

    ReplayStatistics(LedgerTotals bytesBeforeStart) {
        this.bytesBeforeStart = bytesBeforeStart;
    }

    synchronized void addEvent(HistoryEvent event) {
        switch (event) {
            case Submission submission -> {
                queryCount++;
                lastDueTimeMs = Math.max(lastDueTimeMs, submission.query().timeMs());
                pendingQueries.put(submission.key(), submission);
            }
            case Acknowledgement acknowledgement ->
                getTemplate(Objects.requireNonNull(pendingQueries.get(acknowledgement.key())))
                        .queryIds
                        .add(acknowledgement.queryId());
            case Answer answer -> addAnswer(answer);
            case QueryError error -> addFailure(error.key(), "SQLSTATE " + error.code(), error.message());
            case RequestFailure failure -> {
                if (addFailure(failure.key(), "HTTP " + failure.status(), failure.message())
                        && failure.status() == 429) {
                    refusedCount++;
                }
            }
            case Commit _ -> commitCount++;
            case RunStart _, Write _ -> {}
        }
    }

    synchronized void addByteSample(long traceTimeMs, LedgerTotals totals, HubTotals hubs) {
        byteSamples.add(new ByteSample(traceTimeMs, totals.minus(bytesBeforeStart), hubs));
    }

    synchronized String describeProgress(int traceQueryCount) {
        return "%,d of %,d queries answered, %,d in flight, %,d without an answer; %,d commits; %,d kB on site links"
                .formatted(
                        answerCount,
                        traceQueryCount,
                        pendingQueries.size(),
                        queryCount - answerCount - pendingQueries.size(),
                        commitCount,
                        byteSamples.getLast().bytes().getTotal() / 1000);
    }

    synchronized ReplayReport createReport(Map<String, Long> bytesByQueryId, List<Integer> unreadSiteIds) {
        Map<TracePhase, Map<String, Percentiles>> waitsByPhase = new EnumMap<>(TracePhase.class);
        waitsMsByPhase.forEach((phase, histograms) -> waitsByPhase.put(phase, toPercentiles(histograms)));
        List<TemplateUsage> usages = templates.entrySet().stream()
                .map(entry -> new TemplateUsage(
                        entry.getKey(),
                        entry.getValue().queryIds.size(),
                        entry.getValue().queryIds.stream()
                                .mapToLong(queryId -> bytesByQueryId.getOrDefault(queryId, 0L))
                                .sum(),
                        toPercentiles(entry.getValue().waitsMs)))
                .sorted(Comparator.comparingLong(TemplateUsage::transferBytes).reversed())
                .toList();
        return new ReplayReport(
                queryCount,
                answerCount,
                refusedCount,
                staleCount,
                commitCount,
                toPercentiles(waitsMs),
                waitsByPhase,
                toPercentiles(snapshotAgesMs),
                new TreeMap<>(failures),
                byteSamples.getLast().bytes(),
                bytesBeforeStart,
                List.copyOf(byteSamples),
                findHourlySamples(),
                usages,
                unreadSiteIds,
                null);
    }

    private List<ByteSample> findHourlySamples() {
        return LongStream.rangeClosed(1, lastDueTimeMs / HOUR_MS)
                .mapToObj(hour -> Collections.min(
                        byteSamples,
                        Comparator.comparingLong(sample -> Math.abs(sample.traceTimeMs() - hour * HOUR_MS))))
                .toList();
    }

    /** Only a query's first outcome counts; a second one comes from a repeated read. */
    private void addAnswer(Answer answer) {
        Submission submission = pendingQueries.remove(answer.key());
        if (submission == null) {
            return;
        }
        answerCount++;
        staleCount += answer.stale() ? 1 : 0;
        snapshotAgesMs.recordValue(Math.max(0, answer.stalenessMs()));
        long waitMs = Math.max(0, answer.receivedAtMs() - submission.scheduledAtMs());
        for (String label : List.of(
                ReplayReport.ALL_CLASSES, submission.query().queryClass().getLabel())) {
            waitsMs.computeIfAbsent(label, _ -> createHistogram()).recordValue(waitMs);
            waitsMsByPhase
                    .computeIfAbsent(submission.query().phase(), _ -> new TreeMap<>())
                    .computeIfAbsent(label, _ -> createHistogram())
                    .recordValue(waitMs);
        }
        getTemplate(submission).waitsMs.recordValue(waitMs);
    }

    private boolean addFailure(String key, String cause, String message) {
        Submission submission = pendingQueries.remove(key);
        if (submission != null) {
            failures.merge(
                    cause,
                    new Failures(1, message, submission.query().sql()),
                    (first, _) -> new Failures(first.count() + 1, first.firstMessage(), first.firstSql()));
        }
        return submission != null;
    }

    private TemplateStatistics getTemplate(Submission submission) {
        return templates.computeIfAbsent(submission.query().template(), _ -> new TemplateStatistics());
    }

    private static Histogram createHistogram() {
        return new Histogram(3);
    }

    private static Map<String, Percentiles> toPercentiles(Map<String, Histogram> histograms) {
        Map<String, Percentiles> percentiles = new TreeMap<>();
        histograms.forEach((label, histogram) -> percentiles.put(label, toPercentiles(histogram)));
        return percentiles;
    }

    private static Percentiles toPercentiles(Histogram histogram) {
        return new Percentiles(
                histogram.getTotalCount(),
                histogram.getValueAtPercentile(50),
                histogram.getValueAtPercentile(99),
                histogram.getMaxValue());
    }
}
