package dev.carpool.storage;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBWritableVector;

/**
 * Returns long texts from a scalar function. The driver's setString ends the process if DuckDB's allocator is at its limit, so
 * DuckDB allocates them as an argument, which it keeps until the expression's next vector.
 */
public final class TextResults {
    private TextResults() {}

    /**
     * Overwrites each text of {@code buffers}, and makes it the result of its row.
     *
     * @param buffers the result of {@code repeat}, with the length of each row's value, which must exceed 12 bytes
     */
    @SuppressWarnings("restricted") // The vector's entry states the length.
    public static void writeIntoArgument(
            DuckDBReadableVector buffers, DuckDBWritableVector output, int rowCount, IntFunction<byte[]> getValue) {
        ByteBuffer bufferEntries = VectorLayout.getData(buffers);
        ByteBuffer outputEntries = VectorLayout.getData(output);
        for (int row = 0; row < rowCount; row++) {
            byte[] value = getValue.apply(row);
            int offset = row * VectorLayout.WIDE;
            if (value.length != bufferEntries.getInt(offset) || value.length <= TextReader.MAX_INLINE_LENGTH) {
                throw new IllegalArgumentException("A value has byte_count=%d, and its buffer %d"
                        .formatted(value.length, bufferEntries.getInt(offset)));
            }
            long address = bufferEntries.getLong(offset + Long.BYTES);
            MemorySegment.ofAddress(address).reinterpret(value.length).copyFrom(MemorySegment.ofArray(value));
            outputEntries
                    .putInt(offset, value.length)
                    .put(offset + Integer.BYTES, value, 0, Integer.BYTES)
                    .putLong(offset + Long.BYTES, address);
        }
        VectorLayout.markAllValid(output);
    }
}
