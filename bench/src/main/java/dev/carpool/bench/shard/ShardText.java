package dev.carpool.bench.shard;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats the shard benchmark's figures for a terminal. */
public final class ShardText {
    private static final MathContext PRECISION = new MathContext(3);

    private ShardText() {}

    public static String formatStep(StepResult.Figures figures) {
        StepResult.CpuSeconds cpu = figures.cpuSeconds();
        List<String> lines = new ArrayList<>();
        lines.add("%s (phase %s): started at %.0f s, took %.1f s, %d misses %s"
                .formatted(
                        figures.name(),
                        figures.phase(),
                        figures.startSeconds(),
                        figures.elapsedSeconds(),
                        figures.getMissCount(),
                        figures.getMissCount() == 0 ? "" : figures.missCountsByCause())
                .strip());
        lines.add(formatWaits("all", figures.waits()));
        figures.waitsByClass().forEach((queryClass, waits) -> lines.add(formatWaits(queryClass.getLabel(), waits)));
        figures.waitsByKind().forEach((kind, waits) -> lines.add(formatWaits("kind " + kind, waits)));
        lines.add("  CPU, s: hubs %.2f, coordinators %.2f, sites %.2f, all nodes %.2f; client %.2f"
                .formatted(cpu.hubs(), cpu.coordinators(), cpu.sites(), cpu.getAllNodes(), cpu.client()));
        lines.add("  Rows read, millions: hubs %s, sites %s; streamed from the sites' DuckDB %s"
                .formatted(
                        formatMillions(figures.hubRowsRead()),
                        formatMillions(figures.siteRowsRead()),
                        formatMillions(figures.siteRowsStreamed())));
        lines.add("  Time, s: planning %s (wall %s, longest window %s), snapshot age p99 %s"
                .formatted(
                        formatValue(figures.planningSeconds()),
                        formatValue(figures.planning().wallSeconds()),
                        formatValue(figures.planning().longestWindowSeconds()),
                        formatValue(figures.snapshotAgeP99Seconds())));
        lines.add("  Size, MB: site links %s, hub disk %s, hub resident memory %s"
                .formatted(
                        formatMillions(figures.linkBytes()),
                        formatMillions((double) figures.hubDiskBytes()),
                        formatMillions((double) figures.hubResidentBytes())));
        return String.join("\n", lines);
    }

    public static String formatPeer(StepResult.Figures figures, CentralDuckDb.BurstResult peer) {
        List<String> lines = new ArrayList<>();
        lines.add(figures.name() + " on the central DuckDB");
        lines.add(formatWaits("all", peer.waits()) + ", CPU %s s".formatted(formatValue(peer.cpuSeconds())));
        peer.waitsByClass()
                .forEach((queryClass, waits) -> lines.add(formatWaits(queryClass.getLabel(), waits)
                        + ", CPU %s s"
                                .formatted(formatValue(peer.cpuSecondsByClass().get(queryClass)))));
        lines.add("  DuckDB / Carpool: median %s, p99 %s, CPU of hubs %s, CPU of all nodes %s"
                .formatted(
                        formatRatio(
                                        peer.waits().medianSeconds(),
                                        figures.waits().medianSeconds()),
                                formatRatio(
                                        peer.waits().p99Seconds(),
                                        figures.waits().p99Seconds()),
                        formatRatio(peer.cpuSeconds(), figures.cpuSeconds().hubs()),
                                formatRatio(
                                        peer.cpuSeconds(), figures.cpuSeconds().getAllNodes())));
        return String.join("\n", lines);
    }

    public static String formatSummary(Map<String, @Nullable Double> values) {
        return values.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + formatValue(entry.getValue()))
                .collect(Collectors.joining("\n"));
    }

    private static String formatWaits(String label, Waits waits) {
        return "  %-24s %,6d queries, median %s s, p99 %s s"
                .formatted(
                        label, waits.queryCount(), formatValue(waits.medianSeconds()), formatValue(waits.p99Seconds()));
    }

    private static String formatMillions(@Nullable Double value) {
        return formatRatio(value, 1e6);
    }

    private static String formatRatio(@Nullable Double dividend, @Nullable Double divisor) {
        return formatValue(ShardSummary.divideValues(dividend, divisor));
    }

    /** Keeps three significant digits, and all digits before the decimal point. */
    private static String formatValue(@Nullable Double value) {
        if (value == null) {
            return "unavailable";
        }
        return value >= 100
                ? Long.toString(Math.round(value))
                : BigDecimal.valueOf(value)
                        .round(PRECISION)
                        .stripTrailingZeros()
                        .toPlainString();
    }
}
