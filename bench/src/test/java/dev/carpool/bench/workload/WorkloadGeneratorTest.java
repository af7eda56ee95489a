package dev.carpool.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.ChainSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadGeneratorTest {
    private final Chain chain = new Chain(new ChainSpec(16, 2, 400, 2000, 100, ChainSpec.DEFAULT_END_DATE, 1));

    @Test
    void peakHourRepeatsAboutHalfOfItsTextAndHasABurst() {
        List<TraceQuery> trace = generate(WorkloadSpec.Kind.MIXED, QueryTemplate.Group.STANDARD);

        assertThat(trace.size()).isBetween(24_900, 25_100);
        assertThat(trace.stream().map(TraceQuery::sql).distinct().count()).isBetween(10_000L, 13_000L);
        assertThat(getTemplateNames(trace)).hasSizeGreaterThanOrEqualTo(60);
        assertThat(Collections.max(trace.stream()
                        .collect(Collectors.groupingBy(query -> query.timeMs() / 1000, Collectors.counting()))
                        .values()))
                .isBetween(1800L, 2200L);
        assertThat(trace).isEqualTo(generate(WorkloadSpec.Kind.MIXED, QueryTemplate.Group.STANDARD));
    }

    @Test
    void coldBurstHasDistinctSimultaneousQueries() {
        List<TraceQuery> trace = generate(WorkloadSpec.Kind.COLD_BURST, QueryTemplate.Group.STANDARD);

        assertThat(trace).hasSize(2000).allMatch(query -> query.timeMs() == 0);
        assertThat(trace).extracting(TraceQuery::sql).doesNotHaveDuplicates();
    }

    @Test
    void heldOutTemplatesAreNotInTheStandardWorkload() {
        assertThat(getTemplateNames(generate(WorkloadSpec.Kind.COLD_BURST, QueryTemplate.Group.HELD_OUT)))
                .isNotEmpty()
                .doesNotContainAnyElementsOf(
                        getTemplateNames(generate(WorkloadSpec.Kind.MIXED, QueryTemplate.Group.STANDARD)));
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
