package dev.carpool.storage.columnar;

/** Inclusive bounds on the integers of a column other than NULL. Both are {@link PackedColumn#NULL} if it has none. */
public record ValueBounds(long minimum, long maximum, boolean hasNulls) {
    public static ValueBounds compute(long[] values) {
        long lowest = Long.MAX_VALUE;
        long maximum = PackedColumn.NULL;
        for (long value : values) {
            lowest = Math.min(lowest, value);
            maximum = Math.max(maximum, value);
        }
        boolean hasNulls = lowest == PackedColumn.NULL;
        return new ValueBounds(
                (hasNulls || values.length == 0) ? findMinimumAboveNull(values) : lowest, maximum, hasNulls);
    }

    public ValueBounds union(ValueBounds other) {
        // Subtracting 1 turns NULL into the greatest value.
        return new ValueBounds(
                Math.min(minimum - 1, other.minimum - 1) + 1,
                Math.max(maximum, other.maximum),
                hasNulls || other.hasNulls);
    }

    /** Subtracting 1 turns NULL into the greatest value. */
    private static long findMinimumAboveNull(long[] values) {
        long predecessor = Long.MAX_VALUE;
        for (long value : values) {
            predecessor = Math.min(predecessor, value - 1);
        }
        return predecessor + 1;
    }
}
