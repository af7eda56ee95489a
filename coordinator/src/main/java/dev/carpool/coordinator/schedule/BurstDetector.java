package dev.carpool.coordinator.schedule;

/** Compares the arrivals of the last quarter of a second with the usual rate. */
final class BurstDetector {
    private static final double SHORT_PERIOD_NANOS = 0.25e9;
    private static final double LONG_PERIOD_NANOS = 30e9;
    /** Random arrivals at a steady rate stay below this multiple of their mean. */
    private static final double USUAL_RATE_MULTIPLE = 3;

    private double recentCount;
    private double longTermCount;
    private long lastArrivalNanos;

    void addArrival(long nowNanos) {
        double elapsedNanos = longTermCount == 0 ? 0 : (double) (nowNanos - lastArrivalNanos);
        recentCount = recentCount * Math.exp(-elapsedNanos / SHORT_PERIOD_NANOS) + 1;
        longTermCount = longTermCount * Math.exp(-elapsedNanos / LONG_PERIOD_NANOS) + 1;
        lastArrivalNanos = nowNanos;
    }

    /** Returns the recent arrivals that the usual rate does not explain, as of the last arrival. */
    int getExcessCount() {
        double usualCount = longTermCount * SHORT_PERIOD_NANOS / LONG_PERIOD_NANOS;
        return (int) Math.max(0, recentCount - USUAL_RATE_MULTIPLE * usualCount);
    }
}
