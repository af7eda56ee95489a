package dev.carpool.site.segment;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentBlock;
import dev.carpool.storage.segment.SegmentWriter;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** Computes the {@link PeriodAggregates} that a table lacks. */
record PeriodBuilder(ColumnAggregator aggregator, Catalog catalog, SegmentedTable table, SegmentLimits limits) {
    /** Integer keys in the form yyyymmdd then have a period for each month too. */
    private static final int KEYS_PER_MONTH = 100;

    /** A period's aggregate is kept if it has at most this share of the rows of its dates' aggregates. */
    private static final double MAX_SIZE_RATIO = 0.5;

    /** Builds the latest period that has rows and all of its partitions, and no aggregates yet. */
    Optional<PeriodAggregates> buildNextPeriod() {
        if (table.getBaseAggregates().isEmpty()) {
            return Optional.empty();
        }
        IntRanges rowDates = SegmentedTable.getRowDates(table.listSegments(IntRanges.ALL))
                .intersect(
                        IntRanges.range(DateRanges.FIRST_DATE + KEYS_PER_MONTH, DateRanges.LAST_DATE - KEYS_PER_MONTH));
        IntRanges missingDates =
                table.getPeriods().stream().map(PeriodAggregates::dates).reduce(rowDates, IntRanges::subtract);
        while (!missingDates.isEmpty()) {
            IntRanges period = getPeriod(missingDates.getEnd(missingDates.getRangeCount() - 1) - 1);
            if (table.getDates().containsAll(period)) {
                return Optional.of(buildPeriod(period, rowDates.intersect(period)));
            }
            missingDates = missingDates.subtract(period);
        }
        return Optional.empty();
    }

    private IntRanges getPeriod(int date) {
        boolean isDate = table.getSchema().findDateColumn().orElseThrow().type().equals(SqlType.DATE);
        LocalDate day = LocalDate.ofEpochDay(date);
        int offset = isDate ? day.getDayOfMonth() - 1 : Math.floorMod(date, KEYS_PER_MONTH);
        int monthEnd = date - offset + (isDate ? day.lengthOfMonth() : KEYS_PER_MONTH);
        int start = date - offset % limits.periodDates();
        return IntRanges.range(start, (int) Math.min(monthEnd, (long) start + limits.periodDates()));
    }

    private PeriodAggregates buildPeriod(IntRanges period, IntRanges rowDates) {
        List<Partition> partitions = table.getPartitions().stream()
                .filter(partition -> partition.getDates().intersects(period))
                .toList();
        Map<Integer, Segment> aggregates = new HashMap<>();
        for (int index = 0; index < table.getBaseAggregates().size(); index++) {
            int aggregateIndex = index;
            List<Segment> segments = partitions.stream()
                    .map(partition -> partition.aggregates().get(aggregateIndex))
                    .filter(Objects::nonNull)
                    .toList();
            if (segments.size() == partitions.size()) {
                sumDates(table.getBaseAggregates().get(index), segments, rowDates)
                        .ifPresent(segment -> aggregates.put(aggregateIndex, segment));
            }
        }
        return new PeriodAggregates(
                period,
                rowDates,
                partitions.stream().map(Partition::getId).collect(Collectors.toUnmodifiableSet()),
                Map.copyOf(aggregates));
    }

    private Optional<Segment> sumDates(AggregateDefinition definition, List<Segment> segments, IntRanges dates) {
        long inputCount = new SiteRows(segments, null, dates).countRows();
        if (inputCount < limits.minPeriodRows()) {
            return Optional.empty();
        }
        int dateIndex = BaseAggregateWriter.getDateIndex(definition, catalog);
        List<Expression> otherKeys = new ArrayList<>(definition.keys());
        otherKeys.remove(dateIndex);
        otherKeys.removeIf(PeriodAggregates::omitsKey);
        Rollup rollup = Rollup.fromAggregateRows(
                        definition,
                        new AggregateDefinition(definition.source(), List.of(), otherKeys, definition.measures()),
                        catalog)
                .orElseThrow();
        List<Column> columns = AggregateRows.getColumns(definition);
        List<ColumnBatch> batches;
        try {
            Aggregation aggregation = aggregator
                    .plan(
                            rollup,
                            aggregator.createLayout(
                                    columns, columns.get(dateIndex).name(), column -> column),
                            null)
                    .start();
            for (Segment segment : segments) {
                for (int block = 0; block < segment.getBlockCount(); block++) {
                    aggregation.add(new SegmentBlock(0, segment, block), dates);
                }
            }
            batches = aggregation.finish();
        } catch (UnsupportedAggregationException e) {
            return Optional.empty();
        }
        if (batches.stream().mapToLong(ColumnBatch::rowCount).sum() > MAX_SIZE_RATIO * (double) inputCount) {
            return Optional.empty();
        }
        List<ColumnBatch> datedBatches = batches.stream()
                .map(batch -> insertOmittedKeys(batch, definition.keys(), dateIndex, dates.getStart(0)))
                .toList();
        SegmentWriter writer = BaseAggregateWriter.createWriter(definition, catalog, datedBatches.getFirst());
        datedBatches.forEach(writer::add);
        return Optional.of(writer.finish());
    }

    private static ColumnBatch insertOmittedKeys(ColumnBatch batch, List<Expression> keys, int dateIndex, int date) {
        List<ColumnVector> columns = new ArrayList<>(batch.columns());
        for (int index = 0; index < keys.size(); index++) {
            if (index == dateIndex || PeriodAggregates.omitsKey(keys.get(index))) {
                long[] values = new long[batch.rowCount()];
                Arrays.fill(values, index == dateIndex ? date : 0);
                columns.add(index, ColumnVector.Longs.of(values));
            }
        }
        return new ColumnBatch(batch.rowCount(), columns);
    }
}
