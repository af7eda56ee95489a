package dev.carpool.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CpuStarvation.ThreadTimes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuStarvationTest {
    private long nowNanos;
    private final CpuStarvation starvation = new CpuStarvation(0);
    private final WriteTracker writes = new WriteTracker(() -> starvation.readClock(() -> nowNanos));

    @ParameterizedTest
    @CsvSource({
        "0, 0, 1",
        "0.002, 0.1, 1",
        "8, 24, 1",
        "0.5, 4, 1",
        "0.25, 4, 2",
        "0.05, 3, 8",
        "0.001, 3, 16",
        "0, 3, 16"
    })
    void factorGrowsOnlyIfABusyProcessGetsLittleOfACore(double runningCount, double waitingCount, int expectedFactor) {
        runSampler(Duration.ofSeconds(1), runningCount, waitingCount);

        assertThat(starvation.readFactor()).isEqualTo(expectedFactor);
    }

    /** The first two cases are threads that wake together on two cores of their own. */
    @ParameterizedTest
    @CsvSource({"20, 2, 9, 1", "10, 8, 30, 1", "3, 20, 230, 2", "3, 4, 246, 16", "1, 60, 190, 2"})
    void onlyWaitsForOtherProcessesCount(int threadCount, int runMs, int waitMs, int expectedFactor) {
        ThreadTimes total = CpuStarvation.sumThreadTimes(
                Collections.nCopies(threadCount, new ThreadTimes(runMs * 1_000_000L, waitMs * 1_000_000L)));

        runSampler(Duration.ofMillis(250), total.runNanos() / 250e6, total.waitNanos() / 250e6);

        assertThat(starvation.readFactor()).isEqualTo(expectedFactor);
    }

    @Test
    void unreadableThreadTimesKeepTheirPreviousValues(@TempDir Path directory) throws IOException {
        Map<String, ThreadTimes> previous = Map.of("7", new ThreadTimes(5, 6));
        Files.createDirectory(directory.resolve("7"));

        assertThat(CpuStarvation.readThreadTimes(directory.resolve("unlistable").toFile(), previous))
                .isEqualTo(previous);
        assertThat(CpuStarvation.readThreadTimes(directory.toFile(), previous)).isEqualTo(previous);
    }

    @Test
    void timeoutsAreNormalAgainWithinHalfAMinute() {
        runSampler(Duration.ofMinutes(5), 0.001, 3);
        runSampler(Duration.ofSeconds(25), 1, 0);

        assertThat(starvation.readFactor()).isEqualTo(1);
    }

    @Test
    void writeThatSpansAPauseOrStarvationIsNoStall() {
        var _ = writes.beginWrite();

        nowNanos += Duration.ofMinutes(1).toNanos();
        assertThat(writes.findStall()).isEmpty();
        runSampler(Duration.ofMinutes(1), 0.05, 3);
        assertThat(writes.findStall()).isEmpty();
    }

    @Test
    void writeOfARunningProcessStallsAtTheThreshold() {
        var _ = writes.beginWrite();

        runSampler(WriteTracker.STALL_THRESHOLD, 0.01, 0);

        assertThat(writes.findStall()).isPresent();
    }

    private void runSampler(Duration duration, double runningCount, double waitingCount) {
        for (int index = 0; index < duration.toMillis() / 250; index++) {
            nowNanos += Duration.ofMillis(250).toNanos();
            starvation.addSample(() -> nowNanos, runningCount, waitingCount);
        }
    }
}
