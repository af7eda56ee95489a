package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogClockTest {
    private long nanos;

    @ParameterizedTest
    @CsvSource({"100005, 100005", "100300, 100300", "186400, 100005", "13600, 100005"})
    void wallClockCountsOnlyIfItIsSlightlyAheadOfTheCluster(long wallSeconds, long expectedSeconds) {
        LogClock clock = new LogClock(() -> Instant.ofEpochSecond(wallSeconds), () -> nanos, Duration.ofMinutes(10));
        clock.setClusterMicros(TimeUnit.SECONDS.toMicros(100_000));
        nanos += TimeUnit.SECONDS.toNanos(5);

        assertThat(clock.getEpochMicros()).isEqualTo(TimeUnit.SECONDS.toMicros(expectedSeconds));
    }
}
