package dev.carpool.transport.codec;

import dev.carpool.transport.codec.CodingTable.Column;
import java.util.Arrays;

/** Estimates, on a sample of a table's rows, the bits that a column costs with a predictor, and completes its plan. */
final class CostEstimator {
    private static final int MIN_SAMPLE_ROWS = 96;
    private static final int MAX_SAMPLE_ROWS = 1024;
    private static final int ROWS_PER_SAMPLED_ROW = 24;
    private static final double BITS_PER_INPUT = 4;
    private static final double MAX_LARGE_SHARE = 0.4;
    private static final double INPUT_PENALTY = 0.015;
    private static final double DIGIT_LEARNING_BITS = 16;

    /** The entropy of a number whose logarithm is normal is its mean logarithm plus log2 of this times the deviation. */
    private static final double SPREAD_FACTOR = 2.86;

    private final CodingTable table;
    private final int[] rows;
    private final double sampledShare;
    private final int[] digitCounts = new int[ValueCoder.DIGIT_COUNT];
    private short[] hashedCounts = {};

    /** A plan, and the estimated bits of the sampled rows. */
    record Estimate(ColumnPlan plan, double bits) {}

    /** A linear regression of the logarithms of residuals on those of their sizes. */
    private static final class Regression {
        int count;
        double sumX;
        double sumY;
        double sumXx;
        double sumXy;
        double sumYy;

        void addPoint(double x, double y) {
            count++;
            sumX += x;
            sumY += y;
            sumXx += x * x;
            sumXy += x * y;
            sumYy += y * y;
        }

        /** Returns the sum of the squared errors around the best intercept. */
        double getError(double slope) {
            double sum = sumY - slope * sumX;
            return count == 0 ? 0 : Math.max(0, sumYy - 2 * slope * sumXy + slope * slope * sumXx - sum * sum / count);
        }

        double getSpreadBits(double slope) {
            return count
                    * Math.log(SPREAD_FACTOR * Math.sqrt((getError(slope) + 1) / (count + 0.01) + 0.12))
                    / Math.log(2);
        }
    }

    CostEstimator(CodingTable table, int sampleFactor) {
        this.table = table;
        this.rows = Sample.chooseRows(
                table.getRowCount(),
                sampleFactor
                        * Math.clamp(table.getRowCount() / ROWS_PER_SAMPLED_ROW, MIN_SAMPLE_ROWS, MAX_SAMPLE_ROWS));
        this.sampledShare = (double) rows.length / table.getRowCount();
    }

    Estimate estimateCost(int columnIndex, Predictor predictor) {
        Column column = table.getColumn(columnIndex);
        boolean isCategorical = predictor.kind().isCategorical();
        Trial trial = new Trial(table, columnIndex, predictor, rows.length);
        Regression regular = new Regression();
        Regression irregular = new Regression();
        int matchCount = 0;
        int alternativeCount = 0;
        int roundedCount = 0;
        int missCount = 0;
        int unitCount = 0;
        int dividedCount = 0;
        int negativeCount = 0;
        int largeCount = 0;
        double bits = 0;
        Arrays.fill(digitCounts, 0);
        if (isCategorical) {
            hashedCounts = new short[Integer.highestOneBit(rows.length) * 32];
        }
        for (int row : rows) {
            Trial.Outcome outcome = trial.runRow(row);
            matchCount += outcome == Trial.Outcome.MATCH ? 1 : 0;
            alternativeCount += outcome == Trial.Outcome.ALTERNATIVE ? 1 : 0;
            roundedCount += outcome == Trial.Outcome.ROUNDING_ERROR ? 1 : 0;
            missCount += outcome == Trial.Outcome.MISS ? 1 : 0;
            if (outcome == Trial.Outcome.MISS && isCategorical) {
                bits += estimateCategory(column, row, predictor, trial.groupHash, missCount - 1);
            } else if (outcome == Trial.Outcome.MISS) {
                (trial.isIrregular ? irregular : regular).addPoint(trial.sizeLog, trial.magnitudeLog + trial.stepLog);
                bits += trial.magnitudeLog;
                unitCount += trial.hasUnit ? 1 : 0;
                dividedCount += trial.hasUnit && !trial.isIrregular ? 1 : 0;
                negativeCount += trial.isNegative ? 1 : 0;
                digitCounts[trial.digit] += trial.isIrregular ? 0 : 1;
                largeCount += !trial.isIrregular && trial.magnitudeLog > 3 ? 1 : 0;
            }
        }
        int unmatchedCount = missCount + roundedCount + alternativeCount;
        int slopeQuarters = findSlopeQuarters(regular, irregular);
        double slope = slopeQuarters / 4.0;
        double digitSaving = 2 * largeCount > regular.count ? estimateDigitSaving(regular.count) : 0;
        bits += Logarithms.getEntropyBits(unmatchedCount, unmatchedCount + matchCount)
                + Logarithms.getEntropyBits(missCount, unmatchedCount)
                + Logarithms.getEntropyBits(roundedCount, unmatchedCount - missCount)
                + roundedCount
                + Logarithms.getEntropyBits(dividedCount, unitCount)
                + Logarithms.getEntropyBits(negativeCount, missCount)
                + regular.getSpreadBits(slope)
                + irregular.getSpreadBits(slope)
                - digitSaving
                + sampledShare * estimateHeaderBits(column, predictor);
        for (int input : predictor.getInputs()) {
            bits *= input == Predictor.NONE ? 1 : 1 + INPUT_PENALTY / 4;
        }
        bits *= predictor.secondGroup() == Predictor.NONE ? 1 : 1 + INPUT_PENALTY;
        double intercept =
                (regular.sumY + irregular.sumY - slope * (regular.sumX + irregular.sumX)) / Math.max(1, missCount);
        return new Estimate(
                new ColumnPlan(
                        columnIndex,
                        predictor,
                        digitSaving > 0,
                        largeCount + irregular.count < rows.length * MAX_LARGE_SHARE,
                        slopeQuarters,
                        Math.clamp(Math.round(intercept), ColumnPlan.MIN_INTERCEPT, ColumnPlan.MAX_INTERCEPT)),
                bits);
    }

    private static int findSlopeQuarters(Regression regular, Regression irregular) {
        int best = 0;
        double bestError = Double.MAX_VALUE;
        for (int quarters = 0; quarters <= ColumnPlan.MAX_SLOPE_QUARTERS; quarters++) {
            double error = regular.getError(quarters / 4.0) + irregular.getError(quarters / 4.0);
            if (error < bestError - 1e-3) {
                bestError = error;
                best = quarters;
            }
        }
        return best;
    }

    private double estimateDigitSaving(int count) {
        double bits = DIGIT_LEARNING_BITS;
        for (int digitCount : digitCounts) {
            bits += digitCount == 0 ? 0 : digitCount * Logarithms.log2((float) count / digitCount);
        }
        return Math.max(0, count * (Logarithms.log2(ValueCoder.DIGIT_COUNT) - 0.15) - bits);
    }

    /** Returns the bits of a value under the counts so far in its group, which fall back on those of all groups. */
    private double estimateCategory(Column column, int row, Predictor predictor, long groupHash, int count) {
        long value = column.values[row];
        float range = (float) column.maximum - (float) column.minimum;
        float valueCount = Math.max(range, (float) (column.maximum - column.minimum)) + 1;
        float prior = Math.min(valueCount / 2, 4 + count / 4f);
        float probability = (incrementCount(2 * value + 1) + prior / valueCount) / (count + prior);
        if (predictor.firstGroup() != Predictor.NONE) {
            probability =
                    (incrementCount(groupHash + 2 * value + 2) + 2 * probability) / (incrementCount(~groupHash) + 2);
        }
        return Math.max(0, -Logarithms.log2(probability));
    }

    /** Returns the count before the increment. A slot has a tag, since a collision would make a rare value look cheap. */
    private int incrementCount(long key) {
        long hash = (key ^ key >>> 29) * 0x9e3779b97f4a7c15L;
        int slot = (int) (hash >>> 40) & (hashedCounts.length - 2);
        short tag = (short) (hash >>> 24);
        if (hashedCounts[slot] != tag) {
            hashedCounts[slot] = tag;
            hashedCounts[slot + 1] = 0;
        }
        return hashedCounts[slot + 1]++;
    }

    private static double estimateHeaderBits(Column column, Predictor predictor) {
        double bits = predictor.kind().isCategorical() ? 0 : 9;
        for (int input : predictor.getInputs()) {
            bits += input == Predictor.NONE ? 0 : BITS_PER_INPUT;
        }
        return bits
                + (PredictorState.hasOrigin(predictor, column) ? 7 + Logarithms.log2Magnitude(column.minimum) : 0)
                + (PredictorState.hasMaximum(predictor)
                        ? 7 + Logarithms.log2Magnitude(column.maximum - column.minimum)
                        : 0);
    }
}
