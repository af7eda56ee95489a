package dev.carpool.transport.codec;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The decoded content of one chunk. */
public record ColumnBatch(int rowCount, List<ColumnVector> columns) {
    public ColumnBatch {
        columns = List.copyOf(columns);
        for (ColumnVector column : columns) {
            if (column.size() != rowCount) {
                throw new IllegalArgumentException("Column size differs from the batch's: size=%d, rowCount=%d"
                        .formatted(column.size(), rowCount));
            }
        }
    }

    /** Returns the rows of one or more batches. A column is text if it is in any of them. */
    public static ColumnBatch concatenate(List<ColumnBatch> batches) {
        if (batches.size() == 1) {
            return batches.getFirst();
        }
        int rowCount = batches.stream().mapToInt(ColumnBatch::rowCount).sum();
        return new ColumnBatch(
                rowCount,
                IntStream.range(0, batches.getFirst().columns.size())
                        .mapToObj(index -> concatenateVectors(
                                batches.stream()
                                        .map(batch -> batch.columns.get(index))
                                        .toList(),
                                rowCount))
                        .toList());
    }

    /** Returns the total number of characters in the text columns. */
    public long getTextLength() {
        long length = 0;
        for (ColumnVector column : columns) {
            for (int row = 0; column instanceof ColumnVector.Texts texts && row < rowCount; row++) {
                String text = texts.get(row);
                length += text == null ? 0 : text.length();
            }
        }
        return length;
    }

    /** Returns 8 bytes for each value, and one for each character. */
    public long getDecodedBytes() {
        return (long) Long.BYTES * rowCount * columns.size() + getTextLength();
    }

    /** Returns some rows, in their order. */
    public ColumnBatch selectRows(int[] rows) {
        return new ColumnBatch(
                rows.length,
                columns.stream().map(column -> column.selectRows(rows)).toList());
    }

    private static ColumnVector concatenateVectors(List<ColumnVector> vectors, int rowCount) {
        if (vectors.stream().anyMatch(ColumnVector.Texts.class::isInstance)) {
            List<@Nullable String> values = new ArrayList<>(rowCount);
            for (ColumnVector vector : vectors) {
                switch (vector) {
                    case ColumnVector.Texts texts -> values.addAll(texts.values);
                    case ColumnVector.Longs longs ->
                        IntStream.range(0, longs.size())
                                .forEach(row -> values.add(longs.isNull(row) ? null : Long.toString(longs.get(row))));
                }
            }
            return new ColumnVector.Texts(values);
        }
        long[] values = new long[rowCount];
        long[] nullWords = new long[rowCount / Long.SIZE + 2];
        int offset = 0;
        for (ColumnVector vector : vectors) {
            ColumnVector.Longs longs = (ColumnVector.Longs) vector;
            System.arraycopy(longs.values, 0, values, offset, longs.size());
            int wordIndex = offset / Long.SIZE;
            for (long word : longs.nulls.toLongArray()) {
                nullWords[wordIndex++] |= word << offset;
                nullWords[wordIndex] |= word >>> 1 >>> ~offset;
            }
            offset += longs.size();
        }
        return new ColumnVector.Longs(values, BitSet.valueOf(nullWords));
    }
}
