package dev.carpool.transport.codec;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/** A binary arithmetic coder. Encoding and decoding share one signature, so each model is written once for both. */
abstract sealed class BitCoder {
    static final int PROBABILITY_BITS = 16;
    static final int EVEN_ODDS = 1 << (PROBABILITY_BITS - 1);
    private static final long RANGE_MASK = 0xffffffffL;
    private static final int TOP_BYTE_SHIFT = 24;

    private long low;
    private long high = RANGE_MASK;

    /** Writes {@code bit} and returns it, or ignores it and returns the bit read. The probability is that of a 1. */
    final int code(int bit, int probability) {
        long middle = low + (((high - low) * probability) >>> PROBABILITY_BITS);
        int result = selectBit(bit, middle);
        if (result == 1) {
            high = middle;
        } else {
            low = middle + 1;
        }
        while ((low ^ high) >>> TOP_BYTE_SHIFT == 0) {
            shiftByte((int) (low >>> TOP_BYTE_SHIFT));
            low = (low << Byte.SIZE) & RANGE_MASK;
            high = ((high << Byte.SIZE) & RANGE_MASK) | 0xff;
        }
        return result;
    }

    abstract int selectBit(int bit, long middle);

    abstract void shiftByte(int settledByte);

    /** The top bytes of the bounds differ, so this byte followed by zeros lies between them. */
    final int getFinalByte() {
        return (int) (high >>> TOP_BYTE_SHIFT);
    }

    static final class Encoder extends BitCoder {
        private final ByteArrayOutputStream output;

        Encoder(ByteArrayOutputStream output) {
            this.output = output;
        }

        @Override
        int selectBit(int bit, long middle) {
            return bit;
        }

        @Override
        void shiftByte(int settledByte) {
            output.write(settledByte);
        }

        void finish() {
            output.write(getFinalByte());
        }
    }

    /** Reads to the end of its input, and zeros from there on. */
    static final class Decoder extends BitCoder {
        private final ByteBuffer input;
        private long window;

        Decoder(ByteBuffer input) {
            this.input = input;
            for (int index = 0; index < Integer.BYTES; index++) {
                shiftByte(0);
            }
        }

        @Override
        int selectBit(int bit, long middle) {
            return window <= middle ? 1 : 0;
        }

        @Override
        void shiftByte(int settledByte) {
            window =
                    ((window << Byte.SIZE) & RANGE_MASK) | (input.hasRemaining() ? Byte.toUnsignedInt(input.get()) : 0);
        }
    }
}
