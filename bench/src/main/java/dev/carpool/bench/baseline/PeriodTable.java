package dev.carpool.bench.baseline;

import static dev.carpool.bench.baseline.ResultTable.HOUR_MS;
import static dev.carpool.bench.baseline.ResultTable.formatMegabytes;

import dev.carpool.bench.replay.HubTotals;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.LongStream;

/** Formats the bytes of the first 15 minutes, of the rest of that hour, and of each later hour as a Markdown table. */
final class PeriodTable {
    private static final long FIRST_PERIOD_MS = HOUR_MS / 4;

    private PeriodTable() {}

    static String formatPeriods(List<BaselineResult> results) {
        Optional<BaselineResult> full = results.stream()
                .filter(result -> result.baseline() == Baseline.FULL)
                .findFirst();
        List<String> header = new ArrayList<>(List.of("Minutes"));
        results.forEach(result -> header.add(result.baseline() + " (MB)"));
        if (full.isPresent()) {
            header.addAll(List.of("Of `full`: aggregates", "Columns", "Change log", "Reads that needed a site"));
        }
        StringBuilder table = new StringBuilder(ResultTable.formatHeader(header));
        // The first period includes what a baseline transfers at time 0.
        long startMs = -1;
        for (long endMs : listPeriodEnds(results.getFirst().curve().getDurationMs())) {
            List<String> cells = new ArrayList<>(List.of("%d to %d".formatted(startMs / 60_000, endMs / 60_000)));
            for (BaselineResult result : results) {
                cells.add(formatMegabytes(
                        result.curve().getBytesAt(endMs) - result.curve().getBytesAt(startMs)));
            }
            if (full.isPresent()) {
                cells.addAll(formatTotals(
                        full.get().getHubTotalsAt(endMs).minus(full.get().getHubTotalsAt(startMs))));
            }
            table.append(ResultTable.formatRow(cells));
            startMs = endMs;
        }
        return table.toString();
    }

    private static long[] listPeriodEnds(long durationMs) {
        return LongStream.concat(
                        LongStream.of(FIRST_PERIOD_MS),
                        LongStream.rangeClosed(1, Math.ceilDiv(durationMs, HOUR_MS))
                                .map(hour -> hour * HOUR_MS))
                .map(endMs -> Math.min(endMs, durationMs))
                .distinct()
                .toArray();
    }

    private static List<String> formatTotals(HubTotals totals) {
        return List.of(
                formatMegabytes((double) totals.aggregateBytes()),
                formatMegabytes((double) totals.columnBytes()),
                formatMegabytes((double) totals.changeLogBytes()),
                String.format(
                        Locale.ROOT,
                        "%.1f%%",
                        100.0 * (double) totals.siteReadCount() / (double) Math.max(1, totals.readCount())));
    }
}
