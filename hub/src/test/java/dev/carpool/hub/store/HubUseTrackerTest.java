package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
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
        tracker.recordAssignment(SITES, SITES);
        assertThat(tracker.isUsed()).isFalse();
        tracker.recordAssignment(IntRanges.of(0, 2), SITES);
        assertThat(tracker.isUsed()).isTrue();
    }
}
