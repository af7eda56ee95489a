package dev.carpool.protocol;

/** An instant on a hub's monotonic clock. It has a meaning only in the process that {@code processId} identifies. */
public record ClockReading(long processId, long nanos) {
    public ClockReading plusNanos(long addedNanos) {
        return new ClockReading(processId, nanos + addedNanos);
    }
}
