package dev.carpool.bench.shard;

import dev.carpool.bench.check.CheckResult;
import dev.carpool.bench.replay.QueryOutcome;
import dev.carpool.bench.workload.TracePhase;
import dev.carpool.bench.workload.TraceQuery;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives one value for each performance target. The values of a phase that did not run are left out. */
public final class ShardSummary {
    private final List<StepResult> results;
    private final Map<String, CentralDuckDb.BurstResult> peerResults;
    private final Map<String, @Nullable Double> values = new LinkedHashMap<>();

    private ShardSummary(List<StepResult> results, Map<String, CentralDuckDb.BurstResult> peerResults) {
        this.results = results;
        this.peerResults = peerResults;
    }

    /** The keys of peerResults are step names. A value is null if it is unavailable. */
    public static Map<String, @Nullable Double> computeValues(
            List<StepResult> results, Map<String, CentralDuckDb.BurstResult> peerResults, CheckResult check) {
        ShardSummary summary = new ShardSummary(results, peerResults);
        summary.addWaits("cold", summary.selectResults(step -> step.kind() == Step.Kind.COLD_BURST));
        List<StepResult> warmBursts = summary.selectResults(step -> step.kind() == Step.Kind.WARM_BURST);
        summary.addWaits("warm", warmBursts);
        summary.addReduction("warm_planning_s", warmBursts, StepResult.Figures::planningSeconds, Math::max);
        summary.addReduction(
                "warm_planning_wall_s",
                warmBursts,
                figures -> figures.planning().wallSeconds(),
                Math::max);
        summary.addReduction(
                "warm_planning_longest_s",
                warmBursts,
                figures -> figures.planning().longestWindowSeconds(),
                Math::max);
        summary.addWaits("between", summary.selectResults(step -> step.kind() == Step.Kind.BETWEEN_BURSTS));
        summary.addWaits("other", summary.selectResults(step -> step.phase() == Phase.OTHER_DASHBOARDS));
        results.forEach(summary::addStepValues);
        summary.addPeriod();
        summary.addTotals();
        summary.values.put("compared", (double) check.comparedCount());
        summary.values.put("violations", (double) check.violations().size());
        return summary.values;
    }

    private void addStepValues(StepResult result) {
        Step step = result.step();
        StepResult.Figures figures = result.figures();
        if (step.kind() == Step.Kind.ONE_STORE) {
            values.put(
                    "one_store_per_s",
                    (double) (step.trace().size() - figures.getMissCount()) / figures.elapsedSeconds());
        } else if (step.kind() == Step.Kind.HIGH_LOAD) {
            addP99("high_load_burst_p99_s", result, query -> query.phase() != TracePhase.BETWEEN_BURSTS);
            addP99(
                    "high_load_after_p99_s",
                    result,
                    query -> query.phase() == TracePhase.BETWEEN_BURSTS
                            && query.timeMs() >= step.minDuration().toMillis() / 4);
        } else if (step.isMeasuredBurst() && (step.phase() == Phase.NEW_BURST || step.phase() == Phase.CLASSES)) {
            String prefix = step.name().replace("-burst", "").replace('-', '_');
            CentralDuckDb.BurstResult peer = peerResults.get(step.name());
            addCpu(prefix + "_hub", figures.cpuSeconds().hubs(), peer);
            if (step.phase() == Phase.NEW_BURST) {
                addCpu(prefix + "_all", figures.cpuSeconds().getAllNodes(), peer);
            }
        }
    }

    private void addCpu(String prefix, double cpuSeconds, CentralDuckDb.@Nullable BurstResult peer) {
        values.put(prefix + "_cpu_s", cpuSeconds);
        if (peer != null) {
            values.put(prefix + "_ratio", divideValues(peer.cpuSeconds(), cpuSeconds));
        }
    }

    /** Scales the ordinary traffic of a shortened period to 15 minutes, under another name. */
    private void addPeriod() {
        List<StepResult> period = selectResults(step -> step.phase() == Phase.PERIOD);
        if (!period.isEmpty()) {
            StepResult traffic = period.getFirst();
            double scale = ScheduleSpec.FULL_PERIOD_SECONDS
                    / (double) traffic.step().minDuration().toSeconds();
            values.put(
                    scale > 1 ? "period_extrapolated_cpu_s" : "period_cpu_s",
                    scale * traffic.figures().cpuSeconds().getAllNodes()
                            + period.getLast().figures().cpuSeconds().getAllNodes());
        }
    }

    private void addTotals() {
        // The many answers of the two saturating phases would dominate the percentile.
        values.put(
                "snapshot_age_p99_s",
                Waits.findSnapshotAgeP99Seconds(getOutcomes(
                        selectResults(step -> step.phase() != Phase.ONE_STORE && step.phase() != Phase.HIGH_LOAD))));
        addReduction("link_mb", results, figures -> divideValues(figures.linkBytes(), 1e6), Double::sum);
        addReduction("hub_disk_mb", results, figures -> figures.hubDiskBytes() / 1e6, Math::max);
        addReduction("hub_resident_mb", results, figures -> figures.hubResidentBytes() / 1e6, Math::max);
        values.put("queries", (double) getOutcomes(results).size());
        addReduction("misses", results, figures -> (double) figures.getMissCount(), Double::sum);
    }

    private void addWaits(String prefix, List<StepResult> selected) {
        if (!selected.isEmpty()) {
            Waits waits = Waits.of(getOutcomes(selected));
            values.put(prefix + "_median_s", waits.medianSeconds());
            values.put(prefix + "_p99_s", waits.p99Seconds());
        }
    }

    private void addP99(String name, StepResult result, Predicate<TraceQuery> filter) {
        values.put(
                name,
                Waits.of(result.outcomes().stream()
                                .filter(outcome -> filter.test(outcome.query()))
                                .toList())
                        .p99Seconds());
    }

    private void addReduction(
            String name,
            List<StepResult> selected,
            Function<StepResult.Figures, @Nullable Double> getValue,
            BinaryOperator<Double> operator) {
        if (!selected.isEmpty()) {
            values.put(
                    name,
                    selected.stream()
                            .flatMap(result -> Stream.ofNullable(getValue.apply(result.figures())))
                            .reduce(operator)
                            .orElse(null));
        }
    }

    private List<StepResult> selectResults(Predicate<Step> filter) {
        return results.stream().filter(result -> filter.test(result.step())).toList();
    }

    private static List<QueryOutcome> getOutcomes(List<StepResult> selected) {
        return selected.stream().flatMap(result -> result.outcomes().stream()).toList();
    }

    static @Nullable Double divideValues(@Nullable Double dividend, @Nullable Double divisor) {
        return dividend == null || divisor == null || divisor == 0 ? null : dividend / divisor;
    }
}
