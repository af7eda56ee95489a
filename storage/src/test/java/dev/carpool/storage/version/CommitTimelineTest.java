package dev.carpool.storage.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitTimelineTest {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final long startNanos = System.nanoTime();

    @TempDir
    Path directory;

    @BeforeEach
    void writeMarks() {
        CommitTimeline timeline = openTimeline(0);
        timeline.addMark(10, startNanos - 200 * SECOND_NANOS);
        timeline.addMark(20, startNanos - 5 * SECOND_NANOS);
    }

    @Test
    void keepsTheTimesOfCommitsAcrossARestart() {
        CommitTimeline timeline = openTimeline(0);
        assertThat(timeline.getCompleteAtNanos(19)).isEqualTo(startNanos - 200 * SECOND_NANOS);
        assertThat(timeline.getCompleteAtNanos(20)).isEqualTo(startNanos - 5 * SECOND_NANOS);
    }

    @Test
    void reportsNoCommitAsFreshAfterTheClockWasSetBack() {
        CommitTimeline timeline = openTimeline(-300);
        assertThat(timeline.getCompleteAtNanos(19)).isEqualTo(startNanos - 200 * SECOND_NANOS);
        assertThat(timeline.getCompleteAtNanos(20)).isLessThan(System.nanoTime() - 60 * SECOND_NANOS);
    }

    @Test
    void usesTheEarlierMarkIfARecordIsCorrupt() throws IOException {
        byte[] bytes = Files.readAllBytes(directory.resolve("times"));
        bytes[bytes.length - 14] ^= 1;
        Files.write(directory.resolve("times"), bytes);
        assertThat(openTimeline(0).getCompleteAtNanos(20)).isEqualTo(startNanos - 200 * SECOND_NANOS);
    }

    private CommitTimeline openTimeline(long clockOffsetSeconds) {
        return new CommitTimeline(
                directory.resolve("times"), () -> (System.nanoTime() + clockOffsetSeconds * SECOND_NANOS) / 1000);
    }
}
