package dev.carpool.coordinator.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableFileStoreTest {
    private static final UUID ID = new UUID(1, 2);
    private static final Duration RETENTION = Duration.ofMinutes(10);

    @TempDir
    Path directory;

    private long nowNanos;

    @Test
    void heldFileStaysUntilItsCommitIsDecidedHoweverLongThatTakes() {
        TableFileStore store = openStore();
        store.stageFile(ID, List.of(new byte[] {1}));
        store.holdFile(ID, 5);
        store.releaseFile(ID);

        assertThat(survivesRetention(store, Set.of(), 5)).isTrue();
        assertThat(survivesRetention(store, Set.of(ID), 6)).isTrue();
        assertThat(survivesRetention(store, Set.of(), 7)).isFalse();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void restartKeepsTheFilesThatAnUndecidedCommitMayAdd() {
        openStore().storeFile(ID, List.of(new byte[] {1}));
        TableFileStore store = openStore();

        assertThat(survivesRetention(store, Set.of(), 100)).isTrue();
        store.setStartVersion(100);
        assertThat(survivesRetention(store, Set.of(), 100)).isTrue();
        assertThat(survivesRetention(store, Set.of(), 101)).isFalse();
    }

    @Test
    void stagedFileStaysUntilItsSessionReleasesIt() {
        TableFileStore store = openStore();
        store.stageFile(ID, List.of(new byte[] {1}));

        assertThat(survivesRetention(store, Set.of(), 100)).isTrue();
        store.releaseFile(ID);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void fileWithTheContentOfAnotherCountsAsMissing() throws IOException {
        UUID otherId = new UUID(3, 4);
        openStore().storeFile(otherId, List.of(new byte[] {1}));
        Files.copy(directory.resolve(otherId.toString()), directory.resolve(ID.toString()));
        TableFileStore store = openStore();

        assertThat(store.findChunks(otherId)).isPresent();
        assertThat(store.findChunks(ID)).isEmpty();
        assertThat(store.holdFile(ID, 1)).isFalse();
    }

    /** Saved rows cannot be recomputed, so a later release must read what format 1 has stored. */
    @Test
    void fileOfFormat1IsRead() throws IOException {
        Files.write(
                directory.resolve(ID.toString()),
                HexFormat.of()
                        .parseHex("010000001d0103012a62020900050500000000000000000000000000000160034afb"
                                + "00000019010301221302000000066a616dc3b36e04000100004fce38803d844df2"));

        List<ColumnBatch> columns =
                ChunkCodec.decodeAll(openStore().findChunks(ID).orElseThrow());

        ColumnVector.Longs numbers =
                (ColumnVector.Longs) columns.getFirst().columns().getFirst();
        ColumnVector.Texts texts =
                (ColumnVector.Texts) columns.getLast().columns().getFirst();
        assertThat(numbers.getValues()).containsExactly(-5, 0, 1L << 40);
        assertThat(numbers.getNulls().stream()).containsExactly(1);
        assertThat(IntStream.range(0, 3).mapToObj(texts::get)).containsExactly("jamón", "", null);
    }

    private TableFileStore openStore() {
        return new TableFileStore(directory, () -> nowNanos);
    }

    private boolean survivesRetention(TableFileStore store, Set<UUID> usedIds, long viewVersion) {
        nowNanos += RETENTION.toNanos();
        store.deleteUnusedFiles(usedIds, viewVersion, RETENTION);
        return store.findChunks(ID).isPresent();
    }
}
