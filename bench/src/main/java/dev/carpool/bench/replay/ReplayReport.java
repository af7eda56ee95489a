package dev.carpool.bench.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The figures of one replay. Waits run from the scheduled submission to the last row, in real milliseconds.
 *
 * @param waitsMs by query class, and under "all"
 * @param failureCounts the queries without an answer, by cause; refusals are included
 * @param bytesBeforeStart what the ledgers held at the start, which the other byte figures leave out
 * @param unreadSiteIds the sites whose final ledger could not be read
 */
public record ReplayReport(
        int queryCount,
        int answerCount,
        int refusedCount,
        int staleCount,
        int commitCount,
        Map<String, Percentiles> waitsMs,
        Percentiles snapshotAgeMs,
        Map<String, Failures> failureCounts,
        LedgerTotals bytes,
        LedgerTotals bytesBeforeStart,
        List<ByteSample> byteSamples,
        List<TemplateUsage> templates,
        List<Integer> unreadSiteIds) {
    public static final String ALL_CLASSES = "all";
    private static final int PRINTED_TEMPLATE_COUNT = 12;
    private static final int PRINTED_SAMPLE_COUNT = 8;

    /** A distribution, to three significant digits. */
    public record Percentiles(long count, long p50, long p99, long max) {}

    /** The number of failures with one cause, and the first of them. */
    public record Failures(int count, String firstMessage, String firstSql) {}

    /** The cumulative bytes at a time of the trace. */
    public record ByteSample(long traceTimeMs, LedgerTotals bytes) {}

    /** The transfer bytes that the ledgers attribute to a template's queries. */
    public record TemplateUsage(String template, int queryCount, long transferBytes, Percentiles waitMs) {}

    public Percentiles getOverallWaitsMs() {
        return Objects.requireNonNull(waitsMs.get(ALL_CLASSES));
    }

    public int getFailedCount() {
        return queryCount - answerCount - refusedCount;
    }

    public String toText() {
        List<String> lines = new ArrayList<>();
        lines.add("%,d queries: %,d answered (%,d stale), %,d refused, %,d failed. %,d commits."
                .formatted(queryCount, answerCount, staleCount, refusedCount, getFailedCount(), commitCount));
        failureCounts.forEach((cause, failures) -> lines.add(
                "  %,d x %s: %s; %s".formatted(failures.count(), cause, failures.firstMessage(), failures.firstSql())));
        lines.add("%n%-24s %9s %9s %9s %9s".formatted("Wait (ms)", "count", "p50", "p99", "max"));
        waitsMs.forEach((label, waits) -> lines.add(formatPercentiles(label, waits)));
        lines.add(formatPercentiles("snapshot age", snapshotAgeMs));
        lines.add("%n%-24s %15s %15s %15s %15s"
                .formatted("Site link bytes", "transfers sent", "control sent", "received", "total"));
        int step = Math.ceilDiv(byteSamples.size(), PRINTED_SAMPLE_COUNT);
        for (int index = step; index < byteSamples.size() - 1; index += step) {
            lines.add(formatBytes(
                    "after %,d s".formatted(byteSamples.get(index).traceTimeMs() / 1000),
                    byteSamples.get(index).bytes()));
        }
        lines.add(formatBytes("whole run", bytes));
        lines.add(formatBytes("before the start", bytesBeforeStart));
        if (!unreadSiteIds.isEmpty()) {
            lines.add("  The byte counts are too low: the ledgers of sites " + unreadSiteIds + " could not be read.");
        }
        lines.add("%n%-36s %9s %15s %9s"
                .formatted("Templates with the most bytes", "queries", "transfer bytes", "p99 ms"));
        templates.stream()
                .limit(PRINTED_TEMPLATE_COUNT)
                .forEach(usage -> lines.add("  %-34s %,9d %,15d %,9d"
                        .formatted(
                                usage.template(),
                                usage.queryCount(),
                                usage.transferBytes(),
                                usage.waitMs().p99())));
        return String.join("\n", lines);
    }

    private static String formatPercentiles(String label, Percentiles values) {
        return "  %-22s %,9d %,9d %,9d %,9d".formatted(label, values.count(), values.p50(), values.p99(), values.max());
    }

    private static String formatBytes(String label, LedgerTotals bytes) {
        return "  %-22s %,15d %,15d %,15d %,15d"
                .formatted(
                        label,
                        bytes.transferBytesSent(),
                        bytes.controlBytesSent(),
                        bytes.bytesReceived(),
                        bytes.getTotal());
    }
}
