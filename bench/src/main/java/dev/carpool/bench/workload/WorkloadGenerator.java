package dev.carpool.bench.workload;

import dev.carpool.bench.Arguments;
import dev.carpool.bench.data.BodegaSchema;
import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.HotelGenerator;
import dev.carpool.bench.data.Randomness;
import dev.carpool.bench.data.WeightedSampler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates a trace in intervals of 15 minutes. The same inputs give the same trace, and a longer trace starts with
 * every shorter one, so that runs of different lengths can be compared.
 */
public final class WorkloadGenerator {
    private static final long MINUTE_MS = 60_000;
    private static final long HOUR_MS = 60 * MINUTE_MS;
    private static final long INTERVAL_MS = 15 * MINUTE_MS;
    private static final int BURST_JITTER_MS = 1000;
    private static final int HOT_TEMPLATE_COUNT = 10;
    /** Without this cap, the most frequent template would be hot in almost every interval. */
    private static final double MAX_HOT_WEIGHT = 8;

    // The shares of all queries. At the peak rate a burst has 2,000.
    private static final double BURST_SHARE = 0.32;
    private static final double UNALIGNED_SHARE = 0.38;
    private static final double ANALYST_SHARE = 0.30;

    // The dashboards workload. Viewers have a part of UNALIGNED_SHARE.
    private static final double VIEWER_SHARE = 0.12;
    /** A page has about seven panels, so pages have about 60% of the panels. */
    private static final double PAGE_PROBABILITY = 0.2;

    private static final int MAX_PAGE_VIEW_COUNT = 5;
    private static final double MEAN_VIEW_TIME_MS = 15_000;
    private static final int RECENT_DAY_COUNT = 92;
    private static final double LAST_YEAR_SHARE = 0.2;
    private static final double MULTI_YEAR_SESSION_SHARE = 0.04;

    private static final double COMPOSED_PANEL_SHARE = 0.3;
    private static final double COMPOSED_SESSION_SHARE = 0.85;
    /** The refresh intervals of the panels that are not aligned to the clock. */
    private static final List<Integer> REFRESH_MINUTES = List.of(2, 5, 15, 30, 60);

    private static final WeightedSampler REFRESH_SHARES = new WeightedSampler(5, 20, 35, 20, 20);
    private static final double MEAN_SESSION_QUERY_COUNT = 8;
    private static final double MEAN_THINK_TIME_MS = 40_000;
    private static final int MAX_EDIT_ATTEMPTS = 30;

    /** The popularity of the templates, and the date that "recent" refers to. */
    private record Popularity(WeightedSampler panelTemplates, WeightedSampler sessionTemplates, LocalDate anchorDate) {}

    /** Panels that refresh together at offsetMs plus each multiple of refreshMs. */
    private record UnalignedDashboard(List<TraceQuery> panels, long offsetMs, long refreshMs) {}

    private final WorkloadSpec spec;
    private final List<QueryTemplate> templates;
    private final Period history;
    private final BiFunction<Period, SplittableRandom, QueryParameters> parameterFactory;
    private final SplittableRandom random;
    private final List<TraceQuery> queries = new ArrayList<>();
    /** Null unless the workload has pages. */
    private final @Nullable PageSampler pages;

    private final List<UnalignedDashboard> unalignedDashboards = new ArrayList<>();
    /** The dashboards of all bursts so far, oldest first. A dashboard is a single panel, or the panels of a page. */
    private final List<List<TraceQuery>> burstDashboards = new ArrayList<>();

    private final Set<String> burstTexts = new HashSet<>();

    private WorkloadGenerator(
            WorkloadSpec spec,
            String schemaName,
            Period history,
            @Nullable PageSampler pages,
            BiFunction<Period, SplittableRandom, QueryParameters> parameterFactory) {
        this.spec = spec;
        this.history = history;
        this.pages = pages;
        this.parameterFactory = parameterFactory;
        templates = spec.templates().readTemplates(schemaName);
        random = new Randomness(spec.seed()).derive(spec.kind().name()).createRandom(0, 0);
    }

    /** Generates the trace for the schema that {@code carpool generate} wrote to dataDirectory. */
    public static List<TraceQuery> generate(Path dataDirectory, WorkloadSpec spec) throws IOException {
        Path hotelFile = dataDirectory.resolve(HotelGenerator.SPEC_FILE_NAME);
        if (!Files.exists(hotelFile)) {
            return generate(new Chain(ChainSpec.read(dataDirectory)), spec);
        }
        if (spec.kind() == WorkloadSpec.Kind.LOW_OVERLAP
                || spec.kind() == WorkloadSpec.Kind.DASHBOARDS
                || spec.templates() != QueryTemplate.Group.STANDARD) {
            throw Arguments.createError("The hotel schema has no --workload=%s with --templates=%s"
                    .formatted(spec.kind(), spec.templates()));
        }
        ChainSpec hotels = ChainSpec.readFile(hotelFile);
        return new WorkloadGenerator(
                        spec,
                        HotelGenerator.SCHEMA_NAME,
                        Period.getHistory(hotels),
                        null,
                        (period, random) -> new HotelParameters(hotels, period, random))
                .generateQueries();
    }

    /** Returns the queries in the order of their times. */
    public static List<TraceQuery> generate(Chain chain, WorkloadSpec spec) {
        return new WorkloadGenerator(
                        spec,
                        BodegaSchema.NAME,
                        Period.getHistory(chain.getSpec()),
                        spec.kind() == WorkloadSpec.Kind.DASHBOARDS ? new PageSampler(chain, spec.templates()) : null,
                        (period, random) -> spec.kind() == WorkloadSpec.Kind.LOW_OVERLAP
                                ? ChainParameters.drawUnique(chain, random)
                                : new ChainParameters(chain, period, random))
                .generateQueries();
    }

    private List<TraceQuery> generateQueries() {
        Popularity popularity = createPopularity(Set.of(), history.last());
        if (spec.kind() == WorkloadSpec.Kind.COLD_BURST) {
            return Stream.generate(
                            () -> drawNewDashboard(popularity, 1).getFirst().withArrival(0, TracePhase.COLD_BURST))
                    .limit(spec.burstSize())
                    .toList();
        }
        long durationMs = spec.durationSeconds() * 1000L;
        for (long startMs = 0; startMs < durationMs; startMs += INTERVAL_MS) {
            switch (spec.kind()) {
                case LOW_OVERLAP -> addLowOverlapQueries(startMs);
                case DRIFT -> {
                    burstDashboards.clear();
                    burstTexts.clear();
                    unalignedDashboards.clear();
                    addMixedQueries(startMs, drawDriftPopularity());
                }
                default -> addMixedQueries(startMs, popularity);
            }
        }
        queries.removeIf(query -> query.timeMs() >= durationMs);
        queries.sort(Comparator.comparingLong(TraceQuery::timeMs));
        return queries;
    }

    private void addMixedQueries(long startMs, Popularity popularity) {
        addBurst(startMs, popularity);
        addUnalignedDashboards(startMs, popularity);
        if (pages != null) {
            for (int remainingCount = drawQueryCount(VIEWER_SHARE); remainingCount > 0; ) {
                remainingCount -=
                        addViewer(pages.drawPage(random), startMs + random.nextLong(INTERVAL_MS), remainingCount);
            }
        }
        for (int remainingCount = drawQueryCount(ANALYST_SHARE); remainingCount > 0; ) {
            remainingCount -= addSession(startMs + random.nextLong(INTERVAL_MS), remainingCount, popularity);
        }
    }

    /** Half of the first burst is in every burst. Of a later burst, 25% to 50% is new, and the rest was in some earlier one. */
    private void addBurst(long startMs, Popularity popularity) {
        int panelCount = (int) Math.round(getMeanQueryCount(BURST_SHARE));
        TracePhase phase = startMs == 0 ? TracePhase.COLD_BURST : TracePhase.LATER_BURST;
        List<List<TraceQuery>> dashboards = new ArrayList<>();
        int addedCount = 0;
        if (!burstDashboards.isEmpty()) {
            int repeatedCount = (int) Math.ceil(panelCount * random.nextDouble(0.5, 0.75));
            Set<Integer> indexes = new HashSet<>();
            while (addedCount < repeatedCount) {
                int index = addedCount < panelCount / 2 ? indexes.size() : random.nextInt(burstDashboards.size());
                if (indexes.add(index)) {
                    List<TraceQuery> panels = burstDashboards.get(index);
                    dashboards.add(panels.subList(0, Math.min(panels.size(), repeatedCount - addedCount)));
                    addedCount += dashboards.getLast().size();
                }
            }
        }
        while (addedCount < panelCount) {
            dashboards.add(drawNewDashboard(popularity, panelCount - addedCount));
            addedCount += dashboards.getLast().size();
        }
        dashboards.forEach(panels -> addPanels(panels, startMs + random.nextInt(BURST_JITTER_MS), phase));
    }

    private void addUnalignedDashboards(long startMs, Popularity popularity) {
        double share = pages == null ? UNALIGNED_SHARE : UNALIGNED_SHARE - VIEWER_SHARE;
        double missingQueriesPerHour = unalignedDashboards.isEmpty() ? share * spec.queriesPerHour() : 0;
        while (missingQueriesPerHour > 0) {
            long refreshMs = MINUTE_MS * REFRESH_MINUTES.get(REFRESH_SHARES.sampleIndex(random));
            double refreshesPerHour = (double) HOUR_MS / refreshMs;
            List<TraceQuery> panels = drawDashboard(popularity, (int) (missingQueriesPerHour / refreshesPerHour));
            unalignedDashboards.add(new UnalignedDashboard(panels, random.nextLong(refreshMs), refreshMs));
            missingQueriesPerHour -= panels.size() * refreshesPerHour;
        }
        for (UnalignedDashboard dashboard : unalignedDashboards) {
            long firstMs = startMs + Math.floorMod(dashboard.offsetMs() - startMs, dashboard.refreshMs());
            for (long timeMs = firstMs; timeMs < startMs + INTERVAL_MS; timeMs += dashboard.refreshMs()) {
                addPanels(dashboard.panels(), timeMs, TracePhase.BETWEEN_BURSTS);
            }
        }
    }

    private void addPanels(List<TraceQuery> panels, long timeMs, TracePhase phase) {
        panels.forEach(panel -> queries.add(panel.withArrival(timeMs, phase)));
    }

    /** Adds the queries of a viewer who opens a page and changes its filters, and returns their number. */
    private int addViewer(Page page, long startMs, int targetQueryCount) {
        int queryCount = 0;
        long timeMs = startMs;
        int viewCount = 1 + random.nextInt(MAX_PAGE_VIEW_COUNT);
        for (int index = 0; index < viewCount && queryCount < targetQueryCount; index++) {
            List<TraceQuery> panels = page.createQueries();
            addPanels(panels, timeMs, TracePhase.BETWEEN_BURSTS);
            queryCount += panels.size();
            timeMs += (long) (MEAN_VIEW_TIME_MS * Randomness.nextLogNormal(random, 0.8));
            page.changeFilter();
        }
        return queryCount;
    }

    /** Adds one analyst's consecutive queries, each an edit of the one before, and returns their number. */
    private int addSession(long startMs, int maxQueryCount, Popularity popularity) {
        QuerySession session = pages == null ? drawUniformSession(popularity) : drawSkewedSession(popularity);
        int queryCount =
                Math.min(maxQueryCount, 1 + (int) (MEAN_SESSION_QUERY_COUNT * Randomness.nextLogNormal(random, 0.6)));
        Set<String> texts = new HashSet<>();
        long timeMs = startMs;
        for (int attemptCount = 0; texts.size() < queryCount && attemptCount < MAX_EDIT_ATTEMPTS; attemptCount++) {
            TraceQuery query = assignKind(session.createQuery(timeMs), "analyst");
            if (texts.add(query.sql())) {
                queries.add(query);
                timeMs += (long) (MEAN_THINK_TIME_MS * Randomness.nextLogNormal(random, 0.8));
                attemptCount = 0;
            }
            session.editQuery();
        }
        return texts.size();
    }

    /** Draws a session whose dates are mostly anywhere in the history. */
    private QuerySession drawUniformSession(Popularity popularity) {
        Period period = random.nextDouble() < 0.35
                ? Period.drawRecent(popularity.anchorDate(), random)
                : history.drawAnyPart(random);
        return new QuerySession(
                templates.get(popularity.sessionTemplates().sampleIndex(random)),
                parameterFactory.apply(period, random));
    }

    /** Draws a session about the last quarter, the same quarter of last year, or, for a roll-up, several years. */
    private QuerySession drawSkewedSession(Popularity popularity) {
        QueryTemplate template = templates.get(popularity.sessionTemplates().sampleIndex(random));
        double choice = random.nextDouble();
        Period dates = history.limitDays(RECENT_DAY_COUNT);
        Period period = random.nextBoolean() ? Period.drawRecent(history.last(), random) : dates.drawAnyPart(random);
        if (choice < MULTI_YEAR_SESSION_SHARE && template.queryClass == QueryClass.ROLL_UP) {
            dates = history;
            period = history.limitDays(365 * (2 + Randomness.nextZipfIndex(random, 9)));
        } else if (choice > 1 - LAST_YEAR_SHARE && history.getDayCount() > 365) {
            dates = new Period(history.first(), history.getLastYear().last()).limitDays(RECENT_DAY_COUNT);
            period = dates.drawPart(period.getDayCount(), random);
        }
        QueryParameters parameters = parameterFactory.apply(period, random);
        parameters.setHistory(dates);
        return new QuerySession(template, parameters);
    }

    private void addLowOverlapQueries(long startMs) {
        List<QueryTemplate> candidates =
                templates.stream().filter(QueryTemplate::readsOnlySales).toList();
        for (int remainingCount = drawQueryCount(1); remainingCount > 0; remainingCount--) {
            queries.add(new QuerySession(Randomness.choose(random, candidates), parameterFactory.apply(history, random))
                    .createQuery(startMs + random.nextLong(INTERVAL_MS)));
        }
    }

    /** Chooses the hot templates of an interval. Half of the intervals look at an older part of the history. */
    private Popularity drawDriftPopularity() {
        WeightedSampler sampler = new WeightedSampler(templates.stream()
                .mapToDouble(template -> Math.min(template.weight, MAX_HOT_WEIGHT))
                .toArray());
        Set<QueryTemplate> hotTemplates = Stream.generate(() -> templates.get(sampler.sampleIndex(random)))
                .limit(HOT_TEMPLATE_COUNT)
                .collect(Collectors.toSet());
        int ageDays = random.nextBoolean() ? 0 : random.nextInt(history.getDayCount());
        return createPopularity(hotTemplates, history.last().minusDays(ageDays));
    }

    private Popularity createPopularity(Set<QueryTemplate> hotTemplates, LocalDate anchorDate) {
        return new Popularity(
                createSampler(COMPOSED_PANEL_SHARE, hotTemplates),
                createSampler(COMPOSED_SESSION_SHARE, hotTemplates),
                anchorDate);
    }

    /** The hotTemplates, if there are any, get 90% of the draws, and composable templates get composedShare of the rest. */
    private WeightedSampler createSampler(double composedShare, Set<QueryTemplate> hotTemplates) {
        Map<Boolean, Double> totalWeights = templates.stream()
                .collect(Collectors.partitioningBy(
                        QueryTemplate::isComposable, Collectors.summingDouble(template -> template.weight)));
        return new WeightedSampler(templates.stream()
                .mapToDouble(template -> (template.isComposable() ? composedShare : 1 - composedShare)
                                * template.weight
                                / Objects.requireNonNull(totalWeights.get(template.isComposable()))
                        + (hotTemplates.contains(template) ? 9.0 / hotTemplates.size() : 0))
                .toArray());
    }

    /** Draws the panels of a page, if any page fits in maxPanelCount, or a single panel. */
    private List<TraceQuery> drawDashboard(Popularity popularity, int maxPanelCount) {
        if (pages != null && maxPanelCount >= Page.MAX_PANEL_COUNT && random.nextDouble() < PAGE_PROBABILITY) {
            return pages.drawPage(random).createQueries();
        }
        Period period = Period.drawRecent(popularity.anchorDate(), random);
        if (pages != null
                && !period.getLastYear().first().isBefore(history.first())
                && random.nextDouble() < LAST_YEAR_SHARE) {
            period = period.getLastYear();
        }
        QuerySession session = new QuerySession(
                templates.get(popularity.panelTemplates().sampleIndex(random)), parameterFactory.apply(period, random));
        return List.of(assignKind(session.createQuery(0), "single-panel"));
    }

    /** Draws a dashboard, without the panels that a burst already had, and records it for later bursts. */
    private List<TraceQuery> drawNewDashboard(Popularity popularity, int maxPanelCount) {
        while (true) {
            List<TraceQuery> panels = drawDashboard(popularity, maxPanelCount);
            List<TraceQuery> newPanels = panels.stream()
                    .filter(panel -> !burstTexts.contains(panel.sql()))
                    .toList();
            if (newPanels.size() >= Math.min(panels.size(), Page.MIN_PANEL_COUNT)) {
                newPanels.forEach(panel -> burstTexts.add(panel.sql()));
                burstDashboards.add(newPanels);
                return newPanels;
            }
        }
    }

    private TraceQuery assignKind(TraceQuery query, String kind) {
        return pages == null ? query : query.withKind(kind);
    }

    private double getMeanQueryCount(double share) {
        return share * spec.queriesPerHour() * INTERVAL_MS / HOUR_MS;
    }

    /** Rounds an interval's share of the rate at random, so that low rates keep their mean. */
    private int drawQueryCount(double share) {
        return (int) (getMeanQueryCount(share) + random.nextDouble());
    }
}
