package dev.carpool.bench.data;

import java.util.SplittableRandom;

/** Maps uniform numbers to indexes, in proportion to their weights. */
public final class WeightedSampler {
    private final double[] cumulativeWeights;
    /** For each of equal fractions of the total weight, the index at its start. The length is a power of two. */
    private final int[] startIndexes;

    public WeightedSampler(double... weights) {
        cumulativeWeights = new double[weights.length];
        double total = 0;
        for (int index = 0; index < weights.length; index++) {
            total += weights[index];
            cumulativeWeights[index] = total;
        }
        startIndexes = new int[2 * Integer.highestOneBit(weights.length)];
        for (int bucket = 1; bucket < startIndexes.length; bucket++) {
            startIndexes[bucket] = findIndexFrom(startIndexes[bucket - 1], (double) bucket / startIndexes.length);
        }
    }

    public int sampleIndex(SplittableRandom random) {
        return findIndex(random.nextDouble());
    }

    /** The inverse of the cumulative distribution, with each index spread over [index, index + 1). */
    double getQuantile(double fraction) {
        double weight = fraction * getTotalWeight();
        int index = findIndex(fraction);
        double lowerWeight = index == 0 ? 0 : cumulativeWeights[index - 1];
        return index + (weight - lowerWeight) / (cumulativeWeights[index] - lowerWeight);
    }

    private double getTotalWeight() {
        return cumulativeWeights[cumulativeWeights.length - 1];
    }

    private int findIndex(double fraction) {
        int bucket = Math.min(startIndexes.length - 1, (int) (fraction * startIndexes.length));
        return findIndexFrom(startIndexes[bucket], fraction);
    }

    private int findIndexFrom(int startIndex, double fraction) {
        double weight = fraction * getTotalWeight();
        int index = startIndex;
        while (cumulativeWeights[index] < weight) {
            index++;
        }
        return index;
    }
}
