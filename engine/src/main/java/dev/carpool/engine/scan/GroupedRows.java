package dev.carpool.engine.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a derived source that aggregates one table, such as the total of each receipt. Where no group spans two
 * dates or blocks, the groups of a block are a block of those rows.
 */
public final class GroupedRows implements ScanSource {
    private final StoredRows table;
    private final AggregateDefinition grouping;
    /** Groups a block by the date too, and leaves out what is constant for a site and a date. */
    private final AggregateDefinition groups;

    private final AggregationPlan groupsPlan;
    private final ReferenceVersions references;

    private record GroupsId(
            Object blockId, IntRanges dates, AggregateDefinition groups, ReferenceVersions references) {}

    public GroupedRows(ComputeContext context, AggregateDefinition grouping) {
        this.grouping = grouping;
        table = new StoredRows(context, (Source.Table) grouping.source());
        groups = new AggregateDefinition(
                grouping.source(),
                Shape.selectVariable(grouping.predicate(), table.date()),
                Stream.concat(
                                Shape.selectVariable(grouping.keys(), table.date()).stream(),
                                Stream.ofNullable(table.date()))
                        .toList(),
                grouping.measures().stream()
                        .filter(measure -> !isConstant(measure))
                        .toList());
        groupsPlan = table.plan(groups, context.references());
        references = ReferenceVersions.of(groups.streamExpressions(), context.references());
    }

    /**
     * A fragment of the derived source, over the columns of this source's blocks.
     *
     * @param columnIndexes for each column of the original fragment's aggregate rows, its index in those of the definition
     */
    public record RewrittenFragment(AggregateDefinition definition, List<Integer> columnIndexes) {
        public ColumnBatch restoreColumnOrder(ColumnBatch aggregateRows) {
            return new ColumnBatch(
                    aggregateRows.rowCount(),
                    columnIndexes.stream().map(aggregateRows.columns()::get).toList());
        }
    }

    public RewrittenFragment rewriteFragment(
            AggregateDefinition fragment, List<Column> sourceColumns, Source.Grouping query) {
        List<Column> aggregateRowColumns = AggregateRows.getColumns(grouping);
        UnaryOperator<Expression> fromAggregateRows = expression -> Expressions.replaceColumns(
                expression, aggregateRow -> rewriteAggregateRowColumn(aggregateRowColumns.indexOf(aggregateRow)));
        UnaryOperator<List<Expression>> fromSource = expressions -> expressions.stream()
                .map(expression -> Expressions.replaceColumns(
                        expression,
                        column -> column.equals(AggregateRows.SITE)
                                ? column
                                : fromAggregateRows.apply(query.outputs().get(sourceColumns.indexOf(column)))))
                .toList();
        List<Expression> predicate = new ArrayList<>(fromSource.apply(fragment.predicate()));
        query.conjuncts().stream().map(fromAggregateRows).forEach(predicate::add);
        grouping.predicate().stream()
                .filter(conjunct -> Shape.isConstant(conjunct, table.date()))
                .map(this::rewriteKey)
                .forEach(predicate::add);
        List<Expression> keys = fromSource.apply(fragment.keys());
        List<Measure> measures = fragment.measures().stream()
                .map(measure -> new Measure(
                        measure.kind(), fromSource.apply(measure.arguments()), fromSource.apply(measure.filter())))
                .toList();
        AggregateDefinition definition = new AggregateDefinition(grouping.source(), predicate, keys, measures);
        List<Integer> columnIndexes = new ArrayList<>();
        keys.forEach(key -> columnIndexes.add(definition.keys().indexOf(key)));
        columnIndexes.add(definition.keys().size());
        measures.forEach(measure -> columnIndexes.add(
                definition.keys().size() + 1 + definition.measures().indexOf(measure)));
        return new RewrittenFragment(definition, columnIndexes);
    }

    @Override
    public ComputeContext context() {
        return table.context();
    }

    @Override
    public @Nullable Column date() {
        return table.date() == null ? null : (Column) rewriteKey(table.date());
    }

    @Override
    public AggregationPlan plan(AggregateDefinition definition, @Nullable LookupTables tables) {
        verifyLookups(definition);
        return context().aggregator().plan(Rollup.fromRows(definition, null), groupsPlan.getOutputLayout(), tables);
    }

    @Override
    public @Nullable List<Split> findPatchedSplits(SiteBlocks site) {
        List<Split> splits = table.findPatchedSplits(site);
        return Split.isAnyColumnLocal(splits, grouping.keys(), table.date(), true)
                ? splits.stream().map(this::groupSplit).toList()
                : null;
    }

    @Override
    public @Nullable AggregationPlan findChangesPlan(AggregateDefinition definition) {
        return null;
    }

    private Split groupSplit(Split split) {
        GroupsId id = new GroupsId(split.blockId(), split.dates(), groups, references);
        return new Split(
                id,
                () -> ComputeCaches.getOrCompute(context().caches().chunks, id, ColumnBlock.class, () -> {
                    Block block = split.block().get();
                    ComputeMetrics.SCANNED_ROWS.increment(block.getDateRuns().countRows(split.dates()));
                    return groupsPlan.aggregateBlock(block, split.dates()).finishBlock(1);
                }),
                split.dates());
    }

    private Expression rewriteAggregateRowColumn(int index) {
        int keyCount = grouping.keys().size();
        if (index <= keyCount) {
            return index == keyCount
                    ? AggregateRows.ROW_COUNT
                    : rewriteKey(grouping.keys().get(index));
        }
        Measure measure = grouping.measures().get(index - keyCount - 1);
        return isConstant(measure)
                ? rewriteKey(measure.arguments().getFirst())
                : AggregateRows.getMeasureColumn(groups, groups.measures().indexOf(measure));
    }

    private Expression rewriteKey(Expression key) {
        int index = groups.keys().indexOf(key);
        return index >= 0 ? AggregateRows.getKeyColumn(groups, index) : key.mapChildren(this::rewriteKey);
    }

    private boolean isConstant(Measure measure) {
        return (measure.kind() == Measure.Kind.MIN || measure.kind() == Measure.Kind.MAX)
                && measure.filter().isEmpty()
                && Shape.isConstant(measure.arguments().getFirst(), table.date());
    }
}
