package dev.carpool.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.engine.aggregate.DateExpressions;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.FragmentEvaluator.AggregateRowInput;
import dev.carpool.engine.compute.FragmentEvaluator.Request;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.site.segment.Partition;
import dev.carpool.site.segment.PeriodAggregates;
import dev.carpool.site.segment.SegmentedTable;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ColumnBatch;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses what a scan reads on each date: a period, a base aggregate, or the rows. It is thread-safe. */
final class StepPlanner {
    private static final Counter SCANNED_ROWS = Metrics.counter("carpool.site.scan.rows");

    private final FragmentEvaluator evaluator;

    /** The changes of a table as signed rows of a base aggregate. */
    private final Cache<ChangesKey, Segment> aggregatedChanges;

    private record ChangesKey(long changesId, AggregateDefinition aggregate) {}

    /** A request for some dates, and the conversion of its rows to those of its scan. */
    record Step(Request request, IntRanges dates, UnaryOperator<ColumnBatch> conversion) {}

    StepPlanner(FragmentEvaluator evaluator, MemoryPool memory) {
        this.evaluator = evaluator;
        aggregatedChanges = memory.createCache(
                1,
                Caffeine.newBuilder().expireAfterAccess(Duration.ofMinutes(1)).executor(Runnable::run),
                (_, segment) -> segment.getBytes().byteSize());
    }

    /** Returns the step that reads whole periods, if the scan can read any. Its dates must merge with the others. */
    Optional<Step> planPeriods(SegmentScan scan) {
        return Optional.ofNullable(scan.input().match())
                .flatMap(match -> findPeriodRows(scan, match).map(rows -> planAggregateRows(scan, match, rows)));
    }

    /**
     * Returns the rows of an additive scan's base aggregate, in parts with disjoint dates.
     *
     * @throws UnsupportedAggregationException if a partition lacks the aggregate
     */
    List<SiteRows> listAggregateRows(SegmentScan scan, BaseAggregateMatch match) {
        List<SiteRows> parts =
                new ArrayList<>(findPeriodRows(scan, match).stream().toList());
        IntRanges dates = parts.stream().map(SiteRows::dates).reduce(scan.dates(), IntRanges::subtract);
        List<Segment> segments = new ArrayList<>();
        if (!collectSegments(scan, dates, segments).isEmpty()) {
            throw new UnsupportedAggregationException("A partition lacks the aggregate with index=" + match.index());
        }
        parts.add(addChanges(scan, match, segments, dates));
        return parts;
    }

    /** Reads the base aggregate on the dates where it is usable, and the rows on the others. */
    List<Step> planDates(SegmentScan scan, IntRanges dates) {
        BaseAggregateMatch match = scan.input().match();
        if (match == null) {
            return List.of(planRows(scan, dates));
        }
        List<Segment> segments = new ArrayList<>();
        IntRanges missingDates = collectSegments(scan, dates, segments);
        IntRanges rowDates = (missingDates.isEmpty() || scan.input().mergesAcrossDates() ? missingDates : dates)
                .union(match.aggregate().isAdditive() ? IntRanges.EMPTY : getChangedDates(scan));
        List<Step> steps = new ArrayList<>();
        if (!rowDates.containsAll(dates)) {
            steps.add(planAggregateRows(scan, match, addChanges(scan, match, segments, dates.subtract(rowDates))));
        }
        if (rowDates.intersects(dates)) {
            steps.add(planRows(scan, rowDates.intersect(dates)));
        }
        return steps;
    }

    /** Adds the base aggregate's segments on some dates to a list, and returns the dates of the partitions that lack it. */
    private static IntRanges collectSegments(SegmentScan scan, IntRanges dates, List<Segment> segments) {
        IntRanges missingDates = IntRanges.EMPTY;
        for (Partition partition : scan.input().table().getPartitions()) {
            if (partition.getDates().intersects(dates)) {
                Segment aggregateRows = findAggregateRows(scan, partition);
                if (aggregateRows != null) {
                    segments.add(aggregateRows);
                } else {
                    missingDates = missingDates.union(partition.getDates());
                }
            }
        }
        return missingDates;
    }

    private Optional<SiteRows> findPeriodRows(SegmentScan scan, BaseAggregateMatch match) {
        List<PeriodAggregates> periods = selectPeriods(scan, match);
        return periods.stream()
                .map(PeriodAggregates::dates)
                .reduce(IntRanges::union)
                .map(dates -> addChanges(
                        scan,
                        match,
                        periods.stream()
                                .map(period -> period.aggregates().get(match.index()))
                                .toList(),
                        dates.intersect(scan.dates())));
    }

    /** Returns the periods that can replace their dates' aggregate rows. Only sums and counts can add changes to them. */
    private List<PeriodAggregates> selectPeriods(SegmentScan scan, BaseAggregateMatch match) {
        if (!match.canSumDates(scan.input().relations().catalog())) {
            return List.of();
        }
        IntRanges patchedDates = match.definition().isAdditive() ? IntRanges.EMPTY : getChangedDates(scan);
        Map<IntRanges, PeriodAggregates> candidates = scan.input().table().getPeriods().stream()
                .filter(period -> period.aggregates().containsKey(match.index())
                        && scan.dates().containsAll(period.rowDates())
                        && !patchedDates.intersects(period.dates()))
                .collect(Collectors.toMap(PeriodAggregates::rowDates, period -> period));
        try {
            return DateExpressions.of(
                            match.rewritten(),
                            scan.input().relations().findDateColumn().orElseThrow())
                    .retainUniform(List.copyOf(candidates.keySet()), evaluator.getAggregator(), scan.getLookups())
                    .stream()
                    .map(candidates::get)
                    .toList();
        } catch (UnsupportedAggregationException e) {
            return List.of();
        }
    }

    private SiteRows addChanges(SegmentScan scan, BaseAggregateMatch match, List<Segment> segments, IntRanges dates) {
        return new SiteRows(
                segments,
                findChanges(scan)
                        .filter(_ -> match.aggregate().isAdditive())
                        .map(rows -> aggregateChanges(scan, match.aggregate(), rows))
                        .orElse(null),
                dates);
    }

    private static Step planAggregateRows(SegmentScan scan, BaseAggregateMatch match, SiteRows aggregateRows) {
        countRows(aggregateRows);
        return new Step(
                new Request(
                        match.rewritten(),
                        List.of(),
                        match.aggregate(),
                        List.of(new AggregateRowInput(scan.input().relations().siteId(), aggregateRows)),
                        scan.getLookups()),
                aggregateRows.dates(),
                match::restoreColumns);
    }

    private static Optional<Segment> findChanges(SegmentScan scan) {
        SegmentedTable table = scan.input().table();
        return table.getReplica().findChanges(table.getSchema(), scan.version());
    }

    private static IntRanges getChangedDates(SegmentScan scan) {
        return SegmentedTable.getRowDates(findChanges(scan).stream().toList());
    }

    private static Step planRows(SegmentScan scan, IntRanges dates) {
        return planRows(scan, scan.input().table().readRows(dates, scan.version()));
    }

    /** The other tables are read whole. */
    static Step planRows(SegmentScan scan, SiteRows datedRows) {
        Map<String, SiteRows> rows = new HashMap<>();
        scan.input()
                .tables()
                .forEach((name, table) -> rows.put(
                        name,
                        table.equals(scan.input().table())
                                ? datedRows
                                : table.readRows(IntRanges.ALL, scan.version())));
        rows.values().forEach(StepPlanner::countRows);
        AggregateDefinition definition = scan.input().relations().definition();
        return new Step(
                new Request(
                        definition,
                        List.of(new RowInput(scan.input().relations().siteId(), rows)),
                        definition,
                        List.of(),
                        scan.getLookups()),
                datedRows.dates(),
                UnaryOperator.identity());
    }

    private Segment aggregateChanges(SegmentScan scan, AggregateDefinition aggregate, Segment changes) {
        return aggregatedChanges.get(new ChangesKey(changes.getId(), aggregate), _ -> {
            int dateIndex = aggregate
                    .keys()
                    .indexOf(scan.input().relations().findDateColumn().orElseThrow());
            return Segment.of(
                    AggregateRows.getColumns(aggregate),
                    AggregateRows.getKeyColumn(aggregate, dateIndex).name(),
                    evaluator.aggregateChanges(
                            aggregate, scan.input().relations().siteId(), changes, IntRanges.ALL, null));
        });
    }

    static @Nullable Segment findAggregateRows(SegmentScan scan, Partition partition) {
        BaseAggregateMatch match = scan.input().match();
        return match == null ? null : partition.aggregates().get(match.index());
    }

    private static void countRows(SiteRows rows) {
        SCANNED_ROWS.increment((double) rows.countRows());
    }
}
