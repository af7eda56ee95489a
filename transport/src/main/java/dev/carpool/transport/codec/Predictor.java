package dev.carpool.transport.codec;

/**
 * The rule that predicts a column's value from earlier rows, and from the columns coded before it. Components that name
 * a column are {@link #NONE} when unused.
 *
 * @param base the column that the value is proportional to; NONE stands for the constant 1
 * @param offset a column that is added to the product, times {@code offsetSign}
 * @param factor a column that often divides the value without its offset, as a quantity divides an amount
 * @param firstGroup with {@code secondGroup}, the columns whose values select the earlier rows to learn from
 */
record Predictor(Kind kind, int base, int offset, int offsetSign, int factor, int firstGroup, int secondGroup) {
    static final int NONE = -1;

    enum Kind {
        /** The column's origin. The base only predicts the size of the residual. */
        ORIGIN,
        /** The least value that keeps a sort key ascending. The base counts the values that remain in the run. */
        ASCENDING,
        /** The group's last value, from which the difference is coded: timestamps, levels. */
        DELTA,
        /** One of the group's last two distinct values, or else the value is coded as a category. */
        REPEAT,
        /** No prediction: the value is coded by its frequency in the group. */
        CATEGORY,
        /** The base times the column's unit: a quantity from a row count. */
        SCALED,
        /** The base times one of the group's last two ratios: an amount from a quantity, at a price that changes rarely. */
        RATIO,
        /** The base times the group's moving average ratio: noisy totals. */
        MEAN_RATIO,
        /** The base times a divisor of the group's recent values, which is also the unit: an amount without its quantity. */
        MULTIPLE;

        boolean isCategorical() {
            return this == REPEAT || this == CATEGORY;
        }
    }

    static Predictor of(Kind kind, int base) {
        return new Predictor(kind, base, NONE, 0, NONE, NONE, NONE);
    }

    Predictor withGroups(int first, int second) {
        return new Predictor(kind, base, offset, offsetSign, factor, first, second);
    }

    Predictor withOffset(int column, int sign) {
        return new Predictor(kind, base, column, sign, factor, firstGroup, secondGroup);
    }

    Predictor withFactor(int column) {
        return new Predictor(kind, base, offset, offsetSign, column, firstGroup, secondGroup);
    }

    /** Returns the columns that must be coded first, and NONE for each unused component. */
    int[] getInputs() {
        return new int[] {base, offset, factor, firstGroup, secondGroup};
    }
}
