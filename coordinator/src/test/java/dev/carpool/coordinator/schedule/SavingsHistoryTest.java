package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.SavingsHistory.Sample;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SavingsHistoryTest {
    @Test
    void spansTheWholeTermWithBoundedSamples() {
        SavingsHistory history = new SavingsHistory();
        long endMs = TimeUnit.DAYS.toMillis(2);
        for (long timeMs = 0; timeMs < endMs; timeMs += 500) {
            history.addIfDue(TimeUnit.MILLISECONDS.toNanos(timeMs), new Sample(timeMs, 0, 0, 0, 0));
        }

        List<Long> times = history.getSamples(new Sample(endMs, 0, 0, 0, 0)).stream()
                .map(Sample::timeMs)
                .toList();
        assertThat(times)
                .hasSizeBetween(SavingsHistory.MAX_SAMPLE_COUNT / 2, SavingsHistory.MAX_SAMPLE_COUNT + 1)
                .startsWith(0L)
                .endsWith(endMs);
        assertThat(IntStream.range(1, times.size()).mapToLong(index -> times.get(index) - times.get(index - 1)))
                .allMatch(gapMs -> gapMs > 0 && gapMs <= 2 * endMs / SavingsHistory.MAX_SAMPLE_COUNT);
    }
}
