package dev.carpool.storage.segment;

import com.github.luben.zstd.Zstd;
import dev.carpool.storage.columnar.PackedColumn;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Stores integers, among them {@link PackedColumn#NULL}, as offsets from their minimum or as differences, divided by their
 * common divisor. Each byte of the results goes to a plane of its own, which zstd compresses.
 */
final class IntegerCodec {
    private static final int HAS_NULLS = 16;
    private static final int IS_DELTA = 32;
    private static final int MIN_COMPRESSED_BYTES = 256;

    private IntegerCodec() {}

    static void write(DataOutputStream output, long[] values) throws IOException {
        long minimum = Long.MAX_VALUE;
        int nullCodeCount = 0;
        for (long value : values) {
            nullCodeCount |= value == PackedColumn.NULL ? 1 : 0;
            minimum = value == PackedColumn.NULL ? minimum : Math.min(minimum, value);
        }
        long divisor = findDivisor(values, minimum);
        long[] codes = new long[values.length];
        long[] differences = new long[values.length];
        long savedBitCount = 0;
        long previous = 0;
        for (int index = 0; index < values.length; index++) {
            long offset = values[index] - minimum;
            long code =
                    values[index] == PackedColumn.NULL ? 0 : (divisor == 1 ? offset : offset / divisor) + nullCodeCount;
            codes[index] = code;
            differences[index] = ((code - previous) << 1) ^ ((code - previous) >> 63);
            savedBitCount += Long.numberOfLeadingZeros(differences[index]) - Long.numberOfLeadingZeros(code);
            previous = code;
        }
        boolean isDelta = savedBitCount > 5L * values.length;
        long[] stored = isDelta ? differences : codes;
        long usedBits = 0;
        for (long code : stored) {
            usedBits |= code;
        }
        int planeCount = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(usedBits), Byte.SIZE);
        output.writeByte(planeCount | (nullCodeCount * HAS_NULLS) | (isDelta ? IS_DELTA : 0));
        output.writeLong(minimum);
        output.writeLong(divisor);
        byte[] plane = new byte[values.length];
        for (int shift = 0; shift < planeCount * Byte.SIZE; shift += Byte.SIZE) {
            for (int index = 0; index < plane.length; index++) {
                plane[index] = (byte) (stored[index] >>> shift);
            }
            writeBytes(output, plane);
        }
    }

    static long[] read(ByteBuffer input, int count) {
        int flags = input.get();
        long minimum = input.getLong();
        long divisor = input.getLong();
        long[] values = new long[count];
        for (int shift = 0; shift < flags % HAS_NULLS * Byte.SIZE; shift += Byte.SIZE) {
            addPlane(readBytes(input, count), shift, values);
        }
        if ((flags & IS_DELTA) != 0) {
            long code = 0;
            for (int index = 0; index < count; index++) {
                code += (values[index] >>> 1) ^ -(values[index] & 1);
                values[index] = code;
            }
        }
        if ((flags & HAS_NULLS) == 0) {
            scaleCodes(values, minimum, divisor);
        } else {
            scaleNullableCodes(values, minimum, divisor);
        }
        return values;
    }

    static void writeBits(DataOutputStream output, long[] words) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * words.length);
        bytes.asLongBuffer().put(words);
        writeBytes(output, bytes.array());
    }

    static long[] readBits(ByteBuffer input, int bitCount) {
        long[] words = new long[Math.ceilDiv(bitCount, Long.SIZE)];
        ByteBuffer.wrap(readBytes(input, Long.BYTES * words.length))
                .asLongBuffer()
                .get(words);
        return words;
    }

    /** Leaves bytes uncompressed unless that saves a tenth, since reading them is then several times faster. */
    static void writeBytes(DataOutputStream output, byte[] bytes) throws IOException {
        byte[] compressed = bytes.length < MIN_COMPRESSED_BYTES ? bytes : Zstd.compress(bytes, 1);
        byte[] stored = compressed.length < 0.9 * bytes.length ? compressed : bytes;
        output.writeInt(stored.length);
        output.write(stored);
    }

    static byte[] readBytes(ByteBuffer input, int length) {
        byte[] stored = new byte[input.getInt()];
        input.get(stored);
        return stored.length == length ? stored : Zstd.decompress(stored, length);
    }

    private static void addPlane(byte[] plane, int shift, long[] codes) {
        for (int index = 0; index < codes.length; index++) {
            codes[index] |= (plane[index] & 0xffL) << shift;
        }
    }

    private static void scaleCodes(long[] codes, long minimum, long divisor) {
        for (int index = 0; index < codes.length; index++) {
            codes[index] = minimum + codes[index] * divisor;
        }
    }

    private static void scaleNullableCodes(long[] codes, long minimum, long divisor) {
        for (int index = 0; index < codes.length; index++) {
            long code = codes[index];
            long valueMask = (code | -code) >> 63;
            codes[index] = ((minimum + (code - 1) * divisor) & valueMask) | (PackedColumn.NULL & ~valueMask);
        }
    }

    private static long findDivisor(long[] values, long minimum) {
        long divisor = 0;
        for (int index = 0; index < values.length && divisor != 1; index++) {
            long remainder = values[index] == PackedColumn.NULL ? 0 : values[index] - minimum;
            if (remainder < 0) {
                return 1;
            }
            while (remainder != 0) {
                long next = divisor % remainder;
                divisor = remainder;
                remainder = next;
            }
        }
        return Math.max(divisor, 1);
    }
}
