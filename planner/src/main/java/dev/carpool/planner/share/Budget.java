package dev.carpool.planner.share;

/**
 * The estimated bytes that the planner has spent, against those of planning each query alone.
 *
 * @param unsharedBytes the bytes of planning each query alone
 */
record Budget(double unsharedBytes, double spentBytes, int queryCount) {
    static final Budget EMPTY = new Budget(0, 0, 0);

    /** Speculation may exceed the savings so far by this share of the unshared bytes. */
    private static final double SPECULATION_ALLOWANCE = 0.02;

    /** History is halved after this many fragments, so that the budget follows a changing workload. */
    private static final int DECAY_QUERY_COUNT = 250_000;

    /** journal/rent-or-buy.md has the sweep of these three. */
    private static final double MIN_RENT_MULTIPLIER = 1.5;

    private static final double MAX_RENT_MULTIPLIER = 8;
    private static final double MULTIPLIER_PER_GAIN = 0.25;

    Budget add(double windowUnsharedBytes, double windowSpentBytes, int windowQueryCount) {
        int divisor = queryCount > DECAY_QUERY_COUNT ? 2 : 1;
        return new Budget(
                unsharedBytes / divisor + windowUnsharedBytes,
                spentBytes / divisor + windowSpentBytes,
                queryCount / divisor + windowQueryCount);
    }

    /** Only savings pay for speculation, so a workload without overlap costs hardly more than without sharing. */
    double getCreditBytes() {
        return unsharedBytes * (1 + SPECULATION_ALLOWANCE) - spentBytes;
    }

    /** Returns the future rent expected for each byte of past rent. A workload that has recurred is trusted further. */
    double getRentMultiplier() {
        return Math.clamp(
                MULTIPLIER_PER_GAIN * unsharedBytes / Math.max(1, spentBytes),
                MIN_RENT_MULTIPLIER,
                MAX_RENT_MULTIPLIER);
    }
}
