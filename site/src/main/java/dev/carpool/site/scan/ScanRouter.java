package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.core.statistics.TableStatistics.ColumnStatistics;
import dev.carpool.site.scan.ScanRoute.Batch;
import dev.carpool.site.segment.PeriodAggregates;
import dev.carpool.site.segment.SegmentedTable;
import dev.carpool.site.segment.SiteSegments;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.protocol.TransferKey;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Chooses each task's batch, and estimates its cost. It runs no statement, and is thread-safe. */
record ScanRouter(Catalog catalog, SiteSegments segments) {
    // Measured CPU times on one core. journal/site-segments.md has the profile.
    private static final long PASS_NANOS_PER_AGGREGATE_ROW = 5;
    private static final long PASS_NANOS_PER_ROW = 8;
    private static final long SQL_NANOS_PER_ROW = 40;
    private static final long STATEMENT_NANOS = 10_000_000;
    private static final long NANOS_PER_OUTPUT_AGGREGATE_ROW = 500;

    /** The assumed number of values of a key that is not a column. */
    private static final int COMPUTED_KEY_VALUE_COUNT = 16;

    ScanRoute findRoute(long incarnation, TransferKey key) {
        AggregateDefinition definition = key.definition();
        Optional<String> name = definition.source().findDatedTable();
        Optional<TableStatistics> statistics = name.flatMap(segments::findStatistics);
        long rowCount =
                statistics.map(known -> estimateRowCount(known, key.dates())).orElse(0L);
        Optional<SegmentedTable> table = name.flatMap(segments::findTable);
        boolean suitsEngine = SegmentInputs.suitsEngine(definition.source());
        Optional<AggregateDefinition> scanned =
                suitsEngine ? Optional.of(definition) : DerivedRows.findDefinition(definition.source(), catalog);
        boolean isBuilt =
                table.filter(found -> found.getDates().containsAll(key.dates())).isPresent();
        BaseAggregateMatch match = table.flatMap(
                        found -> scanned.flatMap(input -> BaseAggregateMatch.find(found, input, catalog)))
                .orElse(null);
        long inputCount = match == null || statistics.isEmpty()
                ? rowCount
                : estimateAggregateRowCount(table.orElseThrow(), match, key.dates(), statistics.get());
        long scanNanos = !isBuilt || (!suitsEngine && match == null)
                ? rowCount * SQL_NANOS_PER_ROW
                : inputCount * (match == null ? PASS_NANOS_PER_ROW : PASS_NANOS_PER_AGGREGATE_ROW);
        if (!suitsEngine) {
            return new ScanRoute(null, STATEMENT_NANOS + scanNanos);
        }
        Batch batch = new Batch(
                incarnation,
                name.orElseThrow(),
                match == null || key.isDiff() ? Batch.ROWS : match.index(),
                key.fromVersion(),
                key.toVersion());
        if (key.isDiff()) {
            return new ScanRoute(batch, readsOnlyChanges(key) ? 0 : scanNanos);
        }
        return new ScanRoute(
                batch, scanNanos + estimateOutputCount(key, statistics, inputCount) * NANOS_PER_OUTPUT_AGGREGATE_ROW);
    }

    /** Other diffs are mostly cheap too, but may have to scan their dates. */
    private boolean readsOnlyChanges(TransferKey key) {
        AggregateDefinition definition = key.definition();
        return (definition.isAdditive() && definition.source() instanceof Source.Table)
                || (key.stamp().lastChangeVersions().stream().allMatch(version -> version <= key.getEarlierVersion())
                        && definition
                                .source()
                                .findDateColumn(catalog)
                                .filter(definition.keys()::contains)
                                .isPresent());
    }

    /** Assumes that a definition without the date as a key can read every period within its dates. */
    private long estimateAggregateRowCount(
            SegmentedTable table, BaseAggregateMatch match, IntRanges dates, TableStatistics statistics) {
        long periodRowCount = 0;
        IntRanges otherDates = dates;
        for (PeriodAggregates period : match.canSumDates(catalog) ? table.getPeriods() : List.<PeriodAggregates>of()) {
            Segment aggregateRows = period.aggregates().get(match.index());
            if (aggregateRows != null && dates.containsAll(period.rowDates())) {
                periodRowCount += aggregateRows.getRowCount();
                otherDates = otherDates.subtract(period.dates());
            }
        }
        return periodRowCount
                + (long) ((double) estimateRowCount(statistics, otherDates) * table.getSizeRatio(match.index()));
    }

    /** Assumes that all dates have equally many rows. */
    private static long estimateRowCount(TableStatistics statistics, IntRanges dates) {
        return (long) ((double) statistics.rowCount()
                * (double) Math.max(1, dates.intersect(statistics.dates()).getSize())
                / (double) Math.max(1, statistics.dates().getSize()));
    }

    /** Assumes independent keys, and at least a few input rows for each aggregate row. */
    private long estimateOutputCount(TransferKey key, Optional<TableStatistics> statistics, long inputCount) {
        Map<String, ColumnStatistics> columns =
                statistics.map(TableStatistics::columns).orElse(Map.of());
        Column dateColumn = key.definition().source().findDateColumn(catalog).orElse(null);
        double aggregateRowCount = 1;
        for (Expression expression : key.definition().keys()) {
            ColumnStatistics known = expression instanceof Column column ? columns.get(column.name()) : null;
            long valueCount = known == null ? COMPUTED_KEY_VALUE_COUNT : known.distinctCount();
            aggregateRowCount *= (double)
                    (expression.equals(dateColumn)
                            ? Math.min(valueCount, key.dates().getSize())
                            : valueCount);
        }
        return Math.min((long) aggregateRowCount, inputCount / 4);
    }
}
