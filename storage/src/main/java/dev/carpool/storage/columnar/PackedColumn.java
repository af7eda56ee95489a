package dev.carpool.storage.columnar;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Immutable 64-bit integers, stored as offsets from a base in the narrowest of 0, 1, 2, 4 and 8 bytes. */
final class PackedColumn {
    /** Represents SQL NULL among numbers. A column in which this value occurs is dictionary-coded instead. */
    static final long NULL = Long.MIN_VALUE;

    private static final int OVERHEAD_BYTES = 56;
    private static final int MIN_ROWS_PER_DISTINCT_CODE = 8;

    /** A byte[], short[], int[] or long[]. An empty byte[] means that every value is the base. */
    private final Object offsets;

    private final int width;
    private final long base;

    /** The stored value that represents NULL, or NULL itself if nothing needs replacing. */
    private final long nullMarker;

    private final boolean hasNulls;

    /** The result of {@link #getDistinctCodes}; null until its first call. */
    private volatile int @Nullable [] distinctCodes;

    private PackedColumn(Object offsets, int width, long base, long nullMarker, boolean hasNulls) {
        this.offsets = offsets;
        this.width = width;
        this.base = base;
        this.nullMarker = nullMarker;
        this.hasNulls = hasNulls;
    }

    static PackedColumn createConstant(long value) {
        return new PackedColumn(new byte[0], 0, value, NULL, value == NULL);
    }

    /** Packs values, and may modify or keep the array. */
    static PackedColumn pack(long[] values) {
        long minimum = Long.MAX_VALUE;
        long maximum = NULL;
        for (long value : values) {
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
        }
        boolean hasNulls = minimum == NULL;
        if (hasNulls) {
            minimum = Arrays.stream(values).filter(value -> value != NULL).min().orElse(NULL);
        }
        if (maximum == NULL || (minimum == maximum && !hasNulls)) {
            return createConstant(maximum);
        }
        // The value below the minimum is never less than NULL.
        long lowest = hasNulls ? minimum - 1 : minimum;
        int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maximum - lowest);
        if (bitCount > Integer.SIZE) {
            return new PackedColumn(values, Long.BYTES, 0, NULL, hasNulls);
        }
        if (hasNulls) {
            replace(values, values.length, NULL, lowest);
        }
        int width = bitCount <= Byte.SIZE ? Byte.BYTES : bitCount <= Short.SIZE ? Short.BYTES : Integer.BYTES;
        // Offsets are signed, which the JIT compiler widens with vector instructions. The base may wrap around.
        long base = lowest + (1L << (width * Byte.SIZE - 1));
        return new PackedColumn(narrow(values, base, width), width, base, hasNulls ? lowest : NULL, hasNulls);
    }

    /** Reads what {@link #write} wrote. */
    static PackedColumn read(ByteBuffer input, int rowCount) {
        int width = input.get();
        boolean hasNulls = input.get() != 0;
        long base = input.getLong();
        long nullMarker = input.getLong();
        ByteBuffer data = input.slice(input.position(), width * rowCount).order(input.order());
        input.position(input.position() + data.remaining());
        Object offsets = allocate(width, rowCount);
        switch (offsets) {
            case byte[] bytes -> data.get(bytes);
            case short[] shorts -> data.asShortBuffer().get(shorts);
            case int[] ints -> data.asIntBuffer().get(ints);
            default -> data.asLongBuffer().get((long[]) offsets);
        }
        return new PackedColumn(offsets, width, base, nullMarker, hasNulls);
    }

    /** Writes at most {@link #getByteCount} bytes. */
    void write(ByteBuffer output, int rowCount) {
        output.put((byte) width).put((byte) (hasNulls ? 1 : 0)).putLong(base).putLong(nullMarker);
        switch (offsets) {
            case byte[] bytes -> output.put(output.position(), bytes);
            case short[] shorts -> output.asShortBuffer().put(shorts);
            case int[] ints -> output.asIntBuffer().put(ints);
            default -> output.asLongBuffer().put((long[]) offsets);
        }
        output.position(output.position() + width * rowCount);
    }

    /** Returns a copy of the rows from start, inclusive, to end. */
    PackedColumn copyRange(int start, int end) {
        Object copy = allocate(width, end - start);
        if (width > 0) {
            System.arraycopy(offsets, start, copy, 0, end - start);
        }
        return new PackedColumn(copy, width, base, nullMarker, hasNulls);
    }

    long getByteCount(int rowCount) {
        return OVERHEAD_BYTES + (long) width * rowCount;
    }

    boolean hasNulls() {
        return hasNulls;
    }

    boolean isConstant() {
        return width == 0;
    }

    long get(int row) {
        long value = switch (width) {
            case 0 -> base;
            case Byte.BYTES -> base + ((byte[]) offsets)[row];
            case Short.BYTES -> base + ((short[]) offsets)[row];
            case Integer.BYTES -> base + ((int[]) offsets)[row];
            default -> ((long[]) offsets)[row];
        };
        return value == nullMarker ? NULL : value;
    }

    /** Returns the distinct values of a column of codes, or none if there are too many for the list to save work. */
    int[] getDistinctCodes(int rowCount) {
        int[] codes = distinctCodes;
        if (codes == null) {
            BitSet present = new BitSet();
            for (int row = 0; row < rowCount; row++) {
                present.set((int) get(row));
            }
            codes = present.cardinality() <= rowCount / MIN_ROWS_PER_DISTINCT_CODE
                    ? present.stream().toArray()
                    : new int[0];
            distinctCodes = codes;
        }
        return codes;
    }

    long[] toArray(int rowCount) {
        RowSelection selection = new RowSelection(0);
        selection.selectRange(0, rowCount);
        long[] values = new long[rowCount];
        read(selection, values);
        return values;
    }

    /** Writes the value of each selected row to the start of output. */
    void read(RowSelection selection, long[] output) {
        if (width == 0) {
            Arrays.fill(output, 0, selection.count, base);
        } else if (selection.isRange) {
            readRange(selection.start, selection.rangeLength, output);
            selection.removeFromRange(output);
        } else {
            readRows(selection.rows, selection.count, output);
        }
        if (nullMarker != NULL) {
            replace(output, selection.count, nullMarker, NULL);
        }
    }

    static void replace(long[] values, int count, long oldValue, long newValue) {
        for (int index = 0; index < count; index++) {
            values[index] = values[index] == oldValue ? newValue : values[index];
        }
    }

    private void readRange(int start, int count, long[] output) {
        switch (width) {
            case Byte.BYTES -> widen((byte[]) offsets, start, count, base, output);
            case Short.BYTES -> widen((short[]) offsets, start, count, base, output);
            case Integer.BYTES -> widen((int[]) offsets, start, count, base, output);
            default -> System.arraycopy((long[]) offsets, start, output, 0, count);
        }
    }

    private static void widen(byte[] input, int start, int count, long base, long[] output) {
        for (int index = 0; index < count; index++) {
            output[index] = base + input[start + index];
        }
    }

    private static void widen(short[] input, int start, int count, long base, long[] output) {
        for (int index = 0; index < count; index++) {
            output[index] = base + input[start + index];
        }
    }

    private static void widen(int[] input, int start, int count, long base, long[] output) {
        for (int index = 0; index < count; index++) {
            output[index] = base + input[start + index];
        }
    }

    private void readRows(int[] rows, int count, long[] output) {
        switch (width) {
            case Byte.BYTES -> {
                byte[] input = (byte[]) offsets;
                for (int index = 0; index < count; index++) {
                    output[index] = base + input[rows[index]];
                }
            }
            case Short.BYTES -> {
                short[] input = (short[]) offsets;
                for (int index = 0; index < count; index++) {
                    output[index] = base + input[rows[index]];
                }
            }
            case Integer.BYTES -> {
                int[] input = (int[]) offsets;
                for (int index = 0; index < count; index++) {
                    output[index] = base + input[rows[index]];
                }
            }
            default -> {
                long[] input = (long[]) offsets;
                for (int index = 0; index < count; index++) {
                    output[index] = input[rows[index]];
                }
            }
        }
    }

    private static Object allocate(int width, int rowCount) {
        return switch (width) {
            case 0, Byte.BYTES -> new byte[width * rowCount];
            case Short.BYTES -> new short[rowCount];
            case Integer.BYTES -> new int[rowCount];
            default -> new long[rowCount];
        };
    }

    private static Object narrow(long[] values, long base, int width) {
        Object offsets = allocate(width, values.length);
        if (offsets instanceof byte[] bytes) {
            for (int row = 0; row < values.length; row++) {
                bytes[row] = (byte) (values[row] - base);
            }
        } else if (offsets instanceof short[] shorts) {
            for (int row = 0; row < values.length; row++) {
                shorts[row] = (short) (values[row] - base);
            }
        } else if (offsets instanceof int[] ints) {
            for (int row = 0; row < values.length; row++) {
                ints[row] = (int) (values[row] - base);
            }
        }
        return offsets;
    }
}
