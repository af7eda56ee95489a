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
        CommitTimeline timeline = openTimeline();
        timeline.addMark(10, startNanos - 200 * SECOND_NANOS);
        timeline.addMark(20, startNanos - 5 * SECOND_NANOS);
    }

    @Test
    void keepsTheTimesOfCommitsAcrossARestart() {
        CommitTimeline timeline = openTimeline();
        assertThat(timeline.getCompleteAtNanos(19)).isEqualTo(startNanos - 200 * SECOND_NANOS);
        assertThat(timeline.getCompleteAtNanos(20)).isEqualTo(startNanos - 5 * SECOND_NANOS);
    }

    @Test
    void ageCoversAnyDowntimeOfAReboot() {
        CommitTimeline timeline = new CommitTimeline(directory.resolve("times"), BOOT_ID + 1);
        timeline.addMark(30, startNanos);

        assertThat(timeline.getCompleteAtNanos(20)).isLessThan(startNanos - DECADE_NANOS);
        assertThat(timeline.getCompleteAtNanos(30)).isEqualTo(startNanos);
    }

    @Test
    void ageOfAMarkWithoutABootIdIsUnknown() throws IOException {
        ByteBuffer record = ByteBuffer.allocate(32)
                .putInt(1)
                .putLong(10)
                .putLong(startNanos)
                .putLong(startNanos / 1000);
        record.putInt(Checksums.computeCrc32c(record.slice(0, record.position())));
        Files.write(directory.resolve("times"), record.array());

        assertThat(openTimeline().getCompleteAtNanos(10)).isLessThan(startNanos - DECADE_NANOS);
    }

    @Test
    void usesTheEarlierMarkIfARecordIsCorrupt() throws IOException {
        byte[] bytes = Files.readAllBytes(directory.resolve("times"));
        bytes[bytes.length - 14] ^= 1;
        Files.write(directory.resolve("times"), bytes);
        assertThat(openTimeline().getCompleteAtNanos(20)).isEqualTo(startNanos - 200 * SECOND_NANOS);
    }

    private CommitTimeline openTimeline() {
        return new CommitTimeline(directory.resolve("times"), BOOT_ID);
    }
}
