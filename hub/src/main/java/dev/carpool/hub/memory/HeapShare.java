package dev.carpool.hub.memory;

/** The default division of a hub's heap. All limits can be reached at once, so the shares add up to less than 1. */
public enum HeapShare {
    RETAINED_CELLS(0.3),
    ROLLUP_GROUPS(0.1),
    FRAGMENT_CACHE(0.05),
    CODE_MAP_CACHE(0.025),
    PATCHED_CELL_CACHE(0.025),
    CHANGE_LOG_CACHE(0.0125),
    RUNNING_FRAGMENTS(1.0 / 3),
    RESIDUAL_CACHE(1.0 / 32),
    DOWNLOADS(0.1);

    private final double fraction;

    HeapShare(double fraction) {
        this.fraction = fraction;
    }

    /** Returns this share of the process's maximum heap. */
    public long getMib() {
        return (long) (fraction * (double) (Runtime.getRuntime().maxMemory() >> 20));
    }

    /** Returns this share's limit in bytes, if a setting gives {@code baseBytes} to the share {@code base}. */
    public long scaleFrom(HeapShare base, long baseBytes) {
        return Math.round((double) baseBytes * (fraction / base.fraction));
    }
}
