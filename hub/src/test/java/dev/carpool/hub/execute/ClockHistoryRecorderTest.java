package dev.carpool.hub.execute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.protocol.ClockHistory;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClockHistoryRecorderTest {
    private final ClockHistoryRecorder recorder = new ClockHistoryRecorder();

    @Test
    void reportsOnlyItsStartWhileNoClockIsSetBack() {
        assertThat(recorder.addSample(0, 0, 0)).isEqualTo(ClockHistory.EMPTY);
        addSample(1, 1001, 900);
        addSample(2, 1302, 900);

        assertThat(addSample(3, 1303, 1303)).isEqualTo(createHistory(1001, 0, 0));
    }

    @Test
    void extrapolatesAClockThatWasSetBack() {
        addSample(0, 1000, 0);
        addSample(1, 1301, 0);
        addSample(2, 1002, 0);

        assertThat(addSample(9, 1009, 0)).isEqualTo(createHistory(1000, 1302, 1309));
    }

    @Test
    void commitFromBeforeTheFirstSampleIsUnobserved() {
        addSample(0, 1000, 0);

        assertThat(addSample(1, 1001, 1200)).isEqualTo(createHistory(1200, 0, 0));
    }

    @Test
    void gapBetweenSamplesIsUnobserved() {
        addSample(0, 1000, 0);

        assertThat(addSample(30, 1030, 0)).isEqualTo(createHistory(1030, 0, 0));
    }

    private ClockHistory addSample(long monotonicSeconds, long clockSeconds, long commitSeconds) {
        return recorder.addSample(
                TimeUnit.SECONDS.toNanos(monotonicSeconds), clockSeconds * 1_000_000, commitSeconds * 1_000_000);
    }

    private static ClockHistory createHistory(long unobservedSeconds, long leadEndSeconds, long leadClockSeconds) {
        return new ClockHistory(
                unobservedSeconds * 1_000_000, leadEndSeconds * 1_000_000, leadClockSeconds * 1_000_000);
    }
}
