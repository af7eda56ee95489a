package dev.carpool.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBReadableVector;

/** Some rows of text in DuckDB's memory, which are valid only during the call that receives them. {@link TextReader} describes the entries. */
public final class TextVectors {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Replaces the first word of a NULL, whose low half is the length. */
    private static final long NULL_HEAD = -1;

    /** By column, the two words of each entry. A bulk copy is faster than a checked read of each. */
    private final long[][] entries;

    private final int rowCount;

    /** Throws PROGRAM_LIMIT_EXCEEDED if a row is too large for the heap. */
    TextVectors(DuckDBDataChunkReader vectors, int columnCount) {
        rowCount = (int) vectors.rowCount();
        entries = new long[columnCount][];
        Arrays.setAll(entries, column -> readEntries(vectors.vector(column), rowCount));
        for (int row = 0; row < rowCount; row++) {
            long byteCount = 0;
            for (long[] words : entries) {
                byteCount += words[2 * row] == NULL_HEAD ? 0 : Integer.toUnsignedLong((int) words[2 * row]);
            }
            BatchCollector.checkRowBytes(byteCount);
        }
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getColumnCount() {
        return entries.length;
    }

    /** Returns the number of a value's UTF-8 bytes, or -1 for NULL. */
    public int getByteCount(int row, int column) {
        return (int) entries[column][2 * row];
    }

    /** Copies a value that is not NULL to the start of target, which must have at least 12 bytes, and those of the value. */
    public void copyBytes(int row, int column, byte[] target) {
        long head = entries[column][2 * row];
        long tail = entries[column][2 * row + 1];
        if ((int) head <= TextReader.MAX_INLINE_LENGTH) {
            LONGS.set(target, 0, head >>> Integer.SIZE);
            LONGS.set(target, Integer.BYTES, tail);
        } else {
            TextReader.copyLongText(tail, target, (int) head);
        }
    }

    private static long[] readEntries(DuckDBReadableVector vector, int rowCount) {
        long[] words = new long[2 * rowCount];
        VectorLayout.getData(vector).asLongBuffer().get(0, words);
        for (int first = 0; first < rowCount; first += Long.SIZE) {
            for (long bits = VectorLayout.getNullBits(vector, first / Long.SIZE); bits != 0; bits &= bits - 1) {
                int row = first + Long.numberOfTrailingZeros(bits);
                if (row < rowCount) {
                    words[2 * row] = NULL_HEAD;
                }
            }
        }
        return words;
    }
}
