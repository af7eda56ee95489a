package dev.carpool.hub.execute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.protocol.Heartbeat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HubUseTrackerTest {
    private static final IntRanges SITES = IntRanges.range(0, 3);

    @Test
    void hubIsUsedOnlyWhileHeartbeatsAssignItASite() {
        AtomicLong nanos = new AtomicLong();
        HubUseTracker tracker = new HubUseTracker(nanos::get);
        nanos.set(TimeUnit.SECONDS.toNanos(5));
        assertThat(tracker.isUsed()).isTrue();

        nanos.set(TimeUnit.SECONDS.toNanos(9));
        assertThat(tracker.isUsed()).isFalse();
        tracker.applyHeartbeat(createHeartbeat(SITES), SITES);
        assertThat(tracker.isUsed()).isFalse();
        tracker.applyHeartbeat(createHeartbeat(IntRanges.of(0, 2)), SITES);
        assertThat(tracker.isUsed()).isTrue();
    }

    private static Heartbeat createHeartbeat(IntRanges sitesOfOtherHubs) {
        return new Heartbeat(1, List.of(), 0, 0, IntRanges.EMPTY, sitesOfOtherHubs, Map.of());
    }
}
