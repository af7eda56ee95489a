package dev.carpool.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBReadableVector;

/** Some rows of text in DuckDB's memory, which are valid only during the call that receives them. {@link TextReader} describes the entries. */
public final class TextVectors {
    private final ByteBuffer[] entries;
    private final long[][] nullBits;
    private final int rowCount;

    /** Throws PROGRAM_LIMIT_EXCEEDED if a row is too large for the heap. */
    TextVectors(DuckDBDataChunkReader vectors, int columnCount) {
        rowCount = (int) vectors.rowCount();
        entries = new ByteBuffer[columnCount];
        nullBits = new long[columnCount][Math.ceilDiv(rowCount, Long.SIZE)];
        long[] rowBytes = new long[rowCount];
        for (int column = 0; column < columnCount; column++) {
            DuckDBReadableVector vector = vectors.vector(column);
            entries[column] = VectorLayout.getData(vector);
            Arrays.setAll(nullBits[column], wordIndex -> VectorLayout.getNullBits(vector, wordIndex));
            TextReader.addLengths(vector, rowBytes);
        }
        for (long byteCount : rowBytes) {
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
        return (nullBits[column][row / Long.SIZE] >>> row & 1) == 0
                ? entries[column].getInt(row * VectorLayout.WIDE)
                : -1;
    }

    /** Copies a value that is not NULL to the start of target, which must have at least 12 bytes, and those of the value. */
    public void copyBytes(int row, int column, byte[] target) {
        TextReader.copyBytes(entries[column], row, target);
    }
}
