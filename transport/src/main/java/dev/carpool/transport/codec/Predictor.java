package dev.carpool.transport.codec;

import java.util.stream.IntStream;

/**
 * The rule that guesses a column's value from earlier rows, and from the columns coded before it. Components that name
 * a column are {@link #NONE} when unused.
 *
 * @param base the column that the value is proportional to; NONE stands for the constant 1
 * @param offset a column that is added to the product, times {@code offsetSign}
 * @param firstGroup with {@code secondGroup}, the columns whose values select the earlier rows to learn from
 */
record Predictor(Kind kind, int base, int offset, int offsetSign, int firstGroup, int secondGroup) {
    static final int NONE = -1;

    enum Kind {
        /** The column's origin. */
        ORIGIN,
        /** The group's last value, from which the difference is coded: sorted keys, timestamps, levels. */
        DELTA,
        /** The group's last value, or else the value itself is coded: categories. */
        REPEAT,
        /** The base times the column's unit: a quantity from a row count. */
        SCALED,
        /** The base times the group's last ratio: an amount from a quantity, at a price that changes rarely. */
        RATIO,
        /** The base times the group's moving average ratio: noisy totals. */
        MEAN_RATIO,
        /** The base times a divisor of the group's recent values, which is also the unit: an amount without its quantity. */
        MULTIPLE
    }

    static Predictor of(Kind kind) {
        return new Predictor(kind, NONE, NONE, 0, NONE, NONE);
    }

    /** Returns the columns that must be coded first. */
    IntStream streamInputs() {
        return IntStream.of(base, offset, firstGroup, secondGroup).filter(column -> column != NONE);
    }
}
