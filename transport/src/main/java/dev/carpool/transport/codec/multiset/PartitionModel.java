package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.RangeCoder;
import java.util.Arrays;
import java.util.List;

/** Codes the multiset of one column's values in each partition, in either direction. It learns across chunks. */
abstract class PartitionModel {
    static final int CONTEXT_COUNT = StagePlan.FULL_CONTEXT_MASK + 2;
    static final int BUCKET_COUNT = 16;

    private static final int BATCH_SIZE = 128;

    /** A key that is still new in a sample is rare, so its later values cost about this multiple of the mean. */
    private static final int RARE_KEY_FACTOR = 3;

    private static final int TABLE_BYTES = 384 << 10;
    private static final int KEY_BYTES = 128;

    final RangeCoder coder;
    final long[] commonValues;

    /** A later transfer changes only its column indexes and its capacity. */
    StagePlan plan;

    /** The number of dates so far. */
    int time;

    /** The current partition's inputs. Its state depends on its key, and on whether its context is the usual one. */
    int stateIndex;

    int context;
    long key;
    long contextValue;
    long base = 1;

    /** An estimate of the bits that new keys and values have cost beyond what they will cost when they recur. */
    double firstOccurrenceBits;

    private final LongIndex keys = new LongIndex();
    private final int[] rows = new int[BATCH_SIZE];
    private final int[] stateIndexes = new int[BATCH_SIZE];
    private final long[] dates = new long[BATCH_SIZE];
    private final long[] keyValues = new long[BATCH_SIZE];
    private final long[] contexts = new long[BATCH_SIZE];
    private final long[] bases = new long[BATCH_SIZE];
    private long date;
    private int seenKeyCount;
    private double newKeyBits;

    PartitionModel(RangeCoder coder, StagePlan plan) {
        this.coder = coder;
        this.plan = plan;
        Arrays.fill(bases, 1);
        commonValues = new long[plan.commonValues().size()];
        Arrays.setAll(commonValues, plan.commonValues()::get);
    }

    /** Codes the values of one partition. */
    abstract void codePartition(Runs runs, int rowCount);

    /** Returns a number below BUCKET_COUNT: the value up to 4, and then two for each doubling. */
    static int getBucket(int value) {
        int shift = Math.max(0, 30 - Integer.numberOfLeadingZeros(value));
        return Math.min(BUCKET_COUNT - 1, 2 * shift + (value >> shift));
    }

    /** Codes all partitions of a chunk. The decoder's runs are ascending within each partition afterwards. */
    final void codePartitions(RowLayout layout, int[] starts, Runs runs) {
        int partitionCount = starts.length - 1;
        int earlierKeyCount = seenKeyCount;
        double startBits = coder.getBitCount() - firstOccurrenceBits;
        runs.end = 0;
        newKeyBits = 0;
        for (int first = 0; first < partitionCount; first += BATCH_SIZE) {
            int count = Math.min(BATCH_SIZE, partitionCount - first);
            readInputs(layout, starts, first, count);
            codeBatch(starts, first, count, runs, layout.sorter);
        }
        int newKeyCount = seenKeyCount - earlierKeyCount;
        double knownKeyBits = coder.getBitCount() - firstOccurrenceBits - startBits - newKeyBits;
        firstOccurrenceBits += Math.max(
                0, newKeyBits - RARE_KEY_FACTOR * knownKeyBits * newKeyCount / (partitionCount - newKeyCount + 1));
    }

    /** Lets this model use what the models of the other columns have learned in earlier chunks. */
    void linkModels(List<PartitionModel> models) {}

    long estimateHeapBytes() {
        return TABLE_BYTES + (long) KEY_BYTES * keys.getSize();
    }

    final int getKeyCount() {
        return seenKeyCount;
    }

    /** Returns the index of a key's state in the usual context. */
    final int findStateIndex(long keyValue) {
        return 2 + 2 * keys.findIndex(keyValue);
    }

    /** Reads both ends of a state, since Java has no prefetch instruction. The result has no meaning. */
    long prefetchState(int index) {
        return 0;
    }

    private void readInputs(RowLayout layout, int[] starts, int first, int count) {
        Stage stage = plan.stage();
        for (int index = 0; index < count; index++) {
            rows[index] = layout.rows[starts[first + index]];
        }
        readInput(layout, stage.date(), dates, count);
        readInput(layout, stage.context(), contexts, count);
        readInput(layout, stage.base(), bases, count);
        if (stage.key() == Stage.NONE || stage.hasOption(Stage.SHARED_STATE)) {
            Arrays.fill(stateIndexes, 0);
        } else {
            readInput(layout, stage.key(), keyValues, count);
            indexKeys(count);
        }
        for (int index = 0; stage.context() != Stage.NONE && index < count; index++) {
            stateIndexes[index] += Long.signum(contexts[index] ^ plan.usualContext()) & 1;
        }
        // In one short loop the cache misses overlap.
        for (int index = 0; index < count; index++) {
            rows[index] = (int) prefetchState(stateIndexes[index]);
        }
    }

    private void readInput(RowLayout layout, int column, long[] output, int count) {
        if (column != Stage.NONE) {
            long[] values = layout.getColumn(column);
            for (int index = 0; index < count; index++) {
                output[index] = values[rows[index]];
            }
        }
    }

    /** Keys are numbered from 1. Those beyond the capacity share the number 0. */
    private void indexKeys(int count) {
        for (int index = 0; index < count; index++) {
            key = keyValues[index];
            stateIndexes[index] = 2 + 2 * (keys.getSize() < plan.capacity() ? keys.add(key) : keys.findIndex(key));
        }
    }

    private void codeBatch(int[] starts, int first, int count, Runs runs, PairSorter sorter) {
        for (int index = 0; index < count; index++) {
            if (dates[index] != date) {
                date = dates[index];
                time++;
            }
            stateIndex = stateIndexes[index];
            key = keyValues[index];
            contextValue = contexts[index];
            context = (stateIndex & 1) * (1 + ((int) contextValue & plan.contextMask()));
            base = bases[index];
            codeNextPartition(runs, starts[first + index + 1] - starts[first + index], sorter);
        }
    }

    private void codeNextPartition(Runs runs, int rowCount, PairSorter sorter) {
        runs.start = runs.end;
        for (int remaining = runs.isDecoder ? 0 : rowCount; remaining > 0; ) {
            remaining -= runs.counts[runs.end++];
        }
        boolean isNewKey = stateIndex / 2 > seenKeyCount;
        double recurringBits = isNewKey ? coder.getBitCount() - firstOccurrenceBits : 0;
        codePartition(runs, rowCount);
        if (isNewKey) {
            seenKeyCount++;
            newKeyBits += coder.getBitCount() - firstOccurrenceBits - recurringBits;
        }
        if (runs.isDecoder && runs.end - runs.start > 1) {
            sorter.sort(runs.values, runs.counts, runs.start, runs.end);
        }
    }
}
