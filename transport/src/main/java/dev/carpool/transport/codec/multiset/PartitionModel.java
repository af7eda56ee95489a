package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.RangeCoder;
import java.util.Arrays;

/** Codes the multiset of one column's values in each partition, in either direction. It learns across chunks. */
abstract class PartitionModel {
    static final int CONTEXT_COUNT = StagePlan.FULL_CONTEXT_MASK + 2;
    static final int BUCKET_COUNT = 16;

    /** Bounds the memory of a model. Further keys share one state. */
    private static final int MAX_KEY_COUNT = 1 << 18;

    final RangeCoder coder;
    final StagePlan plan;
    final long[] commonValues;

    /** The number of dates so far. */
    int time;

    /** The current partition's inputs. Its state depends on its key, and on whether its context is the usual one. */
    int stateIndex;

    int context;
    long contextValue;
    long base = 1;

    /** The bits spent on keys and values that the model had not seen. */
    double firstOccurrenceBits;

    private final LongIndex keys = new LongIndex();
    private long date;
    private int seenKeyCount;

    PartitionModel(RangeCoder coder, StagePlan plan) {
        this.coder = coder;
        this.plan = plan;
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
        Stage stage = plan.stage();
        Inputs inputs = new Inputs(
                readInput(layout, stage.date(), starts),
                indexKeys(readInput(layout, stage.key(), starts)),
                readInput(layout, stage.context(), starts),
                readInput(layout, stage.base(), starts));
        runs.end = 0;
        for (int partition = 0; partition + 1 < starts.length; partition++) {
            selectInputs(inputs, partition);
            codeNextPartition(runs, starts[partition + 1] - starts[partition], layout.sorter);
        }
    }

    /** The inputs of each partition. The array of an unused input is empty. */
    @SuppressWarnings("ArrayRecordComponent") // Never modified, and never compared by content.
    private record Inputs(long[] dates, long[] keyIndexes, long[] contexts, long[] bases) {}

    private void selectInputs(Inputs inputs, int partition) {
        if (partition < inputs.dates.length && inputs.dates[partition] != date) {
            date = inputs.dates[partition];
            time++;
        }
        if (partition < inputs.contexts.length) {
            contextValue = inputs.contexts[partition];
            context = contextValue == plan.usualContext() ? 0 : 1 + ((int) contextValue & plan.contextMask());
        }
        base = partition < inputs.bases.length ? inputs.bases[partition] : 1;
        stateIndex = (partition < inputs.keyIndexes.length ? 2 * (int) inputs.keyIndexes[partition] : 0)
                + Math.min(context, 1);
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
            firstOccurrenceBits = coder.getBitCount() - recurringBits;
        }
        if (runs.isDecoder && runs.end - runs.start > 1) {
            sorter.sort(runs.values, runs.counts, runs.start, runs.end);
        }
    }

    /** Replaces keys by their indexes, from 1. */
    private long[] indexKeys(long[] values) {
        if (plan.stage().hasOption(Stage.SHARED_STATE)) {
            return new long[0];
        }
        for (int partition = 0; partition < values.length; partition++) {
            values[partition] = 1L
                    + (keys.getSize() < MAX_KEY_COUNT
                            ? keys.add(values[partition])
                            : keys.findIndex(values[partition]));
        }
        return values;
    }

    private static long[] readInput(RowLayout layout, int column, int[] starts) {
        return column == Stage.NONE ? new long[0] : layout.getPartitionValues(column, starts);
    }
}
