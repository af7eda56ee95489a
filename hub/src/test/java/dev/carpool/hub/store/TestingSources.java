package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The history of every source, and aggregates over it computed in plain Java. One thread writes. */
final class TestingSources {
    static final int DAY_COUNT = 12;
    static final int PRODUCT_COUNT = 60;
    private static final List<String> COLUMN_NAMES =
            TestingDefinitions.SALES_COLUMNS.stream().map(Column::name).toList();

    final List<Change> changes = new CopyOnWriteArrayList<>();
    final NavigableMap<Long, Map<Long, Long>> categories = new ConcurrentSkipListMap<>();
    final Map<Integer, Long> incarnations = new ConcurrentHashMap<>();

    /** The boot id of the hubs that start from now on. */
    long hubBootId;

    private final Random random;
    private final AtomicLong version = new AtomicLong(1);

    record Row(int siteId, List<Long> values) {
        Long get(String column) {
            return values.get(COLUMN_NAMES.indexOf(column));
        }
    }

    record Change(long version, long weight, Row row) {}

    TestingSources(long seed, IntRanges sites, int rowCount) {
        random = new Random(seed);
        Map<Long, Long> initialCategories = new HashMap<>();
        // The last products are orphan keys.
        for (long product = 0; product < PRODUCT_COUNT - 2; product++) {
            initialCategories.put(product, product % 3);
        }
        categories.put(1L, initialCategories);
        sites.stream().forEach(siteId -> {
            incarnations.put(siteId, 1L);
            changes.addAll(Stream.generate(() -> new Change(1, 1, createRow(siteId, random.nextInt(DAY_COUNT))))
                    .limit(rowCount)
                    .toList());
        });
    }

    long getVersion() {
        return version.get();
    }

    void skipVersions(long versionCount) {
        version.addAndGet(versionCount);
    }

    long insert(int siteId, int day) {
        return insert(createRow(siteId, day));
    }

    long insert(Row row) {
        changes.add(new Change(version.get() + 1, 1, row));
        return version.incrementAndGet();
    }

    /** Deletes a random row, or changes its amount. */
    long change(int siteId, boolean isDelete) {
        List<Row> rows = getRows(IntRanges.of(siteId), version.get());
        Row row = rows.get(random.nextInt(rows.size()));
        changes.add(new Change(version.get() + 1, -1, row));
        List<Long> values = new ArrayList<>(row.values());
        values.set(values.size() - 1, random.nextLong(-500, 5000));
        return isDelete ? version.incrementAndGet() : insert(new Row(siteId, values));
    }

    long moveProduct() {
        Map<Long, Long> moved = new HashMap<>(categories.lastEntry().getValue());
        moved.put(random.nextLong(PRODUCT_COUNT), random.nextLong(4));
        categories.put(version.get() + 1, moved);
        return version.incrementAndGet();
    }

    /** Replaces a site's history, as a restore from an old backup does. */
    void restore(int siteId) {
        changes.removeIf(change -> change.row().siteId() == siteId && change.version() > 1);
        incarnations.merge(siteId, 1L, Long::sum);
        version.incrementAndGet();
    }

    /** Returns the row count and the measures of each group. */
    Map<List<Long>, List<Long>> aggregate(Slice slice, long atVersion) {
        Map<Long, Long> products = categories.floorEntry(atVersion).getValue();
        AggregateDefinition definition = slice.definition();
        Map<List<Long>, List<Long>> aggregateRows = new HashMap<>();
        getRows(slice.sites(), atVersion).stream()
                .filter(row -> slice.dates().contains(row.get("day").intValue())
                        && passes(definition.predicate(), row, products))
                .collect(Collectors.groupingBy(row -> definition.keys().stream()
                        .map(key -> evaluate(key, row, products))
                        .toList()))
                .forEach((keys, rows) -> aggregateRows.put(
                        keys,
                        Stream.concat(
                                        Stream.of((long) rows.size()),
                                        definition.measures().stream().map(measure -> compute(measure, rows, products)))
                                .toList()));
        return aggregateRows;
    }

    List<Row> getRows(IntRanges sites, long atVersion) {
        Map<Row, Long> counts = new LinkedHashMap<>();
        changes.stream()
                .filter(change -> change.version() <= atVersion
                        && sites.contains(change.row().siteId()))
                .forEach(change -> counts.merge(change.row(), change.weight(), Long::sum));
        return counts.entrySet().stream()
                .flatMap(entry -> Collections.nCopies(entry.getValue().intValue(), entry.getKey()).stream())
                .toList();
    }

    private Row createRow(int siteId, long day) {
        Long channel = random.nextInt(5) == 0 ? null : random.nextLong(2);
        Long amount = random.nextInt(5) == 0 ? null : random.nextLong(-500, 5000);
        return new Row(
                siteId, Arrays.asList(day, random.nextLong(PRODUCT_COUNT), channel, random.nextLong(20), amount));
    }

    private static Long compute(Measure measure, List<Row> group, Map<Long, Long> products) {
        List<Row> rows = group.stream()
                .filter(row -> passes(measure.filter(), row, products))
                .toList();
        Function<Row, Long> argument = row -> evaluate(measure.arguments().getFirst(), row, products);
        Stream<Long> values = rows.stream().map(argument).filter(Objects::nonNull);
        return switch (measure.kind()) {
            case COUNT -> Long.valueOf(rows.size());
            case SUM -> values.reduce(0L, Math::addExact);
            case MIN -> values.min(Long::compare).orElse(null);
            case MAX -> values.max(Long::compare).orElse(null);
            case COUNT_DISTINCT ->
                Long.valueOf(rows.stream()
                        .filter(row -> argument.apply(row) != null)
                        .map(row -> Map.entry(row.siteId(), argument.apply(row)))
                        .distinct()
                        .count());
        };
    }

    private static boolean passes(List<Expression> conjuncts, Row row, Map<Long, Long> products) {
        return conjuncts.stream().allMatch(conjunct -> Objects.equals(evaluate(conjunct, row, products), 1L));
    }

    private static Long evaluate(Expression expression, Row row, Map<Long, Long> products) {
        List<Long> arguments = expression.getChildren().stream()
                .map(child -> evaluate(child, row, products))
                .toList();
        if (arguments.stream().anyMatch(Objects::isNull)) {
            return null;
        }
        return switch (expression) {
            case Column column ->
                column.equals(AggregateRows.SITE) ? Long.valueOf(row.siteId()) : row.get(column.name());
            case Literal literal -> Long.valueOf(literal.text());
            case Lookup _ -> products.get(arguments.getFirst());
            case Call call ->
                Long.valueOf(
                        call.name().equals("*")
                                ? arguments.get(0) * arguments.get(1)
                                : arguments.get(0).equals(arguments.get(1)) ? 1 : 0);
        };
    }
}
