package dev.carpool.storage.columnar;

/** The operators on an integer and a positive constant, which is the divisor of those that divide. NULL stays NULL. */
enum ScalarOperator {
    ABSOLUTE_VALUE,
    SIGN,
    REMAINDER,
    TRUNCATED_QUOTIENT,
    FLOOR_QUOTIENT,
    CEILING_QUOTIENT,
    /** Rounds a half away from zero. */
    ROUNDED_QUOTIENT;

    /** Replaces the first count values. */
    void apply(long[] values, int count, long constant) {
        for (int index = 0; index < count; index++) {
            long value = values[index];
            long result = switch (this) {
                case ABSOLUTE_VALUE -> Math.abs(value);
                case SIGN -> Long.signum(value);
                case REMAINDER -> value % constant;
                case TRUNCATED_QUOTIENT -> value / constant;
                case FLOOR_QUOTIENT -> Math.floorDiv(value, constant);
                case CEILING_QUOTIENT -> Math.ceilDiv(value, constant);
                case ROUNDED_QUOTIENT -> (value + Long.signum(value) * (constant / 2)) / constant;
            };
            values[index] = Flags.select(Flags.isNotNull(value), result, PackedColumn.NULL);
        }
    }

    /** Returns {@link RowFunction#getMagnitude} of the results, given that of the values. */
    double getMagnitude(double valueMagnitude, long constant) {
        if (!Double.isFinite(valueMagnitude)
                || (this == ROUNDED_QUOTIENT && valueMagnitude + (double) constant >= RowFunction.MAX_MAGNITUDE)) {
            return Double.POSITIVE_INFINITY;
        }
        return switch (this) {
            case SIGN, REMAINDER -> (double) constant;
            default -> Math.ceil(valueMagnitude / (double) constant);
        };
    }
}
