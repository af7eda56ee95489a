package dev.carpool.planner.cost;

import dev.carpool.core.statistics.TableStatistics;
import java.util.ArrayList;
import java.util.List;

/**
 * The frequencies of a key's values, as the number of values in each probability class. Class {@code i} has a
 * probability near {@code 2^-i}. This keeps the skew that a distinct count alone would lose.
 */
final class Distribution {
    static final Distribution CONSTANT = uniform(1);

    private static final int CLASS_COUNT = 64;
    private static final int BISECTION_STEPS = 16;

    private final double[] valueCounts = new double[CLASS_COUNT];
    private final double[] masses = new double[CLASS_COUNT];

    private Distribution() {}

    static Distribution uniform(double valueCount) {
        Distribution result = new Distribution();
        result.add(Math.max(1, valueCount), 1);
        return result;
    }

    /** Fits a Zipf distribution to the non-null values of a column. */
    static Distribution fitNonNull(TableStatistics.ColumnStatistics column) {
        double nullFraction = Math.min(column.nullFraction(), 0.999);
        double valueCount = Math.max(1, column.distinctCount() - (nullFraction > 0 ? 1 : 0));
        double low = 0;
        double high = 4;
        for (int step = 0; step < BISECTION_STEPS; step++) {
            double exponent = (low + high) / 2;
            if (zipf(valueCount, exponent).withNulls(nullFraction).getEntropyBits() > column.entropyBits()) {
                low = exponent;
            } else {
                high = exponent;
            }
        }
        return zipf(valueCount, low);
    }

    private static Distribution zipf(double valueCount, double exponent) {
        List<double[]> groups = new ArrayList<>();
        double totalWeight = 0;
        for (long rank = 1; rank <= valueCount; rank *= 2) {
            double count = Math.min((double) rank, valueCount - rank + 1);
            double weight = count * Math.pow(rank + (count - 1) / 2, -exponent);
            groups.add(new double[] {count, weight});
            totalWeight += weight;
        }
        Distribution result = new Distribution();
        for (double[] group : groups) {
            result.add(group[0], group[1] / totalWeight);
        }
        return result;
    }

    Distribution withNulls(double nullFraction) {
        Distribution result = new Distribution();
        result.add(1, nullFraction);
        for (int index = 0; index < CLASS_COUNT; index++) {
            result.add(valueCounts[index], masses[index] * (1 - nullFraction));
        }
        return result;
    }

    /** Returns the distribution of pairs of independent values. */
    Distribution multiply(Distribution other) {
        Distribution result = new Distribution();
        for (int left = 0; left < CLASS_COUNT; left++) {
            for (int right = 0; masses[left] > 0 && right < CLASS_COUNT; right++) {
                result.add(valueCounts[left] * other.valueCounts[right], masses[left] * other.masses[right]);
            }
        }
        return result;
    }

    /** Returns the expected number of distinct values among rowCount rows. */
    double estimateDistinctCount(double rowCount) {
        double distinctCount = 0;
        for (int index = 0; index < CLASS_COUNT; index++) {
            if (masses[index] > 0) {
                double rowsPerValue = rowCount * masses[index] / valueCounts[index];
                distinctCount += valueCounts[index]
                        * (rowsPerValue > 8 ? 1 : rowsPerValue < 0.01 ? rowsPerValue : 1 - Math.exp(-rowsPerValue));
            }
        }
        return distinctCount;
    }

    /** Returns the probability that two rows have the same value. */
    double getCollisionProbability() {
        double probability = 0;
        for (int index = 0; index < CLASS_COUNT; index++) {
            probability += masses[index] > 0 ? masses[index] * masses[index] / valueCounts[index] : 0;
        }
        return probability;
    }

    double getEntropyBits() {
        double bits = 0;
        for (int index = 0; index < CLASS_COUNT; index++) {
            if (masses[index] > 0) {
                bits += masses[index] * log2(valueCounts[index] / masses[index]);
            }
        }
        return bits;
    }

    static double log2(double value) {
        return Math.log(value) / Math.log(2);
    }

    private void add(double valueCount, double mass) {
        if (mass > 0 && valueCount > 0) {
            int index = Math.clamp(Math.getExponent(valueCount / mass), 0, CLASS_COUNT - 1);
            valueCounts[index] += valueCount;
            masses[index] += mass;
        }
    }
}
