package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BackgroundGateTest {
    private final AtomicLong nanos = new AtomicLong();
    private final BackgroundGate gate =
            new BackgroundGate(new StoreClock(nanos::get, 1, InstantSource.fixed(Instant.EPOCH)));

    @Test
    void closesOnlyWhileNearlyAllSamplesFindTheWorkersBusy() {
        recordSamples(3, true);
        assertThat(gate.isOpen()).isTrue();
        recordSamples(1, true);
        recordSamples(1, false);
        assertThat(gate.isOpen()).isFalse();
        recordSamples(1, false);
        assertThat(gate.isOpen()).isTrue();
    }

    @Test
    void opensAfterAMinuteOfSaturationDespiteShortInterruptions() {
        for (int round = 0; round < 5; round++) {
            recordSamples(50, true);
            assertThat(gate.isOpen()).isFalse();
            recordSamples(10, false);
        }
        recordSamples(10, true);
        assertThat(gate.isSaturated()).isTrue();
        assertThat(gate.isOpen()).isTrue();

        recordSamples(60, false);
        recordSamples(5, true);
        assertThat(gate.isOpen()).as("a new saturation").isFalse();
    }

    private void recordSamples(int sampleCount, boolean areAllBusy) {
        for (int index = 0; index < sampleCount; index++) {
            nanos.addAndGet(Duration.ofMillis(200).toNanos());
            gate.recordWorkerSample(areAllBusy);
        }
    }
}
