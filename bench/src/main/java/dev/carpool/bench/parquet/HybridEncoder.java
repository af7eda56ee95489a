package dev.carpool.bench.parquet;

import java.nio.ByteBuffer;

/** Parquet's hybrid of run-length encoding and bit packing. A page uses whichever of the two is shorter. */
final class HybridEncoder {
    private HybridEncoder() {}

    /** Appends the first count values. bitWidth is 1, 8, 16 or 24: zstd compresses whole bytes better. */
    static void encode(int[] values, int count, int bitWidth, ByteBuffer output) {
        int byteWidth = Math.ceilDiv(bitWidth, 8);
        int runCount = 1;
        for (int index = 1; index < count; index++) {
            runCount += Math.min(1, values[index] ^ values[index - 1]);
        }
        if ((long) runCount * (byteWidth + 1) * 16 < (long) count * bitWidth) {
            for (int start = 0, end = 0; start < count; start = end) {
                while (end < count && values[end] == values[start]) {
                    end++;
                }
                putVarint((end - start) << 1, output);
                putValue(values[start], byteWidth, output);
            }
            return;
        }
        int groupCount = Math.ceilDiv(count, 8);
        putVarint((groupCount << 1) | 1, output);
        if (bitWidth == 1) {
            packBits(values, count, output);
            return;
        }
        for (int index = 0; index < count; index++) {
            putValue(values[index], byteWidth, output);
        }
        output.put(new byte[(groupCount * 8 - count) * byteWidth]);
    }

    static void packBits(int[] values, int count, ByteBuffer output) {
        for (int start = 0; start < count; start += 8) {
            int bits = 0;
            for (int index = start; index < Math.min(count, start + 8); index++) {
                bits |= values[index] << (index - start);
            }
            output.put((byte) bits);
        }
    }

    private static void putValue(int value, int byteWidth, ByteBuffer output) {
        if (byteWidth == 1) {
            output.put((byte) value);
            return;
        }
        output.putShort((short) value);
        if (byteWidth == 3) {
            output.put((byte) (value >>> 16));
        }
    }

    private static void putVarint(int value, ByteBuffer output) {
        int remaining = value;
        while (remaining >= 0x80) {
            output.put((byte) (remaining | 0x80));
            remaining >>>= 7;
        }
        output.put((byte) remaining);
    }
}
