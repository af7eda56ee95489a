package dev.carpool.site.scan;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.core.statistics.TableStatistics.ColumnStatistics;
import dev.carpool.site.preaggregate.Preaggregates;
import dev.carpool.site.scan.ScanRoute.Batch;
import dev.carpool.site.scan.ScanRoute.Input;
import dev.carpool.site.scan.ScanRoute.Scope;
import dev.carpool.transport.protocol.TransferKey;
import java.util.Map;
import java.util.Optional;

/** Chooses each task's input and batch. It runs no statement, and is thread-safe. */
final class ScanRouter {
    // Measured CPU times on one core. journal/cold-burst.md has the profile.
    private static final long PASS_NANOS_PER_AGGREGATE_ROW = 5;
    private static final long PASS_NANOS_PER_ROW = 10;
    private static final long SQL_NANOS_PER_ROW = 40;
    private static final long STATEMENT_NANOS = 10_000_000;
    private static final long NANOS_PER_OUTPUT_AGGREGATE_ROW = 500;

    /** The assumed number of values of a key that is not a column. */
    private static final int COMPUTED_KEY_VALUE_COUNT = 16;

    /** Above this, updating an extremum from the affected rows in SQL costs less than computing it again. */
    private static final long MAX_RECOMPUTED_ROW_COUNT = 1_000_000;

    private final Catalog catalog;
    private final Preaggregates preaggregates;
    private final RowScans rowScans;
    private volatile long latestReferenceIncarnation;

    ScanRouter(Catalog catalog, Preaggregates preaggregates, RowScans rowScans) {
        this.rowScans = rowScans;
        this.catalog = catalog;
        this.preaggregates = preaggregates;
    }

    ScanRoute findRoute(long incarnation, TransferKey key) {
        AggregateDefinition definition = key.definition();
        Optional<String> table = definition.source().findDatedTable();
        double share = table.map(name -> preaggregates.estimateShare(name, key.dates()))
                .orElse(1.0);
        long rowCount = table.flatMap(preaggregates::findStatistics)
                .map(statistics -> (long) (share * (double) statistics.rowCount()))
                .orElse(0L);
        if (definition.source() instanceof Source.Derived derived) {
            long scanNanos = DerivedRows.findDefinition(derived, catalog)
                    .flatMap(sums -> preaggregates.findMatch(incarnation, sums))
                    .map(match -> (long) (share * (double) match.aggregateRowCount() * PASS_NANOS_PER_AGGREGATE_ROW))
                    .orElse(rowCount * SQL_NANOS_PER_ROW);
            return new ScanRoute(null, STATEMENT_NANOS + scanNanos);
        }
        if (key.isDiff()) {
            boolean isAdditive = definition.isAdditive();
            boolean isShared = definition.keys().stream()
                            .noneMatch(expression -> expression.type().hasDistinctEqualValues())
                    && (!AggregateRowCache.isUseful(definition, catalog)
                            || DiffBatch.findCountedColumn(definition).isPresent()
                            || rowCount <= MAX_RECOMPUTED_ROW_COUNT);
            return new ScanRoute(
                    isShared ? createBatch(incarnation, key, new Input.Changes(isAdditive)) : null,
                    isAdditive ? 0 : rowCount * PASS_NANOS_PER_ROW);
        }
        Optional<Preaggregates.Match> match = preaggregates.findMatch(incarnation, definition);
        long inputCount = match.map(found -> (long) (share * (double) found.aggregateRowCount()))
                .orElse(rowCount);
        long outputNanos = estimateOutputCount(key, inputCount) * NANOS_PER_OUTPUT_AGGREGATE_ROW;
        if (match.isPresent()) {
            return new ScanRoute(
                    createBatch(
                            incarnation,
                            key,
                            new Input.AggregateRows(match.get().id())),
                    inputCount * PASS_NANOS_PER_AGGREGATE_ROW + outputNanos);
        }
        preaggregates.recordMiss(definition, rowCount);
        return new ScanRoute(
                createBatch(incarnation, key, new Input.Rows(rowScans.getPassKey(definition, catalog))),
                inputCount * PASS_NANOS_PER_ROW + outputNanos);
    }

    /** Assumes independent keys, and at least a few input rows for each aggregate row. It only orders the queue. */
    private long estimateOutputCount(TransferKey key, long inputCount) {
        Map<String, ColumnStatistics> columns = key.definition()
                .source()
                .findDatedTable()
                .flatMap(preaggregates::findStatistics)
                .map(TableStatistics::columns)
                .orElse(Map.of());
        Column dateColumn = key.definition().source().findDateColumn(catalog).orElse(null);
        double aggregateRowCount = 1;
        for (Expression expression : key.definition().keys()) {
            ColumnStatistics statistics = expression instanceof Column column ? columns.get(column.name()) : null;
            long valueCount = statistics == null ? COMPUTED_KEY_VALUE_COUNT : statistics.distinctCount();
            aggregateRowCount *= (double)
                    (expression.equals(dateColumn)
                            ? Math.min(valueCount, key.dates().getSize())
                            : valueCount);
        }
        return Math.min((long) aggregateRowCount, inputCount / 4);
    }

    /** A task without lookups fits the batch of any reference incarnation. */
    private Batch createBatch(long incarnation, TransferKey key, Input input) {
        long referenceIncarnation = latestReferenceIncarnation;
        if (!key.stamp().lastChangeVersions().isEmpty()) {
            referenceIncarnation = key.stamp().incarnation();
            latestReferenceIncarnation = referenceIncarnation;
        }
        return new Batch(
                new Scope(incarnation, referenceIncarnation, key.definition().source()),
                key.fromVersion(),
                key.toVersion(),
                input);
    }
}
