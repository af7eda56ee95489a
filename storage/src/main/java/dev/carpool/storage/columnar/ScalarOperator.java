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
        long[] results = ScanCursor.borrowVector();
        switch (this) {
            case ABSOLUTE_VALUE -> computeMagnitudes(values, count, results);
            case SIGN -> computeSigns(values, count, results);
            case REMAINDER -> computeRemainders(values, count, constant, results);
            case TRUNCATED_QUOTIENT -> divide(values, count, constant, 0, 0, results);
            case FLOOR_QUOTIENT -> divide(values, count, constant, 0, constant - 1, results);
            case CEILING_QUOTIENT -> divide(values, count, constant, constant - 1, 0, results);
            case ROUNDED_QUOTIENT -> divide(values, count, constant, constant / 2, constant / 2, results);
        }
        for (int index = 0; index < count; index++) {
            values[index] = Flags.select(Flags.isNotNull(values[index]), results[index], PackedColumn.NULL);
        }
        ScanCursor.returnVector(results);
    }

    /** Returns {@link RowFunction#getMagnitude} of the results, given that of the values. */
    double getMagnitude(double valueMagnitude, long constant) {
        return ((this == SIGN || this == REMAINDER) && Double.isFinite(valueMagnitude))
                ? (double) constant
                : Math.ceil(valueMagnitude / (double) constant);
    }

    private static void computeMagnitudes(long[] values, int count, long[] results) {
        for (int index = 0; index < count; index++) {
            results[index] = Math.abs(values[index]);
        }
    }

    private static void computeSigns(long[] values, int count, long[] results) {
        for (int index = 0; index < count; index++) {
            results[index] = (values[index] >> 63) | (-values[index] >>> 63);
        }
    }

    private static void computeRemainders(long[] values, int count, long divisor, long[] results) {
        divide(values, count, divisor, 0, 0, results);
        for (int index = 0; index < count; index++) {
            results[index] = values[index] - results[index] * divisor;
        }
    }

    /** Divides each value's magnitude plus a bias, which is below the divisor, and restores the sign. */
    private static void divide(
            long[] values, int count, long divisor, long positiveBias, long negativeBias, long[] results) {
        long reciprocal = Long.divideUnsigned(-1L, divisor);
        for (int index = 0; index < count; index++) {
            long sign = values[index] >> 63;
            long dividend = Math.abs(values[index]) + Flags.select(-sign, negativeBias, positiveBias);
            results[index] = (divideUnsigned(dividend, divisor, reciprocal) ^ sign) - sign;
        }
    }

    /**
     * Returns the quotient at a fifth of the cost of a division. The product with the reciprocal is the quotient or 1 less.
     *
     * @param reciprocal the unsigned quotient of -1 and the divisor
     */
    static long divideUnsigned(long dividend, long divisor, long reciprocal) {
        long quotient = Math.unsignedMultiplyHigh(dividend, reciprocal);
        return quotient + ((divisor - 1 - (dividend - quotient * divisor)) >>> 63);
    }
}
