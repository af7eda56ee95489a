package dev.carpool.site.postgres;

import com.fasterxml.jackson.databind.MappingIterator;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.storage.version.Change;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The changes of the transaction that is being received. Those of a large transaction spill to a file, in batches. */
final class TransactionBuffer implements AutoCloseable {
    static final long MAX_BATCH_BYTES = 8 << 20;

    /** A repair spills a whole table, whose JSON has ten times the size of its stored rows. */
    private static final int COMPRESSION_LEVEL = 1;

    private final Path spillFile;
    private List<Change> changes = new ArrayList<>();
    private long batchBytes;
    private boolean isSpilled;

    TransactionBuffer(Path spillFile) {
        this.spillFile = spillFile;
    }

    /** Adds changes that stay in one batch. */
    void add(List<Change> newChanges) {
        changes.addAll(newChanges);
        batchBytes += Change.estimateBytes(newChanges);
        if (batchBytes >= MAX_BATCH_BYTES) {
            try (OutputStream output = new ZstdOutputStreamNoFinalizer(
                    new FileOutputStream(spillFile.toFile(), isSpilled), COMPRESSION_LEVEL)) {
                isSpilled = true;
                Json.MAPPER.writeValue(output, takeLastBatch());
            } catch (IOException e) {
                throw new CarpoolException(
                        ErrorCode.IO_ERROR, "Cannot write %s: %s".formatted(spillFile, e.getMessage()), e);
            }
        }
    }

    boolean isSpilled() {
        return isSpilled;
    }

    /** Removes and returns the changes that are in memory. */
    List<Change> takeLastBatch() {
        List<Change> batch = changes;
        changes = new ArrayList<>();
        batchBytes = 0;
        return batch;
    }

    /** Returns all batches, of which one at a time is in memory. Closing the stream empties the buffer. */
    Stream<List<Change>> drainBatches() throws IOException {
        Stream<List<Change>> lastBatch = Stream.of(takeLastBatch());
        if (!isSpilled) {
            return lastBatch;
        }
        MappingIterator<List<Change>> batches = Json.MAPPER
                .readerForListOf(Change.class)
                .readValues(Json.MAPPER.createParser(new ZstdInputStreamNoFinalizer(
                        Files.newInputStream(spillFile, StandardOpenOption.DELETE_ON_CLOSE))));
        isSpilled = false;
        return Stream.concat(
                        StreamSupport.stream(Spliterators.spliteratorUnknownSize(batches, Spliterator.ORDERED), false),
                        lastBatch)
                .onClose(() -> {
                    try {
                        batches.close();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(spillFile);
    }
}
