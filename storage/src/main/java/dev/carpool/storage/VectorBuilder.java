package dev.carpool.storage;

import dev.carpool.transport.codec.ColumnVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.duckdb.DuckDBReadableVector;
import org.jspecify.annotations.Nullable;

/** Collects DuckDB vectors into one column of a batch. Decimals switch to unscaled text once one exceeds 64 bits. */
final class VectorBuilder {
    private final VectorLayout layout;
    private final BitSet nulls = new BitSet();
    private long[] values = {};
    private @Nullable List<@Nullable String> texts;
    private int size;
    private long textLength;

    VectorBuilder(VectorLayout layout) {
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
        for (; row < rowCount; row++) {
            String text = vector.isNull(row) ? null : readText(vector, row);
            texts.add(text);
            textLength += text == null ? 0 : text.length();
        }
    }

    ColumnVector build() {
        return texts != null
                ? new ColumnVector.Texts(texts)
                : new ColumnVector.Longs(Arrays.copyOf(values, size), nulls);
    }

    private String readText(DuckDBReadableVector vector, int row) {
        return layout.isText()
                ? vector.getString(row)
                : vector.getBigDecimal(row).unscaledValue().toString();
    }

    /** Returns the number of rows appended, which stops before the first value that exceeds 64 bits. */
    private int appendLongs(DuckDBReadableVector vector, int rowCount) {
        if (size + rowCount > values.length) {
            values = Arrays.copyOf(values, Math.max(size + rowCount, 2 * values.length));
        }
        ByteBuffer data = VectorLayout.getData(vector);
        int width = layout.width();
        for (int row = 0; row < rowCount; row++) {
            if (vector.isNull(row)) {
                nulls.set(size++);
                continue;
            }
            long value = switch (width) {
                case 1 -> data.get(row);
                case 2 -> data.getShort(row * width);
                case 4 -> data.getInt(row * width);
                default -> data.getLong(row * width);
            };
            if (width == VectorLayout.WIDE && data.getLong(row * width + Long.BYTES) != value >> 63) {
                return row;
            }
            values[size++] = value;
        }
        return rowCount;
    }
}
