package dev.carpool.transport.codec;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/** LEB128 integers, and the zigzag mapping that gives small negative values short codes. */
public final class Varints {
    private Varints() {}

    public static void write(ByteArrayOutputStream output, long value) {
        while ((value & ~0x7fL) != 0) {
            output.write((int) (value & 0x7f) | 0x80);
            value >>>= 7;
        }
        output.write((int) value);
    }

    public static long read(ByteBuffer input) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = input.get();
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    public static int readInt(ByteBuffer input) {
        return Math.toIntExact(read(input));
    }

    static long toZigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }

    static long fromZigzag(long code) {
        return (code >>> 1) ^ -(code & 1);
    }
}
