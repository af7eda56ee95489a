package dev.carpool.bench.replay;

import dev.carpool.bench.data.SourceRows;
import dev.carpool.bench.workload.TracePhase;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one replay. Waits run from the scheduled submission to the last row, in real milliseconds.
 *
 * @param waitsMs by query class, and under "all"
 * @param waitsMsByPhase the same for each phase that the trace has
 * @param failureCounts the queries without an answer, by cause; refusals are included
 * @param bytesBeforeStart what the ledgers held at the start, which the other byte figures leave out
 * @param hourlyBytes the samples at the ends of the trace's whole hours
 * @param sourceRows null unless the caller has counted them
 * @param unreadSiteIds the sites whose final ledger could not be read
 */
public record ReplayReport(
        int queryCount,
        int answerCount,
        int refusedCount,
        int staleCount,
        int commitCount,
        Map<String, Percentiles> waitsMs,
        Map<TracePhase, Map<String, Percentiles>> waitsMsByPhase,
        Percentiles snapshotAgeMs,
        Map<String, Failures> failureCounts,
        LedgerTotals bytes,
        LedgerTotals bytesBeforeStart,
        List<ByteSample> byteSamples,
        List<ByteSample> hourlyBytes,
        List<TemplateUsage> templates,
        List<Integer> unreadSiteIds,
        @Nullable SourceRows sourceRows) {
    public static final String ALL_CLASSES = "all";

    /** A distribution, to three significant digits. */
    public record Percentiles(long count, long p50, long p99, long max) {}

    /** The number of failures with one cause, and the first of them. */
    public record Failures(int count, String firstMessage, String firstSql) {}

    /** The cumulative bytes at a time of the trace. */
    public record ByteSample(long traceTimeMs, LedgerTotals bytes, HubTotals hubs) {}

    /** The transfer bytes that the ledgers attribute to a template's queries. */
    public record TemplateUsage(String template, int queryCount, long transferBytes, Percentiles waitMs) {}

    public Percentiles getOverallWaitsMs() {
        return Objects.requireNonNull(waitsMs.get(ALL_CLASSES));
    }

    public int getFailedCount() {
        return queryCount - answerCount - refusedCount;
    }

    public ReplayReport withSourceRows(SourceRows rows) {
        return new ReplayReport(
                queryCount,
                answerCount,
                refusedCount,
                staleCount,
                commitCount,
                waitsMs,
                waitsMsByPhase,
                snapshotAgeMs,
                failureCounts,
                bytes,
                bytesBeforeStart,
                byteSamples,
                hourlyBytes,
                templates,
                unreadSiteIds,
                rows);
    }

    public String toText() {
        return new ReportText(this).formatReport();
    }
}
