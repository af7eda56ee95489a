package dev.carpool.hub.link;

import static dev.carpool.hub.link.TestingDefinitions.AMOUNT;
import static dev.carpool.hub.link.TestingDefinitions.CATEGORY;
import static dev.carpool.hub.link.TestingDefinitions.COUNTRY;
import static dev.carpool.hub.link.TestingDefinitions.DATE;
import static dev.carpool.hub.link.TestingDefinitions.MAX_AMOUNT;
import static dev.carpool.hub.link.TestingDefinitions.ON_HAND;
import static dev.carpool.hub.link.TestingDefinitions.PRODUCT;
import static dev.carpool.hub.link.TestingDefinitions.RECEIPT;
import static dev.carpool.hub.link.TestingDefinitions.RECEIPT_COUNT;
import static dev.carpool.hub.link.TestingDefinitions.REVENUE;
import static dev.carpool.hub.link.TestingDefinitions.SALES;
import static dev.carpool.hub.link.TestingDefinitions.groupSales;
import static dev.carpool.hub.link.TestingDefinitions.isGreater;
import static dev.carpool.hub.link.TestingLinkCluster.delete;
import static dev.carpool.hub.link.TestingLinkCluster.upsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.storage.version.Change;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AggregateRowDiffTest {
    private static final int FIRST_DAY = 20_000;
    private static final Column TAG = new Column("tag", SqlType.TEXT);
    private static final Source TAGGED_SALES = new Source.Derived(
            "SELECT t.tag, s.amount, s.product_id FROM \"sales\" s JOIN \"tags\" t ON t.product_id = s.product_id",
            List.of(TAG, AMOUNT, PRODUCT),
            Map.of("sales", List.of("amount", "product_id"), "tags", List.of("product_id", "tag")));
    private static final Source RECEIPT_TOTALS = new Source.Derived(
            "SELECT sum(%s), %2$s FROM sales GROUP BY %3$s, %2$s".formatted(AMOUNT.name(), DATE.name(), RECEIPT.name()),
            List.of(AMOUNT, DATE),
            Map.of("sales", List.of(AMOUNT.name(), DATE.name(), RECEIPT.name())),
            new Source.DatedInput("sales", List.of(RECEIPT.name(), DATE.name())),
            Long.MAX_VALUE);

    private static final List<AggregateDefinition> DEFINITIONS = List.of(
            new AggregateDefinition(RECEIPT_TOTALS, List.of(), List.of(AMOUNT), List.of()),
            new AggregateDefinition(RECEIPT_TOTALS, List.of(), List.of(AMOUNT, DATE), List.of()),
            groupSales(List.of()),
            groupSales(List.of(), MAX_AMOUNT, REVENUE),
            groupSales(List.of(DATE, PRODUCT), REVENUE),
            groupSales(List.of(CATEGORY), REVENUE),
            groupSales(List.of(DATE, COUNTRY, CATEGORY), REVENUE),
            groupSales(List.of(DATE, COUNTRY), MAX_AMOUNT, RECEIPT_COUNT),
            groupSales(List.of(COUNTRY), RECEIPT_COUNT, Measure.of(Measure.Kind.COUNT_DISTINCT, PRODUCT), REVENUE),
            groupSales(List.of(CATEGORY), MAX_AMOUNT, Measure.of(Measure.Kind.MIN, RECEIPT)),
            groupSales(List.of(PRODUCT), Measure.of(Measure.Kind.MAX, COUNTRY)),
            groupSales(List.of(), Measure.of(Measure.Kind.COUNT_DISTINCT, CATEGORY)),
            groupSales(List.of(PRODUCT), Measure.of(Measure.Kind.SUM, ON_HAND)),
            new AggregateDefinition(SALES, List.of(isGreater(ON_HAND, 1)), List.of(DATE), List.of(MAX_AMOUNT)),
            new AggregateDefinition(
                    SALES,
                    List.of(Expressions.isNotNull(
                            new Lookup("products", "product_id", List.of(PRODUCT), SqlType.INTEGER))),
                    List.of(DATE),
                    List.of(REVENUE)),
            new AggregateDefinition(new Source.Table("stock"), List.of(), List.of(COUNTRY), List.of()),
            new AggregateDefinition(TAGGED_SALES, List.of(), List.of(TAG, CATEGORY), List.of(REVENUE)),
            new AggregateDefinition(TAGGED_SALES, List.of(), List.of(TAG), List.of(MAX_AMOUNT)));

    private final Random random = new Random(7);
    private TestingLinkCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestingLinkCluster(directory);
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void diffsInBothDirectionsEqualRecomputation() {
        IntRanges dates = IntRanges.of(FIRST_DAY, FIRST_DAY + 1, FIRST_DAY + 3);
        List<Long> versions = new ArrayList<>();
        List<List<Map<List<String>, List<String>>>> aggregateRowsByVersion = new ArrayList<>();
        commitChanges(0, 40, this::createReferenceChange);
        commitChanges(1, 150, this::createSiteChange);
        for (int round = 0; round < 16; round++) {
            long version = random.nextBoolean()
                    ? commitChanges(0, 2, this::createReferenceChange)
                    : commitChanges(1, 4, this::createSiteChange);
            versions.add(version);
            aggregateRowsByVersion.add(DEFINITIONS.stream()
                    .map(definition -> fetchAggregateRows(definition, dates, 0, version))
                    .toList());
            int otherRound = random.nextBoolean() ? Math.max(0, round - 1) : random.nextInt(round + 1);
            for (List<Integer> pair : List.of(List.of(otherRound, round), List.of(round, otherRound))) {
                for (int index = 0; index < DEFINITIONS.size(); index++) {
                    AggregateDefinition definition = DEFINITIONS.get(index);
                    var diff =
                            fetchAggregateRows(definition, dates, versions.get(pair.get(0)), versions.get(pair.get(1)));
                    assertThat(applyDiff(
                                    definition,
                                    aggregateRowsByVersion.get(pair.get(0)).get(index),
                                    diff))
                            .as("rounds=%s, definition=%s", pair, definition)
                            .isEqualTo(aggregateRowsByVersion.get(pair.get(1)).get(index));
                }
            }
        }
        assertThat(aggregateRowsByVersion.getLast()).noneMatch(Map::isEmpty);
    }

    @Test
    void lookupsReadExactlyTheRequestedVersion() {
        String day = LocalDate.ofEpochDay(FIRST_DAY).toString();
        cluster.commit(0, List.of(upsert("products", 1, "tea", 5, "a"), upsert("suppliers", 5, "NL")));
        long before = cluster.commit(
                1, List.of(upsert("sales", 1, 1, 1, day, 1, "2.50"), upsert("sales", 1, 1, 2, day, 9, "1.00")));
        long after = cluster.commit(0, List.of(upsert("suppliers", 5, "BE")));
        AggregateDefinition definition = groupSales(List.of(COUNTRY), REVENUE);
        List<String> orphan = Collections.singletonList(null);

        assertThat(fetchAggregateRows(definition, IntRanges.ALL, 0, after))
                .isEqualTo(Map.of(List.of("BE"), List.of("1", "2.50"), orphan, List.of("1", "1.00")));
        assertThat(fetchAggregateRows(definition, IntRanges.ALL, 0, before))
                .isEqualTo(Map.of(List.of("NL"), List.of("1", "2.50"), orphan, List.of("1", "1.00")));
        assertThat(fetchAggregateRows(definition, IntRanges.ALL, before, after))
                .isEqualTo(Map.of(List.of("NL"), List.of("-1", "-2.50"), List.of("BE"), List.of("1", "2.50")));
    }

    @Test
    void determinedKeysAreVerifiedAtEachVersion() {
        AggregateDefinition definition =
                new AggregateDefinition(SALES, List.of(), List.of(DATE), List.of(RECEIPT_COUNT), List.of(DATE));
        long valid = cluster.commit(
                1,
                List.of(
                        upsert("sales", 1, 1, 1, "2026-01-01", 1, "1.00"),
                        upsert("sales", 1, 2, 1, "2026-01-02", 1, "1.00")));
        assertThat(fetchAggregateRows(definition, IntRanges.ALL, 0, valid)).hasSize(2);

        long invalid = cluster.commit(1, List.of(upsert("sales", 1, 1, 2, "2026-01-02", 1, "1.00")));
        assertThatThrownBy(() -> fetchAggregateRows(definition, IntRanges.ALL, valid, invalid))
                .matches(error -> CarpoolException.from(error).getCode() == ErrorCode.CHECK_VIOLATION);

        long repaired = cluster.commit(1, List.of(delete("sales", 1, 1, 1, null, null, null)));
        assertThat(fetchAggregateRows(definition, IntRanges.ALL, 0, repaired)).hasSize(1);
        assertThatThrownBy(() -> fetchAggregateRows(definition, IntRanges.ALL, 0, invalid))
                .matches(error -> CarpoolException.from(error).getCode() == ErrorCode.CHECK_VIOLATION);
    }

    @Test
    void advanceReturnsSignedRowsAndChangedDates() {
        long start = cluster.commit(1, List.of(upsert("sales", 1, 1, 1, "1970-01-03", 7, "1.00")));
        long update =
                cluster.commit(1, List.of(upsert("sales", 1, 1, 1, "1970-01-03", 7, "3.00"), upsert("stock", 1, 7, 2)));
        long hidden = cluster.commit(1, List.of(upsert("sales", 1, 1, 1, "1970-01-06", 7, "3.00")));
        long omitted = cluster.commit(1, List.of(upsert("sales", 1, 2, 1, "1970-01-09", 7, "4.00")));
        long committedAtNanos = System.nanoTime();

        SiteGateway.SiteAdvance advance = cluster.getGateway(0)
                .advance(1, start, hidden, Map.of("sales", List.of("amount")), List.of())
                .join();

        assertThat(advance.latestCommitVersion()).isEqualTo(omitted);
        assertThat(advance.completeAtNanos() - committedAtNanos).isNegative();
        assertThat(advance.changes().get("stock")).isEqualTo(new SiteGateway.TableChanges(IntRanges.ALL, List.of()));
        assertThat(advance.changes().get("sales").dates()).isEqualTo(IntRanges.of(2, 5));
        assertThat(cluster.decodeRows(
                        List.of(HistoryTable.VERSION, HistoryTable.WEIGHT, AMOUNT),
                        advance.changes().get("sales").chunks()))
                .containsExactlyInAnyOrder(
                        List.of(Long.toString(update), "-1", "1.00"), List.of(Long.toString(update), "1", "3.00"));
    }

    /** Returns the row count and the measures, by the keys. */
    private Map<List<String>, List<String>> fetchAggregateRows(
            AggregateDefinition definition, IntRanges dates, long fromVersion, long toVersion) {
        List<byte[]> chunks = cluster.getGateway(random.nextInt(2))
                .fetch(1, definition, dates, fromVersion, toVersion, List.of())
                .join()
                .chunks();
        int keyCount = definition.keys().size();
        return cluster.decodeRows(AggregateRows.getColumns(definition), chunks).stream()
                .collect(Collectors.toMap(row -> row.subList(0, keyCount), row -> row.subList(keyCount, row.size())));
    }

    private static Map<List<String>, List<String>> applyDiff(
            AggregateDefinition definition,
            Map<List<String>, List<String>> aggregateRows,
            Map<List<String>, List<String>> diff) {
        Map<List<String>, List<String>> result = new HashMap<>(aggregateRows);
        diff.forEach((keys, values) -> {
            result.merge(keys, values, (old, _) -> definition.isAdditive() ? addValues(old, values) : values);
            assertThat(result.get(keys)).as("a diff has no unchanged cell").isNotEqualTo(aggregateRows.get(keys));
        });
        result.values().removeIf(values -> values.getFirst().equals("0"));
        return result;
    }

    private static List<String> addValues(List<String> left, List<String> right) {
        return IntStream.range(0, left.size())
                .mapToObj(index -> new BigDecimal(left.get(index))
                        .add(new BigDecimal(right.get(index)))
                        .toPlainString())
                .toList();
    }

    private long commitChanges(int siteId, int count, Supplier<Change> generator) {
        return cluster.commit(siteId, Stream.generate(generator).limit(count).toList());
    }

    private Change createReferenceChange() {
        int productId = random.nextInt(8);
        return switch (random.nextInt(10)) {
            case 0 -> delete("products", productId, null, null, null);
            case 1 -> delete("suppliers", random.nextInt(3), null);
            case 2, 3 -> upsert("suppliers", random.nextInt(3), chooseValue("NL", "BE", null));
            case 4, 5 -> upsert("tags", productId, chooseValue("new", "local"));
            default ->
                upsert("products", productId, chooseValue("tea", "milk", null), chooseValue(0, 1, 2, null), "name");
        };
    }

    private Change createSiteChange() {
        int receiptId = random.nextInt(25);
        int lineNumber = random.nextInt(3);
        int productId = random.nextInt(9);
        return switch (random.nextInt(10)) {
            case 0, 1 -> delete("sales", 1, receiptId, lineNumber, null, null, null);
            case 2 -> delete("stock", 1, productId, null);
            case 3, 4 -> upsert("stock", 1, productId, chooseValue(1, 2, 3, null));
            default ->
                upsert(
                        "sales",
                        1,
                        receiptId,
                        lineNumber,
                        LocalDate.ofEpochDay(FIRST_DAY + random.nextInt(4)),
                        chooseValue(productId, productId, productId, null),
                        chooseValue("-1.50", "2.25", "7.00", "9.99", null));
        };
    }

    private Object chooseValue(Object... values) {
        return values[random.nextInt(values.length)];
    }
}
