package dev.carpool.bench.data;

import java.util.List;
import java.util.SplittableRandom;

/** Stateless random numbers, so that any row can be generated without those before it. */
public record Randomness(long seed) {
    /** Returns an independent source for one purpose. */
    public Randomness derive(String purpose) {
        return new Randomness(hash(purpose.hashCode(), 0));
    }

    public SplittableRandom createRandom(long firstKey, long secondKey) {
        return new SplittableRandom(hash(firstKey, secondKey));
    }

    /** Returns a uniform number in [0, 1) that depends only on the seed and the keys. */
    public double getUniform(long firstKey, long secondKey) {
        return (hash(firstKey, secondKey) >>> 11) * 0x1.0p-53;
    }

    public static <T> T choose(SplittableRandom random, List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    /** Returns an element with a probability of about 1 / (index + 1.5). */
    public static <T> T chooseZipf(SplittableRandom random, List<T> values) {
        return values.get(nextZipfIndex(random, values.size()));
    }

    public static int nextZipfIndex(SplittableRandom random, int count) {
        return Math.min(count - 1, (int) StrictMath.pow(count + 1, random.nextDouble()) - 1);
    }

    /** Returns a log-normal number with a mean of 1. */
    public static double nextLogNormal(SplittableRandom random, double sigma) {
        return StrictMath.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
    }

    private long hash(long firstKey, long secondKey) {
        return mix(mix(mix(seed) + firstKey) + secondKey);
    }

    /** One step of SplitMix64. */
    private static long mix(long value) {
        long bits = value + 0x9e3779b97f4a7c15L;
        bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }
}
