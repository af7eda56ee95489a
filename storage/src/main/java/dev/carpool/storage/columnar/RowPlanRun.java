package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.columnar.RowSource.Part;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Runs one {@link RowPlan} on one site's rows. Operators pass on batches of row numbers. Only the smaller input of a join
 * and the groups of an aggregate are held, for one partition at a time. It is not thread-safe.
 */
final class RowPlanRun {
    /** The assumed shares of the rows that pass a conjunct. They only choose the input that a join holds. */
    private static final Map<String, Double> SELECTIVITIES = Map.of("=", 0.02, "in", 0.05, "is_not_null", 0.9);

    private static final double DEFAULT_SELECTIVITY = 0.4;
    private static final int ROWS_PER_GROUP = 4;

    /** The keys of a join are listed for the other input only if that has this many times more rows. */
    private static final int MIN_ROWS_PER_LISTED_KEY = 4;

    /** More keys select too many rows of a block to repay their search. */
    private static final int MAX_LISTED_KEY_COUNT = 8192;

    private static final int MAX_SORTED_KEY_COUNT = 65_536;

    private static final ValueSet TRUE = ValueSet.range(1, 1);

    private final RowPlanExecutor executor;
    private final int siteId;
    private final RowPlan root;
    private final Map<RowPlan.Input, RowSource> allSources = new HashMap<>();

    /** The conjuncts of each input's filter, other than those that have selected the input's dates. */
    private final Map<RowPlan.Input, List<Expression>> remainingConjuncts = new HashMap<>();

    /** Receives the rows of an operator. */
    interface Output {
        /** The batch is not empty. Its dates mean nothing. */
        void addBatch(JoinedBlock batch);

        /** Returns false only if the bounds of a table's block show that none of its rows would be kept. */
        default boolean mayKeepRows(JoinedBlock block) {
            return true;
        }

        /** States that no later row has a value of one of the keys that an earlier row had. */
        default void finishPartition(Set<Column> keys) {}
    }

    /**
     * What an operator reads.
     *
     * @param neededValues for some outputs, a superset of the values whose rows a later operator keeps. An operator may
     *     omit the other rows, or compute them from a part of their input.
     * @param isPartitioned whether the sources are one partition of an enclosing operator
     */
    private record Scope(
            Map<RowPlan.Input, RowSource> sources, Map<Column, ValueSet> neededValues, boolean isPartitioned) {
        RowSource getSource(RowPlan.Input input) {
            return Objects.requireNonNull(sources.get(input));
        }

        Scope withNeededValues(Map<Column, ValueSet> values) {
            return new Scope(sources, values, isPartitioned);
        }

        Scope requireValues(Column column, ValueSet values) {
            Map<Column, ValueSet> merged = new HashMap<>(neededValues);
            merged.merge(column, values, ValueSet::intersect);
            return withNeededValues(merged);
        }

        Scope requireConjuncts(List<Expression> conjuncts) {
            Scope scope = this;
            for (Expression conjunct : conjuncts) {
                scope = conjunct instanceof Column column ? scope.requireValues(column, TRUE) : scope;
            }
            return scope;
        }

        boolean keepsUnmatched(RowPlan.Join join) {
            return join.kind() != RowPlan.JoinKind.INNER && !neededValues.containsKey(join.isMatched());
        }
    }

    RowPlanRun(RowPlanExecutor executor, int siteId, RowPlan root, Function<String, RowSource> tables) {
        this.executor = executor;
        this.siteId = siteId;
        this.root = root;
        root.streamNodes().forEach(node -> {
            if (node instanceof RowPlan.Filter filter && filter.input() instanceof RowPlan.Input input) {
                allSources.put(input, selectDates(filter, input, tables.apply(input.table())));
            } else if (node instanceof RowPlan.Input input) {
                allSources.computeIfAbsent(input, _ -> tables.apply(input.table()));
            }
        });
    }

    /** Passes on the plan's rows. It may omit those that fail laterConjuncts. */
    void run(List<Expression> laterConjuncts, Output output) {
        runOperator(root, new Scope(allSources, Map.of(), false).requireConjuncts(laterConjuncts), output);
    }

    JoinedBlock collectRows() {
        return collectRows(root, new Scope(allSources, Map.of(), false));
    }

    /** Evaluates the conjuncts on the date column once for each date. */
    private RowSource selectDates(RowPlan.Filter filter, RowPlan.Input input, RowSource source) {
        int dateIndex = source.dateName() == null ? -1 : input.storedNames().indexOf(source.dateName());
        if (dateIndex < 0) {
            return source;
        }
        Column date = input.outputs().get(dateIndex);
        List<Expression> conjuncts = filter.conjuncts().stream()
                .filter(conjunct -> Expressions.streamColumns(conjunct).allMatch(date::equals))
                .toList();
        int[] dates = source.parts().stream()
                .map(part -> part.block().getDateRuns())
                .flatMapToInt(runs -> IntStream.range(0, runs.getRunCount()).map(runs::getDate))
                .toArray();
        if (conjuncts.isEmpty() || Arrays.stream(dates).anyMatch(DateRanges::isAmbiguous)) {
            return source;
        }

        long[] values = Arrays.stream(dates)
                .mapToLong(value -> value == DateRanges.NULL_DATE ? PackedColumn.NULL : value)
                .toArray();
        Block block = ColumnBlock.pack(siteId, dates.length, List.of(date.name()), List.of(values), _ -> null, -1);
        int[] rows = executor.filterRows(block, conjuncts, IntRanges.ALL, List.of());
        IntRanges accepted = rows == null
                ? IntRanges.ALL
                : IntRanges.from(Arrays.stream(rows).map(row -> dates[row]));
        remainingConjuncts.put(
                input,
                filter.conjuncts().stream()
                        .filter(conjunct -> !conjuncts.contains(conjunct))
                        .toList());
        return source.withParts(source.parts().stream()
                .map(part -> new Part(part.block(), part.dates().intersect(accepted)))
                .toList());
    }

    private List<Expression> getConjuncts(RowPlan.Filter filter) {
        return filter.input() instanceof RowPlan.Input input
                ? remainingConjuncts.getOrDefault(input, filter.conjuncts())
                : filter.conjuncts();
    }

    private JoinedBlock collectRows(RowPlan plan, Scope scope) {
        HeldRows rows = new HeldRows(executor, siteId, plan);
        runOperator(plan, scope, rows);
        return rows.toBlock();
    }

    /** Runs a join or an aggregate on one partition at a time, if it has a partition key. */
    private void runOperator(RowPlan plan, Scope scope, Output output) {
        PartitionKey key =
                (!scope.isPartitioned() && (plan instanceof RowPlan.Join || plan instanceof RowPlan.Aggregate))
                        ? PartitionKey.find(plan, scope.sources())
                        : null;
        if (key == null) {
            runWhole(plan, scope, output);
        } else if (key.isClustered(scope.sources())) {
            key.findComponents(scope.sources())
                    .forEach(
                            sources -> runPartition(plan, key, new Scope(sources, scope.neededValues(), true), output));
        } else {
            runPartition(plan, key, scope, output);
        }
    }

    /** Divides the partition into ranges of the key if it fails before its first output, as it does when it holds too many rows. */
    private void runPartition(RowPlan plan, PartitionKey key, Scope scope, Output output) {
        AtomicBoolean hasOutput = new AtomicBoolean();
        try {
            runWhole(plan, scope, new Output() {
                @Override
                public void addBatch(JoinedBlock batch) {
                    hasOutput.set(true);
                    output.addBatch(batch);
                }

                @Override
                public void finishPartition(Set<Column> keys) {
                    output.finishPartition(keys);
                }
            });
            output.finishPartition(key.outputs());
        } catch (UnsupportedAggregationException e) {
            List<ValueSet> ranges =
                    hasOutput.get() ? List.of() : key.divideValues(scope.sources(), executor.getMaxRowCount());
            if (ranges.isEmpty()) {
                throw e;
            }
            for (ValueSet range : ranges) {
                runWhole(plan, new Scope(key.selectValues(scope.sources(), range), scope.neededValues(), true), output);
                output.finishPartition(key.outputs());
            }
        }
    }

    private void runWhole(RowPlan plan, Scope scope, Output output) {
        switch (plan) {
            case RowPlan.Input input -> scanInput(input, List.of(), scope, output);
            case RowPlan.Filter filter
            when filter.input() instanceof RowPlan.Input input -> scanInput(input, getConjuncts(filter), scope, output);
            case RowPlan.Filter filter -> runFilter(filter, scope, output);
            case RowPlan.Join join -> runJoin(join, scope, output);
            case RowPlan.Aggregate aggregate -> runAggregate(aggregate, scope, output);
            case RowPlan.Limit limit -> runLimit(limit, scope, output);
        }
    }

    private void scanInput(RowPlan.Input input, List<Expression> conjuncts, Scope scope, Output output) {
        List<Restriction> restrictions = new ArrayList<>();
        scope.neededValues().forEach((column, values) -> {
            if (input.outputs().contains(column)) {
                restrictions.add(new Restriction(column.name(), values));
            }
        });
        for (Part part : scope.getSource(input).parts()) {
            JoinedBlock block = JoinedBlock.renameColumns(siteId, part.block(), input.storedNames(), input.outputs());
            if (!output.mayKeepRows(block)) {
                continue;
            }
            executor.reportProgress(part.countRows());
            emitRows(
                    (conjuncts.isEmpty() && restrictions.isEmpty() && part.countRows() == block.getRowCount())
                            ? block
                            : block.retainRows(executor.filterRows(block, conjuncts, part.dates(), restrictions)),
                    output);
        }
    }

    private void runFilter(RowPlan.Filter filter, Scope scope, Output output) {
        runOperator(filter.input(), scope.requireConjuncts(filter.conjuncts()), new Output() {
            @Override
            public void addBatch(JoinedBlock batch) {
                emitRows(
                        batch.retainRows(executor.filterRows(batch, filter.conjuncts(), IntRanges.ALL, List.of())),
                        output);
            }

            @Override
            public void finishPartition(Set<Column> keys) {
                output.finishPartition(keys);
            }
        });
    }

    /** Holds the smaller input, and restricts the other to its keys unless that is the left one and keeps all rows. */
    private void runJoin(RowPlan.Join join, Scope scope, Output output) {
        Scope rightScope = join.kind() == RowPlan.JoinKind.INNER ? scope : scope.withNeededValues(Map.of());
        double leftRowCount = estimateRows(join.left(), scope);
        double rightRowCount = estimateRows(join.right(), rightScope);
        boolean buildsLeft = leftRowCount <= rightRowCount;
        boolean keepsUnmatched = scope.keepsUnmatched(join);
        JoinedBlock build = buildsLeft ? collectRows(join.left(), scope) : collectRows(join.right(), rightScope);

        Scope probeScope = buildsLeft ? rightScope : scope;
        if (buildsLeft || !keepsUnmatched) {
            if (build.getRowCount() == 0) {
                return;
            }
            boolean listsKeys = (double) MIN_ROWS_PER_LISTED_KEY * build.getRowCount()
                    <= countInputRows(buildsLeft ? join.right() : join.left(), scope);
            for (int index = 0; index < join.leftKeys().size(); index++) {
                Column buildKey = (buildsLeft ? join.leftKeys() : join.rightKeys()).get(index);
                if (buildKey.type().isInteger() || buildKey.type().equals(SqlType.DATE)) {
                    probeScope = probeScope.requireValues(
                            (buildsLeft ? join.rightKeys() : join.leftKeys()).get(index),
                            summarizeKeys(build.getColumn(new ColumnForm(buildKey.name(), null, null)), listsKeys));
                }
            }
        }

        BatchJoin operator = new BatchJoin(executor, join, build, buildsLeft, keepsUnmatched, output::addBatch);
        runOperator(buildsLeft ? join.right() : join.left(), probeScope, new Output() {
            @Override
            public void addBatch(JoinedBlock batch) {
                operator.addBatch(batch);
            }

            @Override
            public void finishPartition(Set<Column> keys) {
                output.finishPartition(Set.of());
            }
        });
        operator.finish();
    }

    /** Returns the values of a column, or their range if they are many or not to be listed. */
    private static ValueSet summarizeKeys(PackedColumn keys, boolean listsKeys) {
        ValueSet listed =
                (listsKeys && keys.size <= MAX_SORTED_KEY_COUNT) ? ValueSet.ofNumbers(keys.getStoredValues()) : null;
        return (listed != null && listed.getRangeCount() <= MAX_LISTED_KEY_COUNT)
                ? listed
                : ValueSet.range(keys.minimum, keys.maximum);
    }

    private void runAggregate(RowPlan.Aggregate aggregate, Scope scope, Output output) {
        List<Expression> keys = aggregate.definition().keys();
        Map<Column, ValueSet> neededValues = new HashMap<>();
        for (int index = 0; index < keys.size(); index++) {
            ValueSet values = scope.neededValues().get(aggregate.outputs().get(index));
            if (values != null && keys.get(index) instanceof Column column) {
                neededValues.put(column, values);
            }
        }

        AggregationPlan plan = executor.planAggregation(aggregate.definition());
        Aggregation aggregation = plan.start();
        runOperator(
                aggregate.input(),
                scope.withNeededValues(neededValues),
                batch -> aggregation.add(batch, IntRanges.ALL));
        ColumnBlock groups = aggregation.finishBlock(1);
        if (groups.getRowCount() == 0 && keys.isEmpty()) {
            throw new UnsupportedAggregationException("An aggregate without keys has no input");
        }
        emitRows(JoinedBlock.renameColumns(siteId, groups, plan.outputNames, aggregate.outputs()), output);
    }

    /** A descending order reads the latest blocks first, so that the bounds of a time or a receipt exclude the others. */
    private void runLimit(RowPlan.Limit limit, Scope scope, Output output) {
        Map<RowPlan.Input, RowSource> sources = new HashMap<>(scope.sources());
        if (!limit.keys().isEmpty() && limit.keys().getFirst().isDescending()) {
            sources.replaceAll((_, source) -> source.withParts(source.parts().reversed()));
        }
        TopRows rows = new TopRows(executor, siteId, limit);
        runOperator(limit.input(), new Scope(sources, Map.of(), false), rows);
        emitRows(rows.finish(), output);
    }

    private static void emitRows(JoinedBlock rows, Output output) {
        if (rows.getRowCount() > 0) {
            output.addBatch(rows);
        }
    }

    private double estimateRows(RowPlan plan, Scope scope) {
        return switch (plan) {
            case RowPlan.Input input -> scope.getSource(input).countRows();
            case RowPlan.Filter filter -> {
                double rowCount = estimateRows(filter.input(), scope.requireConjuncts(filter.conjuncts()));
                for (Expression conjunct : getConjuncts(filter)) {
                    rowCount *= conjunct instanceof Call call
                            ? SELECTIVITIES.getOrDefault(call.name(), DEFAULT_SELECTIVITY)
                            : DEFAULT_SELECTIVITY;
                }
                yield rowCount;
            }
            case RowPlan.Join join ->
                Math.min(
                        estimateRows(join.left(), scope),
                        scope.keepsUnmatched(join) ? Double.POSITIVE_INFINITY : estimateRows(join.right(), scope));
            case RowPlan.Aggregate aggregate -> estimateRows(aggregate.input(), scope) / ROWS_PER_GROUP;
            case RowPlan.Limit limit -> Math.min(estimateRows(limit.input(), scope), (double) limit.rowCount());
        };
    }

    private static long countInputRows(RowPlan plan, Scope scope) {
        return plan.streamNodes()
                .mapToLong(node -> node instanceof RowPlan.Input input
                        ? scope.getSource(input).countRows()
                        : 0)
                .sum();
    }
}
