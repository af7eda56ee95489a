package dev.carpool.engine.compute;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a derived source that aggregates one table, such as the total of each receipt. Where no group spans two
 * dates or blocks, the summary of a block is a block of those rows.
 */
final class GroupedRows implements ScanSource {
    private final StoredRows table;
    private final AggregateDefinition grouping;
    private final ViewDefinitions definitions;
    private final ViewReader groups;

    private record GroupsId(Object blockId, long viewId, ReferenceVersions references) {}

    GroupedRows(ComputeContext context, AggregateDefinition grouping) {
        this.grouping = grouping;
        table = new StoredRows(context, (Source.Table) grouping.source());
        definitions = new ViewDefinitions(table.date());
        groups = new ViewReader(
                table,
                table.getView(new AggregateDefinition(
                        grouping.source(),
                        definitions.selectVariable(grouping.predicate()),
                        Stream.concat(
                                        definitions.selectVariable(grouping.keys()).stream(),
                                        Stream.ofNullable(table.date()))
                                .toList(),
                        grouping.measures().stream()
                                .filter(measure -> !isConstant(measure))
                                .toList())));
    }

    /**
     * A fragment of the derived source, over the columns of this source's blocks.
     *
     * @param columnIndexes for each column of the original fragment's aggregate rows, its index in those of the definition
     */
    record RewrittenFragment(AggregateDefinition definition, List<Integer> columnIndexes) {
        ColumnBatch restoreColumnOrder(ColumnBatch aggregateRows) {
            return new ColumnBatch(
                    aggregateRows.rowCount(),
                    columnIndexes.stream().map(aggregateRows.columns()::get).toList());
        }
    }

    RewrittenFragment rewriteFragment(AggregateDefinition fragment, List<Column> sourceColumns, Source.Grouping query) {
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
                .filter(definitions::isConstant)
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
    public Object getId() {
        return groups.view.id;
    }

    @Override
    public AggregationPlan plan(AggregateDefinition definition, @Nullable LookupTables tables) {
        verifyLookups(definition);
        return context().aggregator().plan(Rollup.fromRows(definition, null), groups.getLayout(), tables);
    }

    @Override
    public @Nullable List<Split> findPatchedSplits(SiteBlocks site) {
        List<Split> splits = table.findPatchedSplits(site);
        // A block of groups is only certain to have the summaryDates, so those are its span.
        return Split.isAnyColumnLocal(splits, grouping.keys(), table.date(), true)
                ? splits.stream()
                        .map(split -> new Split(
                                new GroupsId(split.blockId(), groups.view.id, groups.getReferences()),
                                () -> groups.getAggregateRows(split),
                                split.dates(),
                                split.summaryDates(),
                                split.summaryDates()))
                        .toList()
                : null;
    }

    @Override
    public @Nullable AggregationPlan findChangesPlan(AggregateDefinition definition) {
        return null;
    }

    private Expression rewriteAggregateRowColumn(int index) {
        int keyCount = grouping.keys().size();
        if (index <= keyCount) {
            return index == keyCount
                    ? AggregateRows.ROW_COUNT
                    : rewriteKey(grouping.keys().get(index));
        }
        Measure measure = grouping.measures().get(index - keyCount - 1);
        AggregateDefinition view = groups.view.definition;
        return isConstant(measure)
                ? rewriteKey(measure.arguments().getFirst())
                : AggregateRows.getMeasureColumn(view, view.measures().indexOf(measure));
    }

    private Expression rewriteKey(Expression key) {
        int index = groups.view.definition.keys().indexOf(key);
        return index >= 0
                ? AggregateRows.getKeyColumn(groups.view.definition, index)
                : key.mapChildren(this::rewriteKey);
    }

    private boolean isConstant(Measure measure) {
        return (measure.kind() == Measure.Kind.MIN || measure.kind() == Measure.Kind.MAX)
                && measure.filter().isEmpty()
                && definitions.isConstant(measure.arguments().getFirst());
    }
}
