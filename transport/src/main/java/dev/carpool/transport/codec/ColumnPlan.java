package dev.carpool.transport.codec;

/**
 * How one column of a predictive chunk is coded. The logarithm of a residual is expected near {@code intercept}, plus
 * {@code slopeQuarters / 4} times the logarithm of the predictor's size.
 *
 * @param hasDigit whether the last decimal digit is coded by itself, as suits prices
 * @param hasSmallResiduals whether enough values are near their predictions to repay a {@link SymbolTable}
 */
record ColumnPlan(
        int column,
        Predictor predictor,
        boolean hasDigit,
        boolean hasSmallResiduals,
        int slopeQuarters,
        int intercept) {
    static final int MAX_SLOPE_QUARTERS = 4;
    static final int MAX_INTERCEPT = 63;
    static final int MIN_INTERCEPT = -16;
}
