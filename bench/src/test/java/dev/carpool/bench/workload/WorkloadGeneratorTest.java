package dev.carpool.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.bench.data.BodegaSchema;
import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.ChainSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadGeneratorTest {
    private final Chain chain = new Chain(new ChainSpec(16, 2, 400, 2000, 100, ChainSpec.DEFAULT_END_DATE, 1));

    @Test
    void peakHourHasFourBurstsWithNewPanels() {
        List<TraceQuery> trace = generate(WorkloadSpec.Kind.MIXED, QueryTemplate.Group.STANDARD);

        assertThat(trace.size()).isBetween(24_400, 25_100);
        assertThat(getTemplateNames(trace))
                .hasSameSizeAs(QueryTemplate.Group.STANDARD.readTemplates(BodegaSchema.NAME));
        Set<String> earlierTexts = new HashSet<>();
        for (long second : List.of(0L, 900L, 1800L, 2700L)) {
            TracePhase phase = second == 0 ? TracePhase.COLD_BURST : TracePhase.LATER_BURST;
            List<String> texts = trace.stream()
                    .filter(query -> query.timeMs() / 1000 == second && query.phase() == phase)
                    .map(TraceQuery::sql)
                    .toList();
            assertThat(texts).hasSize(2000).doesNotHaveDuplicates();
            long newCount = texts.stream().filter(earlierTexts::add).count();
            assertThat(newCount).isBetween(second == 0 ? 2000L : 500L, second == 0 ? 2000L : 1000L);
        }
    }

    @Test
    void longerTraceStartsWithTheShorterOneAndHasNewQueriesInEveryHour() {
        List<TraceQuery> trace = WorkloadGenerator.generate(
                chain,
                new WorkloadSpec(
                        WorkloadSpec.Kind.MIXED,
                        QueryTemplate.Group.STANDARD,
                        4 * 3600,
                        WorkloadSpec.PEAK_QUERIES_PER_HOUR,
                        2000,
                        1));

        assertThat(trace.stream().filter(query -> query.timeMs() < 3_600_000).toList())
                .isEqualTo(generate(WorkloadSpec.Kind.MIXED, QueryTemplate.Group.STANDARD));
        Set<String> texts = new HashSet<>();
        assertThat(trace.stream()
                        .filter(query -> texts.add(query.sql()) && query.timeMs() >= 3 * 3_600_000)
                        .count())
                .isBetween(8500L, 11_500L);
    }

    @Test
    void coldBurstHasDistinctSimultaneousQueries() {
        List<TraceQuery> trace = generate(WorkloadSpec.Kind.COLD_BURST, QueryTemplate.Group.STANDARD);

        assertThat(trace).hasSize(2000).allMatch(query -> query.timeMs() == 0);
        assertThat(trace).extracting(TraceQuery::sql).doesNotHaveDuplicates();
    }

    @Test
    void extendedTemplatesAreNotInTheStandardWorkload() {
        assertThat(getTemplateNames(generate(WorkloadSpec.Kind.COLD_BURST, QueryTemplate.Group.EXTENDED)))
                .isNotEmpty()
                .doesNotContainAnyElementsOf(
                        getTemplateNames(generate(WorkloadSpec.Kind.MIXED, QueryTemplate.Group.STANDARD)));
    }

    @Test
    void heldOutTemplatesAndPanelsAreInNoOtherGroup() {
        assertThat(getTemplateNames(generate(WorkloadSpec.Kind.DASHBOARDS, QueryTemplate.Group.HELD_OUT)))
                .hasSizeGreaterThan(40)
                .doesNotContainAnyElementsOf(
                        getTemplateNames(generate(WorkloadSpec.Kind.DASHBOARDS, QueryTemplate.Group.ALL)));
    }

    @Test
    void variedTemplatesAndPanelsAreNotInAll() {
        assertThat(getTemplateNames(generate(WorkloadSpec.Kind.DASHBOARDS, QueryTemplate.Group.VARIED)))
                .hasSizeGreaterThan(70)
                .doesNotContainAnyElementsOf(
                        getTemplateNames(generate(WorkloadSpec.Kind.DASHBOARDS, QueryTemplate.Group.ALL)));
    }

    @Test
    void driftChangesTheMostFrequentTemplate() {
        Map<Long, Map<String, Long>> countsByPhase =
                generate(WorkloadSpec.Kind.DRIFT, QueryTemplate.Group.STANDARD).stream()
                        .collect(Collectors.groupingBy(
                                query -> query.timeMs() / 900_000,
                                Collectors.groupingBy(TraceQuery::template, Collectors.counting())));

        assertThat(countsByPhase.values().stream()
                        .map(counts -> Collections.max(counts.entrySet(), Map.Entry.comparingByValue())
                                .getKey())
                        .distinct())
                .hasSizeGreaterThan(2);
    }

    @Test
    void traceSurvivesItsFileFormat(@TempDir Path directory) throws IOException {
        List<TraceQuery> trace = generate(WorkloadSpec.Kind.LOW_OVERLAP, QueryTemplate.Group.ALL);
        TraceQuery.FILE_FORMAT.write(directory.resolve("trace.jsonl"), trace);

        assertThat(TraceQuery.FILE_FORMAT.read(directory.resolve("trace.jsonl")))
                .isEqualTo(trace);
    }

    private List<TraceQuery> generate(WorkloadSpec.Kind kind, QueryTemplate.Group templates) {
        return WorkloadGenerator.generate(
                chain, new WorkloadSpec(kind, templates, 3600, WorkloadSpec.PEAK_QUERIES_PER_HOUR, 2000, 1));
    }

    private static Set<String> getTemplateNames(List<TraceQuery> trace) {
        return trace.stream().map(TraceQuery::template).collect(Collectors.toSet());
    }
}
