package dev.carpool.hub.result;

import dev.carpool.storage.TextVectors;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the rows of a result whose order is unspecified, so that another run gives the same pages. Rows that exceed
 * {@link #MAX_BUFFERED_BYTES} together keep their order, since they must stream. It is not thread-safe.
 */
final class RowSorter {
    static final int MAX_BUFFERED_BYTES = 8 << 20;

    private static final int ROW_OVERHEAD_BYTES = 24;
    private static final int VALUE_OVERHEAD_BYTES = 2;
    private static final int NULL_TAG = 0xff;

    /** The least target of {@link TextVectors#copyBytes}. */
    private static final int MIN_COPY_BYTES = 12;

    private final Consumer<List<@Nullable String>> output;

    /**
     * A row is stored as its sort key. Each value has a tag, its UTF-8 bytes plus 1, and a zero. The tag counts the leading
     * digits, so that positive numbers ascend.
     */
    private final List<byte[]> keys = new ArrayList<>();

    /** It also counts the rows that were refused, so it stays above the limit. */
    private long byteCount;

    RowSorter(Consumer<List<@Nullable String>> output) {
        this.output = output;
    }

    /** Returns false if the caller must write {@code row} itself. All earlier rows have then been written. */
    boolean tryAddRow(List<@Nullable String> row) {
        if (byteCount > MAX_BUFFERED_BYTES) {
            return false;
        }
        byte[] key = encodeKey(row.size(), column -> {
            String value = row.get(column);
            return value == null ? null : value.getBytes(StandardCharsets.UTF_8);
        });
        return tryReserveBytes(ROW_OVERHEAD_BYTES + key.length) && keys.add(key);
    }

    /** Like {@link #tryAddRow}, for all rows of {@code vectors}. */
    boolean tryAddVectors(TextVectors vectors) {
        if (byteCount > MAX_BUFFERED_BYTES || !tryReserveBytes(countBytes(vectors))) {
            return false;
        }
        for (int index = 0; index < vectors.getRowCount(); index++) {
            int row = index;
            keys.add(encodeKey(vectors.getColumnCount(), column -> copyValue(vectors, row, column)));
        }
        return true;
    }

    /** Writes the buffered rows. */
    void finish() {
        keys.sort(Arrays::compareUnsigned);
        writeRows();
    }

    private boolean tryReserveBytes(long addedCount) {
        byteCount += addedCount;
        if (byteCount > MAX_BUFFERED_BYTES) {
            writeRows();
        }
        return byteCount <= MAX_BUFFERED_BYTES;
    }

    private void writeRows() {
        keys.forEach(key -> output.accept(decodeKey(key)));
        keys.clear();
    }

    private static long countBytes(TextVectors vectors) {
        long count = (long) ROW_OVERHEAD_BYTES * vectors.getRowCount();
        for (int row = 0; row < vectors.getRowCount(); row++) {
            for (int column = 0; column < vectors.getColumnCount(); column++) {
                count += VALUE_OVERHEAD_BYTES + Math.max(0, vectors.getByteCount(row, column));
            }
        }
        return count;
    }

    private static byte @Nullable [] copyValue(TextVectors vectors, int row, int column) {
        int length = vectors.getByteCount(row, column);
        if (length < 0) {
            return null;
        }
        byte[] buffer = new byte[Math.max(length, MIN_COPY_BYTES)];
        vectors.copyBytes(row, column, buffer);
        return buffer.length == length ? buffer : Arrays.copyOf(buffer, length);
    }

    private static byte[] encodeKey(int columnCount, IntFunction<byte @Nullable []> getValue) {
        List<byte @Nullable []> values = new ArrayList<>(columnCount);
        int length = 0;
        for (int column = 0; column < columnCount; column++) {
            byte[] value = getValue.apply(column);
            values.add(value);
            length += VALUE_OVERHEAD_BYTES + (value == null ? 0 : value.length);
        }
        byte[] key = new byte[length];
        int offset = 0;
        for (byte[] value : values) {
            key[offset++] = (byte) (value == null ? NULL_TAG : Math.min(countLeadingDigits(value), NULL_TAG - 1));
            for (int index = 0; value != null && index < value.length; index++) {
                key[offset++] = (byte) (value[index] + 1);
            }
            offset++;
        }
        return key;
    }

    private static int countLeadingDigits(byte[] value) {
        int count = 0;
        while (count < value.length && value[count] >= '0' && value[count] <= '9') {
            count++;
        }
        return count;
    }

    /** Overwrites {@code key}. */
    private static List<@Nullable String> decodeKey(byte[] key) {
        List<@Nullable String> row = new ArrayList<>();
        int offset = 0;
        while (offset < key.length) {
            boolean isNull = Byte.toUnsignedInt(key[offset++]) == NULL_TAG;
            int startOffset = offset;
            while (key[offset] != 0) {
                key[offset++]--;
            }
            row.add(isNull ? null : new String(key, startOffset, offset - startOffset, StandardCharsets.UTF_8));
            offset++;
        }
        return row;
    }
}
