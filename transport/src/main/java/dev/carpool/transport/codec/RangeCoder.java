package dev.carpool.transport.codec;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An arithmetic coder. Each method writes its first argument and returns it, or ignores it and returns the value read,
 * so a model is written once for both directions.
 */
public final class RangeCoder {
    public static final int PROBABILITY_BITS = 16;
    private static final int WINDOW_BITS = 56;
    private static final int SHIFT_BITS = 24;
    private static final long MIN_RANGE = 1L << (WINDOW_BITS - SHIFT_BITS);
    private static final int LENGTH_COUNT = Long.SIZE + 1;

    private final boolean isDecoder;
    private int end;
    private byte[] bytes = new byte[256];
    private int position;
    private long range = 1L << WINDOW_BITS;

    /** The encoder's lower bound, or the distance from that bound to the code that the decoder reads. */
    private long low;

    private RangeCoder(boolean isDecoder) {
        this.isDecoder = isDecoder;
    }

    public static RangeCoder createEncoder() {
        return new RangeCoder(false);
    }

    /** The decoder reads to the limit of {@code input}, and zeros from there on. */
    public static RangeCoder createDecoder(ByteBuffer input) {
        RangeCoder coder = new RangeCoder(true);
        coder.startReading(input);
        return coder;
    }

    /** Starts to decode a further code, so that the models of this coder keep what they have learned. */
    public void startReading(ByteBuffer input) {
        bytes = input.array();
        position = input.arrayOffset() + input.position();
        end = input.arrayOffset() + input.limit();
        range = 1L << WINDOW_BITS;
        low = 0;
        readBits(WINDOW_BITS);
    }

    public static int getLength(long unsignedValue) {
        return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
    }

    public boolean isDecoder() {
        return isDecoder;
    }

    /** {@code probability} is that of true, from 1 to 2^PROBABILITY_BITS - 1. */
    public boolean codeBit(boolean bit, int probability) {
        long bound = (range >>> PROBABILITY_BITS) * probability;
        boolean result = isDecoder ? low < bound : bit;
        selectInterval(result ? 0 : bound, result ? bound : range - bound);
        return result;
    }

    public long getRange() {
        return range;
    }

    /** Returns the length of the encoder's code so far. */
    public double getBitCount() {
        return 8.0 * position + WINDOW_BITS - Logarithms.log2((float) range);
    }

    /** Returns where in the range the decoder's code lies. */
    public long getPosition() {
        return low;
    }

    /** Narrows the range to a part of it, which is at least 2^-24 of it. */
    public void selectInterval(long start, long size) {
        low += isDecoder ? -start : start;
        range = size;
        if (size < MIN_RANGE) {
            shiftWindow();
        }
    }

    public boolean codeFlag(boolean flag) {
        return codeBit(flag, 1 << (PROBABILITY_BITS - 1));
    }

    /** Codes an unsigned value from 0 to {@code maximum}, with equal probabilities. */
    public long codeUniform(long value, long maximum) {
        if (maximum >>> SHIFT_BITS != 0) {
            int lowBits = SHIFT_BITS / 2;
            long mask = (1L << lowBits) - 1;
            return codeUniform(value >>> lowBits, maximum >>> lowBits) << lowBits | codeUniform(value & mask, mask);
        }
        long step = range / (maximum + 1);
        long result = isDecoder ? low / step : value;
        selectInterval(step * result, step);
        return result;
    }

    public int codeIndex(int index, int count) {
        return (int) codeUniform(index, count - 1L);
    }

    /** Codes any value without a model: 1 bit for 0, and about 7 bits more than its magnitude's length for others. */
    public long codeNumber(long value) {
        if (codeFlag(value == 0)) {
            return 0;
        }
        boolean isNegative = codeBit(value < 0, 1 << (PROBABILITY_BITS - 4));
        long magnitude = Math.abs(value);
        long leadingBit = 1L << codeIndex(getLength(magnitude) - 1, LENGTH_COUNT - 1);
        long result = leadingBit + codeUniform(magnitude - leadingBit, leadingBit - 1);
        return isNegative ? -result : result;
    }

    /** Writes the shortest code that, followed by zeros, lies in the final interval, and starts a new one. */
    public void finish(ByteArrayOutputStream output) {
        long mask = Long.highestOneBit(range) - 1;
        low = (low + mask) & ~mask;
        writeWindow();
        writeWindow();
        while (position > 0 && bytes[position - 1] == 0) {
            position--;
        }
        output.write(bytes, 0, position);
        position = 0;
        low = 0;
        range = 1L << WINDOW_BITS;
    }

    private void shiftWindow() {
        range <<= SHIFT_BITS;
        if (isDecoder) {
            readBits(SHIFT_BITS);
        } else {
            writeWindow();
        }
    }

    private void readBits(int bitCount) {
        for (int remaining = bitCount; remaining > 0; remaining -= Byte.SIZE) {
            low = low << Byte.SIZE | (position < end ? bytes[position++] & 0xff : 0);
        }
    }

    private void writeWindow() {
        if (low >>> WINDOW_BITS != 0) {
            int index = position - 1;
            while (++bytes[index] == 0) {
                index--;
            }
        }
        if (position + Integer.BYTES > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * bytes.length);
        }
        for (int shift = Byte.SIZE; shift <= SHIFT_BITS; shift += Byte.SIZE) {
            bytes[position++] = (byte) (low >>> (WINDOW_BITS - shift));
        }
        low = (low & (MIN_RANGE - 1)) << SHIFT_BITS;
    }
}
