package dev.carpool.transport.codec.multiset;

/**
 * The distinct values of each partition, with their counts. The current partition's are those from {@code start} to
 * {@code end}. The encoder's are ascending, and its model removes them as it codes them. The decoder's model adds them.
 */
final class Runs {
    final long[] values;
    final int[] counts;
    final boolean isDecoder;
    int start;
    int end;

    Runs(int capacity, boolean isDecoder) {
        this.values = new long[capacity + 1];
        this.counts = new int[capacity + 1];
        this.isDecoder = isDecoder;
    }

    /** Removes a value, and returns its count. The decoder gets 0. */
    int remove(long value) {
        for (int run = start; run < end && !isDecoder; run++) {
            if (values[run] == value) {
                int count = counts[run];
                counts[run] = 0;
                return count;
            }
        }
        return 0;
    }

    /** Removes the least remaining value, and returns its index. The decoder gets an index without meaning. */
    int removeFirst() {
        if (isDecoder) {
            return end;
        }
        while (counts[start] == 0) {
            start++;
        }
        return start++;
    }

    /** Records a value that has been coded, unless its count is 0. */
    void add(long value, int count) {
        if (isDecoder && count > 0) {
            values[end] = value;
            counts[end++] = count;
        }
    }
}
