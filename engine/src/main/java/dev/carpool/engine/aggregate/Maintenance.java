package dev.carpool.engine.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.Lists;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.engine.scan.ChangedRowsPermit;
import dev.carpool.engine.scan.ComputeMetrics;
import dev.carpool.engine.scan.GatheredBlock;
import dev.carpool.engine.scan.ReferenceVersions;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Shape;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.segment.RowIndex;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves one revision of an aggregate to other versions of its inputs, forward or backward, in two steps. The first
 * applies the changed rows under the old reference tables. The second subtracts the rows of the changed reference keys
 * under the old tables, and adds them under the new ones. It is not thread-safe.
 */
final class Maintenance {
    /** Signed pieces up to this size are always merged, since a read pays for each piece. */
    private static final int MIN_SIGNED_ROWS = 2048;

    /** A partition absorbs its signed rows when it has fewer other rows than this for each. */
    private static final int ROWS_PER_SIGNED_ROW = 4;

    /** The cost of finding, gathering and correcting a row of a changed key, in scanned rows. */
    private static final int KEY_ROW_COST = 400;

    /** Correcting this many rows of changed keys costs no more than planning a scan. */
    private static final int MAX_FREE_KEY_ROWS = 2000;

    private static final int ROWS_PER_CLUSTER = 10;
    private static final int NANOS_PER_SCANNED_ROW = 3;

    private final Inputs inputs;
    private final ScanSource.StoredRows table;
    private final AggregateFormat format;
    private final ShardRows target;
    private final int partitionLength;

    private IntRanges dates = IntRanges.EMPTY;
    private List<Revision.Piece> pieces = new ArrayList<>();

    /** Ends a move whose reader can scan instead. */
    private static final class PermitTimeoutException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /**
     * @param target the sites of the aggregate at the inputs
     * @param partitionLength the length of the periods whose signed rows are absorbed together
     */
    Maintenance(Inputs inputs, AggregateFormat format, ShardRows target, int partitionLength) {
        this.inputs = inputs;
        table = inputs.table();
        this.format = format;
        this.target = target;
        this.partitionLength = partitionLength;
    }

    /**
     * Returns the revision at the target, without the dates on which it has become unknown. Returns null if the changed reference keys
     * or the wait for a {@link ChangedRowsPermit} would cost more than scanning maxCost rows.
     *
     * @throws UnsupportedAggregationException if the changes are unknown or too many
     */
    @Nullable
    Revision findMovedRevision(Revision revision, long maxCost) {
        if (!target.hasChangesFrom(revision.sites(), format.columnNames)) {
            throw new UnsupportedAggregationException("A change log does not reach version=" + revision.version());
        }
        LookupTables later = inputs.getReferences();
        ReferenceVersions references = format.getReferenceVersions(later);
        boolean hasSameReferences = references.equals(revision.references());
        LookupTables earlier = hasSameReferences ? later : inputs.replicas().findReferences(revision.version());
        if (!format.canLookUp(earlier)
                || !format.getReferenceVersions(earlier).equals(revision.references())
                || references.incarnation() != revision.references().incarnation()) {
            throw new UnsupportedAggregationException(
                    "The reference tables are not held at version=" + revision.version());
        }
        List<ChangedKeys> keys = hasSameReferences
                ? List.of()
                : ChangedKeys.find(inputs, format.definition, Objects.requireNonNull(earlier));
        dates = revision.dates();
        if (!keys.isEmpty() && exceedsCost(keys, target, dates, maxCost)) {
            return null;
        }
        pieces = new ArrayList<>(revision.pieces());
        if (!keys.isEmpty() || format.countedColumn != null) {
            removeDates(dates.subtract(target.getReadableDates(format.columnNames)));
        }
        GatheredBlock changes = target.getChanges(revision.sites());
        boolean hasChanges = changes.getDateRuns().countRows(dates) > 0;
        if (hasChanges || !keys.isEmpty()) {
            try (ChangedRowsPermit permit = table.context().caches().createChangedRowsPermit()) {
                AggregationPlan earlierPlan = planSignedRows(earlier);
                LongConsumer holdRows = rowCount -> {
                    if (!permit.tryHoldRows(rowCount, getMaxWaitNanos(maxCost))) {
                        throw new PermitTimeoutException();
                    }
                };
                long changedRowCount = hasChanges ? applyChanges(changes, earlierPlan, holdRows) : 0;
                if (!keys.isEmpty()) {
                    applyChangedKeys(
                            keys,
                            earlierPlan,
                            planSignedRows(later),
                            maxCost,
                            rowCount -> holdRows.accept(changedRowCount + rowCount));
                }
                compactPieces();
            } catch (PermitTimeoutException e) {
                return null;
            }
        }
        return new Revision(inputs.version(), target.versions, references, dates, List.copyOf(pieces));
    }

    /** Returns the time of a scan of maxCost rows, up to about 6 s. Long.MAX_VALUE stands for no limit, in both. */
    static long getMaxWaitNanos(long maxCost) {
        return maxCost == Long.MAX_VALUE ? maxCost : Math.min(maxCost, Integer.MAX_VALUE) * NANOS_PER_SCANNED_ROW;
    }

    /** Returns whether correcting the rows of some keys at some sites and dates costs more than scanning maxCost rows. */
    private boolean exceedsCost(List<ChangedKeys> keys, ShardRows rows, IntRanges rowDates, long maxCost) {
        if (maxCost == Long.MAX_VALUE) {
            return false;
        }
        double keyRowCount =
                estimateKeyRows(keys, rows, rowDates) * (format.countedColumn == null ? 1 : ROWS_PER_CLUSTER);
        return keyRowCount > MAX_FREE_KEY_ROWS && keyRowCount * KEY_ROW_COST > (double) maxCost;
    }

    private static double estimateKeyRows(List<ChangedKeys> keys, ShardRows rows, IntRanges rowDates) {
        double share = keys.stream().mapToDouble(rows::estimateShare).sum();
        long rowCount = rowDates.intersect(rows.getDates()).stream()
                .mapToLong(rows::countRows)
                .sum();
        return share * (double) rowCount;
    }

    /** Returns the number of rows that it has held. */
    private long applyChanges(GatheredBlock changes, AggregationPlan plan, LongConsumer holdRows) {
        long rowCount = changes.getRowCount();
        holdRows.accept(rowCount);
        Column counted = format.countedColumn;
        if (counted != null) {
            List<GatheredBlock> removed = new ArrayList<>();
            List<GatheredBlock> added = new ArrayList<>();
            for (IntRanges period : listPeriods(Periods.getDates(changes.getDateRuns()))) {
                GatheredBlock clusters = target.selectClusters(changes, counted, period);
                rowCount += clusters.getRowCount();
                holdRows.accept(rowCount);
                table.context().caches().verifyGatheredRows(rowCount);
                added.add(cancelRows(clusters, plan));
                removed.add(cancelRows(
                        new GatheredBlock(List.of(
                                GatheredBlock.Part.of(clusters, 1),
                                GatheredBlock.Part.of(changes.selectDates(period), -1))),
                        plan));
            }
            replaceRows(removed, added, plan);
        } else if (format.hasExtremes) {
            // An update of other columns removes no extreme.
            GatheredBlock netChanges = cancelRows(changes, plan);
            replaceRows(List.of(netChanges.selectBySign(-1)), List.of(netChanges.selectBySign(1)), plan);
        } else {
            replaceRows(List.of(), List.of(changes), plan);
        }
        return rowCount;
    }

    /** It holds the rows of one period at a time, so that many aggregates can move across a frequent key at once. */
    private void applyChangedKeys(
            List<ChangedKeys> keys,
            AggregationPlan earlierPlan,
            AggregationPlan laterPlan,
            long maxCost,
            LongConsumer holdRows) {
        // The exact count is known only after most periods have been corrected.
        table.context().caches().verifyGatheredRows((long) estimateKeyRows(keys, target, dates));
        ShardRows shard = inputs.fixSites(target.sites).openShardsOf(target.siteIds);
        List<IntRanges> periods = new ArrayList<>(listPeriods(target.getDates()));
        // The shared selections have all sites and whole periods, which can be far more rows than a read pays for.
        boolean canShare =
                !exceedsCost(keys, shard, periods.stream().reduce(IntRanges.EMPTY, IntRanges::union), maxCost);
        // Aggregates that move at the same time start with different periods, so that none waits for another.
        Collections.rotate(periods, format.definition.hashCode());
        Aggregation removed = earlierPlan.start();
        Aggregation added = laterPlan.start();
        long totalRowCount = 0;
        for (IntRanges period : periods) {
            // A result of a few sites does not search the others for the sake of later readers.
            boolean isShared =
                    canShare && (2 * target.sites.size() >= shard.sites.size() || shard.hasSelectedKeys(keys, period));
            List<GatheredBlock> affected =
                    selectAffectedRows(keys, isShared ? shard : target, canShare ? period : period.intersect(dates));
            long rowCount =
                    affected.stream().mapToLong(GatheredBlock::getRowCount).sum();
            holdRows.accept(rowCount + Math.max(removed.getGroupCount(), added.getGroupCount()));
            for (GatheredBlock selected : affected) {
                GatheredBlock rows = format.definition.isAdditive() ? selected : cancelRows(selected, earlierPlan);
                totalRowCount += rows.getRowCount();
                table.context().caches().verifyGatheredRows(totalRowCount);
                addRows(removed, rows);
                addRows(added, rows);
            }
        }
        replaceGroups(finishPiece(removed, -1), finishPiece(added, 1));
    }

    /** Returns the target's rows that some keys affect on searchedDates. The source has the target's sites, and maybe others. */
    private List<GatheredBlock> selectAffectedRows(List<ChangedKeys> keys, ShardRows source, IntRanges searchedDates) {
        boolean isAggregate = format.periodLength != AggregateFormat.WHOLE;
        if (format.definition.isAdditive()) {
            return Lists.map(source.selectKeyParts(keys, searchedDates, isAggregate), target::selectOwnSites);
        }
        Column counted = format.countedColumn;
        GatheredBlock rows = target.selectOwnSites(source.selectKeys(keys, searchedDates, isAggregate));
        return List.of(counted == null ? rows : target.selectClusters(rows, counted, searchedDates));
    }

    /** Aggregates share the selections of a period, whatever their own dates. */
    private List<IntRanges> listPeriods(IntRanges rowDates) {
        return Periods.listPeriods(rowDates.intersect(dates), Periods.FOUR_WEEKS);
    }

    private GatheredBlock cancelRows(GatheredBlock rows, AggregationPlan plan) {
        return rows.cancelRows(format.definition
                .streamExpressions()
                .flatMap(Expressions::streamColumns)
                .filter(column -> !Shape.isConstant(column, table.date()))
                .distinct()
                .map(plan.getLayout()::getIdentityForm)
                .toList());
    }

    private void replaceRows(List<GatheredBlock> removed, List<GatheredBlock> added, AggregationPlan plan) {
        replaceGroups(aggregateRows(removed, plan, -1), aggregateRows(added, plan, 1));
    }

    private void replaceGroups(Revision.Piece subtracted, Revision.Piece inserted) {
        IntRanges unknownDates =
                format.hasExtremes ? findLostExtremes(subtracted.rows(), inserted.rows()) : IntRanges.EMPTY;
        ColumnBlock difference = subtracted.rows().getRowCount() == 0
                ? inserted.rows()
                : format.mergePieces(List.of(subtracted, inserted));
        if (difference.getRowCount() > 0) {
            pieces.add(new Revision.Piece(difference, dates, true));
        }
        removeDates(unknownDates);
    }

    private Revision.Piece aggregateRows(List<GatheredBlock> blocks, AggregationPlan plan, int sign) {
        Aggregation aggregation = plan.start();
        blocks.forEach(block -> addRows(aggregation, block));
        return finishPiece(aggregation, sign);
    }

    private void addRows(Aggregation aggregation, GatheredBlock block) {
        ComputeMetrics.CORRECTED_ROWS.increment(block.getDateRuns().countRows(dates));
        aggregation.add(block, dates);
        aggregation.clearDistinctValues();
    }

    private Revision.Piece finishPiece(Aggregation aggregation, int sign) {
        return new Revision.Piece(format.convertRows(aggregation.finishBlock(sign)), dates, true);
    }

    /**
     * Returns the periods in which a removed row may have been the only one with its group's minimum or maximum. In the
     * others the removed values lie within the remaining extremes, so a signed piece can keep them.
     */
    private IntRanges findLostExtremes(ColumnBlock removed, ColumnBlock added) {
        if (removed.getRowCount() == 0) {
            return IntRanges.EMPTY;
        }
        DateRuns runs = removed.getDateRuns();
        ColumnBatch removedRows = removed.toBatch();
        ColumnBatch addedRows = added.toBatch();
        ColumnBatch storedRows = format.mergeMatchingRows(
                Revision.selectDates(pieces, runs.isDated() ? Periods.getDates(runs) : IntRanges.ALL), removed);
        int keyCount = format.definition.keys().size();
        List<SqlType> keyTypes = AggregateRows.getTypes(format.definition).subList(0, keyCount);
        int[] storedMatches = new RowIndex(keyTypes, storedRows).findRows(removedRows);
        int[] addedMatches = new RowIndex(keyTypes, addedRows).findRows(removedRows);
        IntRanges lostDates = IntRanges.EMPTY;
        for (int index = 0; index < format.definition.measures().size(); index++) {
            Measure measure = format.definition.measures().get(index);
            int column = keyCount + 1 + index;
            int sign = measure.kind() == Measure.Kind.MIN ? -1 : 1;
            for (int run = 0; !measure.isAdditive() && run < runs.getRunCount(); run++) {
                if (IntStream.range(runs.getStart(run), runs.getStart(run + 1)).anyMatch(row -> {
                    long extreme = readExtreme(removedRows, column, row, sign);
                    return extreme >= readExtreme(storedRows, column, storedMatches[row], sign)
                            && extreme > readExtreme(addedRows, column, addedMatches[row], sign);
                })) {
                    lostDates = lostDates.union(runs.getSpan(run));
                }
            }
        }
        return lostDates;
    }

    /** Returns a number that grows with a value's distance in the direction of a sign, and is least for NULL or no row. */
    private static long readExtreme(ColumnBatch rows, int column, int row, int sign) {
        ColumnVector.Longs values = (ColumnVector.Longs) rows.columns().get(column);
        return (row < 0 || values.isNull(row)) ? Long.MIN_VALUE : sign * values.get(row);
    }

    private void removeDates(IntRanges unknownDates) {
        if (!unknownDates.isEmpty()) {
            dates = format.periodLength == AggregateFormat.WHOLE
                    ? IntRanges.EMPTY
                    : Periods.selectWhole(dates.subtract(unknownDates), format.periodLength);
            pieces = Revision.selectDates(pieces, dates);
        }
    }

    /** The sizes of the signed pieces fall geometrically, so they are few and a row is merged few times. */
    private void compactPieces() {
        List<Revision.Piece> signed = pieces.stream()
                .filter(Revision.Piece::isSigned)
                .sorted(Comparator.comparingInt(piece -> -piece.rows().getRowCount()))
                .toList();
        pieces.removeIf(Revision.Piece::isSigned);
        int start = signed.size();
        for (long rowCount = 0;
                start > 0
                        && (rowCount == 0
                                || signed.get(start - 1).rows().getRowCount()
                                        <= Math.max(MIN_SIGNED_ROWS, 2 * rowCount)); ) {
            rowCount += signed.get(--start).rows().getRowCount();
        }
        pieces.addAll(signed.subList(0, start));
        if (start < signed.size()) {
            ColumnBlock merged = start + 1 == signed.size()
                    ? signed.getLast().rows()
                    : format.mergePieces(signed.subList(start, signed.size()));
            pieces.add(new Revision.Piece(
                    merged, start + 1 == signed.size() ? signed.getLast().dates() : dates, true));
            if (start == 0) {
                absorbSignedRows(pieces.getLast());
            }
        }
    }

    private void absorbSignedRows(Revision.Piece signed) {
        DateRuns runs = signed.rows().getDateRuns();
        for (IntRanges period : runs.isDated()
                ? Periods.listPeriods(Periods.getDates(runs), partitionLength)
                : List.of(IntRanges.ALL)) {
            long signedRowCount = signed.countRows(period);
            if (signedRowCount * ROWS_PER_SIGNED_ROW < MIN_SIGNED_ROWS / 4) {
                continue;
            }
            List<Revision.Piece> partition = Revision.selectDates(pieces, period);
            if (signedRowCount * (ROWS_PER_SIGNED_ROW + 1) > Revision.countRows(partition)) {
                ColumnBlock merged = format.mergePieces(partition);
                pieces = Revision.selectDates(pieces, dates.subtract(period));
                pieces.addFirst(new Revision.Piece(merged, dates.intersect(period), false));
            }
        }
    }

    /** Compiles the definition for {@link GatheredBlock}s, whose rows have several sites. */
    private AggregationPlan planSignedRows(@Nullable LookupTables tables) {
        UnaryOperator<List<Expression>> rewrite = expressions -> expressions.stream()
                .map(expression -> Expressions.replaceColumns(
                        expression, column -> column.equals(AggregateRows.SITE) ? GatheredBlock.SITE : column))
                .toList();
        AggregateDefinition definition = format.periodDefinition;
        List<Rollup.Term> terms = new ArrayList<>();
        for (Measure measure : definition.measures()) {
            List<Expression> arguments = new ArrayList<>(rewrite.apply(measure.arguments()));
            if (Shape.isDistinct(measure)) {
                arguments.add(GatheredBlock.SITE);
                arguments.addAll(Stream.ofNullable(table.date())
                        .map(Maintenance::replaceNullDate)
                        .toList());
            }
            terms.add(new Rollup.Term(measure.kind(), null, arguments, rewrite.apply(measure.filter())));
        }
        return table.plan(
                new Rollup(
                        definition,
                        rewrite.apply(definition.predicate()),
                        rewrite.apply(definition.keys()),
                        Segment.WEIGHT,
                        terms),
                tables);
    }

    /** Returns an expression that identifies a date and is never NULL, which a distinct count would skip. */
    private static Expression replaceNullDate(Column date) {
        String template = "coalesce(CAST(%s AS BIGINT), %d)"
                .formatted(DateRanges.toNumberSql("{0}", date.type()), DateRanges.NULL_DATE);
        return new Call("date_number", template, List.of(date), SqlType.BIGINT, false);
    }
}
