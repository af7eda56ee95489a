package dev.carpool.engine.aggregate;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.ColumnDemand;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.engine.scan.ReferenceVersions;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.scan.Shape;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.storage.columnar.ValueSet;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the rows of a {@link MaterializedAggregate} mean, and how its pieces are stored.
 *
 * <p>Distinct counts are those of each site and date, added up.
 */
public final class AggregateFormat {
    /** The period length of a fragment's result, which is read on all of its dates or not at all. */
    public static final int WHOLE = 0;

    final AggregateDefinition definition;
    final int periodLength;

    /** The definition to compute from other rows. It has the start of the period instead of the date. */
    final AggregateDefinition periodDefinition;

    final BlockLayout layout;

    /** The columns of the table that the definition reads. */
    final Set<String> columnNames;

    final List<Expression> lookups;

    /** The column whose distinct values are counted, if any. */
    final @Nullable Column countedColumn;

    final boolean hasExtremes;

    /** The heap of the definition. */
    final long byteCount;

    private final ColumnAggregator aggregator;

    /** For each column of the definition's aggregate rows, its name in those of the periodDefinition. */
    private final List<String> periodNames = new ArrayList<>();

    /**
     * @param definition has the date as a key unless the period is WHOLE or the table has no date
     * @throws UnsupportedAggregationException if such an aggregate cannot be maintained
     */
    public AggregateFormat(ScanSource.StoredRows table, AggregateDefinition definition, int periodLength) {
        if (!isMaintainable(table, definition.measures())) {
            throw new UnsupportedAggregationException("The measures cannot be maintained");
        }
        this.definition = definition;
        this.periodLength = periodLength;
        aggregator = table.context().aggregator();
        Column date = table.date();
        List<Expression> keys = definition.keys().stream()
                .map(key -> (periodLength > Periods.DAY && key.equals(date))
                        ? Periods.createStart((Column) key, periodLength)
                        : key)
                .toList();
        periodDefinition = new AggregateDefinition(
                definition.source(), definition.predicate(), keys, definition.measures(), definition.determinedKeys());
        List<Column> columns = AggregateRows.getColumns(periodDefinition);
        for (int index = 0; index < columns.size(); index++) {
            periodNames.add(
                    columns.get(index < keys.size() ? periodDefinition.keys().indexOf(keys.get(index)) : index)
                            .name());
        }
        AggregationPlan plan = table.plan(definition, table.context().references());
        layout = periodLength == WHOLE ? plan.getUndatedOutputLayout() : plan.getOutputLayout();
        columnNames = ColumnDemand.of(definition, table.context().catalog()).tables().stream()
                .flatMap(demand -> demand.columns().stream())
                .collect(Collectors.toUnmodifiableSet());
        lookups = definition
                .streamExpressions()
                .<Expression>flatMap(Expressions::streamLookups)
                .distinct()
                .toList();
        byteCount = HeapSize.estimateBytes(definition);
        countedColumn = findCountedColumn(definition.measures());
        hasExtremes = new Shape(Set.of(), Set.copyOf(definition.measures())).hasExtremes();
    }

    public Set<String> getColumnNames() {
        return columnNames;
    }

    public int getPeriodLength() {
        return periodLength;
    }

    public AggregateDefinition getPeriodDefinition() {
        return periodDefinition;
    }

    public AggregateDefinition getDefinition() {
        return definition;
    }

    /** Extremes must be integers. Distinct counts are maintained by counting the rows of each affected value again, so they must share one column. */
    public static boolean isMaintainable(ScanSource.StoredRows table, Collection<Measure> measures) {
        Column counted = findCountedColumn(measures);
        if (!measures.stream().allMatch(measure -> ValueDictionary.isOrderedInteger(measure.getType()))) {
            return false;
        }
        return measures.stream().noneMatch(Shape::isDistinct)
                || (counted != null
                        && counted.type().isInteger()
                        && !Shape.isConstant(counted, table.date())
                        && !table.getSchema().getColumn(counted.name()).isNullable()
                        && measures.stream()
                                .allMatch(measure -> measure.isAdditive()
                                        || (Shape.isDistinct(measure)
                                                && measure.arguments().equals(List.of(counted)))));
    }

    public static @Nullable Column findCountedColumn(Collection<Measure> measures) {
        return measures.stream()
                .filter(Shape::isDistinct)
                .findFirst()
                .map(measure -> measure.arguments().getFirst() instanceof Column column ? column : null)
                .orElse(null);
    }

    /** Returns whether a snapshot has the looked-up columns. */
    boolean canLookUp(@Nullable LookupTables tables) {
        return lookups.stream()
                .allMatch(expression -> tables != null
                        && expression instanceof Lookup lookup
                        && tables.hasColumn(lookup.table(), lookup.column()));
    }

    public ReferenceVersions getReferenceVersions(@Nullable LookupTables tables) {
        return ReferenceVersions.of(lookups.stream(), tables);
    }

    /** Converts aggregate rows of the periodDefinition to the layout. */
    public ColumnBlock convertRows(ColumnBlock periodRows) {
        return layout.convertBlock(periodRows, periodNames);
    }

    /** The inverse of {@link ColumnBlock#toBatch} for the rows of a piece. */
    public ColumnBlock createBlock(ColumnBatch rows) {
        return layout.convertBlock(layout.createBlock(0, rows), layout.getNames());
    }

    /** Returns the sum of some pieces, with one row for each key. A site's rows of a date are adjacent, so reads can skip them. */
    public ColumnBlock mergePieces(List<Revision.Piece> pieces) {
        Aggregation merge = startMerge();
        pieces.forEach(piece -> merge.add(piece.rows(), piece.dates()));
        ColumnBlock merged = layout.convertBlock(merge.finishBlock(1), layout.getNames());
        int siteIndex = definition.keys().indexOf(AggregateRows.SITE);
        return (siteIndex < 0 || periodLength == WHOLE) ? merged : merged.clusterRows(siteIndex);
    }

    /** Returns the sum of some pieces for the keys of probe, and for few other keys. */
    ColumnBatch mergeMatchingRows(List<Revision.Piece> pieces, ColumnBlock probe) {
        List<ColumnVector> probeKeys = probe.toBatch().columns();
        ColumnBlock largest = pieces.stream()
                .map(Revision.Piece::rows)
                .max(Comparator.comparingInt(ColumnBlock::getRowCount))
                .orElse(probe);
        // A set of values matches neither NULL nor the other representations of an equal value.
        int keyIndex = IntStream.range(0, definition.keys().size())
                .filter(index -> {
                    SqlType type = definition.keys().get(index).type();
                    return (type.isInteger() || type.equals(SqlType.TEXT))
                            && IntStream.range(0, probe.getRowCount()).noneMatch(probeKeys.get(index)::isNull);
                })
                .boxed()
                .max(Comparator.comparingDouble(
                        index -> (double) largest.countSampledValues(index) / probe.countSampledValues(index)))
                .orElse(-1);
        ValueSet values = keyIndex < 0 ? null : ValueSet.of(probeKeys.get(keyIndex));
        Aggregation merge = startMerge();
        for (Revision.Piece piece : pieces) {
            merge.add(
                    values == null
                            ? piece.rows()
                            : piece.rows().selectKeys(layout.getNames().get(keyIndex), values, null),
                    piece.dates());
        }
        return merge.finishBlock(1).toBatch();
    }

    Aggregation startMerge() {
        return aggregator
                .plan(Rollup.fromOwnAggregateRows(definition), layout, null)
                .start();
    }
}
