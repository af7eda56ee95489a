package dev.carpool.transport.codec;

import dev.carpool.transport.codec.CodingTable.Column;
import java.util.Arrays;

/**
 * Chooses the hints that say most about a column's residuals. It regresses four targets on each hint (whether a value
 * misses, is irregular or is negative, and the logarithm of its residual), and takes one hint at a time.
 */
final class HintSearch {
    private static final int MIN_SAMPLE_ROWS = 256;
    private static final int MAX_SAMPLE_ROWS = 3072;
    private static final int ROWS_PER_SAMPLED_ROW = 8;
    private static final int MAX_CANDIDATES = 32;
    private static final float MIN_GAIN_BITS = 8;
    private static final int PRIOR_COUNT = 3;
    private static final int MISS = 0;
    private static final int IRREGULAR = 1;
    private static final int NEGATIVE = 2;
    private static final int SIZE = 3;
    private static final int TARGET_COUNT = 4;

    private final Target[] targets = new Target[TARGET_COUNT];
    private final float[] sums = new float[Hints.VALUE_COUNT];
    private final float[] squares = new float[Hints.VALUE_COUNT];
    private final int[] counts = new int[Hints.VALUE_COUNT];

    /** The part of a target that the chosen hints do not explain, in the sampled rows that have the target. */
    private static final class Target {
        final int[] rows;
        final float[] errors;
        int count;
        float bitsPerSquare;

        Target(int capacity) {
            rows = new int[capacity];
            errors = new float[capacity];
        }

        void addValue(int row, float value) {
            rows[count] = row;
            errors[count++] = value;
        }

        void subtractMean(boolean isFlag) {
            float sum = 0;
            for (int index = 0; index < count; index++) {
                sum += errors[index];
            }
            float squareSum = 0;
            for (int index = 0; index < count; index++) {
                errors[index] -= sum / count;
                squareSum += errors[index] * errors[index];
            }
            double bits = isFlag ? Logarithms.getEntropyBits((int) sum, count) : count;
            bitsPerSquare = (float) (bits / (squareSum + 1));
            count = squareSum < 1 ? 0 : count;
        }
    }

    private HintSearch(CodingTable table, ColumnPlan plan) {
        int[] rows = Sample.chooseRows(
                table.getRowCount(),
                Math.clamp(table.getRowCount() / ROWS_PER_SAMPLED_ROW, MIN_SAMPLE_ROWS, MAX_SAMPLE_ROWS));
        Arrays.setAll(targets, _ -> new Target(rows.length));
        Trial trial = new Trial(table, plan.column(), plan.predictor(), rows.length);
        for (int row : rows) {
            Trial.Outcome outcome = trial.runRow(row);
            if (outcome != Trial.Outcome.KNOWN) {
                targets[MISS].addValue(row, outcome == Trial.Outcome.MATCH ? 0 : 1);
            }
            if (outcome == Trial.Outcome.MISS && plan.predictor().kind() == Predictor.Kind.CATEGORY) {
                Column column = table.getColumn(plan.column());
                targets[SIZE].addValue(row, (float) (column.values[row] - column.minimum));
            }
            if ((outcome == Trial.Outcome.MISS || outcome == Trial.Outcome.ROUNDING_ERROR)
                    && !plan.predictor().kind().isCategorical()) {
                targets[IRREGULAR].addValue(row, trial.isIrregular ? 1 : 0);
                targets[NEGATIVE].addValue(row, trial.isNegative ? 1 : 0);
                targets[SIZE].addValue(
                        row, trial.magnitudeLog + trial.stepLog - plan.slopeQuarters() * 0.25f * trial.sizeLog);
            }
        }
        for (int index = 0; index < TARGET_COUNT; index++) {
            targets[index].subtractMean(index != SIZE);
        }
    }

    /** Returns the indexes of up to {@link ValueCoder#MAX_HINTS} hints, the best first. */
    static int[] chooseHints(CodingTable table, ColumnPlan plan, Hints hints) {
        HintSearch search = new HintSearch(table, plan);
        int[] chosen = new int[ValueCoder.MAX_HINTS];
        int first = Math.max(0, hints.getCount() - MAX_CANDIDATES);
        boolean[] isRejected = new boolean[hints.getCount()];
        for (int count = 0; count < chosen.length; count++) {
            float bestGain = 0;
            for (int index = first; index < hints.getCount(); index++) {
                float gain = isRejected[index] ? 0 : search.fitHint(hints.getHint(index), false);
                isRejected[index] = gain < MIN_GAIN_BITS;
                if (gain > bestGain) {
                    bestGain = gain;
                    chosen[count] = index;
                }
            }
            if (bestGain < MIN_GAIN_BITS) {
                return Arrays.copyOf(chosen, count);
            }
            isRejected[chosen[count]] = true;
            search.fitHint(hints.getHint(chosen[count]), true);
        }
        return chosen;
    }

    /** Returns the bits that a hint saves in the sample, without what fitting noise would save. */
    private float fitHint(byte[] hint, boolean isChosen) {
        float gain = 0;
        for (Target target : targets) {
            for (int index = 0; index < target.count; index++) {
                int value = hint[target.rows[index]];
                sums[value] += target.errors[index];
                squares[value] += target.errors[index] * target.errors[index];
                counts[value]++;
            }
            for (int index = 0; isChosen && index < target.count; index++) {
                int value = hint[target.rows[index]];
                target.errors[index] -= sums[value] / (counts[value] + PRIOR_COUNT);
            }
            for (int value = 0; target.count > 0 && value < Hints.VALUE_COUNT; value++) {
                if (counts[value] > 0) {
                    gain += target.bitsPerSquare
                            * (sums[value] * sums[value] - squares[value])
                            / (counts[value] + PRIOR_COUNT);
                    sums[value] = 0;
                    squares[value] = 0;
                    counts[value] = 0;
                }
            }
        }
        return gain;
    }
}
