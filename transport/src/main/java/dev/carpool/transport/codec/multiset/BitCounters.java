package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.RangeCoder;
import java.util.stream.IntStream;

/** Codes binary decisions by their frequency in a context. A new context starts from the decision's last probability. */
final class BitCounters {
    private static final int COUNT_BITS = 10;
    private static final int MAX_COUNT = (1 << COUNT_BITS) - 1;
    private static final int PRECISION_BITS = 21;
    private static final int HALF = 1 << (PRECISION_BITS - 1);
    private static final int[] RATES = IntStream.rangeClosed(0, MAX_COUNT)
            .map(count -> (int) (65536 / (count + 2.5)))
            .toArray();

    private final RangeCoder coder;
    private final int contextCount;

    /** A probability and a count for each decision and context. */
    private final int[] counters;

    /** Relative to one half. */
    private final int[] lastProbabilities;

    BitCounters(RangeCoder coder, int decisionCount, int contextCount) {
        this.coder = coder;
        this.contextCount = contextCount;
        counters = new int[decisionCount * contextCount];
        lastProbabilities = new int[decisionCount];
    }

    /** Codes a value of some bits down a binary tree, whose nodes are the decisions from 1 on. */
    int codeSymbol(int symbol, int bitCount, int context) {
        int node = 1;
        for (int shift = bitCount - 1; shift >= 0; shift--) {
            node = 2 * node + (codeBit((symbol >> shift & 1) != 0, node, context) ? 1 : 0);
        }
        return node - (1 << bitCount);
    }

    boolean codeBit(boolean bit, int decision, int context) {
        int index = decision * contextCount + context;
        int count = counters[index] & MAX_COUNT;
        int probability = count == 0 ? HALF + lastProbabilities[decision] * 7 / 8 : counters[index] >>> COUNT_BITS;
        boolean result = coder.codeBit(bit, probability >>> (PRECISION_BITS - RangeCoder.PROBABILITY_BITS) | 1);
        probability += (int) (((long) ((result ? 2 * HALF - 1 : 0) - probability) * RATES[count]) >> 16);
        counters[index] = probability << COUNT_BITS | Math.min(count + 1, MAX_COUNT);
        lastProbabilities[decision] = probability - HALF;
        return result;
    }
}
