package dev.carpool.bench.shard;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.carpool.bench.Arguments;

/** The selectable parts of the shard benchmark, in the order in which they run. */
public enum Phase {
    COLD_BURST,
    LATER_BURSTS,
    NEW_BURST,
    PERIOD,
    OTHER_DASHBOARDS,
    CLASSES,
    ONE_STORE,
    HIGH_LOAD;

    @JsonValue
    @Override
    public String toString() {
        return Arguments.toLabel(this);
    }
}
