package dev.carpool.bench.baseline;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;

/** Draws cumulative bytes over trace time as SVG. Extrapolated curves are dashed. */
final class BytePlot {
    private static final int LEFT = 80;
    private static final int RIGHT = 590;
    private static final int TOP = 44;
    private static final int BOTTOM = 350;
    private static final int LABEL_HEIGHT = 36;
    private static final int TIME_TICK_COUNT = 8;
    private static final int MAX_BYTE_TICK_COUNT = 5;

    /** The Okabe-Ito palette, by baseline. */
    private static final List<String> COLORS =
            List.of("#0072b2", "#d55e00", "#e69f00", "#cc79a7", "#009e73", "#56b4e9", "#000000");

    private final StringBuilder svg = new StringBuilder();
    private final long durationMs;
    private final double tickBytes;
    private final int byteTickCount;

    private BytePlot(List<BaselineResult> results) {
        durationMs = results.getFirst().curve().getDurationMs();
        double maxBytes = results.stream()
                .mapToDouble(result -> result.curve().getTotalBytes())
                .reduce(MAX_BYTE_TICK_COUNT, Math::max);
        double decade = Math.pow(10, Math.floor(Math.log10(maxBytes / MAX_BYTE_TICK_COUNT)));
        tickBytes = DoubleStream.of(1, 2, 5)
                .map(factor -> factor * decade)
                .filter(bytes -> bytes * MAX_BYTE_TICK_COUNT >= maxBytes)
                .findFirst()
                .orElse(10 * decade);
        byteTickCount = (int) Math.ceil(maxBytes / tickBytes);
    }

    static String drawResults(List<BaselineResult> results) {
        BytePlot plot = new BytePlot(results);
        plot.appendLine(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 840 400' font-family='sans-serif' font-size='14'>");
        plot.appendLine("<rect width='840' height='400' fill='white'/>");
        plot.appendText(LEFT, 24, "start", "Cumulative MB on site links, both directions");
        plot.drawAxes();
        double labelY = 0;
        for (BaselineResult result : results.stream()
                .sorted(Comparator.comparingDouble(result -> -result.curve().getTotalBytes()))
                .toList()) {
            labelY = Math.max(labelY + LABEL_HEIGHT, plot.toY(result.curve().getTotalBytes()));
            plot.drawCurve(result, labelY);
        }
        plot.appendLine("</svg>");
        return plot.svg.toString();
    }

    private void drawAxes() {
        for (int tick = 0; tick <= byteTickCount; tick++) {
            double y = toY(tick * tickBytes);
            appendLine(String.format(Locale.ROOT, "<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, y, RIGHT));
            appendText(LEFT - 8, y + 4, "end", formatNumber(tick * tickBytes / 1e6));
        }
        boolean isInHours = durationMs > 2 * ResultTable.HOUR_MS;
        for (int tick = 0; tick <= TIME_TICK_COUNT; tick++) {
            long timeMs = durationMs * tick / TIME_TICK_COUNT;
            appendText(
                    toX(timeMs),
                    BOTTOM + 20,
                    "middle",
                    formatNumber(timeMs / (isInHours ? (double) ResultTable.HOUR_MS : 60_000)));
        }
        appendText((LEFT + RIGHT) / 2.0, BOTTOM + 40, "middle", (isInHours ? "Hours" : "Minutes") + " of the trace");
    }

    private void drawCurve(BaselineResult result, double labelY) {
        String color = COLORS.get(List.of(Baseline.values()).indexOf(result.baseline()));
        String points = result.curve().points().stream()
                .map(point -> String.format(Locale.ROOT, "%.0f,%.1f", toX(point.timeMs()), toY(point.bytes())))
                .distinct()
                .collect(Collectors.joining(" "));
        appendLine("<polyline fill='none' stroke-width='2.5' stroke='%s'%s points='%s'/>"
                .formatted(color, result.isExtrapolated() ? " stroke-dasharray='8 5'" : "", points));
        appendLine("<g fill='%s'>".formatted(color));
        appendText(RIGHT + 10, labelY - 2, "start", getLabel(result.baseline()));
        appendText(
                RIGHT + 10,
                labelY + 14,
                "start",
                formatNumber(result.curve().getTotalBytes() / 1e6)
                        + (result.isExtrapolated() ? " MB, extrapolated" : " MB"));
        appendLine("</g>");
    }

    private static String getLabel(Baseline baseline) {
        return switch (baseline) {
            case FULL -> "Carpool";
            case NONE -> "Each query pushed down";
            case CACHE -> "Push-down with a result cache";
            case WINDOW -> "Sharing within each window";
            case CENTRAL_COPY -> "One central copy";
            case CLICKHOUSE -> "ClickHouse";
            case POSTGRES_FDW -> "postgres_fdw";
        };
    }

    /** Rounds to three significant digits. */
    private static String formatNumber(double value) {
        return new BigDecimal(value, new MathContext(3)).stripTrailingZeros().toPlainString();
    }

    private double toX(long timeMs) {
        return LEFT + (RIGHT - LEFT) * (double) timeMs / durationMs;
    }

    private double toY(double bytes) {
        return BOTTOM - (BOTTOM - TOP) * bytes / (tickBytes * byteTickCount);
    }

    private void appendText(double x, double y, String anchor, String text) {
        appendLine(
                String.format(Locale.ROOT, "<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>", x, y, anchor, text));
    }

    private void appendLine(String line) {
        svg.append(line).append('\n');
    }
}
