package dev.carpool.engine.sql;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ConcatenatedBlock;
import dev.carpool.storage.columnar.RowPlanExecutor;
import dev.carpool.storage.columnar.RowSource;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Computes a fragment that looks up site tables, by joining them with its {@link Preaggregation}. It is thread-safe. */
final class SiteLookupJoin {
    private static final String INPUT_NAME = "$preaggregation";

    private final ComputeContext context;
    private final RowPlanExecutor executor;
    private final List<Column> storedColumns;
    private final Map<Expression, Expression> replacements = new HashMap<>();
    private final Rollup rollup;
    private RowPlan plan;

    /** Throws {@link UnsupportedAggregationException} unless each lookup is by the site and by integers or dates. */
    SiteLookupJoin(ComputeContext context, Preaggregation preaggregation) {
        this.context = context;
        executor = new RowPlanExecutor(context.aggregator(), context.references());
        AggregateDefinition definition = preaggregation.sharedAggregate;
        storedColumns = AggregateRows.getColumns(definition);
        List<Column> outputs = new ArrayList<>();
        for (Column column : storedColumns) {
            boolean isCopy = outputs.size() < definition.keys().size()
                    && definition.keys().get(outputs.size()) instanceof Column;
            outputs.add(addReplacement(
                    column, isCopy ? ((Column) definition.keys().get(outputs.size())).name() : column.name()));
        }
        plan = new RowPlan.Input(
                INPUT_NAME, storedColumns.stream().map(Column::name).toList(), outputs);
        preaggregation
                .rollup
                .streamExpressions()
                .flatMap(Expressions::streamLookups)
                .filter(lookup -> !context.catalog().getTable(lookup.table()).isReference())
                .distinct()
                .collect(Collectors.groupingBy(
                        lookup -> List.of(lookup.table(), lookup.key()), LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(this::addJoin);
        rollup = preaggregation.rollup.mapExpressions(this::replaceOperands);
    }

    /** Returns one site's aggregate rows, or throws {@link UnsupportedAggregationException}. */
    List<ColumnBatch> aggregateSite(RowInput input, List<ColumnBatch> preaggregatedRows) {
        BlockLayout layout = new BlockLayout(storedColumns, Set.of(), null);
        return executor.aggregatePlan(
                rollup,
                plan,
                input.siteId(),
                name -> name.equals(INPUT_NAME)
                        ? RowSource.of(ConcatenatedBlock.concatenate(
                                input.siteId(),
                                preaggregatedRows.stream()
                                        .<Block>map(batch -> layout.createBlock(input.siteId(), batch))
                                        .toList()))
                        : SiteQueryScan.openTable(context, input, name));
    }

    /** Joins the table of lookups with one key. */
    private void addJoin(List<Lookup> lookups) {
        TableSchema table = context.catalog().getTable(lookups.getFirst().table());
        List<Column> leftKeys = new ArrayList<>();
        List<String> storedNames = new ArrayList<>();
        List<Column> outputs = new ArrayList<>();
        for (int index = 0; index < table.primaryKey().size(); index++) {
            ColumnSchema key = table.getColumn(table.primaryKey().get(index));
            Expression value = lookups.getFirst().key().get(index);
            if (key.name().equals(table.siteColumn()) && value.equals(AggregateRows.SITE)) {
                continue;
            }
            if (key.name().equals(table.siteColumn())
                    || !(replaceOperands(value) instanceof Column column)
                    || column.equals(AggregateRows.SITE)
                    || !(key.type().equals(SqlType.DATE)
                            ? column.type().equals(SqlType.DATE)
                            : column.type().isInteger() && key.type().isInteger())) {
                throw new UnsupportedAggregationException("Cannot join by key=" + Expressions.toSql(value));
            }
            leftKeys.add(column);
            storedNames.add(key.name());
            outputs.add(addReplacement(new Column("$key" + replacements.size(), key.type()), key.name()));
        }
        List<Column> rightKeys = List.copyOf(outputs);
        Column isMatched = addReplacement(new Column("$matched" + replacements.size(), SqlType.BOOLEAN), "$matched");
        for (Lookup lookup : lookups) {
            if (lookup.column().equals(table.siteColumn())) {
                replacements.put(
                        lookup,
                        new Call(
                                "case",
                                "(CASE WHEN {0} THEN {1} ELSE {2} END)",
                                List.of(isMatched, AggregateRows.SITE, new Literal(null, lookup.type())),
                                lookup.type(),
                                false));
            } else {
                storedNames.add(lookup.column());
                outputs.add(addReplacement(lookup, lookup.column()));
            }
        }
        plan = new RowPlan.Join(
                RowPlan.JoinKind.LEFT,
                plan,
                new RowPlan.Input(table.name(), storedNames, outputs),
                leftKeys,
                rightKeys,
                List.of(),
                isMatched);
    }

    private Column addReplacement(Expression original, String copiedName) {
        Column column = RowPlan.createColumn(replacements.size(), copiedName, original.type());
        replacements.put(original, column);
        return column;
    }

    private Expression replaceOperands(Expression expression) {
        Expression replacement = replacements.get(expression);
        return replacement != null ? replacement : expression.mapChildren(this::replaceOperands);
    }
}
