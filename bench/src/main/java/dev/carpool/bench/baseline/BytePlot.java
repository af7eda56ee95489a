package dev.carpool.bench.baseline;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Draws cumulative bytes over trace time as SVG, on a logarithmic byte axis. Extrapolated curves are dashed. */
final class BytePlot {
    private static final int LEFT = 70;
    private static final int RIGHT = 620;
    private static final int TOP = 40;
    private static final int BOTTOM = 380;
    private static final int TIME_TICK_COUNT = 4;
    private static final int MAX_DECADE_COUNT = 5;
    private static final List<String> UNITS = List.of("B", "kB", "MB", "GB", "TB");
    /** The Okabe-Ito palette, by baseline. */
    private static final List<String> COLORS =
            List.of("#0072b2", "#d55e00", "#e69f00", "#cc79a7", "#56b4e9", "#009e73", "#000000", "#999999");

    private final StringBuilder svg = new StringBuilder();
    private final long durationMs;
    private final int minExponent;
    private final int maxExponent;

    private BytePlot(List<BaselineResult> results) {
        durationMs = results.getFirst().curve().getDurationMs();
        var exponents = results.stream()
                .mapToDouble(result -> Math.log10(Math.max(10, result.curve().getTotalBytes())))
                .summaryStatistics();
        maxExponent = (int) Math.ceil(exponents.getMax());
        minExponent = Math.max((int) exponents.getMin() - 1, maxExponent - MAX_DECADE_COUNT);
    }

    static String drawResults(List<BaselineResult> results) {
        BytePlot plot = new BytePlot(results);
        plot.appendLine(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 840 430' font-family='sans-serif' font-size='13'>");
        plot.appendLine("<rect width='840' height='430' fill='white'/>");
        plot.appendText(LEFT, 22, "start", "Cumulative bytes on site links, both directions");
        plot.drawAxes();
        List<BaselineResult> largestFirst = results.stream()
                .sorted(Comparator.comparingDouble(result -> -result.curve().getTotalBytes()))
                .toList();
        for (int index = 0; index < largestFirst.size(); index++) {
            plot.drawCurve(largestFirst.get(index), TOP + 22 * index);
        }
        plot.appendLine("</svg>");
        return plot.svg.toString();
    }

    private void drawAxes() {
        for (int exponent = minExponent; exponent <= maxExponent; exponent++) {
            double y = toY(Math.pow(10, exponent));
            appendLine(String.format(Locale.ROOT, "<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, y, RIGHT));
            appendText(LEFT - 8, y + 4, "end", Math.round(Math.pow(10, exponent % 3)) + " " + UNITS.get(exponent / 3));
        }
        for (int tick = 0; tick <= TIME_TICK_COUNT; tick++) {
            long timeMs = durationMs * tick / TIME_TICK_COUNT;
            appendText(toX(timeMs), BOTTOM + 18, "middle", String.format(Locale.ROOT, "%.1f", timeMs / 60_000.0));
        }
        appendText((LEFT + RIGHT) / 2.0, BOTTOM + 40, "middle", "Trace time (minutes)");
    }

    private void drawCurve(BaselineResult result, int legendY) {
        boolean isExtrapolated = result.isExtrapolated();
        String style = "fill='none' stroke-width='2' stroke='%s'%s"
                .formatted(
                        COLORS.get(List.of(Baseline.values()).indexOf(result.baseline())),
                        isExtrapolated ? " stroke-dasharray='6 3'" : "");
        String points = result.curve().points().stream()
                .map(point -> String.format(Locale.ROOT, "%.1f,%.1f", toX(point.timeMs()), toY(point.bytes())))
                .collect(Collectors.joining(" "));
        appendLine("<polyline %s points='%s'/>".formatted(style, points));
        appendLine("<path %s d='M%s %sh24'/>".formatted(style, RIGHT + 12, legendY));
        appendText(RIGHT + 42, legendY + 4, "start", result.baseline() + (isExtrapolated ? " (extrapolated)" : ""));
    }

    private double toX(long timeMs) {
        return LEFT + (RIGHT - LEFT) * (double) timeMs / durationMs;
    }

    private double toY(double bytes) {
        return BOTTOM - (BOTTOM - TOP) * Math.max(0, Math.log10(bytes) - minExponent) / (maxExponent - minExponent);
    }

    private void appendText(double x, double y, String anchor, String text) {
        appendLine(
                String.format(Locale.ROOT, "<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>", x, y, anchor, text));
    }

    private void appendLine(String line) {
        svg.append(line).append('\n');
    }
}
