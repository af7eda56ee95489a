package dev.carpool.site.segment;

/**
 * The sizes of a site's segments. They affect only speed and memory.
 *
 * @param minAggregatedRows the rows from which a table gets base aggregates
 * @param partitionRows the most rows of a partition with several dates
 * @param blockBytes the decoded size of a block while it is built
 * @param partitionBytes a bound on the encoded size of a partition, which is on the heap while it is built
 * @param logBytes the decoded size of a table's change log
 * @param compactionRows the number of changes from which a table's partitions are built again
 * @param periodDates the most dates of a period, which also ends with its month
 * @param minPeriodRows the rows of a base aggregate in a period from which they are summed over its dates
 * @param builderCount the most partitions that are built at once
 */
public record SegmentLimits(
        long minAggregatedRows,
        int partitionRows,
        long blockBytes,
        long partitionBytes,
        long logBytes,
        int compactionRows,
        int periodDates,
        long minPeriodRows,
        int builderCount) {
    /** A builder's blocks and partition take up to half of this, and scans need the rest. */
    private static final long HEAP_BYTES_PER_BUILDER = 400 << 20;

    public static SegmentLimits forHeap(long heapBytes, long minAggregatedRows, int threadCount) {
        return new SegmentLimits(
                minAggregatedRows,
                1_600_000,
                Math.min(heapBytes / 24, 44 << 20),
                Math.min(heapBytes / 8, 1 << 30),
                Math.min(heapBytes / 64, 16 << 20),
                8192,
                Integer.MAX_VALUE,
                10_000,
                Math.clamp(heapBytes / HEAP_BYTES_PER_BUILDER, 1, threadCount));
    }
}
