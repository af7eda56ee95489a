package dev.carpool.storage;

import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.Compression;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Encodes batches, several at once with the slow codec, and passes on their chunks in order, on the calling thread. */
final class ChunkPipeline {
    /** Each chunk that is being encoded holds about 20 MB. */
    private static final int MAX_PARALLEL_CHUNKS =
            Math.min(4, Runtime.getRuntime().availableProcessors());

    private final Compression compression;
    private final Consumer<byte[]> consumer;
    private final Queue<CompletableFuture<byte[]>> pendingChunks = new ArrayDeque<>();

    ChunkPipeline(Compression compression, Consumer<byte[]> consumer) {
        this.compression = compression;
        this.consumer = consumer;
    }

    /** The last batch is encoded on the calling thread, so {@code expectsMore} only affects the speed. */
    void addBatch(ColumnBatch batch, boolean expectsMore) {
        pendingChunks.add(
                compression == Compression.COMPACT && expectsMore && MAX_PARALLEL_CHUNKS > 1
                        ? CompletableFuture.supplyAsync(() -> ChunkCodec.encode(batch, compression))
                        : CompletableFuture.completedFuture(ChunkCodec.encode(batch, compression)));
        while (pendingChunks.size() >= MAX_PARALLEL_CHUNKS
                || (!pendingChunks.isEmpty() && pendingChunks.element().isDone())) {
            consumer.accept(pendingChunks.remove().join());
        }
    }

    void finish() {
        while (!pendingChunks.isEmpty()) {
            consumer.accept(pendingChunks.remove().join());
        }
    }
}
