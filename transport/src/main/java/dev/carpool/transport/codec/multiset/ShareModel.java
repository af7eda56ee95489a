package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.DecisionModel;
import dev.carpool.transport.codec.Logarithms;
import dev.carpool.transport.codec.RangeCoder;

/** Codes how many of a partition's remaining rows have some value, when that is usually all of them or none. */
final class ShareModel {
    static final int CONTEXT_COUNT = 256;

    private final DecisionModel decisions;
    private final NumberModel numbers;

    ShareModel(RangeCoder coder) {
        decisions = new DecisionModel(coder, 8 * CONTEXT_COUNT, 3, 0.7f);
        numbers = new NumberModel(coder);
    }

    /** Returns 1 for none, 2 for some and 3 for all. */
    static int getOutcome(int count, int rowCount) {
        return count == rowCount ? 3 : count == 0 ? 1 : 2;
    }

    /** Codes the count of a candidate value, in three contexts below CONTEXT_COUNT. */
    int codeCandidate(Runs runs, long value, int rowCount, int first, int second, int third) {
        int count = runs.remove(value);
        int size = PartitionModel.getBucket(rowCount);
        if (decisions.codeBit(
                count == rowCount,
                0,
                size,
                CONTEXT_COUNT + first,
                2 * CONTEXT_COUNT + second,
                3 * CONTEXT_COUNT + third)) {
            count = rowCount;
        } else if (rowCount == 1
                || decisions.codeBit(
                        count == 0,
                        0,
                        4 * CONTEXT_COUNT + size,
                        5 * CONTEXT_COUNT + first,
                        6 * CONTEXT_COUNT + second,
                        7 * CONTEXT_COUNT + third)) {
            count = 0;
        } else {
            count = rowCount
                    - (rowCount == 2
                            ? 1
                            : (int) numbers.codeMagnitude(
                                    rowCount - count, Logarithms.log2(rowCount), Math.min(size, 10) - 3));
        }
        runs.add(value, count);
        return count;
    }

    /** Codes the count of a value that is known to occur. {@code rank} is the number of such values before it. */
    int codeCount(int count, int rowCount, int rank) {
        if (rowCount == 1) {
            return 1;
        }
        int size = PartitionModel.getBucket(rowCount);
        int position = Math.min(rank, 2);
        if (decisions.codeBit(
                count == rowCount,
                0,
                PartitionModel.BUCKET_COUNT + position,
                (2 + position) * PartitionModel.BUCKET_COUNT + size)) {
            return rowCount;
        }
        return rowCount == 2 ? 1 : (int) numbers.codeMagnitude(count, 0, 8 + size / 2);
    }
}
