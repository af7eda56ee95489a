package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.RangeCoder;
import java.util.Arrays;

/** A stable radix sort of keys with payloads, from the most significant digit. It reuses its buffers. */
public final class PairSorter {
    private static final int MAX_INSERTION_COUNT = 24;
    private static final int MAX_DIGIT_BITS = 16;

    private long[] keyBuffer = {};
    private int[] payloadBuffer = {};
    private int[] offsets = {};

    public void sort(long[] keys, int[] payloads, int start, int end) {
        if (end - start <= MAX_INSERTION_COUNT || !sortByDigits(keys, payloads, start, end)) {
            sortByInsertion(keys, payloads, start, end);
        }
    }

    /** Returns false if short stretches are still unsorted. */
    private boolean sortByDigits(long[] keys, int[] payloads, int start, int end) {
        if (isSorted(keys, start, end)) {
            return true;
        }
        long minimum = keys[start];
        long maximum = minimum;
        for (int index = start; index < end; index++) {
            minimum = Math.min(minimum, keys[index]);
            maximum = Math.max(maximum, keys[index]);
        }
        int digitBits = Math.min(MAX_DIGIT_BITS, RangeCoder.getLength(end - start) + 1);
        int shift = Math.max(0, RangeCoder.getLength(maximum - minimum) - digitBits);
        int bucketCount = (int) ((maximum - minimum) >>> shift) + 1;
        if (keyBuffer.length < end - start) {
            keyBuffer = new long[Math.min(keys.length, 2 * (end - start))];
            payloadBuffer = new int[keyBuffer.length];
        }
        if (offsets.length <= bucketCount) {
            offsets = new int[2 * bucketCount];
        }
        countDigits(keys, start, end, minimum, shift, bucketCount);
        distribute(keys, payloads, start, end, minimum, shift);
        if (shift > 0) {
            sortLargeBuckets(keys, payloads, start, end, minimum, shift);
        }
        return shift == 0;
    }

    private void countDigits(long[] keys, int start, int end, long minimum, int shift, int bucketCount) {
        Arrays.fill(offsets, 0, bucketCount + 1, 0);
        for (int index = start; index < end; index++) {
            offsets[(int) ((keys[index] - minimum) >>> shift) + 1]++;
        }
        for (int bucket = 1; bucket < bucketCount; bucket++) {
            offsets[bucket] += offsets[bucket - 1];
        }
    }

    private void distribute(long[] keys, int[] payloads, int start, int end, long minimum, int shift) {
        for (int index = start; index < end; index++) {
            int target = offsets[(int) ((keys[index] - minimum) >>> shift)]++;
            keyBuffer[target] = keys[index];
            payloadBuffer[target] = payloads[index];
        }
        System.arraycopy(keyBuffer, 0, keys, start, end - start);
        System.arraycopy(payloadBuffer, 0, payloads, start, end - start);
    }

    /** A bucket of more than twice the step contains two successive probes. */
    private void sortLargeBuckets(long[] keys, int[] payloads, int start, int end, long minimum, int shift) {
        int step = MAX_INSERTION_COUNT / 2;
        for (int probe = start; probe + step < end; ) {
            long digit = (keys[probe] - minimum) >>> shift;
            int first = probe;
            probe += step;
            if ((keys[probe] - minimum) >>> shift == digit) {
                while (first > start && (keys[first - 1] - minimum) >>> shift == digit) {
                    first--;
                }
                while (probe < end && (keys[probe] - minimum) >>> shift == digit) {
                    probe++;
                }
                sortByDigits(keys, payloads, first, probe);
            }
        }
    }

    private static boolean isSorted(long[] keys, int start, int end) {
        int index = start + 1;
        while (index < end && keys[index - 1] <= keys[index]) {
            index++;
        }
        return index >= end;
    }

    private static void sortByInsertion(long[] keys, int[] payloads, int start, int end) {
        for (int index = start + 1; index < end; index++) {
            long key = keys[index];
            if (key < keys[index - 1]) {
                int payload = payloads[index];
                int target = index;
                do {
                    keys[target] = keys[target - 1];
                    payloads[target] = payloads[target - 1];
                    target--;
                } while (target > start && key < keys[target - 1]);
                keys[target] = key;
                payloads[target] = payload;
            }
        }
    }
}
