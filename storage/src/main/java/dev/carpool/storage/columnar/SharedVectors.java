package dev.carpool.storage.columnar;

import java.util.Arrays;

/** The results of {@link RowFunction.Shared} functions for one cursor, while its selection does not change. */
final class SharedVectors {
    /** One bit of a mask stands for each. */
    static final int MAX_VECTOR_COUNT = Integer.SIZE;

    private long[][] vectors = {};
    private int validMask;
    private int nullableMask;
    private boolean isSharing;

    /** The cursor's selection must stay as it is until {@link #stopSharing}. */
    void startSharing() {
        isSharing = true;
    }

    void stopSharing() {
        isSharing = false;
        for (; validMask != 0; validMask &= validMask - 1) {
            ScanCursor.returnVector(vectors[Integer.numberOfTrailingZeros(validMask)]);
        }
        nullableMask = 0;
    }

    /** Like {@link RowFunction#evaluate}. */
    boolean evaluate(RowFunction.Shared shared, ScanCursor cursor, long[] output) {
        if (!isSharing) {
            return shared.function().evaluate(cursor, output);
        }
        int index = shared.vectorIndex();
        if ((validMask & 1 << index) == 0) {
            long[] vector = ScanCursor.borrowVector();
            boolean hasNulls = shared.function().evaluate(cursor, vector);
            vectors = index < vectors.length ? vectors : Arrays.copyOf(vectors, MAX_VECTOR_COUNT);
            vectors[index] = vector;
            validMask |= 1 << index;
            nullableMask |= hasNulls ? 1 << index : 0;
        }
        System.arraycopy(vectors[index], 0, output, 0, cursor.count);
        return (nullableMask & 1 << index) != 0;
    }
}
