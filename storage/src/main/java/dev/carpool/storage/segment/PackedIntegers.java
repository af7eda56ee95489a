package dev.carpool.storage.segment;

import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.ValueBounds;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Bit-packed integers. Each is first reduced to a code: its offset from the minimum, divided by the common divisor. Each
 * group of 256 codes has its own width, and holds the offsets from its least code or the differences between its codes.
 *
 * <p>The header is followed by a directory, with the base and the descriptor of each group, and then by the groups.
 */
final class PackedIntegers implements StoredIntegers {
    private static final int GROUP_SIZE = 256;
    private static final int HEADER_BYTES = 3 * Integer.BYTES + 2 * Long.BYTES;
    private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    /** One unaligned read of 8 bytes holds a value up to this width, at any bit offset. A wider one takes 64 bits. */
    private static final int MAX_UNALIGNED_WIDTH = 56;

    // A descriptor has the group's byte offset in its low bits, then its width, then its mode.
    private static final int WIDTH_SHIFT = 23;
    private static final int MODE_SHIFT = 30;

    private static final int OFFSETS = 0;
    private static final int INCREMENTS = 1;
    private static final int ZIGZAG_DIFFERENCES = 2;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    final int size;

    /** The offset in the page after the integers. */
    final int endOffset;

    private final PageReader directory;
    private final PageReader groups;
    private final int directoryOffset;
    private final int groupsOffset;
    private final boolean hasNulls;
    private final long minimum;
    private final long divisor;
    private final long[] groupValues;
    private int decodedGroup = -1;

    PackedIntegers(PageReader page, int offset) {
        directory = page.createSibling();
        groups = page.createSibling();
        size = directory.readInt(offset);
        directoryOffset = offset + HEADER_BYTES;
        groupsOffset = directoryOffset + ENTRY_BYTES * Math.ceilDiv(size, GROUP_SIZE);
        endOffset = groupsOffset + directory.readInt(offset + Integer.BYTES);
        hasNulls = directory.readInt(offset + 2 * Integer.BYTES) != 0;
        minimum = directory.readLong(offset + 3 * Integer.BYTES);
        divisor = directory.readLong(offset + 3 * Integer.BYTES + Long.BYTES);
        groupValues = new long[Math.min(size, GROUP_SIZE)];
    }

    /** Writes at most a million integers. */
    static void write(DataOutputStream output, long[] values) throws IOException {
        ValueBounds bounds = ValueBounds.compute(values);
        long minimum = bounds.minimum();
        int nullCodeCount = bounds.hasNulls() ? 1 : 0;
        long divisor = findDivisor(values, minimum);
        ByteBuffer entries = ByteBuffer.allocate(ENTRY_BYTES * Math.ceilDiv(values.length, GROUP_SIZE));
        // No difference of two codes is wider than their range and a sign.
        int maxWidth = getWidth(bounds.maximum() - minimum | 1) + 2;
        ByteBuffer packed = ByteBuffer.allocate(
                Math.ceilDiv(values.length * (maxWidth > MAX_UNALIGNED_WIDTH ? Long.SIZE : maxWidth), Byte.SIZE)
                        + Long.BYTES);
        long[] codes = new long[GROUP_SIZE];
        for (int start = 0; start < values.length; start += GROUP_SIZE) {
            codes = values.length - start < GROUP_SIZE ? new long[values.length - start] : codes;
            readCodes(values, start, minimum, divisor, nullCodeCount, codes);
            writeGroup(codes, entries, packed);
        }
        output.writeInt(values.length);
        output.writeInt(packed.position());
        output.writeInt(nullCodeCount);
        output.writeLong(minimum);
        output.writeLong(divisor);
        output.write(entries.array());
        output.write(packed.array(), 0, packed.position());
    }

    /** It decodes the whole group only if that holds differences. */
    @Override
    public long readValue(int index) {
        int group = index / GROUP_SIZE;
        int entryOffset = directoryOffset + group * ENTRY_BYTES;
        if (group == decodedGroup || directory.readInt(entryOffset + Long.BYTES) >>> MODE_SHIFT != OFFSETS) {
            return getGroup(group)[index % GROUP_SIZE];
        }
        long code = directory.readLong(entryOffset)
                + readOffset(directory.readInt(entryOffset + Long.BYTES), index % GROUP_SIZE);
        return (hasNulls && code == 0) ? PackedColumn.NULL : minimum + (hasNulls ? code - 1 : code) * divisor;
    }

    /** Any start is valid. */
    @Override
    public void readRange(int start, int count, long[] output) {
        for (int index = start; index < start + count; ) {
            int length = Math.min(start + count - index, GROUP_SIZE - index % GROUP_SIZE);
            System.arraycopy(getGroup(index / GROUP_SIZE), index % GROUP_SIZE, output, index - start, length);
            index += length;
        }
    }

    long[] readAll() {
        long[] values = new long[size];
        readRange(0, size, values);
        return values;
    }

    private static void readCodes(
            long[] values, int start, long minimum, long divisor, int nullCodeCount, long[] codes) {
        if (divisor == 1 && nullCodeCount == 0) {
            for (int index = 0; index < codes.length; index++) {
                codes[index] = values[start + index] - minimum;
            }
            return;
        }
        for (int index = 0; index < codes.length; index++) {
            long offset = values[start + index] - minimum;
            long difference = values[start + index] ^ PackedColumn.NULL;
            codes[index] =
                    ((divisor == 1 ? offset : offset / divisor) + nullCodeCount) & (difference | -difference) >> 63;
        }
    }

    /** It overwrites the codes. */
    private static void writeGroup(long[] codes, ByteBuffer entries, ByteBuffer packed) {
        long least = codes[0];
        for (long code : codes) {
            least = Math.min(least, code);
        }
        long offsetBits = codes[0] - least;
        long incrementBits = 0;
        long zigzagBits = 0;
        for (int index = 1; index < codes.length; index++) {
            offsetBits |= codes[index] - least;
            incrementBits |= codes[index] - codes[index - 1];
            zigzagBits |= toZigzag(codes[index] - codes[index - 1]);
        }
        int width = Math.min(getWidth(offsetBits), Math.min(getWidth(incrementBits), getWidth(zigzagBits)));
        int mode = width == getWidth(offsetBits)
                ? OFFSETS
                : width == getWidth(incrementBits) ? INCREMENTS : ZIGZAG_DIFFERENCES;
        long base = mode == OFFSETS ? least : codes[0];
        entries.putLong(base).putInt(packed.position() | width << WIDTH_SHIFT | mode << MODE_SHIFT);
        if (mode != OFFSETS) {
            for (int index = codes.length - 1; index >= 0; index--) {
                long difference = codes[index] - codes[Math.max(0, index - 1)];
                codes[index] = mode == ZIGZAG_DIFFERENCES ? toZigzag(difference) : difference;
            }
        }
        if (width > 0) {
            packBits(codes, mode == OFFSETS ? least : 0, width, packed);
        }
    }

    private static void packBits(long[] values, long origin, int width, ByteBuffer packed) {
        byte[] bytes = packed.array();
        int position = packed.arrayOffset() + packed.position();
        long word = 0;
        int bitCount = 0;
        for (long value : values) {
            word |= (value - origin) << bitCount;
            WORDS.set(bytes, position, word);
            bitCount += width;
            position += bitCount >>> 3;
            word = width == Long.SIZE ? 0 : word >>> (bitCount & ~7);
            bitCount &= 7;
        }
        packed.position(position - packed.arrayOffset() + Math.min(1, bitCount));
    }

    private static int getWidth(long usedBits) {
        int width = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
        return width > MAX_UNALIGNED_WIDTH ? Long.SIZE : width;
    }

    private static long toZigzag(long difference) {
        return (difference << 1) ^ (difference >> 63);
    }

    private static int readWidth(int descriptor) {
        return descriptor >>> WIDTH_SHIFT & ((1 << (MODE_SHIFT - WIDTH_SHIFT)) - 1);
    }

    private int getPageOffset(int descriptor) {
        return groupsOffset + (descriptor & ((1 << WIDTH_SHIFT) - 1));
    }

    /** Returns one packed value of the group with a descriptor. */
    private long readOffset(int descriptor, int index) {
        int width = readWidth(descriptor);
        if (width == 0) {
            return 0;
        }
        int bit = index * width;
        int start =
                groups.loadRange(getPageOffset(descriptor) + (bit >>> 3), Math.ceilDiv((bit & 7) + width, Byte.SIZE));
        return (long) WORDS.get(groups.getBuffer(), start) >>> (bit & 7) & (-1L >>> -width);
    }

    private long[] getGroup(int group) {
        if (group != decodedGroup) {
            decodeGroup(group, groupValues, Math.min(GROUP_SIZE, size - group * GROUP_SIZE));
            decodedGroup = group;
        }
        return groupValues;
    }

    private void decodeGroup(int group, long[] values, int count) {
        long base = directory.readLong(directoryOffset + group * ENTRY_BYTES);
        int descriptor = directory.readInt(directoryOffset + group * ENTRY_BYTES + Long.BYTES);
        int width = readWidth(descriptor);
        int mode = descriptor >>> MODE_SHIFT;
        boolean isUnscaled = divisor == 1 && !hasNulls;
        long origin = isUnscaled ? base + minimum : base;
        if (width == 0) {
            Arrays.fill(values, 0, count, origin);
        } else {
            int index = groups.loadRange(getPageOffset(descriptor), Math.ceilDiv(count * width, Byte.SIZE));
            unpackBits(groups.getBuffer(), index, width, mode == OFFSETS ? origin : 0, values, count);
        }
        if (mode != OFFSETS) {
            addDifferences(values, count, origin, mode == ZIGZAG_DIFFERENCES ? 1 : 0);
        }
        if (!isUnscaled) {
            scaleCodes(values, count, minimum, divisor, hasNulls);
        }
    }

    /** Narrow values share a read, which is the costliest step. */
    private static void unpackBits(byte[] bytes, int start, int width, long origin, long[] values, int count) {
        long mask = -1L >>> -width;
        int index = 0;
        int bit = start * Byte.SIZE;
        if (4 * width <= MAX_UNALIGNED_WIDTH || width == Short.SIZE) {
            for (; index < count - 3; index += 4, bit += 4 * width) {
                long word = (long) WORDS.get(bytes, bit >>> 3) >>> (bit & 7);
                values[index] = origin + (word & mask);
                values[index + 1] = origin + ((word >>>= width) & mask);
                values[index + 2] = origin + ((word >>>= width) & mask);
                values[index + 3] = origin + ((word >>> width) & mask);
            }
        }
        for (; index < count; index++, bit += width) {
            values[index] = origin + ((long) WORDS.get(bytes, bit >>> 3) >>> (bit & 7) & mask);
        }
    }

    /** Replaces differences by their running sum. With a signBitCount of 1 they are in the zigzag encoding. */
    static void addDifferences(long[] values, int count, long origin, int signBitCount) {
        long code = origin;
        for (int index = 0; index < count; index++) {
            code += (values[index] >>> signBitCount) ^ -(values[index] & signBitCount);
            values[index] = code;
        }
    }

    /** Replaces codes by their integers. With hasNulls, the code 0 is NULL and the minimum has the code 1. */
    static void scaleCodes(long[] codes, int count, long minimum, long divisor, boolean hasNulls) {
        long origin = hasNulls ? minimum - divisor : minimum;
        long notNullBit = hasNulls ? 0 : 1;
        for (int index = 0; index < count; index++) {
            long bits = codes[index] | notNullBit;
            long valueMask = (bits | -bits) >> 63;
            codes[index] = ((origin + codes[index] * divisor) & valueMask) | (PackedColumn.NULL & ~valueMask);
        }
    }

    private static long findDivisor(long[] values, long minimum) {
        long divisor = 0;
        for (int index = 0; index < values.length && divisor != 1; index++) {
            long remainder = values[index] == PackedColumn.NULL ? 0 : values[index] - minimum;
            if (remainder < 0) {
                return 1;
            }
            for (remainder = divisor == 0 ? remainder : remainder % divisor; remainder != 0; ) {
                long next = divisor % remainder;
                divisor = remainder;
                remainder = next;
            }
        }
        return Math.max(divisor, 1);
    }
}
