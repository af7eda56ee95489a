package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.ValueSet;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.protocol.TransferKey;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes one diff on the heap: signed rows for an additive definition, and otherwise the rows that replace earlier
 * ones. It reads the changes first, and then only the dates whose aggregate rows they do not determine.
 */
final class DiffScan {
    /** Reading a changed transaction at both versions costs about as much as scanning this many rows. */
    private static final int ROWS_PER_CHANGE = 1000;

    private static final int MIN_CHANGE_LIMIT = 256;
    private static final int MAX_CHANGE_LIMIT = 30_000;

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

    /** The signed rows of a probe. */
    private record Changes(ChangeProbe probe, ColumnBatch signedRows) {
        IntRanges getDates() {
            return signedRows.rowCount() == 0 ? IntRanges.EMPTY : probe.getDates(signedRows);
        }
    }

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
        Changes changes = findChanges().orElse(null);
        IntRanges dates = changes == null ? affected.getDates() : changes.getDates();
        if (dates.isEmpty()) {
            cache.keepAggregateRows(inputs, key);
            return AggregateRowBatches.EMPTY;
        }
        Optional<ColumnBatch> cachedRows = cache.findOldAggregateRows(inputs, key);
        boolean isLocal = mergesAcrossDates
                && (segments == null
                        ? !dates.containsAll(key.dates())
                        : 2 * segments.table().countRows(dates)
                                < segments.table().countRows(key.dates()));
        if (isLocal && !definition.isAdditive() && dateIndex >= 0 && cachedRows.isEmpty()) {
            return compareDates(dates);
        }
        Optional<ColumnBatch> difference = Optional.ofNullable(changes)
                .flatMap(this::subtractClusters)
                .or(() -> isLocal && !hasExtremes() && (definition.isAdditive() || dateIndex < 0)
                        ? Optional.of(subtractVersions(dates))
                        : Optional.empty());
        if (difference.isPresent() && definition.isAdditive()) {
            cachedRows.ifPresent(rows -> cache.putNewAggregateRows(inputs, key, mergeRows(rows, difference.get())));
            return difference.get();
        }
        ColumnBatch oldRows = cachedRows.orElseGet(() -> computeRows(key.dates(), key.fromVersion()));
        ColumnBatch newRows;
        if (difference.isPresent()) {
            newRows = mergeRows(oldRows, difference.get());
        } else if (changes != null
                && definition.source() instanceof Source.Table
                && !hasMeasure(Measure.Kind.COUNT_DISTINCT)) {
            newRows = updateExtremes(oldRows, changes);
        } else {
            newRows = dateIndex >= 0 ? replaceDates(oldRows, dates) : computeRows(key.dates(), key.toVersion());
        }
        cache.putNewAggregateRows(inputs, key, newRows);
        return definition.isAdditive()
                ? mergeRows(newRows, batches.negateRows(oldRows))
                : batches.findReplacements(oldRows, newRows);
    }

    private Optional<Changes> findChanges() {
        return Optional.ofNullable(findProbe())
                .flatMap(probe -> findSignedRows(probe.definition).map(rows -> new Changes(probe, rows)));
    }

    /** A site-local aggregate is unchanged wherever its groups are, and the values that the definition looks up. */
    private @Nullable ChangeProbe findProbe() {
        if (!(definition.source() instanceof Source.Derived derived)) {
            return new ChangeProbe(definition, date, List.of());
        }
        Source.Grouping grouping = derived.structure().grouping();
        if (grouping == null || !grouping.definition().source().findDatedTable().equals(derived.findDatedTable())) {
            return null;
        }
        List<Expression> changedLookups = Stream.of(
                        definition.streamExpressions(), grouping.conjuncts().stream(), grouping.outputs().stream())
                .flatMap(expressions -> expressions)
                .<Expression>flatMap(Expressions::streamLookups)
                .filter(lookup -> affected.haveLookupsChanged(Stream.of(lookup)))
                .toList();
        return changedLookups.stream().flatMap(Expressions::streamColumns).allMatch(AggregateRows.SITE::equals)
                ? new ChangeProbe(grouping.definition(), date, changedLookups)
                : null;
    }

    /** Returns a column such that the aggregate rows of its different values add up. */
    private Optional<Column> findClusterColumn() {
        List<Measure> others = definition.measures().stream()
                .filter(measure -> !measure.isAdditive())
                .toList();
        if (definition.source() instanceof Source.Derived derived) {
            return Optional.ofNullable(derived.datedInput())
                    .filter(input -> others.isEmpty() && !input.transactionKey().isEmpty())
                    .map(input -> inputs.catalog()
                            .getTable(input.table())
                            .getColumn(input.transactionKey().getFirst()))
                    .map(column -> new Column(column.name(), column.type()));
        }
        return others.getFirst().arguments().getFirst() instanceof Column counted
                        && others.stream()
                                .allMatch(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT
                                        && measure.arguments().contains(counted))
                ? Optional.of(counted)
                : Optional.empty();
    }

    /** Evaluates all rows of the changed transactions, or counted values, at both versions, if they are few. */
    private Optional<ColumnBatch> subtractClusters(Changes changes) {
        ChangeProbe probe = changes.probe();
        ColumnBatch signedRows = changes.signedRows();
        SegmentScan.Input input = Objects.requireNonNull(segments);
        SegmentScan later =
                new SegmentScan(input, mergesAcrossDates ? changes.getDates() : key.dates(), key.toVersion());
        Column cluster = findClusterColumn()
                .filter(column -> column.type().isInteger()
                        && !column.equals(AggregateRows.SITE)
                        && !column.name().equals(input.table().getSchema().siteColumn())
                        && probe.definition.keys().contains(column))
                .orElse(null);
        if (cluster == null) {
            return Optional.empty();
        }
        ColumnVector values = probe.getKey(signedRows, cluster);
        long rowCount = input.table().countRows(later.dates());
        if (signedRows.rowCount() > Math.clamp(rowCount / ROWS_PER_CHANGE, MIN_CHANGE_LIMIT, MAX_CHANGE_LIMIT)
                || IntStream.range(0, values.size()).anyMatch(values::isNull)) {
            return Optional.empty();
        }
        return ClusterRows.find(
                        input.table(),
                        Objects.requireNonNull(definition
                                .getReadColumns()
                                .get(input.table().getSchema().name())),
                        cluster.name(),
                        ValueSet.of(values),
                        later.dates())
                .map(rows -> mergeRows(
                        batches.negateRows(evaluator.evaluateRows(
                                new SegmentScan(input, later.dates(), key.fromVersion()),
                                rows.readRows(key.fromVersion()))),
                        evaluator.evaluateRows(later, rows.readRows(key.toVersion()))));
    }

    private boolean hasExtremes() {
        return hasMeasure(Measure.Kind.MIN) || hasMeasure(Measure.Kind.MAX);
    }

    private boolean hasMeasure(Measure.Kind kind) {
        return definition.measures().stream().anyMatch(measure -> measure.kind() == kind);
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
    private ColumnBatch updateExtremes(ColumnBatch oldRows, Changes changes) {
        ColumnBatch merged = mergeRows(oldRows, changes.probe().toTargetRows(changes.signedRows(), 1));
        ColumnBatch lost = batches.findLostExtremes(merged, changes.probe().toTargetRows(changes.signedRows(), -1));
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
