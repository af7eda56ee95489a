package dev.carpool.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.bench.data.BodegaSchema;
import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.bench.data.DataSubset.Slice;
import dev.carpool.bench.history.HistoryEvent;
import dev.carpool.bench.history.RecordedChange;
import dev.carpool.bench.oracle.Oracle;
import dev.carpool.bench.oracle.ReadSetAnalyzer;
import dev.carpool.bench.workload.QueryTemplate;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.bench.workload.WorkloadGenerator;
import dev.carpool.bench.workload.WorkloadSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An oracle that holds a part of a chain gives the answers of one that holds all of it. */
class BudgetedSampleTest {
    private static final ChainSpec CHAIN = new ChainSpec(6, 1, 60, 50, 30, ChainSpec.DEFAULT_END_DATE, 1);

    @TempDir
    static Path directory;

    @BeforeAll
    static void generateChain() throws Exception {
        new DataGenerator(CHAIN, directory.resolve("whole")).generateSites(Set.of(), _ -> {});
    }

    @Test
    void comparesAChainWideAnswerOfEveryClassWithinTheBudget() throws Exception {
        List<HistoryEvent> events = new ArrayList<>(List.of(new HistoryEvent.RunStart(CHAIN, 0, 1)));
        WorkloadSpec workload =
                new WorkloadSpec(WorkloadSpec.Kind.COLD_BURST, QueryTemplate.Group.STANDARD, 1, 1, 400, 1);
        try (Oracle oracle = new Oracle(BodegaSchema.SQL, directory.resolve("whole"), directory)) {
            for (TraceQuery query : WorkloadGenerator.generate(new Chain(CHAIN), workload)) {
                String key = "q" + events.size();
                List<List<@Nullable String>> rows = oracle.queryRows(query.sql()).stream()
                        .map(row -> row.stream()
                                .<@Nullable String>map(BudgetedSampleTest::formatValue)
                                .toList())
                        .toList();
                events.add(new HistoryEvent.Submission(key, query, 0, 0));
                events.add(new HistoryEvent.Answer(key, 1, 0, 0, false, List.of(), List.of(), rows.size(), rows, 0));
            }
        }

        CheckResult result = checkHistory(events);

        assertThat(result.violations()).isEmpty();
        assertThat(result.comparedCount()).isBetween(100, 350);
        assertThat(result.sampleDescription()).hasSize(6).noneMatch(line -> line.contains("and 0 of those"));

        assertThat(directory.resolve("absent")).doesNotExist();
        assertThat(result.sampleDescription().getLast()).contains("NOT COVERED");

        long shapeCount = events.stream()
                .filter(HistoryEvent.Submission.class::isInstance)
                .map(event -> ((HistoryEvent.Submission) event).query().getShape())
                .distinct()
                .count();
        for (long maxRowCount : List.of(22_000L, 1_000_000L)) {
            assertThat((long) checkHistory(events, 1e-9, maxRowCount).comparedCount())
                    .isBetween(shapeCount, shapeCount + 5);
        }

        events.replaceAll(event -> event instanceof HistoryEvent.Answer answer
                ? new HistoryEvent.Answer(
                        answer.key(), 1, 0, 0, false, List.of(), List.of(), 1, List.of(List.of("wrong")), 0)
                : event);
        assertThat(checkHistory(events).violations()).hasSize(result.comparedCount());
    }

    @Test
    void excludesOnlyRowsThatCannotAffectTheQuery() throws Exception {
        RecordedChange move =
                new RecordedChange("sites", RecordedChange.UPSERT, Map.of("site_id", "5", "store_cluster", "new"));
        try (ReadSetAnalyzer analyzer = new ReadSetAnalyzer(CHAIN, directory.resolve("whole"), List.of(move))) {
            Map<String, String> expectedSlicesByClause = Map.of(
                    "sales WHERE site_id IN (1, 2) AND sale_date > DATE '2026-12-27' AND quantity > 1",
                    "sales 2x3",
                    "sales s JOIN sites t ON t.site_id = s.site_id WHERE t.store_cluster = 'new'",
                    "sales 1x60",
                    "sales s, calendar c WHERE c.calendar_date = s.sale_date AND c.is_holiday",
                    "sales 8x3",
                    "sales s WHERE s.site_id = 1 OR s.quantity > 1",
                    "sales 8x60",
                    "sales s LEFT JOIN sites t ON t.site_id = s.site_id AND t.site_id = 1 WHERE t.region IS NULL",
                    "sales 8x60",
                    "stock k LEFT JOIN sales s ON s.site_id = 2 AND k.site_id = 3 WHERE s.sale_date IS NULL",
                    "stock 8x60, sales 1x60",
                    "stock k FULL JOIN sales s ON s.site_id = 2 WHERE k.site_id IS NULL",
                    "stock 8x60, sales 8x60",
                    "sales s WHERE s.site_id = 1 AND EXISTS (SELECT 1 FROM stock k WHERE s.site_id = 2)",
                    "sales 1x60, stock 8x60",
                    "(WITH sites AS (SELECT 3 AS site_id, 'x' AS region)"
                            + " SELECT 1 FROM sales s JOIN sites t ON t.site_id = s.site_id WHERE t.region = 'x') q",
                    "sales 8x60");
            for (Map.Entry<String, String> entry : expectedSlicesByClause.entrySet()) {
                List<String> slices = analyzer.findSlices("SELECT count(*) FROM " + entry.getKey()).stream()
                        .map(BudgetedSampleTest::describeSlice)
                        .toList();
                assertThat(String.join(", ", slices)).as(entry.getKey()).isEqualTo(entry.getValue());
            }
        }
    }

    @Test
    void timestampBoundsExcludeDays() throws Exception {
        Map<String, Integer> dayCountsByCondition = Map.of(
                "s.sold_at > TIMESTAMP '2026-12-31 09:00:00' - INTERVAL '48 hours'", 2,
                "s.sold_at < TIMESTAMP '2026-12-29 09:00:00'", 59,
                "s.sold_at BETWEEN TIMESTAMP '2026-12-20 23:00:00' AND TIMESTAMP '2026-12-22 01:00:00'", 3,
                "s.sold_at NOT BETWEEN TIMESTAMP '2026-12-20 23:00:00' AND TIMESTAMP '2026-12-22 01:00:00'", 60,
                "s.sold_at + INTERVAL '9 days' > TIMESTAMP '2026-12-29 09:00:00'", 60,
                "TIMESTAMP '2026-12-29 09:00:00' > s.sold_at", 60);
        try (ReadSetAnalyzer analyzer = new ReadSetAnalyzer(CHAIN, directory.resolve("whole"), List.of())) {
            for (Map.Entry<String, Integer> entry : dayCountsByCondition.entrySet()) {
                assertThat(analyzer.findSlices("SELECT count(*) FROM sales s WHERE " + entry.getKey()))
                        .as(entry.getKey())
                        .map(BudgetedSampleTest::describeSlice)
                        .containsExactly("sales 8x" + entry.getValue());
            }
        }
    }

    private static CheckResult checkHistory(List<HistoryEvent> events) throws Exception {
        return checkHistory(events, 1, 6000);
    }

    private static CheckResult checkHistory(List<HistoryEvent> events, double sampleFraction, long maxRowCount)
            throws Exception {
        Path file = directory.resolve("history.jsonl");
        HistoryEvent.FILE_FORMAT.write(file, events);
        return HistoryChecker.checkHistory(
                file,
                directory.resolve("absent"),
                new HistoryChecker.Options(sampleFraction, 0, false, 1, maxRowCount));
    }

    private static String describeSlice(Slice slice) {
        return "%s %dx%d"
                .formatted(
                        slice.table(),
                        slice.siteIds().cardinality(),
                        slice.dayIndexes().cardinality());
    }

    private static @Nullable String formatValue(@Nullable Object value) {
        return switch (value) {
            case null -> null;
            case Boolean flag -> flag ? "t" : "f";
            default -> value.toString();
        };
    }
}
