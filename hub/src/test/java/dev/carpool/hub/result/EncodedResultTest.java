package dev.carpool.hub.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.fairness.ResultLimit;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class EncodedResultTest {
    private static final ResultLimit LIMIT = ResultLimit.choose(1024, 0);

    @TempDir
    Path directory;

    @Test
    void refusesARowThatNoCoordinatorCouldRead() {
        String value = "x".repeat(16 << 20);
        List<List<String>> rows = List.of(List.of(value), List.of(value, value));

        assertThat(EncodedResult.encodeRows(LIMIT, directory, rows.subList(0, 1)::forEach)
                        .getRowCount())
                .isEqualTo(1);
        assertThatThrownBy(() -> EncodedResult.encodeRows(LIMIT, directory, rows::forEach))
                .hasMessageContaining("A row of the result");
    }

    @Test
    void unorderedRowsGetTheSamePagesInAnyOrder() {
        List<String> values = Arrays.asList(
                "", "\0", "-3", "a", "a\"b", "\u00e9\uD83D\uDE00", "9", "9.5", "10", "1".repeat(300), null);
        List<List<String>> rows = values.stream()
                .flatMap(first -> values.stream().map(second -> Arrays.asList(first, second)))
                .toList();
        List<List<String>> shuffled = new ArrayList<>(rows);
        Collections.shuffle(shuffled, new Random(1));

        assertThat(EncodedResult.encodeUnorderedRows(LIMIT, directory, shuffled).getDigest())
                .isEqualTo(EncodedResult.encodeRows(LIMIT, directory, rows::forEach)
                        .getDigest());
    }

    @Test
    void unorderedRowsBeyondTheBufferAreAllWritten() {
        List<List<String>> rows = createRowsBeyondTheBuffer();

        assertThat(EncodedResult.encodeUnorderedRows(LIMIT, directory, rows).getDigest())
                .isEqualTo(EncodedResult.encodeRows(LIMIT, directory, rows::forEach)
                        .getDigest());
    }

    @Test
    @ExpectedToFail(value = "unordered_rows_are_not_computed_again", withExceptions = AssertionError.class)
    void largeUnorderedResultGetsTheSamePagesInAnyOrder() {
        List<List<String>> rows = createRowsBeyondTheBuffer();

        assertThat(EncodedResult.encodeUnorderedRows(LIMIT, directory, rows.reversed())
                        .getDigest())
                .isEqualTo(EncodedResult.encodeUnorderedRows(LIMIT, directory, rows)
                        .getDigest());
    }

    @Test
    void largeResultLeavesTheHeapAndKeepsItsOrder() {
        Random random = new Random(1);
        List<List<String>> rows = IntStream.range(0, 2000)
                .mapToObj(_ -> {
                    byte[] bytes = new byte[10_000];
                    random.nextBytes(bytes);
                    return List.of(HexFormat.of().formatHex(bytes));
                })
                .toList();

        try (EncodedResult result = EncodedResult.encodeRows(LIMIT, directory, rows::forEach)) {
            assertThat(result.isOnHeap()).isFalse();
            assertThat(IntStream.range(0, result.getPayloads().size())
                            .mapToObj(index -> result.createPage("id", index))
                            .flatMap(page -> page.decodeRows(page.key(), result.getDigest()).stream())
                            .toList()
                            .equals(rows))
                    .isTrue();
        }
        assertThat(directory).isEmptyDirectory();
    }

    private static List<List<String>> createRowsBeyondTheBuffer() {
        return IntStream.range(0, 20)
                .mapToObj(index -> List.of(index + "x".repeat(RowSorter.MAX_BUFFERED_BYTES / 10)))
                .toList();
    }
}
