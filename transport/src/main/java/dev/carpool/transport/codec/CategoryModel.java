package dev.carpool.transport.codec;

/** Codes an identifier from its most significant bit, with the frequencies among all values and within a group. */
final class CategoryModel {
    private static final int MAX_MODELLED_BITS = 16;
    private static final float SHARED_VARIANCE = 2;
    private static final float GROUP_VARIANCE = 6;
    private static final int MAX_GROUP_TABLE_BITS = 19;

    private final RangeCoder coder;
    private final DecisionModel decisions;
    private final long maximum;
    private final int uniformBits;
    private final int sharedCount;
    private final int hashShift;

    /** Values are from 0 to the unsigned {@code maximum}. */
    CategoryModel(RangeCoder coder, long maximum, int valueCount, boolean hasGroups) {
        int length = RangeCoder.getLength(maximum);
        int modelledBits = Math.min(length, Math.min(MAX_MODELLED_BITS, RangeCoder.getLength(valueCount) + 2));
        int tableBits = hasGroups
                ? Math.min(RangeCoder.getLength((long) valueCount * modelledBits) + 1, MAX_GROUP_TABLE_BITS)
                : 0;
        this.coder = coder;
        this.maximum = maximum;
        this.uniformBits = length - modelledBits;
        this.sharedCount = 1 << modelledBits;
        this.hashShift = hasGroups ? Long.SIZE - tableBits : 0;
        this.decisions = new DecisionModel(
                coder, sharedCount + (1 << tableBits), SHARED_VARIANCE, hasGroups ? GROUP_VARIANCE : 0);
    }

    long codeValue(long value, long groupHash) {
        long result = 0;
        int node = 1;
        for (int shift = RangeCoder.getLength(maximum) - 1; shift >= uniformBits; shift--) {
            long withBit = result | 1L << shift;
            int grouped = hashShift == 0 ? 0 : (int) (((groupHash + node) * 0x9e3779b97f4a7c15L) >>> hashShift);
            boolean bit = Long.compareUnsigned(withBit, maximum) <= 0
                    && decisions.codeBit((value >>> shift & 1) != 0, 0, node, sharedCount + grouped);
            result = bit ? withBit : result;
            node = 2 * node + (bit ? 1 : 0);
        }
        long mask = (1L << uniformBits) - 1;
        return uniformBits == 0 ? result : result | coder.codeUniform(value & mask, mask);
    }
}
