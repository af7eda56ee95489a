package dev.carpool.transport.codec;

import java.util.List;

/**
 * Columns of equal length that predict each other. The decoder fills in the arrays that the encoder reads.
 *
 * @param sortColumn the column by which the rows are sorted, or {@link Predictor#NONE}
 * @param knownRows the rows that are coded already; it is empty if there are none
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified, and never compared by content.
record CodingTable(List<Column> columns, int sortColumn, boolean[] knownRows) {
    /** The decoder knows a column's bounds only if its plan needs them. The unit is a power of ten that divides many values. */
    static final class Column {
        static final int MAX_UNIT_EXPONENT = 6;
        private static final int UNIT_SAMPLE_ROWS = 512;

        final long[] values;
        long minimum;
        long maximum;
        long unit = 1;

        Column(long[] values) {
            this.values = values;
        }

        /** Sets the bounds and the unit from the values. */
        void measureValues() {
            long least = Long.MAX_VALUE;
            long greatest = Long.MIN_VALUE;
            for (long value : values) {
                least = Math.min(least, value);
                greatest = Math.max(greatest, value);
            }
            minimum = least;
            maximum = greatest;
            unit = least == greatest ? 1 : findUnit();
        }

        /** Returns the power of ten that saves the most bits by dividing the values. */
        private long findUnit() {
            int[] divisibleCounts = new int[MAX_UNIT_EXPONENT + 1];
            int sampleSize = Math.min(values.length, UNIT_SAMPLE_ROWS);
            for (int index = 0; index < sampleSize; index++) {
                long value = values[(int) ((long) index * values.length / sampleSize)];
                for (int exponent = 1; exponent <= MAX_UNIT_EXPONENT && value != 0 && value % 10 == 0; exponent++) {
                    divisibleCounts[exponent]++;
                    value /= 10;
                }
            }
            long bestUnit = 1;
            double bestSaving = sampleSize / 4.0 + 4;
            for (int exponent = 1; exponent <= MAX_UNIT_EXPONENT; exponent++) {
                long candidate = Math.powExact(10L, exponent);
                double saving =
                        (divisibleCounts[exponent] - 2.0 * sampleSize / candidate) * RangeCoder.getLength(candidate);
                if (saving > bestSaving) {
                    bestSaving = saving;
                    bestUnit = candidate;
                }
            }
            return bestUnit;
        }

        /** Returns a column with the same bounds and unit, and the values of some rows, which are ascending. */
        Column selectRows(int[] rows, int count) {
            if (count == values.length) {
                return this;
            }
            Column selected = new Column(new long[count]);
            for (int index = 0; index < count; index++) {
                selected.values[index] = values[rows[index]];
            }
            selected.minimum = minimum;
            selected.maximum = maximum;
            selected.unit = unit;
            return selected;
        }
    }

    Column getColumn(int index) {
        return columns.get(index);
    }

    boolean isKnown(int row) {
        return row < knownRows.length && knownRows[row];
    }

    int getRowCount() {
        return columns.getFirst().values.length;
    }
}
