package dev.carpool.engine.sql;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expressions;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.ComputeMetrics;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.storage.columnar.RowPlanExecutor;
import dev.carpool.storage.columnar.RowSource;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes a fragment of a derived source by running its {@link RowPlan}. It is thread-safe. */
final class SiteQueryScan {
    private final ComputeContext context;
    private final RowPlan plan;
    private final RowPlanExecutor executor;
    private final Rollup rollup;

    private SiteQueryScan(
            ComputeContext context,
            AggregateDefinition fragment,
            Source.Derived source,
            RowPlan.Query query,
            Runnable cancellationCheck) {
        this.context = context;
        plan = query.plan();
        executor = new RowPlanExecutor(context.aggregator(), context.references(), rowCount -> {
            cancellationCheck.run();
            ComputeMetrics.SCANNED_ROWS.increment(rowCount);
        });
        rollup = Rollup.fromRows(fragment, null)
                .mapExpressions(expression -> Expressions.replaceColumns(
                        expression,
                        column -> column.equals(AggregateRows.SITE)
                                ? column
                                : query.outputs().get(source.columns().indexOf(column))));
    }

    /** Returns null unless the fragment's source has a plan. */
    static @Nullable SiteQueryScan find(
            ComputeContext context, AggregateDefinition fragment, Runnable cancellationCheck) {
        return fragment.source() instanceof Source.Derived source
                        && source.structure().query() != null
                        && fragment.streamExpressions()
                                .flatMap(Expressions::streamLookups)
                                .allMatch(lookup -> context.catalog()
                                        .getTable(lookup.table())
                                        .isReference())
                ? new SiteQueryScan(
                        context, fragment, source, source.structure().query(), cancellationCheck)
                : null;
    }

    /** Returns one site's aggregate rows, or throws {@link UnsupportedAggregationException}. */
    List<ColumnBatch> aggregateSite(RowInput input) {
        Map<String, RowSource> sources = new HashMap<>();
        return executor.aggregatePlan(
                rollup,
                plan,
                input.siteId(),
                table -> sources.computeIfAbsent(table, _ -> openTable(context, input, table)));
    }

    /** Returns one site's rows of a table, after its changes. */
    static RowSource openTable(ComputeContext context, RowInput input, String table) {
        ScanSource.StoredRows rows = new ScanSource.StoredRows(context, new Source.Table(table));
        String dateName = rows.date() == null ? null : rows.date().name();
        TableSchema schema = rows.getSchema();
        return new RowSource(
                rows.findPatchedSplits(rows.listBlocks(input.siteId(), input.getRows(table))).stream()
                        .map(split -> new RowSource.Part(split.block().get(), split.dates()))
                        .toList(),
                dateName,
                schema.primaryKey().stream()
                        .filter(name -> !name.equals(schema.siteColumn()))
                        .findFirst()
                        .orElse(null));
    }
}
