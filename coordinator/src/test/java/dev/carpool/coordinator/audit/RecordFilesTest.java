package dev.carpool.coordinator.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.Json;
import java.io.File;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
                .containsExactlyInAnyOrder(
                        "1970-01-01T00.v1-000001.jsonl.gz",
                        "1970-01-01T00.v1-000002.jsonl.gz",
                        "1970-01-01T01.v1.jsonl");
        assertThat(findTimes(restarted, 10)).containsExactly(HOUR_MS, 5L, 4L, 2L, 1L);
    }

    @Test
    void scanReturnsEachQueryOnceAtEveryReadAndAcrossCompression() throws IOException {
        RecordFiles files = new RecordFiles(directory, 1 << 20);
        LongFunction<JsonNode> createQuery =
                id -> Json.MAPPER.createObjectNode().put("time_ms", 1).put("query_id", Long.toString(id));
        files.append(LongStream.of(1, 2, 2).mapToObj(createQuery).toList(), false);
        files.compressAndExpire(HOUR_MS);
        files.append(LongStream.of(2, 1L << 50).mapToObj(createQuery).toList(), false);

        RecordScan scan = files.openScan(new RecordFilter(0, HOUR_MS, 0, Long.MAX_VALUE, Map.of(), 1));
        files.compressAndExpire(HOUR_MS);

        for (List<RecordScan.Part> parts :
                List.of(scan.getParts(), scan.getParts().reversed())) {
            List<Long> ids = new ArrayList<>();
            parts.forEach(part ->
                    part.readRecords(record -> ids.add(record.path("query_id").asLong())));
            assertThat(ids).containsExactlyInAnyOrder(1L, 2L, 1L << 50);
        }
    }

    @Test
    void cursorReadsEveryRecordOfACrowdedMillisecond() throws IOException {
        RecordFiles files = new RecordFiles(directory, 1 << 30);
        List<JsonNode> records = new ArrayList<>(createRecords(1, HOUR_MS));
        for (int id = 1; id <= 9000; id++) {
            records.add(Json.MAPPER.createObjectNode().put("time_ms", 2).put("query_id", Integer.toString(id)));
        }
        files.append(records, false);

        List<String> copies = new ArrayList<>();
        RecordCursor cursor = new RecordCursor(new HistoryRepair.Period(0, Long.MAX_VALUE));
        while (!cursor.period().isEmpty()) {
            RecordCursor.Batch batch = cursor.readBatch(files);
            batch.records().forEach(record -> copies.add(record.toString()));
            cursor = Json.MAPPER.readValue(Json.toText(batch.remaining()), RecordCursor.class);
        }

        assertThat(copies).hasSameSizeAs(records).doesNotHaveDuplicates();
    }

    @Test
    void cursorFillsEachBatchWithLargeRecords() throws IOException {
        RecordFiles files = new RecordFiles(directory, 1 << 30);
        String sql = "x".repeat(800_000);
        for (long index = 0; index < 70; index++) {
            long timeMs = index * 37 % 70;
            files.append(
                    List.of(Json.MAPPER
                            .createObjectNode()
                            .put("time_ms", timeMs)
                            .put("sql", sql)),
                    false);
        }

        List<Integer> batchSizes = new ArrayList<>();
        List<Long> times = new ArrayList<>();
        RecordCursor cursor = new RecordCursor(new HistoryRepair.Period(0, Long.MAX_VALUE));
        while (!cursor.period().isEmpty()) {
            RecordCursor.Batch batch = cursor.readBatch(files);
            batchSizes.add(batch.records().size());
            batch.records().forEach(record -> times.add(RecordFiles.getTimeMs(record)));
            cursor = batch.remaining();
        }

        assertThat(batchSizes).containsExactly(15, 15, 15, 15, 10);
        assertThat(times.reversed()).isEqualTo(LongStream.range(0, 70).boxed().toList());
    }

    @Test
    void laterSearchReadsOnlyThePartsThatCanChangeItsOutcome() throws IOException {
        RecordFiles files = new RecordFiles(directory, 1 << 30);
        for (long[] times : new long[][] {{1, 2}, {3, 8}, {4, 5}, {6, 7}}) {
            files.append(createRecords(times), false);
            files.compressAndExpire(HOUR_MS);
        }
        assertThat(findTimes(files, 2)).containsExactly(8L, 7L);

        List<Long> readTimes = new ArrayList<>();
        NewestRecords found = new NewestRecords(2);
        files.collectRecords(
                new RecordFilter(0, 9, 0, Long.MAX_VALUE, Map.of(), 2),
                record -> readTimes.add(RecordFiles.getTimeMs(record)),
                found);

        assertThat(found.toList()).extracting(RecordFiles::getTimeMs).containsExactly(8L, 7L);
        assertThat(readTimes).containsExactly(6L, 7L, 3L, 8L);
        assertThat(files.findRecords(new RecordFilter(2, 4, 0, Long.MAX_VALUE, Map.of(), 9)))
                .extracting(RecordFiles::getTimeMs)
                .containsExactly(4L, 3L, 2L);
    }

    @Test
    void oldestHoursExpireBeyondTheSizeLimit() throws IOException {
        RecordFiles files = new RecordFiles(directory, 30);
        files.append(createRecords(0, HOUR_MS, 2 * HOUR_MS), false);
        files.compressAndExpire(2 * HOUR_MS);

        assertThat(findTimes(files, 10)).containsExactly(2 * HOUR_MS, HOUR_MS);
    }

    @Test
    void sizeLimitAppliesWithinAnHour() throws IOException {
        RecordFiles files = new RecordFiles(directory, 1 << 17);
        Random random = new Random(1);
        for (long timeMs = 0; timeMs < 200; timeMs++) {
            String text = new BigInteger(40_000, random).toString(36);
            files.append(
                    List.of(Json.MAPPER
                            .createObjectNode()
                            .put("time_ms", timeMs)
                            .put("sql", text)),
                    false);
        }

        assertThat(Stream.of(directory.toFile().listFiles())
                        .mapToLong(File::length)
                        .sum())
                .isBetween(1L << 17, 180_000L);
        assertThat(findTimes(files, 10)).startsWith(199L).endsWith(190L);
    }

    @Test
    void damagedFileDoesNotHideTheOthers() throws IOException {
        RecordFiles files = new RecordFiles(directory, 1 << 20);
        files.append(createRecords(1, 2 * HOUR_MS), false);
        Files.write(directory.resolve("1970-01-01T01.v1.jsonl.gz"), new byte[] {0x1f, (byte) 0x8b, 8});

        assertThat(findTimes(files, 10)).containsExactly(2 * HOUR_MS, 1L);
    }

    @Test
    void searchIsRefusedOnlyIfItsOwnRecordsExceedTheBytes() {
        NewestRecords two = new NewestRecords(2, 1000);
        NewestRecords three = new NewestRecords(3, 1000);
        JsonNode large = Json.MAPPER.createObjectNode().put("time_ms", 1).put("sql", "x".repeat(1000));
        Stream.concat(Stream.of(large), createRecords(2, 3).stream()).forEach(record -> {
            two.addRecord(record);
            three.addRecord(record);
        });

        assertThat(two.toList()).hasSize(2);
        assertThatThrownBy(three::toList).hasMessageContaining("limit=3");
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
