package dev.carpool.site.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.site.scan.ScanRoute.Batch;
import dev.carpool.site.scan.TestingScanSite.Task;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares scans of segments and base aggregates with one SQL statement over the rows, for random definitions. */
class SiteScannerTest {
    private TestingScanSite site;

    @BeforeEach
    void openSite(@TempDir Path directory) {
        site = new TestingScanSite(directory);
    }

    @AfterEach
    void closeSite() {
        site.close();
    }

    /** With the smaller pool, a pass has several slices. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 64_000})
    void scansEqualSqlBeforeAndAfterThePartitionsVersion(int poolKib, @TempDir Path directory) {
        site.close();
        site = new TestingScanSite(directory, poolKib << 10);
        long before = site.commitChanges(200);
        site.commitChanges(200);
        site.runMaintenance();
        long advanced = site.commitChanges(200);
        site.runMaintenance();
        long after = site.commitChanges(200);
        site.restart();
        site.runMaintenance();

        List<Task> tasks = new ArrayList<>();
        for (long version : List.of(before, advanced, after)) {
            Stream.generate(() -> site.createTask(site.chooseDefinition(), site.chooseDates(), 0, version))
                    .limit(50)
                    .forEach(tasks::add);
        }
        site.runTasks(tasks);

        tasks.forEach(site::verifyAggregateRows);
        assertThat(tasks).filteredOn(task -> task.isShared).hasSizeGreaterThanOrEqualTo(poolKib > 1000 ? 150 : 120);
        assertThat(tasks.stream().filter(task -> task.route.batch().aggregateIndex() == Batch.ROWS))
                .hasSizeBetween(10, 120);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diffsInBothDirectionsEqualSql(boolean hasSegments) {
        if (hasSegments) {
            site.runMaintenance();
        }
        List<Task> slices = Stream.generate(() -> site.createTask(site.chooseDefinition(), site.chooseDates(), 0, 1))
                .limit(40)
                .toList();
        site.runTasks(slices);
        List<Long> versions = List.of(1L, site.addLine(), site.commitChanges(30), site.moveProduct(0, 10), 1L);

        for (int index = 1; index < versions.size(); index++) {
            long fromVersion = versions.get(index - 1);
            long toVersion = versions.get(index);
            List<Task> diffs = slices.stream()
                    .map(slice -> site.createTask(slice.key.definition(), slice.key.dates(), fromVersion, toVersion))
                    .toList();
            site.runTasks(diffs);

            diffs.forEach(site::verifyAggregateRows);
            assertThat(diffs).allMatch(diff -> diff.isShared == hasSegments);
            if (hasSegments && index == 2) {
                site.runMaintenance();
            }
        }
    }

    /** With the smaller pool, each partition is a slice of its own. */
    @ParameterizedTest
    @ValueSource(ints = {800, 64_000})
    void diffsOfDistinctCountsEqualSqlAcrossSeveralSlices(int poolKib, @TempDir Path directory) {
        site.close();
        site = new TestingScanSite(directory, poolKib << 10);
        site.runMaintenance();
        AggregateDefinition customers = new AggregateDefinition(
                TestingScanSite.SALES,
                List.of(),
                List.of(TestingScanSite.RECEIPT),
                List.of(Measure.of(
                        Measure.Kind.COUNT_DISTINCT, new Expression.Column("customer_id", SqlType.INTEGER))));
        site.commitChanges(200);
        long version = site.addReceipts(1500);
        List<Task> diffs = Stream.concat(
                        Stream.of(IntRanges.of(4)), IntStream.range(100, 124).mapToObj(day -> IntRanges.of(1, day)))
                .map(dates -> site.createTask(customers, dates, 1, version))
                .toList();

        site.runTasks(diffs);

        diffs.forEach(site::verifyAggregateRows);
        assertThat(diffs).anyMatch(diff -> diff.isShared);
    }

    @Test
    void sumOfMoreThan18DigitsEqualsSql() {
        site.runMaintenance();
        long version = site.addLargeSales();
        site.runMaintenance();
        AggregateDefinition total = new AggregateDefinition(
                TestingScanSite.SALES,
                List.of(),
                List.of(),
                List.of(Measure.of(Measure.Kind.SUM, TestingScanSite.AMOUNT)));
        List<Task> tasks = List.of(
                site.createTask(total, IntRanges.ALL, 0, version),
                site.createTask(TestingScanSite.TOP_PRODUCTS, IntRanges.ALL, 0, version));

        site.runTasks(tasks);

        tasks.forEach(site::verifyAggregateRows);
    }

    @Test
    void derivedSourceReadsPartialSumsAtEachVersion() {
        site.runMaintenance();
        AggregateDefinition best = TestingScanSite.TOP_PRODUCTS;
        long version = site.commitChanges(100);
        List<Task> tasks = List.of(
                site.createTask(best, IntRanges.of(1, 4), 0, version),
                site.createTask(best, IntRanges.of(100), 0, version),
                site.createTask(best, IntRanges.ALL, 1, version));

        site.runTasks(tasks);

        tasks.forEach(site::verifyAggregateRows);
        // A statement counts as 10 ms, and the rows of two dates would add 0.24 ms.
        assertThat(tasks).allMatch(task -> task.route.estimatedNanos() < 10_015_000);
    }

    @Test
    void subqueryWithoutABaseAggregateReadsTheSegmentsRows() {
        site.runMaintenance();
        AggregateDefinition byAmount =
                new AggregateDefinition(TestingScanSite.SALES, List.of(), List.of(TestingScanSite.AMOUNT), List.of());
        Column lineCount = new Column("line_count", SqlType.BIGINT);
        Source amounts = new Source.Derived(
                "SELECT count(*) FROM \"sales\" GROUP BY amount",
                List.of(lineCount),
                Map.of("sales", List.of("amount", "sale_date")),
                new Source.DatedInput("sales", List.of()),
                Long.MAX_VALUE,
                new Source.Structure(
                        new Source.Grouping(byAmount, List.of(), List.of(AggregateRows.ROW_COUNT)), List.of()));
        AggregateDefinition histogram = new AggregateDefinition(amounts, List.of(), List.of(lineCount), List.of());
        long version = site.commitChanges(100);
        List<Task> tasks = List.of(
                site.createTask(histogram, IntRanges.of(1, 4), 0, version),
                site.createTask(histogram, IntRanges.of(100), 0, version),
                site.createTask(histogram, IntRanges.ALL, 1, version));
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        Metrics.addRegistry(registry);

        site.runTasks(tasks);

        Metrics.removeRegistry(registry);
        tasks.forEach(site::verifyAggregateRows);
        assertThat(registry.counter("carpool.site.scan.rows").count()).isGreaterThan(1000);
    }

    /** The last interval splits a receipt across two dates, so the aggregate rows of single dates no longer add up. */
    @Test
    void diffsOfAPerReceiptSubqueryEqualSqlWhileTheDateIsProvenAndAfterwards() {
        site.runMaintenance();
        Column lineCount = new Column("line_count", SqlType.BIGINT);
        Column total = new Column("total", SqlType.numeric(38, 2));
        Measure firstDate = Measure.of(Measure.Kind.MIN, TestingScanSite.DATE);
        Measure sum = Measure.of(Measure.Kind.SUM, TestingScanSite.AMOUNT);
        AggregateDefinition byReceipt = new AggregateDefinition(
                TestingScanSite.SALES, List.of(), List.of(TestingScanSite.RECEIPT), List.of(firstDate, sum));
        Source receipts = new Source.Derived(
                """
                SELECT min(sale_date), count(*), CAST(coalesce(sum(amount), 0) AS DECIMAL(38,2)) FROM "sales"
                GROUP BY receipt_id""",
                List.of(TestingScanSite.DATE, lineCount, total),
                Map.of("sales", List.of("amount", "receipt_id", "sale_date")),
                new Source.DatedInput("sales", List.of("receipt_id")),
                Long.MAX_VALUE,
                new Source.Structure(
                        new Source.Grouping(
                                byReceipt,
                                List.of(),
                                List.of(
                                        AggregateRows.getMeasureColumn(
                                                byReceipt, byReceipt.measures().indexOf(firstDate)),
                                        AggregateRows.ROW_COUNT,
                                        AggregateRows.getMeasureColumn(
                                                byReceipt, byReceipt.measures().indexOf(sum)))),
                        List.of()));
        AggregateDefinition basketSizes = new AggregateDefinition(
                receipts, List.of(), List.of(lineCount), List.of(Measure.of(Measure.Kind.SUM, total)));
        List<Long> versions = List.of(1L, site.addLine(), site.addReceipt(), site.deleteLine(5999, 0), 1L);
        long split = site.splitReceipt(5);
        assertThat(versions).allMatch(site::isDateProven);
        assertThat(site.isDateProven(split)).isFalse();

        List<Task> diffs = new ArrayList<>();
        for (IntRanges dates : List.of(IntRanges.ALL, IntRanges.of(0, 5), IntRanges.of(1, 2), IntRanges.of(5))) {
            diffs.add(site.createTask(basketSizes, dates, 0, split));
            for (int index = 1; index < versions.size(); index++) {
                diffs.add(site.createTask(basketSizes, dates, versions.get(index - 1), versions.get(index)));
            }
            diffs.add(site.createTask(basketSizes, dates, versions.get(3), split));
        }
        site.runTasks(diffs);

        diffs.forEach(site::verifyAggregateRows);
        assertThat(diffs.subList(0, versions.size() + 1)).noneMatch(diff -> diff.chunks.isEmpty());
    }

    /** The subquery looks up the product whose id is the site's, which is 1. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void subqueryChangesOnlyWithTheSitesOwnReferenceRow(int movedId) {
        site.runMaintenance();
        Column category = new Column("category", SqlType.INTEGER);
        AggregateDefinition bySite = new AggregateDefinition(
                TestingScanSite.SALES,
                List.of(),
                List.of(new Expression.Lookup("products", "category", List.of(AggregateRows.SITE), SqlType.INTEGER)),
                List.of());
        Source source = new Source.Derived(
                "SELECT category, count(*) FROM \"sales\" s LEFT JOIN \"products\" p ON p.product_id = site_id GROUP BY 1",
                List.of(category, new Column("line_count", SqlType.BIGINT)),
                Map.of("sales", List.of("site_id"), "products", List.of("category", "product_id")),
                new Source.DatedInput("sales", List.of()),
                Long.MAX_VALUE,
                new Source.Structure(
                        new Source.Grouping(bySite, List.of(), List.copyOf(AggregateRows.getColumns(bySite))),
                        List.of()));
        Task diff = site.createTask(
                new AggregateDefinition(source, List.of(), List.of(category), List.of()),
                IntRanges.ALL,
                1,
                site.moveProduct(movedId, 0));

        site.runTasks(List.of(diff));

        site.verifyAggregateRows(diff);
        assertThat(diff.chunks).hasSize(movedId);
    }

    /** The table has 18,000 rows, of which about 45 have the product, in receipts of three lines. */
    @Test
    void diffAfterAProductMovesReadsOnlyItsRowsAndTheirReceipts() {
        long before = site.makeRareProduct();
        site.runMaintenance();
        List<AggregateDefinition> definitions = new ArrayList<>(List.of(TestingScanSite.defineBaskets(false)));
        Stream.of(
                        Measure.of(Measure.Kind.SUM, TestingScanSite.AMOUNT),
                        Measure.of(Measure.Kind.MAX, TestingScanSite.RECEIPT),
                        Measure.of(Measure.Kind.COUNT_DISTINCT, TestingScanSite.RECEIPT))
                .map(measure -> new AggregateDefinition(
                        TestingScanSite.SALES, List.of(), List.of(TestingScanSite.CATEGORY), List.of(measure)))
                .forEach(definitions::add);
        site.runTasks(definitions.stream()
                .map(definition -> site.createTask(definition, IntRanges.ALL, 0, before))
                .toList());
        long after = site.moveProduct(30, 0);
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        Metrics.addRegistry(registry);
        List<Task> diffs = definitions.stream()
                .map(definition -> site.createTask(definition, IntRanges.ALL, before, after))
                .toList();

        site.runTasks(diffs);

        Metrics.removeRegistry(registry);
        diffs.forEach(site::verifyAggregateRows);
        assertThat(diffs).allMatch(diff -> diff.isShared && !diff.chunks.isEmpty());
        assertThat(registry.get("carpool.site.scan.rows").counter().count()).isBetween(1.0, 1000.0);
    }

    /** Each product has about 450 rows, 24 rows of a base aggregate, and one in each of two periods. */
    @Test
    void diffsAfterPopularProductsMoveReadOnlyTheirAggregateRows() {
        site.runMaintenance();
        List<Measure> sums = List.of(Measure.of(Measure.Kind.SUM, TestingScanSite.AMOUNT));
        List<Long> versions = List.of(1L, site.moveProduct(1, 20), site.moveProduct(2, 20), site.moveProduct(1, 0));
        for (boolean isDaily : List.of(false, true)) {
            List<Expression> keys = isDaily
                    ? List.of(TestingScanSite.CATEGORY, TestingScanSite.DATE)
                    : List.of(TestingScanSite.CATEGORY);
            AggregateDefinition definition = new AggregateDefinition(TestingScanSite.SALES, List.of(), keys, sums);
            for (List<Integer> pair : List.of(List.of(0, 1), List.of(0, 2), List.of(1, 2), List.of(3, 0))) {
                Task diff = site.createTask(
                        definition, IntRanges.ALL, versions.get(pair.getFirst()), versions.get(pair.getLast()));
                SimpleMeterRegistry registry = new SimpleMeterRegistry();
                Metrics.addRegistry(registry);

                site.runTasks(List.of(diff));

                Metrics.removeRegistry(registry);
                site.verifyAggregateRows(diff);
                assertThat(registry.counter("carpool.site.scan.rows").count()).isZero();
                assertThat(registry.counter("carpool.compute.scanned.rows", "source", "correction")
                                .count())
                        .isBetween(1.0, isDaily ? 200.0 : 100.0);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        ">=, 01:00:00, true",
        "<, 01:00:00, true",
        ">, 01:00:00, false",
        "<=, 01:00:00, false",
        ">=, 01:30:00, false"
    })
    void hourlyAggregateServesOnlyBoundsAtWholeHours(String operator, String time, boolean isServed) {
        site.runMaintenance();
        Column soldAt = new Column("sold_at", SqlType.TIMESTAMP);
        AggregateDefinition definition = new AggregateDefinition(
                TestingScanSite.SALES,
                List.of(TestingScanSite.compare(soldAt, operator, "1970-01-02 " + time)),
                List.of(new Call("cast", "CAST({0} AS DATE)", List.of(soldAt), SqlType.DATE, false)),
                List.of());
        Task task = site.createTask(definition, IntRanges.ALL, 0, site.commitChanges(50));

        site.runTasks(List.of(task));

        site.verifyAggregateRows(task);
        assertThat(task.route.batch().aggregateIndex() != Batch.ROWS).isEqualTo(isServed);
    }

    @Test
    void failingExpressionFailsOnlyItsOwnTask() {
        Column channel = TestingScanSite.CHANNEL;
        Expression failing =
                new Call("cast", "CAST({0} AS INTEGER)", List.of(channel), TestingScanSite.PRODUCT.type(), false);
        site.runMaintenance();
        long version = site.commitChanges(20);
        List<Task> diffs = Stream.of(List.<Expression>of(), List.of(failing), List.<Expression>of(channel))
                .map(keys -> site.createTask(
                        new AggregateDefinition(TestingScanSite.SALES, List.of(), keys, List.of()),
                        IntRanges.ALL,
                        1,
                        version))
                .toList();

        site.runTasks(diffs);

        assertThat(diffs.get(1).error).hasMessageContaining("convert");
        site.verifyAggregateRows(diffs.getFirst());
        site.verifyAggregateRows(diffs.getLast());
    }

    @Test
    void proofOfADependencySurvivesARestartAndEndsAtItsViolation() {
        site.runMaintenance();
        long valid = site.addReceipt();
        site.runMaintenance();
        site.restart();
        long invalid = site.splitReceipt(5);
        List<Expression> date = List.of(TestingScanSite.DATE);
        AggregateDefinition baskets = new AggregateDefinition(
                TestingScanSite.SALES,
                List.of(),
                date,
                List.of(Measure.of(Measure.Kind.COUNT_DISTINCT, TestingScanSite.RECEIPT)),
                date);
        List<Task> tasks = Stream.of(valid, invalid)
                .map(version -> site.createTask(baskets, IntRanges.ALL, 0, version))
                .toList();

        site.runTasks(tasks);

        site.verifyAggregateRows(tasks.getFirst());
        assertThat(CarpoolException.from(tasks.getLast().error).getCode()).isEqualTo(ErrorCode.CHECK_VIOLATION);
        assertThat(Stream.of(1L, valid, invalid).map(site::isDateProven)).containsExactly(true, true, false);
    }

    @Test
    void proofCoversRowsThatWereCommittedBeforeIt() {
        long version = site.addReceipt();
        site.runMaintenance();

        assertThat(site.isDateProven(version)).isTrue();
    }

    @Test
    void violatedDependencyGetsNoProof() {
        long invalid = site.splitReceipt(5900);
        site.runMaintenance();

        assertThat(site.isDateProven(invalid)).isFalse();
    }
}
