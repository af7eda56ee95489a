package dev.carpool.transport.codec;

import java.util.Arrays;

/**
 * An adaptive model of signed integers. A value is a series of binary decisions: zero, divisible by the unit, sign, bit
 * length, leading bits. Each is predicted in four contexts, and a logistic mixer learns which of them to trust.
 * Java's floating-point arithmetic is reproducible, so the decoder computes the same probabilities.
 */
final class IntegerModel {
    private static final int INPUT_COUNT = 4;
    private static final int MODELLED_MANTISSA_BITS = 1;
    private static final int MAX_FULLY_MODELLED_LENGTH = 5;

    /** A counter holds a probability in its upper 22 bits and its number of updates in the lower 10. */
    private static final int COUNT_BITS = 10;

    private static final int COUNT_MASK = (1 << COUNT_BITS) - 1;
    private static final int MAX_COUNT = 1023;
    private static final float LEARNING_RATE = 0.01f;
    private static final float MAX_LOGIT = 11;
    private static final int TABLE_SIZE = 1024;
    private static final float[] LOGITS = new float[TABLE_SIZE];
    private static final int[] PROBABILITIES = new int[TABLE_SIZE];
    private static final int[] UPDATE_RATES = new int[MAX_COUNT + 1];

    /** Decisions of one kind share mixer weights, and have their own range of node numbers. */
    private static final int MATCH = 0;

    private static final int ZERO = 1;
    private static final int DIVISIBLE = 2;
    private static final int SIGN = 3;
    private static final int LENGTH_CLASS = 4;
    private static final int LENGTH = 5;
    private static final int MANTISSA = 6;
    private static final int KIND_BITS = 3;

    static {
        for (int index = 0; index < TABLE_SIZE; index++) {
            double fraction = (index + 0.5) / TABLE_SIZE;
            LOGITS[index] = (float) StrictMath.log(fraction / (1 - fraction));
            double probability = 1 / (1 + StrictMath.exp((1 - 2 * fraction) * MAX_LOGIT));
            PROBABILITIES[index] = Math.clamp(Math.round(probability * 65536), 1, 65535);
        }
        Arrays.setAll(UPDATE_RATES, count -> (int) (65536 / (count + 1.5)));
    }

    private final BitCoder coder;
    private final int[] counters;
    private final int hashShift;
    private final float[] weights = new float[INPUT_COUNT << KIND_BITS];
    private int hash0;
    private int hash1;
    private int hash2;
    private int hash3;

    IntegerModel(BitCoder coder, int expectedValueCount) {
        int tableBits = Math.clamp(getLength(expectedValueCount) + 5L, 8, 16);
        this.coder = coder;
        this.counters = new int[1 << tableBits];
        this.hashShift = Integer.SIZE - tableBits;
        Arrays.fill(weights, 0.3f);
    }

    static int getLength(long unsignedValue) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
    }

    /** Sets the contexts of the following values. */
    void setContexts(int first, int second, int third, int fourth) {
        hash0 = scramble(first * INPUT_COUNT);
        hash1 = scramble(second * INPUT_COUNT + 1);
        hash2 = scramble(third * INPUT_COUNT + 2);
        hash3 = scramble(fourth * INPUT_COUNT + 3);
    }

    boolean codeMatch(boolean isMatch) {
        return codeBit(MATCH, 0, isMatch ? 1 : 0) == 1;
    }

    /** Codes a value as {@link BitCoder#code} does a bit. Multiples of {@code unit} cost as much as their quotient. */
    long codeValue(long value, long unit) {
        if (codeBit(ZERO, 0, value == 0 ? 1 : 0) == 1) {
            return 0;
        }
        int isDivisible = unit > 1 ? codeBit(DIVISIBLE, 0, value % unit == 0 ? 1 : 0) : 0;
        int isNegative = codeBit(SIGN, isDivisible, value < 0 ? 1 : 0);
        long magnitude = codeMagnitude(Math.abs(isDivisible == 1 ? value / unit : value), 2 * isDivisible + isNegative);
        return (isNegative == 1 ? -magnitude : magnitude) * (isDivisible == 1 ? unit : 1);
    }

    /** The magnitude is unsigned and not 0. Its length has an Elias gamma code. */
    private long codeMagnitude(long magnitude, int branch) {
        int actualLength = getLength(magnitude);
        int lengthClass = 1;
        while (codeBit(LENGTH_CLASS, 4 * lengthClass + branch, getLength(actualLength) > lengthClass ? 1 : 0) == 1) {
            lengthClass++;
        }
        int length = 1;
        for (int shift = lengthClass - 2; shift >= 0; shift--) {
            length = 2 * length + codeBit(LENGTH, 4 * (8 * length + lengthClass) + branch, (actualLength >> shift) & 1);
        }
        int firstRawShift = length <= MAX_FULLY_MODELLED_LENGTH ? -1 : length - 2 - MODELLED_MANTISSA_BITS;
        long result = 1;
        for (int shift = length - 2; shift >= 0; shift--) {
            int bit = (int) (magnitude >>> shift) & 1;
            result = 2 * result
                    + (shift > firstRawShift
                            ? codeBit(MANTISSA, 4 * (128 * (int) result + length) + branch, bit)
                            : coder.code(bit, BitCoder.EVEN_ODDS));
        }
        return result;
    }

    private int codeBit(int kind, int node, int actualBit) {
        // The most frequent decisions of a context share a cache line.
        int nodeHash = kind < LENGTH_CLASS && node == 0
                ? kind << hashShift
                : kind == LENGTH_CLASS && node < 12 ? node << hashShift : ((node << KIND_BITS) + kind) * 0x9e3779b1;
        int slot0 = (hash0 + nodeHash) >>> hashShift;
        int slot1 = (hash1 + nodeHash) >>> hashShift;
        int slot2 = (hash2 + nodeHash) >>> hashShift;
        int slot3 = (hash3 + nodeHash) >>> hashShift;
        float logit0 = getLogit(slot0);
        float logit1 = getLogit(slot1);
        float logit2 = getLogit(slot2);
        float logit3 = getLogit(slot3);
        int first = kind * INPUT_COUNT;
        float logit = weights[first] * logit0
                + weights[first + 1] * logit1
                + weights[first + 2] * logit2
                + weights[first + 3] * logit3;
        int index = (int) ((logit + MAX_LOGIT) * (TABLE_SIZE / (2 * MAX_LOGIT)));
        int probability = PROBABILITIES[Math.max(0, Math.min(TABLE_SIZE - 1, index))];
        int bit = coder.code(actualBit, probability);
        int error = (bit << BitCoder.PROBABILITY_BITS) - probability;
        // A decision that was nearly certain has little left to teach.
        if (Math.abs(error) > 64) {
            float step = error * (LEARNING_RATE / 65536);
            weights[first] += step * logit0;
            weights[first + 1] += step * logit1;
            weights[first + 2] += step * logit2;
            weights[first + 3] += step * logit3;
            updateCounter(slot0, bit);
            updateCounter(slot1, bit);
            updateCounter(slot2, bit);
            updateCounter(slot3, bit);
        }
        return bit;
    }

    /** The probability is stored as a signed offset from even odds, so that a zeroed table needs no initialization. */
    private float getLogit(int slot) {
        return LOGITS[(counters[slot] >> 22) + TABLE_SIZE / 2];
    }

    private void updateCounter(int slot, int bit) {
        int counter = counters[slot];
        int count = counter & COUNT_MASK;
        int offset = counter >> COUNT_BITS;
        int target = bit == 1 ? (1 << 21) - 1 : -(1 << 21);
        offset += (int) (((long) (target - offset) * UPDATE_RATES[count]) >> 16);
        counters[slot] = (offset << COUNT_BITS) | Math.min(count + 1, MAX_COUNT);
    }

    private static int scramble(int context) {
        int hash = (context + 1) * 0x85ebca6b;
        return (hash ^ (hash >>> 15)) * 0xc2b2ae35;
    }
}
