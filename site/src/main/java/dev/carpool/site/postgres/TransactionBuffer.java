package dev.carpool.site.postgres;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.carpool.core.Json;
import dev.carpool.storage.version.Change;
import dev.carpool.storage.version.ReplicatedCommit;
import dev.carpool.storage.version.VersionedStore;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The changes of the transaction that is being received. Those of a large transaction spill to a file, one batch a line. */
final class TransactionBuffer implements AutoCloseable {
    private static final long MAX_BATCH_BYTES = 8 << 20;

    private final Path spillFile;
    private List<Change> changes = new ArrayList<>();
    private long batchBytes;
    private @Nullable BufferedWriter spill;

    TransactionBuffer(Path spillFile) {
        this.spillFile = spillFile;
    }

    /** Adds changes that stay in one batch. */
    void add(List<Change> newChanges) throws IOException {
        changes.addAll(newChanges);
        batchBytes += Change.estimateBytes(newChanges);
        if (batchBytes >= MAX_BATCH_BYTES) {
            spillBatch();
        }
    }

    /** Passes the transaction to the store, and empties the buffer. */
    void commitTo(VersionedStore store, ReplicatedCommit commit) throws IOException {
        if (spill == null) {
            store.addReplicated(commit, changes);
        } else {
            spillBatch();
            try (Stream<String> lines = Files.lines(spillFile)) {
                store.applyReplicated(commit, lines.map(TransactionBuffer::parseBatch));
            }
        }
        close();
    }

    /** Empties the buffer, which can then be used again. */
    @Override
    public void close() throws IOException {
        changes = new ArrayList<>();
        batchBytes = 0;
        if (spill != null) {
            spill.close();
            spill = null;
            Files.delete(spillFile);
        }
    }

    private void spillBatch() throws IOException {
        if (spill == null) {
            spill = Files.newBufferedWriter(spillFile);
        }
        spill.write(Json.MAPPER.writeValueAsString(changes));
        spill.newLine();
        spill.flush();
        changes = new ArrayList<>();
        batchBytes = 0;
    }

    private static List<Change> parseBatch(String line) {
        try {
            return List.of(Json.MAPPER.readValue(line, Change[].class));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
