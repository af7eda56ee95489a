package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.Logarithms;
import dev.carpool.transport.codec.RangeCoder;
import java.util.Arrays;

/**
 * Codes large partitions whose values recur, such as the products of a day: the count of each known value given its
 * recent rates, and then the new values.
 */
final class HistogramModel extends PartitionModel {

    /** Each known value costs time in every partition. */
    private static final int MAX_ENTRIES_PER_ROW = 24;

    private static final float SLOW_DECAY = 0.99f;
    private static final float FAST_DECAY = 0.7f;
    private static final int MEAN_BUCKET_COUNT = 64;
    private static final int PRESENCE_BUCKET_COUNT = 12;
    private static final int RARE_VALUE_BITS = 5;
    private static final int DECISION_COUNT = 16;
    private static final int MAX_STEP_COUNT = 6;

    private final DeltaModel newValues;
    private final NumberModel numbers;
    private final BitCounters counters;

    /** For each size of the slow mean, the sums of a regression of the count on the fast mean. */
    private final float[] covariances = new float[MEAN_BUCKET_COUNT];

    private final float[] variances = new float[MEAN_BUCKET_COUNT];
    private final float[] fastWeights = new float[MEAN_BUCKET_COUNT];

    private long[] values = {};

    /** For each known value, three decayed sums: its counts slowly, its counts fast, and its presence. */
    private float[] sums = {};

    private int size;
    private float slowRowCount;
    private float fastRowCount;
    private float partitionCount;

    HistogramModel(RangeCoder coder, StagePlan plan) {
        super(coder, plan);
        newValues = new DeltaModel(coder, plan);
        numbers = new NumberModel(coder);
        counters = new BitCounters(coder, MEAN_BUCKET_COUNT * DECISION_COUNT, PRESENCE_BUCKET_COUNT);
    }

    @Override
    long estimateHeapBytes() {
        return super.estimateHeapBytes() + (long) Long.BYTES * values.length + (long) Float.BYTES * sums.length;
    }

    @Override
    void codePartition(Runs runs, int rowCount) {
        if (size > 0
                && !coder.codeBit(!runs.isDecoder && hasKnownValues(runs), 63 << (RangeCoder.PROBABILITY_BITS - 6))) {
            size = 0;
            slowRowCount = 0;
            fastRowCount = 0;
            partitionCount = 0;
        }
        int remaining = rowCount - codeKnownValues(runs, rowCount);
        slowRowCount = slowRowCount * SLOW_DECAY + rowCount;
        fastRowCount = fastRowCount * FAST_DECAY + rowCount;
        partitionCount = partitionCount * SLOW_DECAY + 1;
        if (remaining > 0) {
            int firstRun = runs.isDecoder ? runs.end : runs.start;
            double startBits = coder.getBitCount();
            newValues.codePartition(runs, remaining);
            int earlierSize = size;
            insertValues(runs, firstRun);
            firstOccurrenceBits +=
                    Math.max(0, coder.getBitCount() - startBits - RARE_VALUE_BITS * (size - earlierSize));
        }
        int capacity = (int) Math.min(4f * plan.capacity(), MAX_ENTRIES_PER_ROW * slowRowCount / partitionCount);
        for (float minPresence = 0.25f; size > capacity; minPresence *= 1.25f) {
            removeRareValues(minPresence);
        }
    }

    /** Identifiers that never recur are not worth a pass over the known values. */
    private boolean hasKnownValues(Runs runs) {
        int knownCount = 0;
        for (int run = runs.start; run < runs.end; run++) {
            knownCount += Arrays.binarySearch(values, 0, size, runs.values[run]) >= 0 ? 1 : 0;
            if (knownCount > (runs.end - runs.start) / 256) {
                return true;
            }
        }
        return false;
    }

    /** Returns the sum of their counts. */
    private int codeKnownValues(Runs runs, int rowCount) {
        for (int bucket = 0; bucket < MEAN_BUCKET_COUNT; bucket++) {
            fastWeights[bucket] = Math.clamp(covariances[bucket] / (variances[bucket] + 1), 0, 0.95f);
        }
        float slowScale = rowCount / slowRowCount;
        float fastScale = rowCount / fastRowCount;
        int total = 0;
        int run = runs.isDecoder ? Integer.MAX_VALUE : runs.start;
        for (int entry = 0; entry < size; entry++) {
            int count = 0;
            for (; run < runs.end && runs.values[run] <= values[entry]; run++) {
                if (runs.values[run] == values[entry]) {
                    count = runs.counts[run];
                    runs.counts[run] = 0;
                }
            }
            count = codeEntry(count, 3 * entry, slowScale, fastScale);
            runs.add(values[entry], count);
            total += count;
        }
        return total;
    }

    private int codeEntry(int actual, int offset, float slowScale, float fastScale) {
        float slowMean = sums[offset] * slowScale;
        float trend = sums[offset + 1] * fastScale - slowMean;
        int slowBucket = getMeanBucket(slowMean);
        float mean = slowMean + fastWeights[slowBucket] * trend;
        int presence = Math.min(
                PRESENCE_BUCKET_COUNT - 1,
                (Float.floatToRawIntBits(partitionCount) - Float.floatToRawIntBits(sums[offset + 2]) + (7 << 20))
                        >>> 23);
        int node = getMeanBucket(mean) * DECISION_COUNT;
        int count = counters.codeBit(actual > 0, node, presence) ? codePositiveCount(actual, mean, node, presence) : 0;
        covariances[slowBucket] += trend * (count - slowMean);
        variances[slowBucket] += trend * trend;
        // The small constant keeps the sums from becoming subnormal, which is slow.
        sums[offset] = sums[offset] * SLOW_DECAY + (count + 1e-9f);
        sums[offset + 1] = sums[offset + 1] * FAST_DECAY + (count + 1e-9f);
        sums[offset + 2] = sums[offset + 2] * SLOW_DECAY + (Math.min(count, 1) + 1e-9f);
        return count;
    }

    /** Walks away from the mean in steps of about a standard deviation, and codes a distant count by its magnitude. */
    private int codePositiveCount(int actual, float mean, int node, int presence) {
        int pivot = Math.max(1, (int) (mean + 0.5f));
        int width = mean < 8 ? 1 : (int) (0.75 * Math.sqrt(mean));
        boolean isHigh = pivot == 1 || counters.codeBit(actual >= pivot, node + 1, presence);
        int actualDistance = isHigh ? actual - pivot : pivot - 1 - actual;
        int firstNode = node + 2 + (isHigh ? 0 : MAX_STEP_COUNT);
        int step = 0;
        while (step < MAX_STEP_COUNT
                && counters.codeBit(actualDistance >= (step + 1) * width, firstNode + step, presence)) {
            step++;
        }
        int distance = step * width;
        if (step == MAX_STEP_COUNT) {
            distance += (int) numbers.codeMagnitude(
                            actualDistance - distance + 1L,
                            Logarithms.log2(width),
                            isHigh ? presence : PRESENCE_BUCKET_COUNT)
                    - 1;
        } else if (width > 1) {
            distance += coder.codeIndex(actualDistance - distance, width);
        }
        return isHigh ? pivot + distance : pivot - 1 - distance;
    }

    /** Four buckets for each doubling. */
    private static int getMeanBucket(float mean) {
        return Math.max(
                0,
                Math.min(
                        MEAN_BUCKET_COUNT - 1,
                        (Float.floatToRawIntBits(mean) - Float.floatToRawIntBits(1f / 256)) >> 21));
    }

    /** Merges the ascending new values into the known ones, from the end. */
    private void insertValues(Runs runs, int firstRun) {
        int source = size - 1;
        for (int run = firstRun; run < runs.end; run++) {
            size += Math.min(1, runs.counts[run]);
        }
        if (size > values.length) {
            values = Arrays.copyOf(values, size + size / 2);
            sums = Arrays.copyOf(sums, 3 * values.length);
        }
        int shift = size - 1 - source;
        for (int run = runs.end - 1; shift > 0; run--) {
            if (runs.counts[run] > 0) {
                int first = -Arrays.binarySearch(values, 0, source + 1, runs.values[run]) - 1;
                moveEntries(first, first + shift, source + 1 - first);
                source = first - 1;
                int entry = source + shift--;
                values[entry] = runs.values[run];
                sums[3 * entry] = runs.counts[run];
                sums[3 * entry + 1] = runs.counts[run];
                sums[3 * entry + 2] = 1;
            }
        }
    }

    private void removeRareValues(float minPresence) {
        int keptCount = 0;
        for (int entry = 0; entry < size; entry++) {
            if (sums[3 * entry + 2] >= minPresence) {
                moveEntries(entry, keptCount++, 1);
            }
        }
        size = keptCount;
    }

    private void moveEntries(int source, int target, int count) {
        System.arraycopy(values, source, values, target, count);
        System.arraycopy(sums, 3 * source, sums, 3 * target, 3 * count);
    }
}
