package dev.carpool.storage.segment;

import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Operations on lists of batches with the same columns. */
public final class ColumnBatches {

    private ColumnBatches() {}

    public static long countRows(List<ColumnBatch> batches) {
        return batches.stream().mapToLong(ColumnBatch::rowCount).sum();
    }

    /** Returns a text, or the digits of an unscaled decimal. */
    public static @Nullable String getText(ColumnVector vector, int row) {
        return switch (vector) {
            case ColumnVector.Texts texts -> texts.get(row);
            case ColumnVector.Longs longs -> longs.isNull(row) ? null : Long.toString(longs.get(row));
        };
    }

    /** Returns a batch without columns if there are no batches. */
    public static ColumnBatch concatenate(List<ColumnBatch> batches) {
        if (batches.size() <= 1) {
            return batches.isEmpty() ? new ColumnBatch(0, List.of()) : batches.getFirst();
        }
        int rowCount = (int) countRows(batches);
        return new ColumnBatch(
                rowCount,
                IntStream.range(0, batches.getFirst().columns().size())
                        .mapToObj(index -> concatenateVectors(
                                batches.stream()
                                        .map(batch -> batch.columns().get(index))
                                        .toList(),
                                rowCount))
                        .toList());
    }

    private static ColumnVector concatenateVectors(List<ColumnVector> vectors, int rowCount) {
        if (vectors.stream().anyMatch(ColumnVector.Texts.class::isInstance)) {
            List<@Nullable String> texts = new ArrayList<>();
            vectors.forEach(
                    vector -> IntStream.range(0, vector.size()).forEach(row -> texts.add(getText(vector, row))));
            return new ColumnVector.Texts(texts);
        }
        long[] values = new long[rowCount];
        BitSet nulls = new BitSet();
        int outputRow = 0;
        for (ColumnVector vector : vectors) {
            ColumnVector.Longs longs = (ColumnVector.Longs) vector;
            for (int row = 0; row < longs.size(); row++) {
                values[outputRow + row] = longs.get(row);
            }
            for (int row = longs.findNextNull(0); row >= 0; row = longs.findNextNull(row + 1)) {
                nulls.set(outputRow + row);
            }
            outputRow += longs.size();
        }
        return new ColumnVector.Longs(values, nulls);
    }
}
