package dev.carpool.transport.codec;

/**
 * The fast path for values that equal their prediction. In a context where that is nearly certain, one counter codes
 * the match, and the mixing model runs only after a miss.
 */
final class MatchGate {
    private static final int ONE = 1 << 22;
    private static final int THRESHOLD = ONE - ONE / 32;
    private static final int MAX_WINDOW_BITS = 10;

    private final BitCoder coder;
    private final int[] probabilities;
    private final int[] counts;
    private final int hashShift;
    private int slot;

    MatchGate(BitCoder coder, int expectedValueCount) {
        int tableBits = Math.clamp(IntegerModel.getLength(expectedValueCount), 1, 12);
        this.coder = coder;
        this.probabilities = new int[1 << tableBits];
        this.counts = new int[1 << tableBits];
        this.hashShift = Integer.SIZE - tableBits;
    }

    /** Returns true if it has coded a match. Otherwise the caller codes the value. */
    boolean codeCertainMatch(int context, boolean isMatch) {
        slot = (context * 0x9e3779b1) >>> hashShift;
        return probabilities[slot] >= THRESHOLD
                && coder.code(isMatch ? 1 : 0, Math.min(probabilities[slot] >> 6, 65535)) == 1;
    }

    /** Learns the outcome in the last context. */
    void update(boolean isMatch) {
        int windowBits = Math.min(IntegerModel.getLength(++counts[slot]), MAX_WINDOW_BITS);
        probabilities[slot] += ((isMatch ? ONE : 0) - probabilities[slot]) >> windowBits;
    }
}
