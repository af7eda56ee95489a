package dev.carpool.storage.segment;

import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.List;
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
        return batches.isEmpty() ? new ColumnBatch(0, List.of()) : ColumnBatch.concatenate(batches);
    }
}
