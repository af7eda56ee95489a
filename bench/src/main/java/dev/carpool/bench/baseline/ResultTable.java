package dev.carpool.bench.baseline;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Formats results as Markdown tables: one of the totals, and one of the periods. */
public final class ResultTable {
    static final long HOUR_MS = 3_600_000;

    private ResultTable() {}

    public static String formatResults(List<BaselineResult> results) {
        boolean isLong = results.getFirst().curve().getDurationMs() > HOUR_MS;
        Optional<Double> fullBytes = results.stream()
                .filter(result -> result.baseline() == Baseline.FULL)
                .map(result -> result.curve().getTotalBytes())
                .findFirst();
        List<String> header = new ArrayList<>(List.of("Baseline"));
        if (isLong) {
            header.addAll(List.of("First hour (MB)", "Last hour (MB)"));
        }
        header.addAll(List.of("Total (MB)", "Times `full`", "Method", "Answers"));
        StringBuilder table = new StringBuilder(formatHeader(header));
        for (BaselineResult result : results) {
            ByteCurve curve = result.curve();
            List<String> cells = new ArrayList<>(List.of(result.baseline().toString()));
            if (isLong) {
                cells.add(formatMegabytes(curve.getBytesAt(HOUR_MS)));
                cells.add(formatMegabytes(curve.getTotalBytes() - curve.getBytesAt(curve.getDurationMs() - HOUR_MS)));
            }
            cells.add(formatMegabytes(curve.getTotalBytes()));
            cells.add(fullBytes
                    .map(bytes -> String.format(Locale.ROOT, "%.2f", curve.getTotalBytes() / bytes))
                    .orElse(""));
            cells.add(describeMethod(result));
            cells.add(describeAnswers(result.answers()));
            table.append(formatRow(cells));
        }
        return table + "\n" + PeriodTable.formatPeriods(results);
    }

    private static String describeMethod(BaselineResult result) {
        Double standardError = result.standardError();
        if (result.baseline() == Baseline.CENTRAL_COPY) {
            return (result.isExtrapolated() ? "extrapolated from the latest days" : "encoded")
                    + ", with each version's framing";
        }
        return standardError == null ? "measured" : "extrapolated, standard error " + formatMegabytes(standardError);
    }

    private static String describeAnswers(BaselineResult.AnswerCounts answers) {
        return answers.queryCount() == 0
                ? "no queries run"
                : String.format(
                        Locale.ROOT,
                        "%,d run, %,d unanswered, %,d stale, %,d compared, %,d violations",
                        answers.queryCount(),
                        answers.unansweredCount(),
                        answers.staleCount(),
                        answers.comparedCount(),
                        answers.violationCount());
    }

    static String formatMegabytes(double bytes) {
        return String.format(Locale.ROOT, "%,.2f", bytes / 1e6);
    }

    static String formatHeader(List<String> cells) {
        return formatRow(cells) + formatRow(Collections.nCopies(cells.size(), "---"));
    }

    static String formatRow(List<String> cells) {
        return "| " + String.join(" | ", cells) + " |\n";
    }
}
