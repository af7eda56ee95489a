package dev.carpool.engine.sql;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.FragmentScan;
import dev.carpool.engine.scan.PartialAggregateRows;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Shape;
import dev.carpool.engine.scan.SiteBlocks;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shrinks the input of a fragment that only DuckDB can finish. The columnar engine groups the rows by the operands of
 * what it cannot evaluate, so DuckDB reads an aggregate row for each product, say, instead of every sale.
 */
public final class Preaggregation {
    /** More aggregate rows than this are no gain over streaming the rows. */
    private static final long MAX_BYTES = 16 << 20;

    /** The columns replace more operands, such as those of a long list of row values, since matching them is quadratic. */
    private static final int MAX_OPERAND_COUNT = 64;

    final AggregateDefinition sharedAggregate;

    /** Computes the fragment from the shared aggregate's rows. */
    final Rollup rollup;

    private final ScanSource.StoredRows table;
    private final AggregateDefinition fragment;

    private Preaggregation(
            ScanSource.StoredRows table,
            AggregateDefinition fragment,
            AggregateDefinition sharedAggregate,
            Rollup rollup) {
        this.table = table;
        this.fragment = fragment;
        this.sharedAggregate = sharedAggregate;
        this.rollup = rollup;
    }

    public AggregateDefinition getSharedAggregate() {
        return sharedAggregate;
    }

    /** Returns whether the preaggregation has all expressions and measures of the fragment, other than distinct counts. */
    public boolean isFragmentSupported() {
        return isSupported(table, fragment.keys(), fragment.measures())
                && isSupported(table, fragment.predicate(), List.of());
    }

    public static @Nullable Preaggregation find(ComputeContext context, AggregateDefinition fragment) {
        if (!(fragment.source() instanceof Source.Table source)) {
            return null;
        }
        ScanSource.StoredRows table = new ScanSource.StoredRows(context, source);
        List<Expression> conjuncts = fragment.predicate().stream()
                .filter(conjunct -> isSupported(table, List.of(conjunct), List.of()))
                .toList();
        List<Measure> measures = fragment.measures().stream()
                .filter(measure -> measure.kind() != Measure.Kind.COUNT_DISTINCT
                        && isSupported(table, List.of(), List.of(measure)))
                .toList();
        List<Expression> remaining = new ArrayList<>(fragment.keys());
        fragment.predicate().stream()
                .filter(conjunct -> !conjuncts.contains(conjunct))
                .forEach(remaining::add);
        fragment.measures().stream()
                .filter(measure -> !measures.contains(measure))
                .flatMap(Measure::streamExpressions)
                .forEach(remaining::add);
        List<Expression> keys = new ArrayList<>(findKeys(table, remaining));
        if (!table.looksUpOnlyReferences(fragment)) {
            // Such a fragment is computed for one site at a time.
            keys.removeIf(key -> Shape.isConstant(key, null));
        } else if (fragment.measures().stream().anyMatch(Shape::isDistinct)) {
            keys.add(AggregateRows.SITE);
        }
        AggregateDefinition sharedAggregate = new AggregateDefinition(source, conjuncts, keys, measures);
        // The site's own tables are at hand, so an aggregate row can look them up like reference tables.
        Catalog lookupCatalog = Catalog.of(fragment.getReadColumns().keySet().stream()
                .map(name -> new TableSchema(name, List.of(), List.of(), null))
                .toList());
        return Rollup.fromAggregateRows(sharedAggregate, fragment, lookupCatalog)
                .map(rollup -> new Preaggregation(table, fragment, sharedAggregate, rollup))
                .orElse(null);
    }

    /** Returns one site's rows of the shared aggregate, or null if they are too many. */
    @Nullable
    List<ColumnBatch> findAggregateRows(FragmentEvaluator.RowInput input, Runnable cancellationCheck) {
        return aggregateSite(sharedAggregate, input, MAX_BYTES, cancellationCheck);
    }

    /**
     * Returns one site's rows of the fragment itself, or null if the engine cannot compute them. It can if the groups of all
     * sites together have exceeded the memory pool, and those of this site fit a worker's share.
     */
    @Nullable
    List<ColumnBatch> findFragmentRows(FragmentEvaluator.RowInput input, Runnable cancellationCheck) {
        return aggregateSite(fragment, input, Long.MAX_VALUE, cancellationCheck);
    }

    private @Nullable List<ColumnBatch> aggregateSite(
            AggregateDefinition definition,
            FragmentEvaluator.RowInput input,
            long maxBytes,
            Runnable cancellationCheck) {
        try {
            FragmentScan scan = new FragmentScan(table, definition);
            SiteBlocks site = table.listBlocks(input.siteId(), input.getRows(table.table()));
            Aggregation merge = FragmentScan.planMerge(table.context(), scan.getDirectPlan())
                    .start();
            PartialAggregateRows aggregateRows =
                    new PartialAggregateRows(MAX_BYTES, MAX_BYTES, cancellationCheck, (block, _) -> {
                        merge.add(block, IntRanges.ALL);
                        if (merge.getByteCount() > maxBytes) {
                            throw new UnsupportedAggregationException(
                                    "Too many cells: byteCount=" + merge.getByteCount());
                        }
                    });
            scan.scanSite(site, aggregateRows);
            aggregateRows.finish();
            return merge.finish();
        } catch (UnsupportedAggregationException e) {
            return null;
        }
    }

    private static List<Expression> findKeys(ScanSource.StoredRows table, List<Expression> expressions) {
        List<Expression> operands = expressions.stream()
                .flatMap(expression -> streamOperands(table, expression))
                .distinct()
                .limit(MAX_OPERAND_COUNT + 1)
                .toList();
        return operands.size() <= MAX_OPERAND_COUNT
                ? operands
                : expressions.stream()
                        .<Expression>flatMap(Expressions::streamColumns)
                        .toList();
    }

    private static Stream<Expression> streamOperands(ScanSource.StoredRows table, Expression expression) {
        if (Expressions.streamColumns(expression).findAny().isEmpty()) {
            return Stream.empty();
        }
        return isSupported(table, List.of(expression), List.of())
                ? Stream.of(expression)
                : expression.getChildren().stream().flatMap(child -> streamOperands(table, child));
    }

    private static boolean isSupported(ScanSource.StoredRows table, List<Expression> keys, List<Measure> measures) {
        try {
            return !table.plan(
                            new AggregateDefinition(new Source.Table(table.table()), List.of(), keys, measures),
                            table.context().references())
                    .usesCombinationsOrCodedExtremes();
        } catch (UnsupportedAggregationException e) {
            return false;
        }
    }
}
