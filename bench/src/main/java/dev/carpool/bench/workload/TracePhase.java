package dev.carpool.bench.workload;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.carpool.bench.Arguments;

/** The kinds of load under which a query arrives, by which waits are reported. */
public enum TracePhase {
    COLD_BURST,
    LATER_BURST,
    BETWEEN_BURSTS;

    @JsonValue
    public String getLabel() {
        return Arguments.toLabel(this);
    }
}
