package dev.carpool.hub.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.ResultPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultLogTest {
    private static final long DIGEST = 42;

    private final AtomicLong nanos = new AtomicLong();

    @TempDir
    Path directory;

    @Test
    void keepsPagesAcrossARestart() {
        try (ResultLog log = openLog(1 << 20)) {
            IntStream.range(0, 200)
                    .mapToObj(index -> log.appendPage(createPage(index)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        try (ResultLog log = openLog(1 << 20)) {
            log.appendPage(createPage(200)).join();
            for (int index = 0; index <= 200; index++) {
                assertThat(readRows(log, index)).isEqualTo(createRows(index));
            }
        }
    }

    @Test
    void neverReturnsWrongRowsAfterAnyByteIsCorruptedOrTheFileIsTruncated() throws IOException {
        try (ResultLog log = openLog(1 << 20)) {
            log.appendPage(createPage(0)).join();
            log.appendPage(createPage(1)).join();
        }
        Path file = listFiles().getFirst();
        byte[] original = Files.readAllBytes(file);
        // The first 8 bytes are the magic number and the format version.
        for (int position = 8; position < original.length; position++) {
            byte[] corrupted = original.clone();
            corrupted[position] ^= 0x10;
            for (byte[] content : List.of(corrupted, Arrays.copyOf(original, position))) {
                Files.write(file, content);
                int readableCount = 0;
                for (var entry : ResultSegment.scan(file).entrySet()) {
                    try {
                        assertThat(ResultSegment.read(entry.getKey(), entry.getValue())
                                        .decodeRows(entry.getKey(), DIGEST))
                                .isEqualTo(createRows(entry.getKey().pageIndex()));
                        readableCount++;
                    } catch (CarpoolException e) {
                        assertThat(e.getCode()).isEqualTo(ErrorCode.DATA_CORRUPTED);
                    }
                }
                assertThat(readableCount).isLessThan(2);
            }
        }
    }

    @Test
    void startsWithoutAFileWhoseFormatVersionIsDamaged() throws IOException {
        try (ResultLog log = openLog(1 << 20)) {
            log.appendPage(createPage(0)).join();
        }
        Path file = listFiles().getFirst();
        byte[] content = Files.readAllBytes(file);
        content[7] = 66;
        Files.write(file, content);

        try (ResultLog log = openLog(1 << 20)) {
            assertErrorCode(() -> readRows(log, 0), ErrorCode.UNDEFINED_OBJECT);
        }
    }

    @Test
    void refusesPagesWhenFullAndFreesOnlyExpiredOnes() throws IOException {
        try (ResultLog log = openLog(80)) {
            log.appendPage(createPage(0)).join();
            nanos.addAndGet(Duration.ofMinutes(59).toNanos());
            assertErrorCode(() -> log.appendPage(createPage(1)).join(), ErrorCode.DISK_FULL);
            assertThat(readRows(log, 0)).isEqualTo(createRows(0));

            nanos.addAndGet(Duration.ofMinutes(70).toNanos());
            log.appendPage(createPage(2)).join();
            assertErrorCode(() -> readRows(log, 0), ErrorCode.UNDEFINED_OBJECT);
            assertThat(readRows(log, 2)).isEqualTo(createRows(2));
            assertThat(listFiles()).hasSize(1);
        }
    }

    @Test
    void keepsPagesThatOnlyTheWallClockCallsExpired() throws IOException {
        try (ResultLog log = openLog(1 << 20)) {
            log.appendPage(createPage(0)).join();
        }
        Files.setLastModifiedTime(listFiles().getFirst(), FileTime.fromMillis(0));

        try (ResultLog log = openLog(1 << 20)) {
            log.appendPage(createPage(1)).join();
            assertThat(readRows(log, 0)).isEqualTo(createRows(0));
        }
    }

    private ResultLog openLog(long maxBytes) {
        return ResultLog.open(new ResultLog.Options(directory, Duration.ofHours(1), maxBytes), nanos::get);
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        }
    }

    private static List<List<String>> createRows(int pageIndex) {
        return List.of(Arrays.asList("row " + pageIndex, null, "\"é\n"));
    }

    private static ResultPage createPage(int pageIndex) {
        return ResultPage.create(
                new ResultPage.Key("result", pageIndex), DIGEST, ResultPage.encodeRows(createRows(pageIndex)));
    }

    private static List<List<String>> readRows(ResultLog log, int pageIndex) {
        ResultPage.Key key = new ResultPage.Key("result", pageIndex);
        return log.readPage(key).decodeRows(key, DIGEST);
    }

    private static void assertErrorCode(ThrowingCallable action, ErrorCode expectedCode) {
        assertThatThrownBy(action)
                .extracting(error -> CarpoolException.from(error).getCode())
                .isEqualTo(expectedCode);
    }
}
