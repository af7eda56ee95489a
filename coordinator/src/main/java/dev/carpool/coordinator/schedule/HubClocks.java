package dev.carpool.coordinator.schedule;

import dev.carpool.protocol.ClockReading;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Translates the leader's monotonic clock to the hubs', from their heartbeat replies. */
final class HubClocks {
    /** By hub, a reading less the leader's clock when the reading had arrived. */
    private final Map<String, ClockReading> offsetsByHub = new HashMap<>();

    void addReading(String hub, ClockReading reading, long receivedAtNanos) {
        offsetsByHub.put(hub, reading.plusNanos(-receivedAtNanos));
    }

    /** Returns an instant on a hub's clock that is not after the leader's {@code nanos}. */
    Optional<ClockReading> findLowerBound(String hub, long nanos) {
        return Optional.ofNullable(offsetsByHub.get(hub)).map(offset -> offset.plusNanos(nanos));
    }
}
