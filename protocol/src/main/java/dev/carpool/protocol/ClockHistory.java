package dev.carpool.protocol;

/**
 * What a hub has seen of site clocks that were set back. A commit under such a clock is older than its version suggests.
 *
 * @param unobservedVersion the hub has not seen the clocks of the commits up to it
 * @param leadEndVersion the highest version that a clock had reached before it was set back, or 0
 * @param leadClockMicros the present time of the fastest of those clocks, had it not been set back
 */
public record ClockHistory(long unobservedVersion, long leadEndVersion, long leadClockMicros) {
    public static final ClockHistory EMPTY = new ClockHistory(0, 0, 0);
}
