package dev.carpool.bench.shard;

import dev.carpool.bench.workload.TraceQuery;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;

/**
 * One measured part of a phase. It ends with its last outcome, but not before minDuration.
 *
 * @param trace the queries, with times from the start of the step
 */
public record Step(String name, Phase phase, Kind kind, List<TraceQuery> trace, Duration minDuration) {
    /** The step's function in the summary. */
    public enum Kind {
        /** Only brings the cluster into the state that a later step needs. */
        PREPARATION,
        COLD_BURST,
        /** The third or a later burst of the same dashboards. */
        WARM_BURST,
        BETWEEN_BURSTS,
        NEW_BURST,
        REPEATED_BURST,
        ONE_STORE,
        HIGH_LOAD
    }

    public boolean isMeasuredBurst() {
        return EnumSet.of(Kind.COLD_BURST, Kind.WARM_BURST, Kind.NEW_BURST, Kind.REPEATED_BURST)
                .contains(kind);
    }
}
