package dev.carpool.storage.columnar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import dev.carpool.core.IntRanges;
import java.util.List;
import dev.carpool.transport.codec.multiset.LongIndex;
import java.util.stream.Stream;
/**
 * Counts rows by one number key and any coded keys, such as a customer and a category. There is nearly a group for each
 * row, so one hash table would miss the cache for each. It divides the rows by a hash of the number instead, and in the
 * end groups each partition in a small table.
 */
final class PartitionedCounts extends BlockScan implements PartialAggregation {
    private static final int PARTITION_BITS = 6;

    private static final int PAGE_ROWS = 256;

    /** They differ from those that divide and sample the cells later. */
    private static final long PARTITION_MULTIPLIER = 0xBF58476D1CE4E5B9L;

    private static final long SLOT_MULTIPLIER = 0x94D049BB133111EBL;

    /** For each partition, its pages. A row is its number, and then its group and its weight in one long. */
    private final List<List<long[]>> pages = Stream.<List<long[]>>generate(ArrayList::new).limit(1 << PARTITION_BITS).toList();

    private final long[][] lastPages = new long[1 << PARTITION_BITS][];

    private final int[] sizes = new int[1 << PARTITION_BITS];

    /** The parts that have keys, the constant ones first. */
    private final List<PartScan> groupedParts;

    /** For each of those parts, the pairs of the group by the earlier parts and the part's own tuple. */
    private final List<LongIndex> pairs;

    

    PartitionedCounts(AggregationPlan plan) {
        super(plan, 1);
        groupedParts = Arrays.stream(partScans)
                .filter(scan -> plan.steps.keys().stream().anyMatch(key -> key.partIndex() == scan.index))
                .sorted(Comparator.comparing(scan -> !scan.part.isConstant()))
                .toList();
        pairs = groupedParts.stream().map(_ -> new LongIndex()).toList();
    }

    

    @Override
    public void add(Block block, IntRanges dates) {
        scanBlock(block, dates);
        verifySize(getByteCount());
    }

    @Override
    public long getByteCount() {
        return 2L * Long.BYTES * Arrays.stream(sizes).sum() + 4 * Long.BYTES * pairs.stream().mapToLong(LongIndex::getSize).sum();
    }

    @Override
    void startBlock(int rowCount, int dateCount) {
        verifySize(2L * Long.BYTES * rowCount);
// The weight of a run is the sum of those of up to a vector of rows.
        double maxWeight = getWeightFunction().getMagnitude(cursor);
        verifyNoOverflow(maxWeight < Integer.MAX_VALUE);
        runSelection = maxWeight * ScanCursor.VECTOR_SIZE < Integer.MAX_VALUE ? RunSelection.find(plan.steps, cursor) : null;
    }

    @Override
    void addSelection(long[] vector, long[] entries) {
        int count = cursor.count;
        findGroups(vector, entries);
        if (runSelection == null) {
            getWeightFunction().evaluate(cursor, vector);
        } else {
            runSelection.evaluateTerm(0, vector);
        }
        for (int row = 0; row < count; row++) {
            entries[row] = entries[row] << Integer.SIZE | Integer.toUnsignedLong((int) vector[row]);
        }
        plan.steps.numberKeys().getFirst().evaluate(cursor, vector);
        for (int row = 0; row < count; row++) {
            int partition = (int) ((vector[row] * PARTITION_MULTIPLIER) >>> (Long.SIZE - PARTITION_BITS));
            int position = 2 * (sizes[partition]++ & (PAGE_ROWS - 1));
            long[] page = position == 0 ? addPage(partition) : lastPages[partition];
            page[position] = vector[row];
            page[position + 1] = entries[row];
        }
    }

    private RowFunction getWeightFunction() {
        return plan.steps.terms().getFirst().arguments().getFirst();
    }

    private void findGroups(long[] codes, long[] groups) {
        int level = 0;
        int constantGroup = 0;
        for (; level < groupedParts.size() && groupedParts.get(level).part.isConstant(); level++) {
            PartScan scan = groupedParts.get(level);
            constantGroup = pairs.get(level).add(LongIndex.toPairKey(constantGroup, scan.entries[(int) cursor.constants[scan.part.constantInput()]]));
        }
        Arrays.fill(groups, 0, cursor.count, constantGroup);
        for (; level < groupedParts.size(); level++) {
            groupedParts.get(level).part.codes().evaluate(cursor, codes);
            int[] tuples = groupedParts.get(level).entries;
            LongIndex index = pairs.get(level);
            for (int row = 0; row < cursor.count; row++) {
                groups[row] = index.add(LongIndex.toPairKey((int) groups[row], tuples[(int) codes[row]]));
            }
        }
    }

    private long[] addPage(int partition) {
        
        lastPages[partition] = new long[2 * PAGE_ROWS];
        pages.get(partition).add(lastPages[partition]);
        return lastPages[partition];
    }

    @Override
    public List<ColumnBlock> finishUndatedBlocks() {
        int rowCount = Arrays.stream(sizes).sum();
        int maxSize = Arrays.stream(sizes).max().orElseThrow();
        CellBuffer cells = new CellBuffer(Math.min(rowCount, Aggregation.BATCH_ROWS + maxSize));
        List<ColumnBlock> blocks = new ArrayList<>();
        for (int partition = 0; partition < sizes.length; partition++) {
            cells.addPartition(pages.get(partition), sizes[partition]);
            if (cells.size >= (partition == sizes.length - 1 ? 1 : Aggregation.BATCH_ROWS)) {
                blocks.add(toBlock(cells));
                cells.size = 0;
            }
        }
        return blocks;
    }

    private ColumnBlock toBlock(CellBuffer cells) {
        List<AggregationPlan.KeySource> keys = plan.steps.keys();
        int[][] tuples = new int[partScans.length][];
        for (int level = groupedParts.size() - 1; level >= 0; level--) {
            int[] partTuples = new int[cells.size];
            LongIndex index = pairs.get(level);
            for (int cell = 0; cell < partTuples.length; cell++) {
                long pair = index.getValue(cells.groups[cell]);
                partTuples[cell] = (int) pair;
                cells.groups[cell] = (int) (pair >>> Integer.SIZE);
            }
            tuples[groupedParts.get(level).index] = partTuples;
        }
        List<long[]> columns = new ArrayList<>();
        for (AggregationPlan.KeySource key : keys) {
            long[] values = Arrays.copyOf(cells.numbers, cells.size);
            if (key.partIndex() >= 0) {
                int[] codes = partScans[key.partIndex()].part.map().getKeyCodes(key.keyIndex());
                int[] partTuples = tuples[key.partIndex()];
                for (int cell = 0; cell < values.length; cell++) {
                    values[cell] = codes[partTuples[cell]];
                }
            }
            columns.add(values);
        }
        columns.add(Arrays.copyOf(cells.counts, cells.size));
        return ColumnBlock.pack(siteId, cells.size, plan.outputNames, columns, plan::findOutputDictionary, -1);
    }

    /** The cells of some partitions. */
    private static final class CellBuffer {
        final long[] numbers;
        final int[] groups;
        final long[] counts;
        int size;

        /** The hash table of the current partition. A slot holds the index of a cell plus 1. */
        private int[] slots = {};

        CellBuffer(int capacity) {
            numbers = new long[capacity];
            groups = new int[capacity];
            counts = new long[capacity];
        }

        /** Appends a cell for each key whose weights do not cancel. */
        void addPartition(List<long[]> pages, int rowCount) {
            int slotCount = Integer.highestOneBit(rowCount) << 2;
            slots = slots.length < slotCount ? new int[slotCount] : slots;
            Arrays.fill(slots, 0, slotCount, 0);
            int keptCount = size;
            int firstCell = size;
            for (int index = 0; index < pages.size(); index++) {
                addRows(pages.get(index), Math.min(PAGE_ROWS, rowCount - index * PAGE_ROWS), slotCount - 1);
            }
            for (int cell = firstCell; cell < size; cell++) {
                numbers[keptCount] = numbers[cell];
                groups[keptCount] = groups[cell];
                counts[keptCount] = counts[cell];
                keptCount += (int) Flags.isNonZero(counts[cell]);
            }
            size = keptCount;
        }

        private void addRows(long[] page, int rowCount, int mask) {
            int shift = Long.numberOfLeadingZeros(mask);
            for (int row = 0; row < rowCount; row++) {
                long number = page[2 * row];
                int group = (int) (page[2 * row + 1] >>> Integer.SIZE);
                int slot = (int) (((number * SLOT_MULTIPLIER + group) * SLOT_MULTIPLIER) >>> shift);
                int cell = slots[slot] - 1;
                while (cell >= 0 && (numbers[cell] != number || groups[cell] != group)) {
                    slot = (slot + 1) & mask;
                    cell = slots[slot] - 1;
                }
                if (cell < 0) {
                    cell = size++;
                    slots[slot] = size;
                    numbers[cell] = number;
                    groups[cell] = group;
                    counts[cell] = 0;
                }
                counts[cell] += (int) page[2 * row + 1];
            }
        }
    }
}
