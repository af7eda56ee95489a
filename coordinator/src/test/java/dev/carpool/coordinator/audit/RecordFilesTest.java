package dev.carpool.coordinator.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordFilesTest {
    private static final long HOUR_MS = 3_600_000;

    @TempDir
    Path directory;

    @Test
    void recordsSurviveACutOffLineARepeatAndCompression() throws IOException {
        new RecordFiles(directory, 1 << 20).append(createRecords(1, 2), true);
        Files.writeString(directory.resolve("1970-01-01T00.v1.jsonl"), "{\"time_ms\":3", StandardOpenOption.APPEND);
        RecordFiles restarted = new RecordFiles(directory, 1 << 20);
        restarted.append(createRecords(2, 4, HOUR_MS), true);
        restarted.compressAndExpire(HOUR_MS);
        restarted.append(createRecords(5), true);
        assertThat(findTimes(restarted, 2)).containsExactly(HOUR_MS, 5L);
        restarted.compressAndExpire(HOUR_MS);

        assertThat(directory.toFile().list())
                .containsExactlyInAnyOrder("1970-01-01T00.v1.jsonl.gz", "1970-01-01T01.v1.jsonl");
        assertThat(findTimes(restarted, 10)).containsExactly(HOUR_MS, 5L, 4L, 2L, 1L);
    }

    @Test
    void oldestHoursExpireBeyondTheSizeLimit() throws IOException {
        RecordFiles files = new RecordFiles(directory, 30);
        files.append(createRecords(0, HOUR_MS, 2 * HOUR_MS), false);
        files.compressAndExpire(2 * HOUR_MS);

        assertThat(findTimes(files, 10)).containsExactly(2 * HOUR_MS, HOUR_MS);
    }

    private static List<JsonNode> createRecords(long... timesMs) {
        return LongStream.of(timesMs)
                .<JsonNode>mapToObj(timeMs -> Json.MAPPER.createObjectNode().put("time_ms", timeMs))
                .toList();
    }

    private static List<Long> findTimes(RecordFiles files, int limit) throws IOException {
        return files.findRecords(new RecordFilter(0, 3 * HOUR_MS, 0, 0, Map.of(), limit)).stream()
                .map(RecordFiles::getTimeMs)
                .toList();
    }
}
