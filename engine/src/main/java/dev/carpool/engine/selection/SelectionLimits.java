package dev.carpool.engine.selection;

/**
 * The thresholds of materialization, in scanned rows. They affect only speed and memory.
 *
 * @param minObservedRows the least cost of a read that counts as demand for aggregates
 * @param minResultRows the least cost of a fragment whose result is kept
 * @param minQueuedRows the cost of the queued reads, for each worker, from which aggregates are built ahead of them
 * @param partitionRows the size of a partition that spans several periods
 * @param expectedRepeatCount how often past reads are expected to recur
 * @param isAutomatic whether a background thread selects aggregates
 */
public record SelectionLimits(
        long minObservedRows,
        long minResultRows,
        long minQueuedRows,
        long partitionRows,
        double expectedRepeatCount,
        boolean isAutomatic) {
    /** Returns the limits for reads that are expected to recur some times. The more often, the cheaper the reads that count. */
    public static SelectionLimits forRepeatCount(long repeatCount) {
        return new SelectionLimits(
                80_000 / repeatCount, 800_000 / repeatCount, 600_000_000, 150_000, (double) repeatCount, true);
    }

    /**
     * Returns the weight of the first read with some dimension or measure, such as a comparison with a literal that may never
     * recur. It is small unless reads are expected to recur hundreds of times.
     */
    double getFirstReadWeight() {
        return expectedRepeatCount / (expectedRepeatCount + 200);
    }
}
