package dev.carpool.site.transfer;

import static dev.carpool.transport.protocol.SiteReply.SEGMENT_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import dev.carpool.site.transfer.Spool.Payload;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
    @TempDir
    Path directory;

    private Instant now = Instant.EPOCH;
    private Spool spool;

    @BeforeEach
    void createSpool() {
        spool = new Spool(
                directory,
                new Spool.Limits(100L * SEGMENT_BYTES, 60L * SEGMENT_BYTES, Duration.ofMinutes(10)),
                () -> now);
    }

    @Test
    void evictsTheLeastRecentlyReadPayloadPastTheDiskBudget() {
        Payload first = writePayload("first", 40 * SEGMENT_BYTES);
        Payload second = writePayload("second", 40 * SEGMENT_BYTES);
        spool.readSegment(first.attemptId(), 0);

        writePayload("third", 40 * SEGMENT_BYTES);

        assertThat(spool.findPayload("first")).contains(first);
        assertThatThrownBy(() -> spool.readSegment(second.attemptId(), 0))
                .hasFieldOrPropertyWithValue("code", ErrorCode.DATA_CORRUPTED);
    }

    @Test
    void keepsPayloadsAboveASmallBudgetOnlyWhileTheyAreRead() {
        spool = new Spool(directory, new Spool.Limits(0, 60L * SEGMENT_BYTES, Duration.ofMinutes(10)), () -> now);
        writePayload("first", 25 * SEGMENT_BYTES);
        Payload second = writePayload("second", 25 * SEGMENT_BYTES);
        writePayload("third", 25 * SEGMENT_BYTES);
        assertThat(spool.findPayload("first")).isEmpty();

        for (int index = 0; index < 25; index++) {
            now = now.plusSeconds(30);
            spool.removeExpiredPayloads();
            assertThat(spool.readSegment(second.attemptId(), index)).hasSize(SEGMENT_BYTES);
        }
        assertThat(spool.findPayload("third")).isEmpty();

        now = now.plusSeconds(61);
        spool.removeExpiredPayloads();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void deletesExpiredPayloads() {
        writePayload("key", SEGMENT_BYTES + 1);
        now = now.plus(Duration.ofMinutes(11));

        spool.removeExpiredPayloads();

        assertThat(spool.findPayload("key")).isEmpty();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void spillsSmallPayloadsPastTheMemoryBudget() {
        for (int index = 0; index < 100; index++) {
            Payload payload = writePayload(index, SEGMENT_BYTES);
            spool.retain(index, payload);
            assertThat(spool.readSegment(payload.attemptId(), 0)).isEqualTo(createBytes(SEGMENT_BYTES));
        }

        assertThat(directory.toFile().list()).hasSize(100 - 64);
    }

    @Test
    void refusesAnOversizedPayloadAndLeavesNoFile() {
        assertThatThrownBy(() -> spool.write(
                        "key",
                        output -> IntStream.range(0, 61).forEach(_ -> output.accept(createBytes(SEGMENT_BYTES)))))
                .hasFieldOrPropertyWithValue("code", ErrorCode.PROGRAM_LIMIT_EXCEEDED);
        assertThat(directory).isEmptyDirectory();
    }

    private Payload writePayload(Object key, int byteCount) {
        return spool.write(key, output -> output.accept(createBytes(byteCount)));
    }

    private static byte[] createBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        new Random(byteCount).nextBytes(bytes);
        return bytes;
    }
}
