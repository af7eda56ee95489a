package dev.carpool.bench.shard;

import dev.carpool.bench.data.Chain;
import dev.carpool.bench.workload.QueryClass;
import dev.carpool.bench.workload.QueryTemplate;
import dev.carpool.bench.workload.TracePhase;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.bench.workload.WorkloadGenerator;
import dev.carpool.bench.workload.WorkloadSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Cuts generated workloads into the steps of the selected phases. */
public final class Schedule {
    private static final long PERIOD_MS = ScheduleSpec.FULL_PERIOD_SECONDS * 1000L;
    private static final int LATER_BURST_COUNT = 3;
    /** Covers the ordinary traffic of all phases at the longest gap and period. */
    private static final int PERIOD_COUNT = 8;

    private static final int HIGH_LOAD_RATE_FACTOR = 10;
    private static final int MAX_HIGH_LOAD_SECONDS = 120;
    /** Separates the seeds of one run's dashboard sets from those of a run with a neighbouring seed. */
    private static final long SEED_STRIDE = 1_000_003;

    private final Chain chain;
    private final ScheduleSpec spec;
    private final List<TraceQuery> mainTrace;
    private final List<Step> steps = new ArrayList<>();
    private int burstCount;
    private int trafficCount;
    private long trafficOffsetMs;

    private Schedule(Chain chain, ScheduleSpec spec) {
        this.chain = chain;
        this.spec = spec;
        mainTrace = generateTrace(spec.templates(), 0, PERIOD_COUNT * ScheduleSpec.FULL_PERIOD_SECONDS, 1);
    }

    public static List<Step> createSteps(Chain chain, ScheduleSpec spec) {
        Schedule schedule = new Schedule(chain, spec);
        spec.phases().stream().sorted().forEach(schedule::addPhase);
        return List.copyOf(schedule.steps);
    }

    private void addPhase(Phase phase) {
        switch (phase) {
            case COLD_BURST -> addMainBurst(phase);
            case LATER_BURSTS -> {
                for (int index = 0; index < LATER_BURST_COUNT; index++) {
                    addTraffic(phase, spec.gapSeconds());
                    addMainBurst(phase);
                }
            }
            case NEW_BURST -> {
                List<TraceQuery> burst = generateBurst(spec.templates(), 1);
                addStep("new-burst", phase, Step.Kind.NEW_BURST, burst);
                addTraffic(phase, spec.gapSeconds());
                addStep("repeated-burst", phase, Step.Kind.REPEATED_BURST, burst);
            }
            case PERIOD -> {
                // The burst comes last, so that it pays for any maintenance that was deferred during the period.
                addTraffic(phase, spec.periodSeconds());
                addMainBurst(phase);
            }
            case OTHER_DASHBOARDS ->
                addStep("other-dashboards", phase, Step.Kind.NEW_BURST, generateBurst(spec.otherTemplates(), 2));
            case CLASSES -> {
                Map<QueryClass, List<TraceQuery>> bursts = generateBurst(spec.templates(), 3).stream()
                        .collect(Collectors.groupingBy(TraceQuery::queryClass, TreeMap::new, Collectors.toList()));
                bursts.forEach((queryClass, burst) ->
                        addStep("new-" + queryClass.getLabel(), phase, Step.Kind.NEW_BURST, burst));
                addTraffic(phase, spec.gapSeconds());
                bursts.forEach((queryClass, burst) ->
                        addStep("repeated-" + queryClass.getLabel(), phase, Step.Kind.REPEATED_BURST, burst));
            }
            case ONE_STORE -> {
                List<TraceQuery> queries =
                        OneStoreQueries.generateQueries(chain.getSpec(), spec.oneStoreQueryCount(), spec.seed());
                int warmUpCount = queries.size() / 5;
                addStep("one-store-warm-up", phase, Step.Kind.PREPARATION, queries.subList(0, warmUpCount));
                addStep("one-store", phase, Step.Kind.ONE_STORE, queries.subList(warmUpCount, queries.size()));
            }
            case HIGH_LOAD -> addHighLoad();
        }
    }

    private void addMainBurst(Phase phase) {
        List<TraceQuery> burst = selectQueries(mainTrace, true, burstCount++ * PERIOD_MS, PERIOD_MS);
        Step.Kind kind = switch (burstCount) {
            case 1 -> Step.Kind.COLD_BURST;
            case 2 -> Step.Kind.PREPARATION;
            default -> Step.Kind.WARM_BURST;
        };
        addStep("burst-" + burstCount, phase, kind, burst);
    }

    /** Continues the ordinary traffic at its real rate, where its previous step ended. */
    private void addTraffic(Phase phase, int seconds) {
        Duration duration = Duration.ofSeconds(seconds);
        steps.add(new Step(
                "traffic-" + ++trafficCount,
                phase,
                burstCount < 2 ? Step.Kind.PREPARATION : Step.Kind.BETWEEN_BURSTS,
                selectQueries(mainTrace, false, trafficOffsetMs, duration.toMillis()),
                duration));
        trafficOffsetMs += duration.toMillis();
    }

    /** Adds half of the burst of the higher rate, and its ordinary traffic, in one open loop. */
    private void addHighLoad() {
        List<TraceQuery> generated =
                generateTrace(spec.otherTemplates(), 2, MAX_HIGH_LOAD_SECONDS, HIGH_LOAD_RATE_FACTOR);
        Duration duration = Duration.ofSeconds(Math.min(MAX_HIGH_LOAD_SECONDS, spec.periodSeconds()));
        List<TraceQuery> burst = selectQueries(generated, true, 0, PERIOD_MS);
        List<TraceQuery> trace = new ArrayList<>(burst.subList(0, burst.size() / 2));
        trace.addAll(selectQueries(generated, false, 0, duration.toMillis()));
        steps.add(new Step("high-load", Phase.HIGH_LOAD, Step.Kind.HIGH_LOAD, trace, duration));
    }

    private void addStep(String name, Phase phase, Step.Kind kind, List<TraceQuery> trace) {
        steps.add(new Step(name, phase, kind, trace, Duration.ZERO));
    }

    private List<TraceQuery> generateBurst(QueryTemplate.Group templates, int dashboardSetIndex) {
        return selectQueries(
                generateTrace(templates, dashboardSetIndex, ScheduleSpec.FULL_PERIOD_SECONDS, 1), true, 0, PERIOD_MS);
    }

    private List<TraceQuery> generateTrace(
            QueryTemplate.Group templates, int dashboardSetIndex, int durationSeconds, int rateFactor) {
        return WorkloadGenerator.generate(
                chain,
                new WorkloadSpec(
                        spec.workload(),
                        templates,
                        durationSeconds,
                        spec.queriesPerHour() * rateFactor,
                        1,
                        spec.seed() + dashboardSetIndex * SEED_STRIDE));
    }

    /** Returns the burst queries or the other queries of an interval, with times from startMs. */
    private static List<TraceQuery> selectQueries(
            List<TraceQuery> trace, boolean isBurst, long startMs, long lengthMs) {
        return trace.stream()
                .filter(query -> (query.phase() != TracePhase.BETWEEN_BURSTS) == isBurst)
                .filter(query -> query.timeMs() >= startMs && query.timeMs() < startMs + lengthMs)
                .map(query -> query.withTime(query.timeMs() - startMs))
                .toList();
    }
}
