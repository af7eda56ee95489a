package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A roll-up compiled for one layout and one snapshot of the looked-up tables. It is thread-safe and reusable. */
public final class AggregationPlan {
    private static final int PROJECTED_BATCH_ROWS = 8192;

    final Rollup rollup;
    final BlockLayout layout;
    final @Nullable LookupTables tables;
    final Steps steps;
    final CodeIndexCache indexes;
    final long maxBytes;
    final List<String> outputNames;

    /**
     * @param inputs the columns that the functions read
     * @param numberKeys the keys that are hashed as numbers, without a dictionary
     * @param keys one for each key of the roll-up
     * @param terms the row count, then the measures
     */
    record Steps(
            List<ColumnForm> inputs,
            List<KeyPart> parts,
            List<RowFunction> numberKeys,
            List<KeySource> keys,
            List<Term> terms,
            List<Restriction> restrictions) {}

    /**
     * The conjuncts and grouping keys over one coded operand.
     *
     * @param constantInput the index of the input if the operand is the site or the date; otherwise -1
     */
    record KeyPart(RowFunction codes, int constantInput, TupleMap map) {
        boolean isConstant() {
            return constantInput >= 0;
        }
    }

    /** The position of an output key among the keys of a part or, if partIndex is -1, among the number keys. */
    record KeySource(int partIndex, int keyIndex) {}

    /**
     * One accumulator. Every count is a SUM, whose argument is never NULL. The other kinds skip a row with a NULL argument.
     *
     * @param arguments several only for COUNT_DISTINCT
     * @param countedName the column of a COUNT_DISTINCT whose only argument is a column of numbers
     * @param dictionary that of a MIN or MAX whose argument and result are codes
     */
    record Term(
            Measure.Kind kind,
            List<RowFunction> arguments,
            @Nullable String countedName,
            @Nullable ValueDictionary dictionary) {
        Term(Measure.Kind kind, List<RowFunction> arguments, @Nullable String countedName) {
            this(kind, arguments, countedName, null);
        }
    }

    AggregationPlan(
            Rollup rollup,
            BlockLayout layout,
            @Nullable LookupTables tables,
            Steps steps,
            CodeIndexCache indexes,
            long maxBytes) {
        this.rollup = rollup;
        this.layout = layout;
        this.tables = tables;
        this.steps = steps;
        this.indexes = indexes;
        this.maxBytes = maxBytes;
        outputNames = AggregateRows.getColumns(rollup.target()).stream()
                .map(Column::name)
                .toList();
    }

    /** Starts an aggregation without rows. */
    public Aggregation start() {
        return new Aggregation(this, _ -> false, false, null);
    }

    /** Starts to collect the values of a result of {@link ColumnAggregator#planGroupedValues}. */
    public Aggregation startGroupedValues() {
        return new Aggregation(this, _ -> false, true, null);
    }

    /** Starts to collect the values of a result of {@link ColumnAggregator#planValueSets}. */
    public Aggregation startValueSets() {
        return new Aggregation(this, _ -> false, true, new CodeSets());
    }

    /** Returns whether a key or a filter varies within a site and a date. */
    public boolean hasVariableKeys() {
        return hashesKeys() || !steps.parts().stream().allMatch(KeyPart::isConstant);
    }

    /** Returns whether a key is hashed as a number. */
    public boolean hashesKey(int keyIndex) {
        return steps.keys().get(keyIndex).partIndex() < 0;
    }

    /** Returns the aggregate rows of rows whose keys are all different, without a hash table. */
    public ColumnBatch projectRows(Block block, IntRanges dates) {
        Projection projection = new Projection(this, Integer.MAX_VALUE, _ -> {});
        projection.scanBlock(block, dates);
        return projection.toBatch();
    }

    /** Like {@link #projectRows}, in non-empty batches that stay in a core's cache. */
    public void projectBatches(Block block, IntRanges dates, Consumer<ColumnBatch> output) {
        Projection projection = new Projection(this, PROJECTED_BATCH_ROWS, output);
        projection.scanBlock(block, dates);
        Stream.of(projection.toBatch()).filter(last -> last.rowCount() > 0).forEach(output);
    }

    /** Aggregates one block. It groups by a clustered column, and counts its distinct values, without a hash table. */
    public Aggregation aggregateBlock(Block block, IntRanges dates) {
        Aggregation aggregation = new Aggregation(
                this,
                name -> {
                    ValueRanges values = block.getValueRanges(name);
                    List<ValueRanges.Range> ranges = new ArrayList<>();
                    values.collectRanges(dates, ranges);
                    return values.isClustered()
                            && (findDateKey() >= 0
                                    || (ValueRanges.areDisjoint(ranges) && values.countDatesWithNull(dates) <= 1));
                },
                false,
                null);
        aggregation.add(block, dates);
        return aggregation;
    }

    /** Returns whether a key has too many values for a dictionary, so that each row probes a large hash table. */
    public boolean hashesKeys() {
        return !steps.numberKeys().isEmpty();
    }

    /** Returns whether it evaluates a combination of operands, which fails if they have many values, or compares codes. */
    public boolean usesCombinationsOrCodedExtremes() {
        return steps.terms().stream().anyMatch(term -> term.dictionary() != null)
                || Stream.of(
                                steps.parts().stream().map(KeyPart::codes),
                                steps.numberKeys().stream(),
                                steps.terms().stream().flatMap(term -> term.arguments().stream()))
                        .flatMap(Function.identity())
                        .anyMatch(AggregationPlan::hasCombination);
    }

    private static boolean hasCombination(RowFunction function) {
        return function instanceof RowFunction.Combined
                || function.getOperands().stream().anyMatch(AggregationPlan::hasCombination);
    }

    public boolean countsDistinctValues() {
        return steps.terms().stream().anyMatch(term -> term.kind() == Measure.Kind.COUNT_DISTINCT);
    }

    public Rollup getRollup() {
        return rollup;
    }

    public BlockLayout getLayout() {
        return layout;
    }

    /** Returns the layout of {@link Aggregation#finishBlock}. */
    public BlockLayout getOutputLayout() {
        return getOutputLayout(findDateKey());
    }

    /** Returns the layout of {@link Aggregation#finishUndatedBlocks}. */
    public BlockLayout getUndatedOutputLayout() {
        return getOutputLayout(-1);
    }

    /** Returns an input of a scan, unless its dictionary has outgrown the memory limit. */
    PackedColumn readColumn(Block block, ColumnForm form) {
        ValueDictionary dictionary = form.dictionary();
        verifySize(dictionary == null ? 0 : dictionary.getByteCount());
        return block.getColumn(form);
    }

    /** Returns the input of the values that a result of {@link ColumnAggregator#planValueSets} collects. */
    int getValueInput() {
        return steps.inputs().size() - 1;
    }

    void verifySize(long byteCount) {
        if (byteCount > maxBytes) {
            throw new UnsupportedAggregationException(
                    "Groups or a dictionary exceed the memory limit: byteCount=%d, maxBytes=%d"
                            .formatted(byteCount, maxBytes));
        }
    }

    /** Returns the index of the key that is the layout's date column, or -1. */
    int findDateKey() {
        for (int index = 0; index < rollup.keys().size(); index++) {
            if (rollup.keys().get(index) instanceof Column column
                    && column.name().equals(layout.dateName)) {
                return index;
            }
        }
        return -1;
    }

    /** Returns null for an output column of numbers. */
    @Nullable
    ValueDictionary findOutputDictionary(int columnIndex) {
        if (columnIndex >= steps.keys().size()) {
            return steps.terms().get(columnIndex - steps.keys().size()).dictionary();
        }
        KeySource key = steps.keys().get(columnIndex);
        return key.partIndex() < 0
                ? null
                : steps.parts().get(key.partIndex()).map().getKeyValues(key.keyIndex());
    }

    private BlockLayout getOutputLayout(int dateIndex) {
        Set<String> codedNames = new HashSet<>();
        Map<String, ValueDictionary> dictionaries = new HashMap<>();
        dictionaries.put(AggregateRows.SITE.name(), layout.getDictionary(AggregateRows.SITE.name()));
        for (int index = 0; index < outputNames.size(); index++) {
            ValueDictionary dictionary = findOutputDictionary(index);
            if (dictionary != null) {
                codedNames.add(outputNames.get(index));
                dictionaries.put(outputNames.get(index), dictionary);
            } else if (index < steps.keys().size() && rollup.keys().get(index) instanceof Column column) {
                dictionaries.put(outputNames.get(index), layout.getDictionary(column.name()));
            }
        }
        return new BlockLayout(
                AggregateRows.getColumns(rollup.target()),
                codedNames,
                dateIndex < 0 ? null : outputNames.get(dateIndex),
                column -> dictionaries.computeIfAbsent(column.name(), _ -> new ValueDictionary(column.type())));
    }
}
