package dev.carpool.storage.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitTimelineTest {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long DECADE_NANOS = TimeUnit.DAYS.toNanos(3650);
    private static final long BOOT_ID = 1;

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
    void keepsTheTimesOfCommitsIfTheClockWasSetBack() {
        CommitTimeline timeline = openTimeline(-300);
        assertThat(timeline.getCompleteAtNanos(19)).isEqualTo(startNanos - 200 * SECOND_NANOS);
        assertThat(timeline.getCompleteAtNanos(20)).isEqualTo(startNanos - 5 * SECOND_NANOS);
    }

    /** A machine without a battery starts both clocks at the same values in each boot. */
    @Test
    void ageCoversAnyDowntimeOfAReboot() {
        CommitTimeline timeline =
                new CommitTimeline(directory.resolve("times"), BOOT_ID + 1, () -> System.nanoTime() / 1000);
        timeline.addMark(30, startNanos);

        assertThat(timeline.getCompleteAtNanos(20)).isLessThan(startNanos - DECADE_NANOS);
        assertThat(timeline.getCompleteAtNanos(30)).isEqualTo(startNanos);
    }

    @Test
    void readsAMarkWithoutABootIdOnlyIfBothClocksAgree() throws IOException {
        ByteBuffer record = ByteBuffer.allocate(32)
                .putInt(1)
                .putLong(10)
                .putLong(startNanos)
                .putLong(startNanos / 1000);
        record.putInt(Checksums.computeCrc32c(record.slice(0, record.position())));
        Files.write(directory.resolve("times"), record.array());

        assertThat(openTimeline(0).getCompleteAtNanos(10)).isEqualTo(startNanos);
        assertThat(openTimeline(-300).getCompleteAtNanos(10)).isLessThan(startNanos - DECADE_NANOS);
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
                directory.resolve("times"),
                BOOT_ID,
                () -> (System.nanoTime() + clockOffsetSeconds * SECOND_NANOS) / 1000);
    }
}
