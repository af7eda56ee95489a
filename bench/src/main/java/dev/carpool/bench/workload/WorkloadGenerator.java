package dev.carpool.bench.workload;

import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.Randomness;
import dev.carpool.bench.data.WeightedSampler;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Generates a trace from a chain and a workload spec. The same inputs give the same trace. */
public final class WorkloadGenerator {
    private static final int PEAK_DASHBOARD_COUNT = 3000;
    private static final int PEAK_ANALYST_COUNT = 900;
    private static final long MINUTE_MS = 60_000;
    private static final long HOUR_MS = 60 * MINUTE_MS;
    private static final long DRIFT_PHASE_MS = 15 * MINUTE_MS;
    private static final int HOT_TEMPLATE_COUNT = 10;
    /** The first full hour, when all aligned dashboards refresh together. */
    private static final long FIRST_HOUR_MS = 7 * MINUTE_MS + 30_000;

    private static final int BURST_JITTER_MS = 1000;

    /** A refresh interval, the share of dashboards that have it, and the share of those that follow the clock. */
    private record Schedule(long intervalMs, double share, double alignedShare) {}

    private static final List<Schedule> SCHEDULES = List.of(
            new Schedule(2 * MINUTE_MS, 0.02, 0),
            new Schedule(5 * MINUTE_MS, 0.11, 0.3),
            new Schedule(15 * MINUTE_MS, 0.31, 0.6),
            new Schedule(30 * MINUTE_MS, 0.26, 0.75),
            new Schedule(HOUR_MS, 0.30, 0.85));

    /** The popularity of the templates and the date that "recent" refers to, during one part of the trace. */
    private record Phase(long startMs, long endMs, WeightedSampler templates, LocalDate anchorDate) {}

    private record Analyst(String storeFilter, List<QueryTemplate> favoriteTemplates) {}

    private final Chain chain;
    private final WorkloadSpec spec;
    private final List<QueryTemplate> templates;
    private final SplittableRandom random;
    private final List<TraceQuery> queries = new ArrayList<>();

    private WorkloadGenerator(Chain chain, WorkloadSpec spec) {
        this.chain = chain;
        this.spec = spec;
        templates = spec.templates().readTemplates();
        random = new Randomness(spec.seed()).derive(spec.kind().name()).createRandom(0, 0);
    }

    /** Returns the queries in the order of their times. */
    public static List<TraceQuery> generate(Chain chain, WorkloadSpec spec) {
        return new WorkloadGenerator(chain, spec).generateQueries();
    }

    private List<TraceQuery> generateQueries() {
        long durationMs = spec.durationSeconds() * 1000L;
        Phase steady = new Phase(
                0,
                durationMs,
                new WeightedSampler(
                        templates.stream().mapToDouble(QueryTemplate::weight).toArray()),
                chain.getSpec().getLiveDate());
        switch (spec.kind()) {
            case MIXED -> addMixedQueries(steady);
            case COLD_BURST -> addColdBurst(steady);
            case DRIFT -> {
                for (long startMs = 0; startMs < durationMs; startMs += DRIFT_PHASE_MS) {
                    addMixedQueries(drawDriftPhase(startMs, Math.min(durationMs, startMs + DRIFT_PHASE_MS)));
                }
            }
            case LOW_OVERLAP -> addLowOverlapQueries(steady);
        }
        queries.sort(Comparator.comparingLong(TraceQuery::timeMs));
        return queries;
    }

    private void addMixedQueries(Phase phase) {
        double scale = (double) spec.queriesPerHour() / WorkloadSpec.PEAK_QUERIES_PER_HOUR;
        double dashboardQueriesPerHour = 0;
        for (Schedule schedule : SCHEDULES) {
            for (int index = 0; index < Math.round(PEAK_DASHBOARD_COUNT * scale * schedule.share()); index++) {
                addDashboard(phase, schedule);
                dashboardQueriesPerHour += (double) HOUR_MS / schedule.intervalMs();
            }
        }
        List<Analyst> analysts = Stream.generate(() -> new Analyst(
                        QueryParameters.drawStoreFilter(chain, random),
                        Stream.generate(() -> drawTemplate(phase)).limit(6).toList()))
                .limit((long) Math.ceil(PEAK_ANALYST_COUNT * scale))
                .toList();
        WeightedSampler activity = new WeightedSampler(analysts.stream()
                .mapToDouble(_ -> Randomness.nextLogNormal(random, 1))
                .toArray());
        for (long timeMs : drawArrivalTimes(phase, spec.queriesPerHour() - dashboardQueriesPerHour)) {
            Analyst analyst = analysts.get(activity.sampleIndex(random));
            QueryTemplate template =
                    random.nextBoolean() ? Randomness.choose(random, analyst.favoriteTemplates()) : drawTemplate(phase);
            String storeFilter =
                    random.nextBoolean() ? analyst.storeFilter() : QueryParameters.drawStoreFilter(chain, random);
            queries.add(template.createQuery(
                    timeMs, QueryParameters.drawSkewed(chain, phase.anchorDate(), storeFilter, random)));
        }
    }

    private void addDashboard(Phase phase, Schedule schedule) {
        TraceQuery query = drawQuery(phase);
        long offsetMs = random.nextDouble() < schedule.alignedShare()
                ? FIRST_HOUR_MS + random.nextInt(BURST_JITTER_MS)
                : random.nextLong(schedule.intervalMs());
        long firstMs = phase.startMs() + Math.floorMod(offsetMs - phase.startMs(), schedule.intervalMs());
        for (long timeMs = firstMs; timeMs < phase.endMs(); timeMs += schedule.intervalMs()) {
            queries.add(query.withTime(timeMs));
        }
    }

    private void addColdBurst(Phase phase) {
        Set<String> texts = new HashSet<>();
        while (texts.size() < spec.burstSize()) {
            TraceQuery query = drawQuery(phase);
            if (texts.add(query.sql())) {
                queries.add(query);
            }
        }
    }

    private void addLowOverlapQueries(Phase phase) {
        List<QueryTemplate> candidates =
                templates.stream().filter(QueryTemplate::readsOnlySales).toList();
        for (long timeMs : drawArrivalTimes(phase, spec.queriesPerHour())) {
            queries.add(Randomness.choose(random, candidates)
                    .createQuery(timeMs, QueryParameters.drawUnique(chain, random)));
        }
    }

    /** A few templates get about 90% of the traffic, and half of the phases look at an older part of the history. */
    private Phase drawDriftPhase(long startMs, long endMs) {
        double[] weights = templates.stream().mapToDouble(QueryTemplate::weight).toArray();
        double hotWeight = 9 * Arrays.stream(weights).sum() / HOT_TEMPLATE_COUNT;
        WeightedSampler baseline = new WeightedSampler(weights);
        for (int index = 0; index < HOT_TEMPLATE_COUNT; index++) {
            weights[baseline.sampleIndex(random)] += hotWeight;
        }
        int ageDays = random.nextBoolean() ? 0 : random.nextInt(chain.getSpec().dayCount());
        return new Phase(
                startMs,
                endMs,
                new WeightedSampler(weights),
                chain.getSpec().getLiveDate().minusDays(ageDays));
    }

    private QueryTemplate drawTemplate(Phase phase) {
        return templates.get(phase.templates().sampleIndex(random));
    }

    private TraceQuery drawQuery(Phase phase) {
        return drawTemplate(phase)
                .createQuery(
                        0,
                        QueryParameters.drawSkewed(
                                chain, phase.anchorDate(), QueryParameters.drawStoreFilter(chain, random), random));
    }

    /** A Poisson process, conditioned on its expected number of arrivals. */
    private long[] drawArrivalTimes(Phase phase, double queriesPerHour) {
        long count = Math.max(0, Math.round(queriesPerHour * (phase.endMs() - phase.startMs()) / HOUR_MS));
        return random.longs(count, phase.startMs(), phase.endMs()).toArray();
    }
}
