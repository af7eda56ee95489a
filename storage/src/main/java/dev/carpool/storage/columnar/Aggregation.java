package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a plan, for one thread at a time. Dictionaries may grow between blocks. After an {@link
 * UnsupportedAggregationException}, its state is undefined. Its results have the columns of {@link AggregateRows}, and
 * omit an aggregate row whose counts and sums are all 0.
 */
public final class Aggregation extends BlockScan {
    private static final int BATCH_ROWS = 131_072;
    private static final int TILE_ROWS = 2048;
    private static final int MIN_ROWS_FOR_RUNS = 64;

    /** The rows of a vector from which to estimate the pass rate of a filter that does not narrow it. */
    private static final int SAMPLED_ROWS = 32;

    private final Accumulators accumulators;
    private final GroupTable groups;
    private final boolean hasDateKey;

    /** Whether it only collects the values of its one distinct count, from all sites, and adds to no term. */
    private final boolean collectsValues;

    /** Null unless it collects the values as the codes of an input. Its groups have the numbers of the accumulators. */
    private final @Nullable CodeSets codeSets;

    private long constantTuples;

    /** The outer part of every key of the current range, or -1 if the plan has number keys. */
    private long constantKey = -1;

    Aggregation(
            AggregationPlan plan, Predicate<String> isClustered, boolean collectsValues, @Nullable CodeSets codeSets) {
        // Hashing a rejected row costs more than removing it from the selection.
        super(plan, plan.hashesKeys() ? 0.9 : 0.5);
        this.collectsValues = collectsValues;
        this.codeSets = codeSets;
        hasDateKey = plan.findDateKey() >= 0;

        accumulators = new Accumulators(plan.steps.terms(), isClustered);
        groups = new GroupTable(
                plan.steps,
                accumulators,
                accumulators.hasDistinctSets() ? 0 : plan.maxBytes / 8,
                plan.steps.numberKeys().size() == 1
                        && plan.steps.numberKeys().getFirst() instanceof RowFunction.Input(int inputIndex)
                        && isClustered.test(plan.steps.inputs().get(inputIndex).name()));
    }

    /** Adds a block's rows with one of the dates. DuckDB evaluates expressions on the values that are new to them. */
    public void add(Block block, IntRanges dates) {
        scanBlock(block, dates);
        plan.verifySize(getByteCount());
    }

    /** Frees the values that distinct counts have seen. The caller knows that no later row repeats one of them. */
    public void clearDistinctValues() {
        accumulators.clearDistinctSets();
    }

    /** Estimates the heap that the groups occupy. */
    public long getByteCount() {
        return groups.getByteCount() + accumulators.getByteCount() + (codeSets == null ? 0 : codeSets.getByteCount());
    }

    public int getGroupCount() {
        return accumulators.getGroupCount();
    }

    /** Returns the aggregate rows so far. */
    public List<ColumnBatch> finish() {
        return finishUndatedBlocks().stream().map(ColumnBlock::toBatch).toList();
    }

    /** Returns the aggregate rows of one site as a block, with the counts and sums multiplied by sign. */
    public ColumnBlock finishBlock(int sign) {
        return toBlock(accumulators.findNonEmptyGroups(), sign, plan.findDateKey());
    }

    /** Returns the aggregate rows of any sites as non-empty blocks without a date column. */
    public List<ColumnBlock> finishUndatedBlocks() {
        int[] aggregateRows = accumulators.findNonEmptyGroups();
        List<ColumnBlock> blocks = new ArrayList<>();
        for (int start = 0; start < aggregateRows.length; start += BATCH_ROWS) {
            blocks.add(toBlock(
                    Arrays.copyOfRange(aggregateRows, start, Math.min(aggregateRows.length, start + BATCH_ROWS)),
                    1,
                    -1));
        }
        return blocks;
    }

    /** Returns the values of each group, after {@link AggregationPlan#startGroupedValues}. */
    public GroupedValues finishGroupedValues() {
        return new GroupedValues(
                readGroupKeys(), accumulators.getDistinctValues(1).toWords());
    }

    /** Like {@link #finishGroupedValues}, after {@link AggregationPlan#startValueSets}. */
    public ValueSets finishValueSets() {
        return new ValueSets(
                readGroupKeys(),
                Objects.requireNonNull(plan.steps.inputs().getLast().dictionary()),
                Objects.requireNonNull(codeSets));
    }

    /** An aggregation that collects values numbers its groups from 1, and each has a row. */
    private ColumnBatch readGroupKeys() {
        int[] groupNumbers = IntStream.range(1, accumulators.getGroupCount()).toArray();
        return new ColumnBatch(
                groupNumbers.length,
                toBlock(groupNumbers, 1, -1)
                        .toBatch()
                        .columns()
                        .subList(0, plan.steps.keys().size()));
    }

    @Override
    void startBlock(int rowCount, int dateCount) {
        verifyNoOverflow(accumulators.addBounds(cursor, rowCount));
        groups.reserve(rowCount, hasDateKey ? dateCount : 0);
        runSelection = (rowCount < MIN_ROWS_FOR_RUNS || accumulators.measuresSums())
                ? null
                : RunSelection.find(plan.steps, cursor);
    }

    @Override
    void startRange(long constantTuples, long[] scratch) {
        this.constantTuples = constantTuples;
        if (plan.steps.numberKeys().isEmpty()) {
            groups.startKeys(constantTuples, new long[0][], 1, scratch);
            constantKey = scratch[0];
        }
    }

    /** If all rows are of one group, it reads only the stored codes, of which a run of rows has one. */
    @Override
    boolean addRange(int start, int end, long[] codes, long[] keys) {
        if (codeSets == null || constantKey < 0 || !variableParts.isEmpty()) {
            return false;
        }
        keys[0] = constantKey;
        groups.findGroups(keys, 1, false);
        PackedColumn column = reserveSets(codeSets);
        int group = (int) keys[0] / accumulators.getStride();
        int endIndex = column.getIndex(end - 1) + 1;
        for (int index = column.getIndex(start); index < endIndex; index += codes.length) {
            int count = Math.min(codes.length, endIndex - index);
            column.widen(index, count, codes);
            codeSets.addCodes(group, codes, count);
        }
        return true;
    }

    @Override
    void addSelection(long[] codes, long[] keys) {
        cursor.sharedVectors.startSharing();
        int count = cursor.count;
        if (constantKey < 0) {
            startNumberKeys(keys);
        } else {
            VectorOperations.fill(keys, count, constantKey);
        }
        boolean isOneGroup = constantKey >= 0;
        boolean hasRejectedRows = false;
        for (PartScan scan : variableParts) {
            boolean marksRows = scan.isFiltering && !scan.isNarrowing;
            if (scan.isGrouping || marksRows) {
                addTuples(scan, codes, keys);
                isOneGroup &= !scan.isGrouping;
            }
            if (marksRows) {
                int sampledCount = Math.min(count, SAMPLED_ROWS);
                scan.recordPassRate(countAcceptedKeys(keys, sampledCount), sampledCount);
                hasRejectedRows = true;
            }
        }
        groups.findGroups(keys, count, hasRejectedRows);
        if (codeSets != null) {
            reserveSets(codeSets);
            accumulators.toGroupNumbers(keys, count);
            cursor.read(plan.getValueInput(), codes);
            codeSets.addCodes(keys, codes, count);
        } else if (collectsValues) {
            accumulators.addDistinctValues(cursor, 0, 1, keys);
        } else {
            accumulators.addRows(cursor, runSelection, siteId, keys, isOneGroup ? findOnlyPosition(keys, count) : 0);
        }
        cursor.sharedVectors.stopSharing();
    }

    /** Returns the column of the codes. */
    private PackedColumn reserveSets(CodeSets sets) {
        PackedColumn column = cursor.columns[plan.getValueInput()];
        sets.reserve(
                accumulators.getGroupCount(),
                Objects.requireNonNull(column.dictionary).size());
        return column;
    }

    /** Returns the one position other than 0 that some rows have, or 0. */
    private static int findOnlyPosition(long[] positions, int count) {
        long bits = 0;
        for (int row = 0; row < count; row++) {
            bits |= positions[row];
        }
        return (int) bits;
    }

    private void startNumberKeys(long[] keys) {
        long[][] vectors = new long[plan.steps.numberKeys().size()][];
        for (int index = 0; index < vectors.length; index++) {
            vectors[index] = ScanCursor.borrowVector();
            plan.steps.numberKeys().get(index).evaluate(cursor, vectors[index]);
        }
        groups.startKeys(constantTuples, vectors, cursor.count, keys);
        for (long[] vector : vectors) {
            ScanCursor.returnVector(vector);
        }
    }

    /** Adds one digit to the key of each of the cursor's rows, or makes the key negative if the part rejects the row. */
    private void addTuples(PartScan scan, long[] codes, long[] keys) {
        long weight = groups.getWeight(scan.index);
        if (groups.hasSmallKeys()) {
            cursor.addEntries(scan.part.codes(), scan.entries, weight, codes, keys);
            return;
        }
        scan.part.codes().evaluate(cursor, codes);
        for (int index = 0; index < cursor.count; index++) {
            long tuple = scan.entries[(int) codes[index]];
            keys[index] = (keys[index] + (tuple & Integer.MAX_VALUE) * weight) | (tuple & Long.MIN_VALUE);
        }
    }

    private static int countAcceptedKeys(long[] keys, int count) {
        int acceptedCount = 0;
        for (int index = 0; index < count; index++) {
            acceptedCount += (int) (~keys[index] >>> 63);
        }
        return acceptedCount;
    }

    /** It packs a tile of groups at a time, so that their keys and terms stay in a core's cache. */
    private ColumnBlock toBlock(int[] unsortedGroups, int sign, int dateIndex) {
        int[] aggregateRows = unsortedGroups;
        DateRuns dateRuns = DateRuns.createUndated(aggregateRows.length);
        if (dateIndex >= 0) {
            long[] dates = ColumnBlock.toDates(
                    groups.readKeys(plan.steps.keys().subList(dateIndex, dateIndex + 1), aggregateRows)
                            .getFirst(),
                    plan.findOutputDictionary(dateIndex));
            int[] order = RowOrder.findSortedRows(dates);
            aggregateRows = order == null ? aggregateRows : new JoinedBlock.RowList(aggregateRows).selectRows(order);
            dateRuns = DateRuns.of(order == null ? dates : RowOrder.selectValues(dates, order));
        }
        int[] tileSizes = new int[Math.max(1, Math.ceilDiv(aggregateRows.length, TILE_ROWS))];
        PackedColumn[][] tiles = new PackedColumn[plan.outputNames.size()][tileSizes.length];
        for (int tile = 0; tile < tileSizes.length; tile++) {
            int[] tileGroups = Arrays.copyOfRange(
                    aggregateRows, tile * TILE_ROWS, Math.min(aggregateRows.length, (tile + 1) * TILE_ROWS));
            tileSizes[tile] = tileGroups.length;
            List<long[]> keys = groups.readKeys(plan.steps.keys(), tileGroups);
            for (int index = 0; index < tiles.length; index++) {
                tiles[index][tile] = PackedColumn.pack(
                        index < keys.size()
                                ? keys.get(index)
                                : accumulators.readTerm(index - keys.size(), tileGroups, sign),
                        plan.findOutputDictionary(index),
                        null);
            }
        }
        List<PackedColumn> columns = new ArrayList<>();
        for (PackedColumn[] parts : tiles) {
            columns.add(
                    parts.length == 1
                            ? parts[0]
                            : PackedColumn.concatenate(List.of(parts), tileSizes, parts[0].dictionary));
        }
        return new ColumnBlock(siteId, dateRuns, plan.outputNames, columns);
    }
}
