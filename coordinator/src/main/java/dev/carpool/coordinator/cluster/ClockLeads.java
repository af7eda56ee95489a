package dev.carpool.coordinator.cluster;

import dev.carpool.protocol.ClockHistory;

/** Merges the hubs' {@link ClockHistory}s of one term. */
final class ClockLeads {
    private long unobservedVersion;
    private long leadEndVersion;

    /** The fastest clock that was set back, less the monotonic clock. */
    private long leadOffsetMicros = Long.MIN_VALUE;

    void addReport(ClockHistory history, long monotonicMicros) {
        unobservedVersion = Math.max(unobservedVersion, history.unobservedVersion());
        if (history.leadEndVersion() != 0) {
            leadEndVersion = Math.max(leadEndVersion, history.leadEndVersion());
            leadOffsetMicros = Math.max(leadOffsetMicros, history.leadClockMicros() - monotonicMicros);
        }
    }

    /** Returns how old a clock that was set back can make a commit above {@code version}; Long.MAX_VALUE if that is unknown. */
    long getAgeMicros(long version, long monotonicMicros) {
        if (version < unobservedVersion) {
            return Long.MAX_VALUE;
        }
        return version < leadEndVersion ? leadOffsetMicros + monotonicMicros - version : 0;
    }
}
