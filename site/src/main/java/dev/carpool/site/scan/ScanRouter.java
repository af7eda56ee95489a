package dev.carpool.site.scan;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.site.preaggregate.Preaggregates;
import dev.carpool.site.scan.ScanRoute.Batch;
import dev.carpool.site.scan.ScanRoute.Input;
import dev.carpool.site.scan.ScanRoute.Scope;
import dev.carpool.transport.protocol.TransferKey;
import java.util.Optional;

/** Chooses each task's input and batch. It runs no statement, and is thread-safe. */
final class ScanRouter {
    /** A pass over this many rows takes about a second. */
    private static final long MAX_LIGHT_ROW_COUNT = 16_000_000;

    /** Above this, updating an extremum from the affected rows in SQL costs less than computing it again. */
    private static final long MAX_RECOMPUTED_ROW_COUNT = 1_000_000;

    private final Catalog catalog;
    private final Preaggregates preaggregates;
    private volatile long latestReferenceIncarnation;

    ScanRouter(Catalog catalog, Preaggregates preaggregates) {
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
            long inputRowCount = SummedRows.findDefinition(derived, catalog)
                    .flatMap(sums -> preaggregates.findMatch(incarnation, sums))
                    .map(match -> (long) (share * (double) match.cellCount()))
                    .orElse(rowCount);
            return new ScanRoute(
                    null,
                    inputRowCount,
                    derived.maxRowCount() == Long.MAX_VALUE || inputRowCount > MAX_LIGHT_ROW_COUNT);
        }
        if (key.isDiff()) {
            boolean isAdditive = definition.isAdditive();
            boolean isShared = definition.keys().stream()
                            .noneMatch(expression -> expression.type().hasDistinctEqualValues())
                    && (!CellCache.isUseful(definition, catalog)
                            || DiffBatch.findCountedColumn(definition).isPresent()
                            || rowCount <= MAX_RECOMPUTED_ROW_COUNT);
            return new ScanRoute(
                    isShared ? createBatch(incarnation, key, new Input.Changes(isAdditive)) : null,
                    isAdditive ? 0 : rowCount,
                    false);
        }
        Optional<Preaggregates.Match> match = preaggregates.findMatch(incarnation, definition);
        if (match.isPresent()) {
            return new ScanRoute(
                    createBatch(incarnation, key, new Input.Cells(match.get().id())),
                    (long) (share * (double) match.get().cellCount()),
                    false);
        }
        preaggregates.recordMiss(definition, rowCount);
        boolean isHeavy = rowCount > MAX_LIGHT_ROW_COUNT
                || definition.measures().stream().anyMatch(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT);
        Input input = new Input.Rows(
                RowProjection.findKeys(
                        definition, definition.source().findDateColumn(catalog).orElse(null)),
                isHeavy);
        return new ScanRoute(createBatch(incarnation, key, input), rowCount, isHeavy);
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
