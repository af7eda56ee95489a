package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.protocol.TransferKey;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes one diff on the heap: signed rows for an additive definition, and otherwise the rows that replace earlier
 * ones. It reads the changes first, and then only the dates whose aggregate rows they do not determine.
 */
final class DiffScan {
    private final SegmentEvaluator evaluator;
    private final AggregateRowCache cache;
    private final ScanInputs inputs;
    private final TransferKey key;
    private final AffectedRows affected;
    private final boolean mergesAcrossDates;
    private final AggregateDefinition definition;
    private final AggregateRowBatches batches;
    private final @Nullable Column date;
    private final int dateIndex;

    /** It has all dates of the diff. Null to read the store. */
    private final SegmentScan.@Nullable Input segments;

    /** What the diffs of one site share. */
    record Context(SegmentEvaluator evaluator, AggregateRowCache cache, SegmentInputs segmentInputs) {}

    DiffScan(
            Context context,
            ScanInputs inputs,
            TransferKey key,
            AffectedRows affected,
            SegmentScan.@Nullable Input segments) {
        evaluator = context.evaluator();
        cache = context.cache();
        this.inputs = inputs;
        this.key = key;
        this.affected = affected;
        this.segments = segments;
        definition = key.definition();
        batches = new AggregateRowBatches(definition);
        mergesAcrossDates = segments != null
                ? segments.mergesAcrossDates()
                : context.segmentInputs().mergesAcrossDates(inputs, key);
        date = definition.source().findDateColumn(inputs.catalog()).orElse(null);
        dateIndex = date == null ? -1 : definition.keys().indexOf(date);
    }

    /** Throws PROGRAM_LIMIT_EXCEEDED if the rows are too many for the heap. */
    ColumnBatch computeDiff() {
        if (definition.isAdditive() && definition.source() instanceof Source.Table) {
            return findSignedRows(definition).orElseGet(() -> compareDates(affected.getDates()));
        }
        ChangeProbe probe = findProbe();
        ColumnBatch signedRows =
                probe == null ? null : findSignedRows(probe.definition).orElse(null);
        IntRanges dates = probe == null || signedRows == null
                ? affected.getDates()
                : signedRows.rowCount() == 0 ? IntRanges.EMPTY : probe.getDates(signedRows);
        if (dates.isEmpty()) {
            cache.keepAggregateRows(inputs, key);
            return AggregateRowBatches.EMPTY;
        }
        Optional<ColumnBatch> cachedRows = cache.findOldAggregateRows(inputs, key);
        boolean isLocal = mergesAcrossDates
                && (segments == null
                        ? !dates.containsAll(key.dates())
                        : 2 * segments.countRows(dates) < segments.countRows(key.dates()));
        if (isLocal && (definition.isAdditive() || (dateIndex >= 0 && cachedRows.isEmpty()))) {
            return compareDates(dates);
        }
        ColumnBatch oldRows = cachedRows.orElseGet(() -> computeRows(key.dates(), key.fromVersion()));
        Set<Measure.Kind> kinds =
                definition.measures().stream().map(Measure::kind).collect(Collectors.toSet());
        ColumnBatch newRows;
        if (probe != null
                && signedRows != null
                && definition.source() instanceof Source.Table
                && !kinds.contains(Measure.Kind.COUNT_DISTINCT)) {
            newRows = updateExtremes(oldRows, probe, signedRows);
        } else if (dateIndex >= 0) {
            newRows = replaceDates(oldRows, dates);
        } else if (isLocal && !kinds.contains(Measure.Kind.MIN) && !kinds.contains(Measure.Kind.MAX)) {
            newRows = mergeRows(oldRows, subtractVersions(dates));
        } else {
            newRows = computeRows(key.dates(), key.toVersion());
        }
        cache.putNewAggregateRows(inputs, key, newRows);
        return definition.isAdditive()
                ? mergeRows(newRows, batches.negateRows(oldRows))
                : batches.findReplacements(oldRows, newRows);
    }

    /** A site-local aggregate is unchanged wherever its groups are, unless it or the definition looks up a changed table. */
    private @Nullable ChangeProbe findProbe() {
        if (!(definition.source() instanceof Source.Derived derived)) {
            return new ChangeProbe(definition, date);
        }
        Source.Grouping grouping = derived.structure().grouping();
        return grouping == null
                        || !grouping.definition().source().findDatedTable().equals(derived.findDatedTable())
                        || affected.haveLookupsChanged(Stream.of(
                                        definition.streamExpressions(),
                                        grouping.conjuncts().stream(),
                                        grouping.outputs().stream())
                                .flatMap(expressions -> expressions))
                ? null
                : new ChangeProbe(grouping.definition(), date);
    }

    private Optional<ColumnBatch> findSignedRows(AggregateDefinition additive) {
        return segments == null
                ? Optional.empty()
                : evaluator.findSignedRows(
                        new SegmentScan(segments, key.dates(), key.toVersion()),
                        additive,
                        key.fromVersion(),
                        affected.haveLookupsChanged(additive.streamExpressions()));
    }

    /** Only a group that may have lost its minimum or maximum needs a scan. */
    private ColumnBatch updateExtremes(ColumnBatch oldRows, ChangeProbe probe, ColumnBatch signedRows) {
        ColumnBatch merged = mergeRows(oldRows, probe.toTargetRows(signedRows, 1));
        ColumnBatch lost = batches.findLostExtremes(merged, probe.toTargetRows(signedRows, -1));
        if (lost.rowCount() == 0) {
            return merged;
        }
        return dateIndex < 0
                ? computeRows(key.dates(), key.toVersion())
                : replaceDates(merged, AggregateRowBatches.getDates(lost, dateIndex));
    }

    private ColumnBatch replaceDates(ColumnBatch rows, IntRanges dates) {
        return AggregateRowBatches.concatenate(List.of(
                AggregateRowBatches.selectRows(
                        rows,
                        row -> !dates.contains(DateRuns.readDate(rows.columns().get(dateIndex), row))),
                computeRows(dates, key.toVersion())));
    }

    private ColumnBatch compareDates(IntRanges dates) {
        if (dates.isEmpty()) {
            return AggregateRowBatches.EMPTY;
        }
        return definition.isAdditive()
                ? subtractVersions(dates)
                : batches.findReplacements(computeRows(dates, key.fromVersion()), computeRows(dates, key.toVersion()));
    }

    private ColumnBatch subtractVersions(IntRanges dates) {
        return mergeRows(
                batches.negateRows(computeRows(dates, key.fromVersion())), computeRows(dates, key.toVersion()));
    }

    private ColumnBatch mergeRows(ColumnBatch first, ColumnBatch second) {
        return evaluator.createResult(inputs).addRows(first).addRows(second).mergeRows();
    }

    private ColumnBatch computeRows(IntRanges dates, long version) {
        return segments != null
                ? evaluator.runScan(new SegmentScan(segments, dates, version)).mergeRows()
                : evaluator.createResult(inputs).queryRows(inputs.getSnapshotAggregateRowsSql(version, dates));
    }
}
