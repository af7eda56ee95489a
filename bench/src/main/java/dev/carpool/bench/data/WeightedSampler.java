package dev.carpool.bench.data;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Maps uniform numbers to indexes, in proportion to their weights. */
public final class WeightedSampler {
    private final double[] cumulativeWeights;

    public WeightedSampler(double... weights) {
        cumulativeWeights = new double[weights.length];
        double total = 0;
        for (int index = 0; index < weights.length; index++) {
            total += weights[index];
            cumulativeWeights[index] = total;
        }
    }

    public int sampleIndex(SplittableRandom random) {
        return findIndex(random.nextDouble() * getTotalWeight());
    }

    /** The inverse of the cumulative distribution, with each index spread over [index, index + 1). */
    double getQuantile(double fraction) {
        double weight = fraction * getTotalWeight();
        int index = findIndex(weight);
        double lowerWeight = index == 0 ? 0 : cumulativeWeights[index - 1];
        return index + (weight - lowerWeight) / (cumulativeWeights[index] - lowerWeight);
    }

    private double getTotalWeight() {
        return cumulativeWeights[cumulativeWeights.length - 1];
    }

    private int findIndex(double weight) {
        int index = Arrays.binarySearch(cumulativeWeights, weight);
        return index >= 0 ? index : -index - 1;
    }
}
