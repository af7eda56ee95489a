package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link RowPlan}s on blocks, at one snapshot of the reference tables. It is thread-safe. Each method throws {@link
 * UnsupportedAggregationException} if only DuckDB can compute its result.
 */
public final class RowPlanExecutor {
    /** The heap that a row of an input or a join needs, for keys, hash tables and gathered columns. */
    private static final int BYTES_PER_ROW = 48;

    private static final Source NO_SOURCE = new Source.Table("");

    private final ColumnAggregator aggregator;
    private final @Nullable LookupTables tables;
    private final IntConsumer onProgress;
    private final Map<Rollup, AggregationPlan> plans = new ConcurrentHashMap<>();
    private final Map<List<Expression>, AggregationPlan> filters = new ConcurrentHashMap<>();

    /** {@code tables} is null only if nothing is looked up. */
    public RowPlanExecutor(ColumnAggregator aggregator, @Nullable LookupTables tables) {
        this(aggregator, tables, _ -> {});
    }

    /** {@code onProgress} is called before each batch with the number of input rows in it, and stops a plan by throwing. */
    public RowPlanExecutor(ColumnAggregator aggregator, @Nullable LookupTables tables, IntConsumer onProgress) {
        this.aggregator = aggregator;
        this.tables = tables;
        this.onProgress = onProgress;
    }

    /** Returns the most rows that an operator may hold. */
    public long getMaxRowCount() {
        return Math.min(aggregator.maxAggregationBytes / BYTES_PER_ROW, 1 << 27);
    }

    /** Returns the rows of a plan, whose dates mean nothing. {@code inputs} returns all rows of a table. */
    public Block executePlan(RowPlan plan, int siteId, Function<String, Block> inputs) {
        return new RowPlanRun(this, siteId, plan, inputs.andThen(RowSource::of)).collectRows();
    }

    /** Returns the aggregate rows of a roll-up of a plan's rows. {@code inputs} returns the rows of a table. */
    public List<ColumnBatch> aggregatePlan(
            Rollup rollup, RowPlan plan, int siteId, Function<String, RowSource> inputs) {
        Aggregation aggregation = planRollup(rollup).start();
        new RowPlanRun(this, siteId, plan, inputs).run(rollup.predicate(), new RowPlanRun.Output() {
            @Override
            public void addBatch(JoinedBlock batch) {
                aggregation.add(batch, IntRanges.ALL);
            }

            @Override
            public void finishPartition(Set<Column> keys) {
                if (rollup.terms().stream()
                        .allMatch(term -> term.kind() != Measure.Kind.COUNT_DISTINCT
                                || term.arguments().stream().anyMatch(keys::contains))) {
                    aggregation.clearDistinctValues();
                }
            }
        });
        return aggregation.finish();
    }

    private AggregationPlan planRollup(Rollup rollup) {
        return plans.computeIfAbsent(rollup, _ -> {
            List<Column> columns = Stream.of(
                            rollup.streamExpressions().flatMap(Expressions::streamColumns),
                            Stream.ofNullable(rollup.weight()),
                            rollup.terms().stream().flatMap(term -> Stream.ofNullable(term.partial())))
                    .flatMap(Function.identity())
                    .filter(column -> !column.equals(AggregateRows.SITE))
                    .distinct()
                    .toList();
            return aggregator.plan(rollup, aggregator.createLayout(columns, null, RowPlan::getCopiedColumn), tables);
        });
    }

    /** Returns the ascending rows on some dates for which all conjuncts are true, or null for all rows. It may omit those that fail a restriction. */
    int @Nullable [] filterRows(
            Block block, List<Expression> conjuncts, IntRanges dates, List<Restriction> restrictions) {
        AggregationPlan plan = filters.computeIfAbsent(
                conjuncts, _ -> planAggregation(new AggregateDefinition(NO_SOURCE, conjuncts, List.of(), List.of())));
        return RowFilter.findRows(plan, block, dates, restrictions);
    }

    /** Returns the values of expressions for each row. */
    public ColumnBatch projectRows(Block block, List<Expression> outputs) {
        AggregateDefinition definition = new AggregateDefinition(NO_SOURCE, List.of(), outputs, List.of());
        ColumnBatch rows = planAggregation(definition).projectRows(block, IntRanges.ALL);
        return new ColumnBatch(
                rows.rowCount(),
                outputs.stream()
                        .map(output -> rows.columns().get(definition.keys().indexOf(output)))
                        .toList());
    }

    /** Returns equal rows that refer to no other block. */
    JoinedBlock copyRows(JoinedBlock rows, List<Column> columns) {
        BlockLayout layout = aggregator.createLayout(columns, null, RowPlan::getCopiedColumn);
        List<String> names = layout.getNames();
        return JoinedBlock.renameColumns(
                rows.getSiteId(),
                new ColumnBlock(
                        rows.getSiteId(),
                        DateRuns.createUndated(rows.getRowCount()),
                        names,
                        columns.stream()
                                .map(column -> rows.getColumn(layout.getIdentityForm(column)))
                                .toList()),
                names,
                columns);
    }

    AggregationPlan planAggregation(AggregateDefinition definition) {
        return planRollup(Rollup.fromRows(definition, null));
    }

    void reportProgress(int inputRowCount) {
        onProgress.accept(inputRowCount);
    }

    void verifyRowCount(long heldRowCount) {
        if (heldRowCount > getMaxRowCount()) {
            throw new UnsupportedAggregationException("An operator holds too many rows: rowCount=" + heldRowCount);
        }
    }
}
