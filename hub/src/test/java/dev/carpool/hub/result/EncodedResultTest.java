package dev.carpool.hub.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.fairness.ResultLimit;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
