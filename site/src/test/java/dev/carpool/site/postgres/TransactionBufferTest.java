package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.storage.version.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransactionBufferTest {
    @Test
    void spillsSeveralBatchesCompactlyAndReturnsThemInOrder(@TempDir Path directory) throws IOException {
        List<Change> changes = IntStream.range(0, 100_000)
                .mapToObj(
                        id -> new Change("sales", Change.Operation.UPSERT, List.of("7", "" + id, "2026-01-02", "till")))
                .toList();
        Path file = directory.resolve("spill");
        try (TransactionBuffer buffer = new TransactionBuffer(file)) {
            changes.forEach(change -> buffer.add(List.of(change)));

            assertThat(Files.size(file)).isLessThan(10L * changes.size());
            try (Stream<List<Change>> batches = buffer.drainBatches()) {
                assertThat(batches.flatMap(List::stream).toList()).isEqualTo(changes);
            }
            assertThat(file).doesNotExist();
        }
    }
}
