package dev.carpool.engine.sql;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.ComputeMetrics;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.ColumnForm;
import dev.carpool.storage.columnar.ConcatenatedBlock;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.RowPlanExecutor;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.columnar.ValueRanges;
import dev.carpool.storage.columnar.ValueSet;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes a fragment of a derived source by running its {@link RowPlan}. Rows with different values of the partition key,
 * such as the receipt, never meet in that plan, so it runs on a few blocks at a time. It is thread-safe.
 */
final class SiteQueryScan {
    /** Selecting whole transactions repays copying their rows only if at most one row in this many is required. */
    private static final int MIN_ROWS_PER_REQUIRED_ROW = 16;

    private static final int MAX_RANGE_COUNT = 256;

    private final ComputeContext context;
    private final RowPlan plan;
    private final RowPlanExecutor executor;
    private final Rollup rollup;
    private final String table;
    private final @Nullable String keyName;

    /** Each is a condition that one row of a transaction must pass for the transaction to have any output. */
    private final List<List<Expression>> requirements;

    /** The rows of a block on some dates. */
    private record Part(Block block, IntRanges dates) {
        int countRows() {
            return block.getDateRuns().countRows(dates);
        }
    }

    private SiteQueryScan(
            ComputeContext context, AggregateDefinition fragment, Source.Derived source, RowPlan.Query query) {
        this.context = context;
        plan = query.plan();
        executor = new RowPlanExecutor(context.aggregator(), context.references());
        rollup = Rollup.fromRows(fragment, null)
                .mapExpressions(expression -> Expressions.replaceColumns(
                        expression,
                        column -> column.equals(AggregateRows.SITE)
                                ? column
                                : query.outputs().get(source.columns().indexOf(column))));
        table = source.findDatedTable()
                .orElseGet(() -> plan.streamNodes()
                        .flatMap(
                                node -> node instanceof RowPlan.Input input ? Stream.of(input.table()) : Stream.empty())
                        .findFirst()
                        .orElseThrow());
        keyName = findPartitionKey(source, context.catalog().getTable(table));
        requirements = source.structure().requiredRows().stream()
                .filter(row -> keyName != null
                        && (row.condition() == null || fragment.predicate().contains(row.condition())))
                .map(Source.RequiredRow::conjuncts)
                .toList();
    }

    /** Returns null unless the fragment's source has a plan. */
    static @Nullable SiteQueryScan find(ComputeContext context, AggregateDefinition fragment) {
        return fragment.source() instanceof Source.Derived source
                        && source.structure().query() != null
                        && fragment.streamExpressions()
                                .flatMap(Expressions::streamLookups)
                                .allMatch(lookup -> context.catalog()
                                        .getTable(lookup.table())
                                        .isReference())
                ? new SiteQueryScan(
                        context, fragment, source, source.structure().query())
                : null;
    }

    /** Returns one site's aggregate rows, or throws {@link UnsupportedAggregationException}. */
    List<ColumnBatch> aggregateSite(RowInput input, Runnable cancellationCheck) {
        Aggregation aggregation = executor.planRollup(rollup).start();
        Map<String, Block> inputs = new HashMap<>();
        for (List<Part> component : findComponents(listParts(input, table))) {
            cancellationCheck.run();
            ComputeMetrics.SCANNED_ROWS.increment((double) countRows(component));
            List<Part> parts = selectRequiredTransactions(component);
            for (Supplier<List<Part>> partition : divideByKey(parts)) {
                cancellationCheck.run();
                inputs.put(table, concatenateParts(input.siteId(), partition.get()));
                aggregation.add(
                        executor.executePlan(
                                plan,
                                input.siteId(),
                                name -> inputs.computeIfAbsent(
                                        name, _ -> concatenateParts(input.siteId(), listParts(input, name)))),
                        IntRanges.ALL);
                if (countsOnlyKeys()) {
                    aggregation.clearDistinctValues();
                }
            }
        }
        return aggregation.finish();
    }

    /** Returns an integer column that the transaction key starts with, or by which the only aggregate groups. */
    private static @Nullable String findPartitionKey(Source.Derived source, TableSchema table) {
        Source.Grouping grouping = source.structure().grouping();
        Stream<String> names = (source.datedInput() != null
                        && !source.datedInput().transactionKey().isEmpty())
                ? source.datedInput().transactionKey().stream().limit(1)
                : Stream.ofNullable(grouping)
                        .flatMap(found -> found.definition().keys().stream())
                        .flatMap(key -> key instanceof Column column && !key.equals(AggregateRows.SITE)
                                ? Stream.of(column.name())
                                : Stream.empty());
        return names.filter(name -> table.getColumn(name).type().isInteger())
                .findFirst()
                .orElse(null);
    }

    /** Returns whether each distinct count includes the partition key, so that no two partitions count the same value. */
    private boolean countsOnlyKeys() {
        Set<Column> keys = plan.streamNodes()
                .flatMap(node -> node instanceof RowPlan.Input input ? input.outputs().stream() : Stream.empty())
                .filter(column -> RowPlan.getCopiedColumn(column).name().equals(keyName))
                .collect(Collectors.toSet());
        return rollup.terms().stream()
                .allMatch(term -> term.kind() != Measure.Kind.COUNT_DISTINCT
                        || term.arguments().stream().anyMatch(keys::contains));
    }

    private List<Part> listParts(RowInput input, String name) {
        ScanSource.StoredRows rows = new ScanSource.StoredRows(context, new Source.Table(name));
        return rows.findPatchedSplits(rows.listBlocks(input.siteId(), input.getRows(name))).stream()
                .map(split -> new Part(split.block().get(), split.dates()))
                .toList();
    }

    /** Groups the parts so that no two groups have a key in common, judging by its range on each date. */
    private List<List<Part>> findComponents(List<Part> parts) {
        if (keyName == null) {
            return List.of(parts);
        }
        List<Map.Entry<ValueRanges.Range, Integer>> ranges = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            for (ValueRanges.Range range : listKeyRanges(parts.get(index))) {
                ranges.add(Map.entry(range, index));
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
        return List.copyOf(IntStream.range(0, parts.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> findRoot(parents, index),
                        TreeMap::new,
                        Collectors.mapping(parts::get, Collectors.toList())))
                .values());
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
    private List<ValueRanges.Range> listKeyRanges(Part part) {
        ValueRanges values = part.block().getValueRanges(Objects.requireNonNull(keyName));
        List<ValueRanges.Range> ranges = new ArrayList<>();
        values.collectRanges(part.dates(), ranges);
        if (values.countDatesWithNull(part.dates()) > 0) {
            ranges.add(new ValueRanges.Range(PackedColumn.NULL, PackedColumn.NULL));
        }
        return ranges;
    }

    private List<Part> selectRequiredTransactions(List<Part> component) {
        List<Part> parts = component;
        for (List<Expression> conjuncts : requirements) {
            List<int[]> rows = parts.stream()
                    .map(part -> executor.filterRows(part.block(), conjuncts, part.dates()))
                    .toList();
            if (MIN_ROWS_PER_REQUIRED_ROW
                            * rows.stream().mapToLong(found -> found.length).sum()
                    <= countRows(parts)) {
                LongStream.Builder builder = LongStream.builder();
                for (int index = 0; index < rows.size(); index++) {
                    Arrays.stream(parts.get(index)
                                    .block()
                                    .readRows(
                                            new ColumnForm(Objects.requireNonNull(keyName), null, null),
                                            rows.get(index)))
                            .forEach(builder);
                }
                long[] values = builder.build().toArray();
                if (Arrays.stream(values).noneMatch(value -> value == PackedColumn.NULL)) {
                    parts = selectKeys(parts, ValueSet.of(ColumnVector.Longs.of(values)));
                }
            }
        }
        return parts;
    }

    /** Divides parts that exceed the executor's limit into ranges of the key. Without a key, they are one partition. */
    private List<Supplier<List<Part>>> divideByKey(List<Part> parts) {
        long rowCount = countRows(parts);
        if (keyName == null || (rowCount > 0 && rowCount <= executor.getMaxRowCount())) {
            return List.of(() -> parts);
        }
        long rangeCount = Math.ceilDiv(2 * rowCount, executor.getMaxRowCount() + 1);
        LongSummaryStatistics bounds = parts.stream()
                .flatMap(part -> listKeyRanges(part).stream())
                .flatMapToLong(range -> LongStream.of(range.minimum(), range.maximum()))
                .summaryStatistics();
        if (rangeCount > MAX_RANGE_COUNT
                || (rowCount > 0 && (bounds.getMin() == PackedColumn.NULL || bounds.getMax() - bounds.getMin() < 0))) {
            throw new UnsupportedAggregationException("Cannot divide rows by their key: rowCount=" + rowCount);
        }
        long width = (bounds.getMax() - bounds.getMin()) / Math.max(1, rangeCount);
        return LongStream.range(0, rangeCount)
                .<Supplier<List<Part>>>mapToObj(index -> () -> selectKeys(
                        parts,
                        ValueSet.range(
                                bounds.getMin() + index * width,
                                index == rangeCount - 1 ? bounds.getMax() : bounds.getMin() + (index + 1) * width - 1)))
                .toList();
    }

    private List<Part> selectKeys(List<Part> parts, ValueSet keys) {
        return parts.stream()
                .map(part ->
                        new Part(part.block().selectKeys(Objects.requireNonNull(keyName), keys, null), part.dates()))
                .filter(part -> part.countRows() > 0)
                .toList();
    }

    private Block concatenateParts(int siteId, List<Part> parts) {
        if (countRows(parts) > executor.getMaxRowCount()) {
            throw new UnsupportedAggregationException("A partition has too many rows: rowCount=" + countRows(parts));
        }
        return ConcatenatedBlock.concatenate(
                siteId,
                parts.stream()
                        .map(part -> part.block().retainDates(part.dates()))
                        .toList());
    }

    private static long countRows(List<Part> parts) {
        return parts.stream().mapToLong(Part::countRows).sum();
    }
}
