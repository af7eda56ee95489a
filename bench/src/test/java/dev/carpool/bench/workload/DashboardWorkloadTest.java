package dev.carpool.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.ChainSpec;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DashboardWorkloadTest {
    private static final ChainSpec SPEC = new ChainSpec(32, 2, 800, 2000, 100, ChainSpec.DEFAULT_END_DATE, 1);

    private final Chain chain = new Chain(SPEC);

    @Test
    void peakHourHasTheRateAndBurstsOfTheMixedWorkload() {
        List<TraceQuery> trace = generateTrace(3600);

        assertThat(trace.size()).isBetween(24_400, 25_100);
        Set<String> earlierTexts = new HashSet<>();
        for (long second : List.of(0L, 900L, 1800L, 2700L)) {
            List<String> texts = trace.stream()
                    .filter(query -> query.timeMs() / 1000 == second && query.phase() != TracePhase.BETWEEN_BURSTS)
                    .map(TraceQuery::sql)
                    .toList();
            assertThat(texts).hasSize(2000).doesNotHaveDuplicates();
            assertThat(texts.stream().filter(earlierTexts::add).count())
                    .isBetween(second == 0 ? 2000L : 500L, second == 0 ? 2000L : 1000L);
        }
        assertThat(trace.stream().map(TraceQuery::getReportedKind).distinct())
                .containsExactlyInAnyOrder(
                        "analyst",
                        "single-panel",
                        "page",
                        "store-page",
                        "last-hours",
                        "rolling-days",
                        "periods",
                        "last-year",
                        "year-by-attributes",
                        "many-years");
        assertThat(trace.stream().filter(query -> query.timeMs() < 1_000_000).toList())
                .isEqualTo(generateTrace(1000));
    }

    @Test
    void changedFilterChangesAPageButNotAManagersStore() {
        for (PageTemplate template : PageTemplate.readAll(QueryTemplate.Group.ALL)) {
            Page page = new Page(template, chain, new SplittableRandom(1));
            Set<String> storeIds = new HashSet<>();
            for (int changeCount = 0; changeCount < 10; changeCount++) {
                List<TraceQuery> panels = page.createQueries();
                assertThat(panels)
                        .hasSizeBetween(Page.MIN_PANEL_COUNT, Page.MAX_PANEL_COUNT)
                        .isEqualTo(page.createQueries());
                panels.forEach(panel -> storeIds.add(panel.sql().replaceAll(".* s\\.site_id = (\\d+).*", "$1")));
                page.changeFilter();
                assertThat(page.createQueries()).isNotEqualTo(panels);
            }
            assertThat(storeIds.size() == 1).isEqualTo(template.isForOneStore());
        }
    }

    @Test
    void boundClockFollowsTheLiveWriter() {
        long startMs = Instant.parse("2027-01-01T23:00:00.400Z").toEpochMilli();
        TraceQuery query = new TraceQuery(
                0, "test", QueryClass.ROLL_UP, ClockLiterals.formatToday(SPEC) + ", " + ClockLiterals.formatNow(SPEC));

        assertThat(query.bindClock(startMs, startMs, 1).sql())
                .isEqualTo("(current_date - 1), (now() - INTERVAL '136800 seconds')")
                .isEqualTo(query.bindClock(startMs, startMs + 900_700, 1).sql());
        assertThat(query.bindClock(startMs, startMs + 3_600_000, 1).sql())
                .as("after midnight")
                .isEqualTo("(current_date - 2), (now() - INTERVAL '136800 seconds')");
        assertThat(query.bindClock(startMs, startMs + 100_000, 9).sql())
                .as("at speed 9")
                .isEqualTo("(current_date - 1), (now() - INTERVAL '136000 seconds')");
        long earlierStartMs = Instant.parse("2026-12-30T09:00:00Z").toEpochMilli();
        assertThat(query.bindClock(earlierStartMs, earlierStartMs, 1).sql())
                .isEqualTo("(current_date + 1), (now() - INTERVAL '-86400 seconds')");
    }

    private List<TraceQuery> generateTrace(int durationSeconds) {
        return WorkloadGenerator.generate(
                chain,
                new WorkloadSpec(
                        WorkloadSpec.Kind.DASHBOARDS,
                        QueryTemplate.Group.STANDARD,
                        durationSeconds,
                        WorkloadSpec.PEAK_QUERIES_PER_HOUR,
                        2000,
                        1));
    }
}
