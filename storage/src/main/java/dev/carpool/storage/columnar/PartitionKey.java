package dev.carpool.storage.columnar;

import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.RowSource.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A column of each input of an operator, such as the receipt. Rows with different values of it never meet, so the
 * operator can run on disjoint sets of its values, one after another.
 *
 * @param outputs the operator's columns that have its value
 */
record PartitionKey(List<StoredColumn> columns, Set<Column> outputs) {
    private static final int MAX_RANGE_COUNT = 256;

    /** A column of an input, by its name in the blocks. */
    record StoredColumn(RowPlan.Input input, String name) {
        RowSource getSource(Map<RowPlan.Input, RowSource> sources) {
            return Objects.requireNonNull(sources.get(input));
        }
    }

    /** Returns a key of an operator, preferably a clustered one, or null. */
    static @Nullable PartitionKey find(RowPlan plan, Map<RowPlan.Input, RowSource> sources) {
        return listKeys(plan).stream()
                .min(Comparator.comparing(key -> !key.isClustered(sources)))
                .orElse(null);
    }

    /** Returns whether different blocks are likely to have disjoint ranges of the key. */
    boolean isClustered(Map<RowPlan.Input, RowSource> sources) {
        return columns.stream()
                .allMatch(column -> column.name()
                                .equals(column.getSource(sources).clusterName())
                        || column.name().equals(column.getSource(sources).dateName()));
    }

    /** Groups the parts so that no two groups have a value in common, judging by its range on each date. */
    List<Map<RowPlan.Input, RowSource>> findComponents(Map<RowPlan.Input, RowSource> sources) {
        List<Map.Entry<StoredColumn, Part>> parts = new ArrayList<>();
        List<Map.Entry<ValueRanges.Range, Integer>> ranges = new ArrayList<>();
        for (StoredColumn column : columns) {
            for (Part part : column.getSource(sources).parts()) {
                listRanges(part, column.name()).forEach(range -> ranges.add(Map.entry(range, parts.size())));
                parts.add(Map.entry(column, part));
            }
        }

        ranges.sort(Comparator.comparingLong(entry -> entry.getKey().minimum()));
        int[] parents = IntStream.range(0, parts.size()).toArray();
        Map.Entry<ValueRanges.Range, Integer> highest = null;
        for (Map.Entry<ValueRanges.Range, Integer> entry : ranges) {
            if (highest != null && entry.getKey().minimum() <= highest.getKey().maximum()) {
                parents[findRoot(parents, entry.getValue())] = findRoot(parents, highest.getValue());
            }
            highest = (highest == null
                            || entry.getKey().maximum() > highest.getKey().maximum())
                    ? entry
                    : highest;
        }

        Map<Integer, List<Map.Entry<StoredColumn, Part>>> components = new LinkedHashMap<>();
        for (int index = 0; index < parts.size(); index++) {
            components
                    .computeIfAbsent(findRoot(parents, index), _ -> new ArrayList<>())
                    .add(parts.get(index));
        }
        return components.values().stream()
                .map(component -> replaceParts(
                        sources,
                        column -> component.stream()
                                .filter(entry -> entry.getKey().equals(column))
                                .map(Map.Entry::getValue)
                                .toList()))
                .toList();
    }

    /**
     * Returns ranges that cover the key's values, and have about half of maxRowCount rows of each input. Returns none if
     * no input has more than maxRowCount rows, or the key is NULL in a row or too wide.
     */
    List<ValueSet> divideValues(Map<RowPlan.Input, RowSource> sources, long maxRowCount) {
        long rowCount = columns.stream()
                .mapToLong(column -> column.getSource(sources).countRows())
                .max()
                .orElse(0);
        long rangeCount = Math.ceilDiv(2 * rowCount, maxRowCount + 1);
        if (rowCount <= maxRowCount || rangeCount > MAX_RANGE_COUNT) {
            return List.of();
        }
        LongSummaryStatistics bounds = columns.stream()
                .flatMap(column -> column.getSource(sources).parts().stream()
                        .flatMap(part -> listRanges(part, column.name()).stream()))
                .flatMapToLong(range -> LongStream.of(range.minimum(), range.maximum()))
                .summaryStatistics();
        if (bounds.getMin() == PackedColumn.NULL || bounds.getMax() - bounds.getMin() < 0) {
            return List.of();
        }
        long width = (bounds.getMax() - bounds.getMin()) / rangeCount;
        return LongStream.range(0, rangeCount)
                .mapToObj(index -> ValueSet.range(
                        bounds.getMin() + index * width,
                        index == rangeCount - 1 ? bounds.getMax() : bounds.getMin() + (index + 1) * width - 1))
                .toList();
    }

    /** Returns the rows that have some values of the key. */
    Map<RowPlan.Input, RowSource> selectValues(Map<RowPlan.Input, RowSource> sources, ValueSet values) {
        return replaceParts(
                sources,
                column -> column.getSource(sources).parts().stream()
                        .map(part -> new Part(part.block().selectKeys(column.name(), values, null), part.dates()))
                        .toList());
    }

    private Map<RowPlan.Input, RowSource> replaceParts(
            Map<RowPlan.Input, RowSource> sources, Function<StoredColumn, List<Part>> parts) {
        Map<RowPlan.Input, RowSource> replaced = new HashMap<>();
        columns.forEach(
                column -> replaced.put(column.input(), column.getSource(sources).withParts(parts.apply(column))));
        return replaced;
    }

    private static List<PartitionKey> listKeys(RowPlan plan) {
        return switch (plan) {
            case RowPlan.Input input ->
                IntStream.range(0, input.outputs().size())
                        .filter(index -> input.outputs().get(index).type().isInteger()
                                || input.outputs().get(index).type().equals(SqlType.DATE))
                        .mapToObj(index -> new PartitionKey(
                                List.of(new StoredColumn(
                                        input, input.storedNames().get(index))),
                                Set.of(input.outputs().get(index))))
                        .toList();
            case RowPlan.Filter filter -> listKeys(filter.input());
            case RowPlan.Join join -> listJoinKeys(join);
            case RowPlan.Aggregate aggregate ->
                listKeys(aggregate.input()).stream()
                        .map(key -> key.groupBy(aggregate))
                        .filter(key -> !key.outputs().isEmpty())
                        .toList();
            case RowPlan.Limit _ -> List.of();
        };
    }

    private static List<PartitionKey> listJoinKeys(RowPlan.Join join) {
        List<PartitionKey> rightKeys = listKeys(join.right());
        List<PartitionKey> keys = new ArrayList<>();
        for (PartitionKey left : listKeys(join.left())) {
            rightKeys.stream()
                    .filter(right -> IntStream.range(0, join.leftKeys().size())
                            .anyMatch(index -> left.outputs()
                                            .contains(join.leftKeys().get(index))
                                    && right.outputs().contains(join.rightKeys().get(index))))
                    .findFirst()
                    .ifPresent(right -> {
                        Set<Column> outputs = new HashSet<>(left.outputs());
                        outputs.addAll(join.kind() == RowPlan.JoinKind.INNER ? right.outputs() : Set.of());
                        keys.add(new PartitionKey(
                                Stream.concat(left.columns().stream(), right.columns().stream())
                                        .toList(),
                                outputs));
                    });
        }
        return keys;
    }

    private PartitionKey groupBy(RowPlan.Aggregate aggregate) {
        List<Expression> keys = aggregate.definition().keys();
        Set<Column> groupedOutputs = new HashSet<>();
        for (int index = 0; index < keys.size(); index++) {
            if (keys.get(index) instanceof Column column && outputs.contains(column)) {
                groupedOutputs.add(aggregate.outputs().get(index));
            }
        }
        return new PartitionKey(columns, groupedOutputs);
    }

    private static int findRoot(int[] parents, int index) {
        int root = index;
        while (parents[root] != root) {
            root = parents[root];
        }
        parents[index] = root;
        return root;
    }

    /** NULL is a range of its own. */
    private static List<ValueRanges.Range> listRanges(Part part, String name) {
        ValueRanges values = part.block().getValueRanges(name);
        List<ValueRanges.Range> ranges = new ArrayList<>();
        values.collectRanges(part.dates(), ranges);
        if (values.countDatesWithNull(part.dates()) > 0) {
            ranges.add(new ValueRanges.Range(PackedColumn.NULL, PackedColumn.NULL));
        }
        return ranges;
    }
}
