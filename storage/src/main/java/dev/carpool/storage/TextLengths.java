package dev.carpool.storage;

import java.util.List;
import org.duckdb.DuckDBReadableVector;

/** Measures text vectors without copying their values to the heap. */
public final class TextLengths {
    private TextLengths() {}

    /** Returns, for each row, the total byte length of its values in {@code vectors}. */
    public static long[] getRowLengths(List<DuckDBReadableVector> vectors, int rowCount) {
        long[] lengths = new long[rowCount];
        vectors.forEach(vector -> TextReader.addLengths(vector, lengths));
        return lengths;
    }
}
