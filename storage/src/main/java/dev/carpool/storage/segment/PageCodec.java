package dev.carpool.storage.segment;

import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.RowOrder;
import dev.carpool.storage.columnar.RunBitmap;
import dev.carpool.storage.columnar.ValueBounds;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.transport.codec.ColumnVector;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a page, which holds one column of one block, for {@link StoredColumn} to read. It starts with the encoding and
 * the offsets of the {@link KeyIndex} and the {@link PageDictionary}, each 0 if there is none. Then come the numbers or
 * codes in that encoding.
 */
final class PageCodec {
    static final int HEADER_BYTES = 3 * Integer.BYTES;
    static final int PLAIN = 0;
    static final int RUNS = 1;
    static final int PREDICTED = 2;

    /** A smaller block is written plainly, since its size does not matter and its latency does. */
    private static final int MIN_ANALYZED_ROWS = 128;

    private PageCodec() {}

    /** A column as integers: its numbers, or the codes of a dictionary of its own. */
    static final class Integers {
        /** It may be the array of the column's vector, so it is never modified. */
        final long[] values;

        final ValueBounds bounds;
        final @Nullable ColumnVector dictionary;

        private Integers(long[] values, ValueBounds bounds, @Nullable ColumnVector dictionary) {
            this.values = values;
            this.bounds = bounds;
            this.dictionary = dictionary;
        }

        static Integers of(ColumnVector vector) {
            if (vector instanceof ColumnVector.Longs longs && longs.getNulls().isEmpty()) {
                ValueBounds bounds = ValueBounds.compute(longs.getValues());
                if (!bounds.hasNulls()) {
                    return new Integers(longs.getValues(), bounds, null);
                }
            }
            long[] numbers = PackedColumn.toNumbers(vector);
            if (numbers != null) {
                return new Integers(numbers, ValueBounds.compute(numbers), null);
            }
            ValueDictionary dictionary = PageDictionary.create(vector);
            long[] codes = dictionary.encode(vector);
            return new Integers(
                    codes,
                    ValueBounds.compute(codes),
                    dictionary.decode(LongStream.range(0, dictionary.size()).toArray()));
        }

        /** {@code rows} is a permutation, or null for the present order. */
        Integers reorderRows(int @Nullable [] rows) {
            return rows == null ? this : new Integers(RowOrder.selectValues(values, rows), bounds, dictionary);
        }
    }

    /** {@code parent} is null for the block's parent column, and if it has none. */
    static byte[] encode(Integers column, @Nullable Integers parent, boolean isIndexed) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        try (DataOutputStream output = new DataOutputStream(bytes)) {
            output.write(header.array());
            header.putInt(writeIntegers(output, column.values, parent));
            header.putInt(isIndexed ? output.size() : 0);
            if (isIndexed) {
                KeyIndex.write(output, column.values);
            }
            header.putInt(column.dictionary != null ? output.size() : 0);
            if (column.dictionary != null) {
                PageDictionary.write(output, column.dictionary);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ByteBuffer.wrap(bytes.toByteArray()).put(header.array()).array();
    }

    /** Returns the encoding that it chose. */
    private static int writeIntegers(DataOutputStream output, long[] values, @Nullable Integers parent)
            throws IOException {
        boolean isAnalyzed = values.length >= MIN_ANALYZED_ROWS;
        RunBitmap runs = isAnalyzed ? RunBitmap.findRuns(values) : null;
        if (runs != null) {
            SparseIntegers.write(output, runs.getWords(), values);
            return RUNS;
        }
        Prediction common = isAnalyzed ? new Prediction(values, null) : null;
        int commonCount = common == null ? values.length : common.getStoredValueCount();
        Prediction predicted = (parent == null || commonCount == 1) ? null : new Prediction(values, parent.values);
        // The bitmap of the exceptions costs about a fifth of a value, and reading the parent costs time.
        if (predicted != null && predicted.getStoredValueCount() < 0.7 * commonCount) {
            predicted.write(output);
        } else if (common != null && commonCount > 1 && commonCount < 0.6 * values.length) {
            common.write(output);
        } else {
            PackedIntegers.write(output, values);
            return PLAIN;
        }
        return PREDICTED;
    }
}
