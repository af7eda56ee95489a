package dev.carpool.bench.replay;

import dev.carpool.bench.data.SourceRows;
import dev.carpool.bench.replay.ReplayReport.ByteSample;
import dev.carpool.bench.replay.ReplayReport.Percentiles;
import dev.carpool.bench.replay.ReplayReport.TemplateUsage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** Formats a replay's figures as tables. */
final class ReportText {
    private static final int PRINTED_TEMPLATE_COUNT = 10;

    private final ReplayReport report;
    private final List<String> lines = new ArrayList<>();

    ReportText(ReplayReport report) {
        this.report = report;
    }

    String formatReport() {
        lines.add("%,d queries: %,d answered (%,d stale), %,d refused, %,d failed. %,d commits."
                .formatted(
                        report.queryCount(),
                        report.answerCount(),
                        report.staleCount(),
                        report.refusedCount(),
                        report.getFailedCount(),
                        report.commitCount()));
        report.failureCounts()
                .forEach((cause, failures) -> lines.add("  %,d x %s: %s; %s"
                        .formatted(failures.count(), cause, failures.firstMessage(), failures.firstSql())));
        addWaits();
        addBytes();
        addTemplates("Templates with the most bytes", TemplateUsage::transferBytes);
        addTemplates("Templates with the longest waits", usage -> usage.waitMs().p99());
        return String.join("\n", lines);
    }

    private void addWaits() {
        lines.add("%n%-36s %9s %9s %9s %9s".formatted("Wait (ms)", "count", "p50", "p99", "max"));
        report.waitsMs().forEach(this::addPercentiles);
        if (report.waitsMsByPhase().size() > 1) {
            report.waitsMsByPhase()
                    .forEach((phase, waitsByClass) -> waitsByClass.forEach(
                            (label, waits) -> addPercentiles(phase.getLabel() + ", " + label, waits)));
        }
        addPercentiles("snapshot age", report.snapshotAgeMs());
    }

    private void addPercentiles(String label, Percentiles values) {
        lines.add("  %-34s %,9d %,9d %,9d %,9d"
                .formatted(label, values.count(), values.p50(), values.p99(), values.max()));
    }

    private void addBytes() {
        lines.add("%n%-28s %15s %15s %15s %15s %8s"
                .formatted(
                        "Site link bytes, cumulative",
                        "transfers sent",
                        "control sent",
                        "received",
                        "total",
                        "per row"));
        for (ByteSample sample : report.hourlyBytes()) {
            addByteTotals("after hour " + Math.round(sample.traceTimeMs() / 3.6e6), sample.bytes());
        }
        addByteTotals("whole run", report.bytes());
        addByteTotals("before the start", report.bytesBeforeStart());
        SourceRows rows = report.sourceRows();
        if (rows != null) {
            lines.add("  The sites imported %s%,d rows.".formatted(rows.isEstimate() ? "about " : "", rows.count()));
        }
        if (!report.unreadSiteIds().isEmpty()) {
            lines.add("  The byte counts are too low: the ledgers of sites " + report.unreadSiteIds()
                    + " could not be read.");
        }
    }

    private void addByteTotals(String label, LedgerTotals bytes) {
        SourceRows rows = report.sourceRows();
        lines.add("  %-26s %,15d %,15d %,15d %,15d %8s"
                .formatted(
                        label,
                        bytes.transferBytesSent(),
                        bytes.controlBytesSent(),
                        bytes.bytesReceived(),
                        bytes.getTotal(),
                        rows == null ? "" : "%.3f".formatted((double) bytes.getTotal() / rows.count())));
    }

    private void addTemplates(String title, ToLongFunction<TemplateUsage> sortKey) {
        lines.add("%n%-36s %9s %15s %9s %9s %9s"
                .formatted(title, "queries", "transfer bytes", "p50 ms", "p99 ms", "max ms"));
        report.templates().stream()
                .sorted(Comparator.comparingLong(sortKey).reversed())
                .limit(PRINTED_TEMPLATE_COUNT)
                .forEach(usage -> lines.add("  %-34s %,9d %,15d %,9d %,9d %,9d"
                        .formatted(
                                usage.template(),
                                usage.queryCount(),
                                usage.transferBytes(),
                                usage.waitMs().p50(),
                                usage.waitMs().p99(),
                                usage.waitMs().max())));
    }
}
