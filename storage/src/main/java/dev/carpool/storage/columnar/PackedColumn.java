package dev.carpool.storage.columnar;

import dev.carpool.transport.codec.ColumnVector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Immutable 64-bit integers, stored as offsets from a base in the narrowest of 0, 1, 2, 4 and 8 bytes. They are the
 * values of a column or their dictionary codes, one for each row or one for each run of rows.
 */
public final class PackedColumn implements Sized {
    /** Represents SQL NULL among numbers. A column in which this value occurs is dictionary-coded instead. */
    public static final long NULL = Long.MIN_VALUE;

    private static final int OVERHEAD_BYTES = 96;
    private static final int RANGE_SIZE = 1024;
    private static final int MIN_LONG_RUN_ROWS = 24;

    /** The {@link ValueBounds} of the integers. */
    final long minimum;

    final long maximum;
    final boolean hasNulls;
    final @Nullable ValueDictionary dictionary;
    final @Nullable RunBitmap runs;

    /** A byte[], short[], int[] or long[]. It is empty if every value is the base. */
    private final Object offsets;

    final int size;
    private final int width;
    final long base;

    /** The statistics of {@link CodeIndexCache}. A lost update only delays or repeats a build. */
    float indexSavings;

    int indexBuildCount;

    /** Null until {@link #getLongRunEnds} is called. */
    private volatile int @Nullable [] longRunEnds;

    /** A source of integers. */
    public interface RangeReader {
        /** Writes count integers from start on to the start of output. */
        void readRange(int start, int count, long[] output);
    }

    private PackedColumn(
            int size,
            long minimum,
            long maximum,
            boolean hasNulls,
            @Nullable ValueDictionary dictionary,
            @Nullable RunBitmap runs) {
        this.size = size;
        this.minimum = minimum;
        this.maximum = maximum;
        this.hasNulls = hasNulls;
        this.dictionary = dictionary;
        this.runs = runs;
        // Below 8 bytes, the value before the minimum represents NULL.
        long lowest = (hasNulls && minimum != NULL) ? minimum - 1 : minimum;
        int byteCount = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(maximum - lowest), Byte.SIZE);
        width = byteCount <= Short.BYTES ? byteCount : byteCount <= Integer.BYTES ? Integer.BYTES : Long.BYTES;
        // Offsets are signed, which the JIT compiler widens with vector instructions. The base may wrap around.
        base = width == 0 ? lowest : width == Long.BYTES ? 0 : lowest + (1L << (width * Byte.SIZE - 1));
        offsets = switch (width) {
            case 0, Byte.BYTES -> new byte[width * size];
            case Short.BYTES -> new short[size];
            case Integer.BYTES -> new int[size];
            default -> new long[size];
        };
    }

    /**
     * Packs integers, and may modify the array.
     *
     * @param dictionary null unless the integers are codes
     * @param runs null if there is an integer for each row
     */
    public static PackedColumn pack(long[] values, @Nullable ValueDictionary dictionary, @Nullable RunBitmap runs) {
        ValueBounds bounds = ValueBounds.compute(values);
        PackedColumn column = new PackedColumn(
                values.length, bounds.minimum(), bounds.maximum(), bounds.hasNulls(), dictionary, runs);
        column.storeValues(values, 0, values.length);
        return column;
    }

    /** Like {@link #pack}, for size integers within known bounds. It reads them in ranges that stay in the first-level cache. */
    public static PackedColumn packRanges(
            int size,
            ValueBounds bounds,
            @Nullable ValueDictionary dictionary,
            @Nullable RunBitmap runs,
            RangeReader reader) {
        PackedColumn column =
                new PackedColumn(size, bounds.minimum(), bounds.maximum(), bounds.hasNulls(), dictionary, runs);
        long[] values = new long[Math.min(size, RANGE_SIZE)];
        for (int start = 0; start < size; start += RANGE_SIZE) {
            int count = Math.min(RANGE_SIZE, size - start);
            reader.readRange(start, count, values);
            column.storeValues(values, start, count);
        }
        return column;
    }

    /** Returns the rows of columns with one dictionary, and with the given numbers of rows. */
    static PackedColumn concatenate(List<PackedColumn> parts, int[] rowCounts, @Nullable ValueDictionary dictionary) {
        ValueBounds bounds = ValueBounds.compute(parts.stream()
                .flatMapToLong(part -> LongStream.of(part.minimum, part.maximum).filter(bound -> bound != NULL))
                .toArray());
        PackedColumn column = new PackedColumn(
                Arrays.stream(rowCounts).sum(),
                bounds.minimum(),
                bounds.maximum(),
                parts.stream().anyMatch(part -> part.hasNulls),
                dictionary,
                null);
        long[] values = new long[RANGE_SIZE];
        for (int index = 0, offset = 0; index < rowCounts.length; offset += rowCounts[index++]) {
            for (int start = 0; start < rowCounts[index]; start += RANGE_SIZE) {
                int count = Math.min(RANGE_SIZE, rowCounts[index] - start);
                parts.get(index).readRange(start, count, values);
                column.storeValues(values, offset + start, count);
            }
        }
        return column;
    }

    /** Returns the integers of a vector, or null if it holds text or the value {@link #NULL}. */
    public static long @Nullable [] toNumbers(ColumnVector vector) {
        if (!(vector instanceof ColumnVector.Longs longs)) {
            return null;
        }
        long[] values = longs.getValues().clone();
        long lowest = 0;
        for (long value : values) {
            lowest = Math.min(lowest, value);
        }
        if (lowest == NULL) {
            return null;
        }
        for (int row = longs.findNextNull(0); row >= 0; row = longs.findNextNull(row + 1)) {
            values[row] = NULL;
        }
        return values;
    }

    /** Reads what {@link #toBytes} wrote in this process. {@code dictionary} is that of the written column. */
    public static PackedColumn fromBytes(ByteBuffer input, @Nullable ValueDictionary dictionary) {
        input.order(ByteOrder.nativeOrder());
        long[] words = new long[input.getInt()];
        input.asLongBuffer().get(words);
        input.position(input.position() + Long.BYTES * words.length);
        PackedColumn column = new PackedColumn(
                input.getInt(),
                input.getLong(),
                input.getLong(),
                input.get() != 0,
                dictionary,
                words.length == 0 ? null : new RunBitmap(words));
        switch (column.offsets) {
            case byte[] bytes -> input.get(input.position(), bytes);
            case short[] shorts -> input.asShortBuffer().get(shorts);
            case int[] ints -> input.asIntBuffer().get(ints);
            default -> input.asLongBuffer().get((long[]) column.offsets);
        }

        return column;
    }

    /** Returns null unless the integers are codes. */
    public @Nullable ValueDictionary getDictionary() {
        return dictionary;
    }

    /** Returns whether there is one integer for each run of rows. */
    public boolean hasRuns() {
        return runs != null;
    }

    /** Returns an equal column with one integer for each run of equal values, if the runs are long. */
    public PackedColumn packRuns() {
        long[] values = getStoredValues();
        RunBitmap found = runs == null && width > Byte.BYTES ? RunBitmap.findRuns(values) : null;
        return found == null ? this : pack(found.selectRunValues(values), dictionary, found);
    }

    /** Returns the column without its dictionary, between the position and the limit. */
    public ByteBuffer toBytes() {
        ByteBuffer output = ByteBuffer.allocate(Math.toIntExact(getByteCount())).order(ByteOrder.nativeOrder());
        long[] words = runs == null ? new long[0] : runs.getWords();
        output.putInt(words.length).asLongBuffer().put(words);
        output.position(output.position() + Long.BYTES * words.length);
        output.putInt(size).putLong(minimum).putLong(maximum).put((byte) (hasNulls ? 1 : 0));
        switch (offsets) {
            case byte[] bytes -> output.put(output.position(), bytes);
            case short[] shorts -> output.asShortBuffer().put(shorts);
            case int[] ints -> output.asIntBuffer().put(ints);
            default -> output.asLongBuffer().put((long[]) offsets);
        }
        return output.position(output.position() + width * size).flip();
    }

    @Override
    public boolean hasEvictedDictionary() {
        return dictionary != null && dictionary.isEvicted;
    }

    @Override
    public long getByteCount() {
        return OVERHEAD_BYTES + (long) width * size + (runs == null ? 0 : runs.getByteCount());
    }

    /** Returns the value of each row. */
    public ColumnVector toVector(int rowCount) {
        long[] values = new long[rowCount];
        readRange(0, rowCount, values);
        if (dictionary != null) {
            return dictionary.decode(values);
        }
        return hasNulls ? wrapNumbers(values) : ColumnVector.Longs.of(values);
    }

    /** Returns the ascending rows that have one of some values. With runs, rowCount ends the last one. */
    public int[] findRows(ValueSet values, int rowCount) {
        ValueSet keys = values.toIntegers(dictionary, new ValueBounds(minimum, maximum, hasNulls));
        IntStream.Builder rows = IntStream.builder();
        if (keys.countNumbers() == 1 && (width == Short.BYTES || width == Integer.BYTES)) {
            long key = keys.getMinimum(0);
            // A dictionary's code can lie outside the bounds, where its offset would wrap around.
            if (key >= minimum && key <= maximum) {
                findEqual((int) (key - base), rows);
            }
        } else if (keys.getRangeCount() > 0) {
            // The original set keeps its bitmap for the next block.
            findMatches((dictionary == null && values.getMinimum(0) != NULL) ? values : keys, rows);
        }
        return runs == null
                ? rows.build().toArray()
                : runs.listRows(rows.build().toArray(), rowCount);
    }

    private void findMatches(ValueSet keys, IntConsumer output) {
        long[] vector = ScanCursor.borrowVector();
        for (int start = 0; start < size; start += vector.length) {
            int first = start;
            int count = Math.min(vector.length, size - start);
            widen(start, count, vector);
            keys.findMatches(vector, count, index -> output.accept(first + index));
        }
        ScanCursor.returnVector(vector);
    }

    /** Passes on the index of each offset that equals one, without widening them. */
    private void findEqual(int offset, IntConsumer output) {
        for (int index = 0; index < size; index++) {
            index = offsets instanceof short[] shorts
                    ? findNext(shorts, index, (short) offset)
                    : findNext((int[]) offsets, index, offset);
            if (index < size) {
                output.accept(index);
            }
        }
    }

    /** Returns the length of input if no offset from start on matches. The loop has no call, so the JIT compiler unrolls it. */
    private static int findNext(short[] input, int start, short offset) {
        for (int index = start; index < input.length; index++) {
            if (input[index] == offset) {
                return index;
            }
        }
        return input.length;
    }

    private static int findNext(int[] input, int start, int offset) {
        for (int index = start; index < input.length; index++) {
            if (input[index] == offset) {
                return index;
            }
        }
        return input.length;
    }

    /** Returns a column of some rows, without runs. */
    public PackedColumn selectRows(int[] rows) {
        return packRanges(
                rows.length,
                new ValueBounds(minimum, maximum, hasNulls),
                dictionary,
                null,
                (start, count, output) -> readRows(Arrays.copyOfRange(rows, start, start + count), count, output));
    }

    /** Returns a vector that owns the array. */
    static ColumnVector wrapNumbers(long[] values) {
        long lowest = 0;
        for (long value : values) {
            lowest = Math.min(lowest, value);
        }
        long[] nullWords = new long[lowest == NULL ? Math.ceilDiv(values.length, Long.SIZE) : 0];
        if (lowest == NULL) {
            for (int row = 0; row < values.length; row++) {
                nullWords[row >>> 6] |= (1 - Flags.isNotNull(values[row])) << row;
            }
            replace(values, values.length, NULL, 0);
        }
        return new ColumnVector.Longs(values, BitSet.valueOf(nullWords));
    }

    /** Returns the integer of each run, or of each row if there are no runs. */
    public long[] getStoredValues() {
        long[] values = new long[size];
        widen(0, size, values);
        return values;
    }

    /** Returns a bound on the absolute values. */
    double getMagnitude() {
        return maximum == NULL ? 0 : Math.max(Math.abs((double) minimum), Math.abs((double) maximum));
    }

    /** Returns the row after each run of equal integers, or nothing unless they are long and stored for each row. */
    int[] getLongRunEnds() {
        int[] ends = longRunEnds;
        if (ends == null) {
            ends = runs == null ? findLongRunEnds() : new int[0];
            longRunEnds = ends;
        }
        return ends;
    }

    private int[] findLongRunEnds() {
        IntStream.Builder ends = IntStream.builder();
        int runCount = 0;
        for (int row = 1; row < size && width > 0; row++) {
            if (get(row) != get(row - 1)) {
                ends.add(row);
                if (++runCount > MIN_LONG_RUN_ROWS + row / MIN_LONG_RUN_ROWS) {
                    return new int[0];
                }
            }
        }
        return ends.add(size).build().toArray();
    }

    /** Returns the index of a row's stored integer. */
    int getIndex(int row) {
        return runs == null ? row : runs.getRun(row);
    }

    long get(int row) {
        int index = getIndex(row);
        long value = base
                + switch (width) {
                    case 0 -> 0;
                    case Byte.BYTES -> ((byte[]) offsets)[index];
                    case Short.BYTES -> ((short[]) offsets)[index];
                    case Integer.BYTES -> ((int[]) offsets)[index];
                    default -> ((long[]) offsets)[index];
                };
        return value < minimum ? NULL : value;
    }

    /** Writes the integers of count rows from start on to the start of output. */
    void readRange(int start, int count, long[] output) {
        if (runs == null || count == 0) {
            widen(start, count, output);
        } else {
            long[] runValues = ScanCursor.borrowVector();
            for (int offset = 0; offset < count; offset += runValues.length) {
                int length = Math.min(runValues.length, count - offset);
                int firstRun = runs.getRun(start + offset);
                widen(firstRun, runs.getRun(start + offset + length - 1) - firstRun + 1, runValues);
                runs.expandRuns(start + offset, length, runValues, output, offset);
            }
            ScanCursor.returnVector(runValues);
        }
    }

    /** Returns the shared offsets from {@link #base}, if each row has one of 2 bytes, and none is NULL. */
    short @Nullable [] findShortOffsets() {
        return (runs == null && !hasNulls && offsets instanceof short[] shorts) ? shorts : null;
    }

    /** Writes the integers of the first count rows of a list to the start of output. */
    void readRows(int[] rows, int count, long[] output) {
        if (runs == null) {
            gather(rows, count, output);
        } else {
            int[] runIndexes = new int[count];
            for (int index = 0; index < count; index++) {
                runIndexes[index] = runs.getRun(rows[index]);
            }
            gather(runIndexes, count, output);
        }
    }

    static void replace(long[] values, int count, long oldValue, long newValue) {
        for (int index = 0; index < count; index++) {
            values[index] ^= (oldValue ^ newValue) & (Flags.isNonZero(values[index] ^ oldValue) - 1);
        }
    }

    /** Like {@link #readRange}, for the integers of the runs if there are any. */
    void widen(int start, int count, long[] output) {
        switch (width) {
            case 0 -> Arrays.fill(output, 0, count, base);
            case Byte.BYTES -> widen((byte[]) offsets, start, count, base, output);
            case Short.BYTES -> widen((short[]) offsets, start, count, base, output);
            case Integer.BYTES -> widen((int[]) offsets, start, count, base, output);
            default -> System.arraycopy((long[]) offsets, start, output, 0, count);
        }
        restoreNulls(output, count);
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

    private void gather(int[] rows, int count, long[] output) {
        switch (width) {
            case 0 -> Arrays.fill(output, 0, count, base);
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
        restoreNulls(output, count);
    }

    private void restoreNulls(long[] values, int count) {
        if (hasNulls && width % Long.BYTES != 0) {
            replace(values, count, minimum - 1, NULL);
        }
    }

    private void storeValues(long[] values, int start, int count) {
        if (hasNulls && width % Long.BYTES != 0) {
            replace(values, count, NULL, minimum - 1);
        }
        switch (width) {
            case 0 -> {}
            case Byte.BYTES -> narrow(values, count, base, (byte[]) offsets, start);
            case Short.BYTES -> narrow(values, count, base, (short[]) offsets, start);
            case Integer.BYTES -> narrow(values, count, base, (int[]) offsets, start);
            default -> System.arraycopy(values, 0, (long[]) offsets, start, count);
        }
    }

    private static void narrow(long[] input, int count, long base, byte[] output, int start) {
        for (int index = 0; index < count; index++) {
            output[start + index] = (byte) (input[index] - base);
        }
    }

    private static void narrow(long[] input, int count, long base, short[] output, int start) {
        for (int index = 0; index < count; index++) {
            output[start + index] = (short) (input[index] - base);
        }
    }

    private static void narrow(long[] input, int count, long base, int[] output, int start) {
        for (int index = 0; index < count; index++) {
            output[start + index] = (int) (input[index] - base);
        }
    }
}
