package dev.carpool.site.scan;

import org.jspecify.annotations.Nullable;

/**
 * How a task is computed, and what that costs.
 *
 * @param batch tasks with equal batches share their passes; null for a task that runs by itself in SQL
 * @param estimatedNanos the CPU time of the task
 */
public record ScanRoute(@Nullable Batch batch, long estimatedNanos) {
    private static final long MAX_LIGHT_NANOS = 250_000_000;

    /** Returns whether the task may take far longer than a roll-up. */
    public boolean isHeavy() {
        return estimatedNanos > MAX_LIGHT_NANOS;
    }

    /**
     * The tasks that read one input at the same versions.
     *
     * @param aggregateIndex the table's base aggregate, or {@link #ROWS}
     * @param fromVersion 0 for full scans
     */
    public record Batch(long incarnation, String table, int aggregateIndex, long fromVersion, long toVersion) {
        public static final int ROWS = -1;
    }
}
