package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.Logarithms;
import dev.carpool.transport.codec.RangeCoder;

/**
 * Codes values that are independent draws from a distribution, such as quantities: how many rows have each common
 * value, and the others down a tree of magnitudes. A key's earlier values select the distribution.
 */
final class DistributionModel extends PartitionModel {
    static final int MAX_COMMON_VALUES = 24;

    /** The key's least value selects the distribution, as a case size does that of ordered quantities. */
    private static final int BY_MINIMUM = 1;

    private static final int TRACKED_DECISIONS = 4;
    private static final int MANTISSA_BITS = 3;
    private static final int BUCKET_BITS = 10;
    private static final int FIRST_TREE_DECISION = MAX_COMMON_VALUES + 1;
    private static final int TABLE_BITS = 14;
    private static final float PRIOR_WEIGHT = 6;
    private static final float MAX_WEIGHT = 1 << 15;

    private final StateTable<State> states = new StateTable<>(State::new);
    private final CountCoder counts;
    private final boolean isByMinimum;

    /** Pairs of successes and trials, for each decision, and for each hash of a decision and its context. */
    private final float[] totals = new float[2 * (FIRST_TREE_DECISION + (1 << BUCKET_BITS))];

    private final float[] contextTotals = new float[2 << TABLE_BITS];
    private final int[] commonCounts = new int[MAX_COMMON_VALUES];
    private final LongIndex commonIndexes = new LongIndex();

    private static final class State {
        /** For each tracked decision, a byte of recent successes and a byte of recent trials. */
        long tallies;

        long minimum;
        float meanLog;
    }

    DistributionModel(RangeCoder coder, StagePlan plan) {
        super(coder, plan);
        counts = new CountCoder(coder);
        isByMinimum = plan.stage().hasOption(BY_MINIMUM);
        plan.commonValues().forEach(commonIndexes::add);
    }

    @Override
    long prefetchState(int index) {
        State state = states.getState(index);
        return state.tallies + Float.floatToRawIntBits(state.meanLog);
    }

    @Override
    void codePartition(Runs runs, int rowCount) {
        State state = states.getState(stateIndex);
        int remaining = commonValues.length == 0
                ? 0
                : codeCommonCount(runs.isDecoder ? 0 : removeCommonValues(runs), rowCount, 0, state);
        int otherCount = rowCount - remaining;
        long minimum = state.minimum;
        for (int index = 0; remaining > 0; index++) {
            int count = index == commonValues.length - 1
                    ? remaining
                    : codeCommonCount(commonCounts[index], remaining, 1 + index, state);
            commonCounts[index] = 0;
            runs.add(commonValues[index], count);
            remaining -= count;
            if (isByMinimum
                    && count > 0
                    && (minimum == 0 || (commonValues[index] > 0 && minimum % commonValues[index] == 0))) {
                minimum = commonValues[index];
            }
        }
        state.minimum = minimum;
        if (otherCount > 0) {
            codeBuckets(runs, runs.start, otherCount, 1, state, stateIndex < 2 ? 0 : (int) (2 * state.meanLog));
        }
    }

    private int removeCommonValues(Runs runs) {
        int total = 0;
        for (int run = runs.start; run < runs.end; run++) {
            int index = commonIndexes.findIndex(runs.values[run]);
            if (index >= 0) {
                commonCounts[index] = runs.counts[run];
                total += runs.counts[run];
                runs.counts[run] = 0;
            }
        }
        return total;
    }

    private int codeCommonCount(int actual, int rowCount, int decision, State state) {
        boolean isTracked = decision < (isByMinimum ? 1 : TRACKED_DECISIONS);
        int shift = Short.SIZE * decision;
        int successes = (int) (state.tallies >>> shift) & 0xFF;
        int trials = (int) (state.tallies >>> (shift + Byte.SIZE)) & 0xFF;
        int history = isTracked
                ? RangeCoder.getLength(trials) / 2 * 16 + (successes == 0 ? 0 : 1 + 8 * successes / trials)
                : Long.hashCode(state.minimum);
        int count = codeCount(actual, rowCount, decision, history);
        if (isTracked) {
            int excessBits = Math.max(0, RangeCoder.getLength(trials + rowCount) - 6);
            int tally = (successes + count) >> excessBits | (trials + rowCount) >> excessBits << Byte.SIZE;
            state.tallies = (state.tallies & ~(0xFFFFL << shift)) | (long) tally << shift;
        }
        return count;
    }

    private int codeCount(int actual, int rowCount, int decision, int history) {
        int slot = 2
                * ((((history * CONTEXT_COUNT + context) * 0x9E3779B1) >>> (Integer.SIZE - TABLE_BITS)) + decision
                        & ((1 << TABLE_BITS) - 1));
        float prior = (totals[2 * decision] + 0.3f) / (totals[2 * decision + 1] + 0.6f);
        float probability = (contextTotals[slot] + PRIOR_WEIGHT * prior) / (contextTotals[slot + 1] + PRIOR_WEIGHT);
        int count = counts.codeBinomial(actual, rowCount, 1e-6f + probability * (1 - 2e-6f));
        addTrials(totals, 2 * decision, count, rowCount);
        addTrials(contextTotals, slot, count, rowCount);
        return count;
    }

    private static void addTrials(float[] table, int slot, int successCount, int trialCount) {
        float decay = table[slot + 1] > MAX_WEIGHT ? 0.5f : 1;
        table[slot] = table[slot] * decay + (successCount + 1e-9f);
        table[slot + 1] = table[slot + 1] * decay + trialCount;
    }

    /** Codes the next {@code rowCount} values from {@code firstRun} on, which lie below a node of the tree of buckets. */
    private void codeBuckets(Runs runs, int firstRun, int rowCount, int node, State state, int history) {
        if (node >= 1 << BUCKET_BITS) {
            int bucket = node - (1 << BUCKET_BITS);
            long first = getFirstValue(bucket);
            float log = 1 + Logarithms.log2Magnitude(first);
            state.meanLog += (log - state.meanLog) * (state.meanLog == 0 ? 1 : 0.1f);
            codeUniformValues(runs, firstRun, rowCount, first, getWidthBits(bucket));
            return;
        }
        int right = 2 * node + 1;
        int firstRightBucket = (right << (BUCKET_BITS + 1 - RangeCoder.getLength(right))) - (1 << BUCKET_BITS);
        int run = firstRun;
        int leftCount = 0;
        for (; !runs.isDecoder && leftCount < rowCount && getValueBucket(runs.values[run]) < firstRightBucket; run++) {
            leftCount += runs.counts[run];
        }
        leftCount = codeCount(leftCount, rowCount, FIRST_TREE_DECISION + node, history);
        if (leftCount > 0) {
            codeBuckets(runs, firstRun, leftCount, 2 * node, state, history);
        }
        if (leftCount < rowCount) {
            codeBuckets(runs, run, rowCount - leftCount, right, state, history);
        }
    }

    private void codeUniformValues(Runs runs, int firstRun, int rowCount, long first, int widthBits) {
        int run = firstRun;
        if (widthBits == 0 || rowCount == 1) {
            while (!runs.isDecoder && runs.counts[run] == 0) {
                run++;
            }
            runs.add(first + coder.codeUniform(runs.values[run] - first, (1L << widthBits) - 1), rowCount);
            return;
        }
        long middle = first + (1L << (widthBits - 1));
        int leftCount = 0;
        for (; !runs.isDecoder && leftCount < rowCount && runs.values[run] < middle; run++) {
            leftCount += runs.counts[run];
        }
        leftCount = counts.codeBinomial(leftCount, rowCount, 0.5f);
        if (leftCount > 0) {
            codeUniformValues(runs, firstRun, leftCount, first, widthBits - 1);
        }
        if (leftCount < rowCount) {
            codeUniformValues(runs, run, rowCount - leftCount, middle, widthBits - 1);
        }
    }

    /** Buckets are ordered like their values: a sign, an exponent and a short mantissa. */
    private static int getValueBucket(long value) {
        long magnitude = value ^ (value >> 63);
        int widthBits = Math.max(0, RangeCoder.getLength(magnitude) - MANTISSA_BITS - 1);
        return (1 << (BUCKET_BITS - 1))
                + (((widthBits << MANTISSA_BITS) + (int) (magnitude >> widthBits)) ^ (int) (value >> 63));
    }

    private static int getWidthBits(int bucket) {
        int signed = bucket - (1 << (BUCKET_BITS - 1));
        return Math.max(0, ((signed ^ (signed >> 31)) >> MANTISSA_BITS) - 1);
    }

    private static long getFirstValue(int bucket) {
        int signed = bucket - (1 << (BUCKET_BITS - 1));
        int widthBits = getWidthBits(bucket);
        return (long) (((signed ^ (signed >> 31)) - (widthBits << MANTISSA_BITS)) ^ (signed >> 31)) << widthBits;
    }
}
