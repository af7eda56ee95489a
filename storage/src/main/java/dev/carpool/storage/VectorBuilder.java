package dev.carpool.storage;

import dev.carpool.transport.codec.ColumnVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.duckdb.DuckDBReadableVector;
import org.jspecify.annotations.Nullable;

/** Collects DuckDB vectors into one column of a batch. Decimals switch to unscaled text once one exceeds 64 bits. */
final class VectorBuilder {
    private final VectorLayout layout;
    private final int expectedRowCount;
    private final BitSet nulls = new BitSet();
    private long[] values = {};
    private @Nullable List<@Nullable String> texts;
    private int size;
    private long textLength;

    /** The buffer grows past expectedRowCount only by the rows that are appended. */
    VectorBuilder(VectorLayout layout, int expectedRowCount) {
        this.expectedRowCount = expectedRowCount;
        this.layout = layout;
        this.texts = layout.isText() ? new ArrayList<>() : null;
    }

    long getTextLength() {
        return textLength;
    }

    void append(DuckDBReadableVector vector, int rowCount) {
        int row = texts == null ? appendLongs(vector, rowCount) : 0;
        if (row == rowCount) {
            return;
        }
        if (texts == null) {
            texts = new ArrayList<>();
            for (int index = 0; index < size; index++) {
                texts.add(nulls.get(index) ? null : Long.toString(values[index]));
            }
        }
        TextReader reader = layout.isText() ? new TextReader(vector) : null;
        for (; row < rowCount; row++) {
            String text =
                    vector.isNull(row) ? null : reader != null ? reader.readText(row) : readDecimalText(vector, row);
            texts.add(text);
            textLength += text == null ? 0 : text.length();
        }
    }

    /** Returns the rows of a vector from {@code start}, inclusive, to {@code end}. It reads no text of other rows. */
    static ColumnVector readRange(VectorLayout layout, DuckDBReadableVector vector, int start, int end) {
        if (layout.isText()) {
            TextReader reader = new TextReader(vector);
            List<@Nullable String> texts = new ArrayList<>();
            for (int row = start; row < end; row++) {
                texts.add(vector.isNull(row) ? null : reader.readText(row));
            }
            return new ColumnVector.Texts(texts);
        }
        VectorBuilder builder = new VectorBuilder(layout, end);
        builder.append(vector, end);
        return builder.build().selectRows(IntStream.range(start, end).toArray());
    }

    ColumnVector build() {
        return texts != null
                ? new ColumnVector.Texts(texts)
                : new ColumnVector.Longs(size == values.length ? values : Arrays.copyOf(values, size), nulls);
    }

    private static String readDecimalText(DuckDBReadableVector vector, int row) {
        return vector.getBigDecimal(row).unscaledValue().toString();
    }

    /** Returns the number of rows appended, which stops before the first value that exceeds 64 bits. */
    private int appendLongs(DuckDBReadableVector vector, int rowCount) {
        if (size + rowCount > values.length) {
            values = Arrays.copyOf(values, Math.max(size + rowCount, Math.min(expectedRowCount, 8 * values.length)));
        }
        ByteBuffer data = VectorLayout.getData(vector);
        int fittingCount = layout.width() == VectorLayout.WIDE ? countFittingRows(vector, data, rowCount) : rowCount;
        copyValues(data, layout.width(), fittingCount, values, size);
        for (int first = 0; first < fittingCount; first += Long.SIZE) {
            for (long bits = VectorLayout.getNullBits(vector, first / Long.SIZE); bits != 0; bits &= bits - 1) {
                int row = first + Long.numberOfTrailingZeros(bits);
                if (row < fittingCount) {
                    nulls.set(size + row);
                    values[size + row] = 0;
                }
            }
        }
        size += fittingCount;
        return fittingCount;
    }

    private static int countFittingRows(DuckDBReadableVector vector, ByteBuffer data, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            int offset = row * VectorLayout.WIDE;
            if (data.getLong(offset + Long.BYTES) != data.getLong(offset) >> 63 && !vector.isNull(row)) {
                return row;
            }
        }
        return rowCount;
    }

    /** The common widths are bulk copies, which are fast before the JIT compiler has run. */
    private static void copyValues(ByteBuffer data, int width, int count, long[] output, int offset) {
        if (width == Long.BYTES) {
            data.asLongBuffer().get(0, output, offset, count);
        } else if (width == Integer.BYTES) {
            int[] ints = new int[count];
            data.asIntBuffer().get(0, ints);
            for (int row = 0; row < count; row++) {
                output[offset + row] = ints[row];
            }
        } else {
            for (int row = 0; row < count; row++) {
                output[offset + row] = switch (width) {
                    case Byte.BYTES -> data.get(row);
                    case Short.BYTES -> data.getShort(row * width);
                    default -> data.getLong(row * width);
                };
            }
        }
    }
}
