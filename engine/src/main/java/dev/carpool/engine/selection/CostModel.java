package dev.carpool.engine.selection;

/**
 * How a search weighs the savings of an aggregate against its costs. See journal/idle-time.md.
 *
 * @param repeatCount how often the reads of the demand are expected to run
 * @param spreadShare the further savings that are expected, evenly over all held dates, relative to those of the demand
 * @param scanWeight the weight of the scan that builds it
 * @param byteCost the cost of one byte of its heap, in scanned rows
 */
record CostModel(double repeatCount, double spreadShare, double scanWeight, double byteCost) {
    /** A queued read has no measured cost, and indexes make most far cheaper than their rows. */
    static final CostModel QUEUED_READS = forBurst(0.3);

    /** A build in a burst delays its reads by all of its CPU time. */
    static CostModel forBurst(double repeatCount) {
        return new CostModel(repeatCount, 0, 1, 0);
    }

    /**
     * Between bursts, CPU time is plentiful and memory is not. So a small aggregate gets all dates, since the next reads have
     * other ranges, whose edges would be read from rows.
     */
    static CostModel forIdleWorkers(double repeatCount) {
        return new CostModel(repeatCount, 0.5, 0.125, 10);
    }
}
