package dev.carpool.hub.store;

import dev.carpool.engine.memory.DecodingLimiter;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.memory.MemoryPool.Purpose;
import dev.carpool.storage.segment.SegmentWriter;
import dev.carpool.transport.protocol.SiteReply;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bounds the rows of all sites' transfers that are being turned into segments at one time. */
public final class TransferDecoding {
    private static final long CAPACITY_BYTES = Runtime.getRuntime().maxMemory() / 32;
    private static final DecodingLimiter LIMITER = new DecodingLimiter(CAPACITY_BYTES);

    /** Smaller transfers never wait, since those of all workers together stay near the capacity. */
    private static final long MAX_UNLIMITED_BYTES = CAPACITY_BYTES / 16;

    /** The rows, and the copies that sort and encode them. */
    private static final int COPY_COUNT = 4;

    /** The models of a column transfer grow to about this many times its payload, and up to MAX_MODEL_BYTES. */
    private static final int MODEL_BYTES_PER_PAYLOAD_BYTE = 8;

    private static final long MAX_MODEL_BYTES = 16 << 20;

    private TransferDecoding() {}

    /** Counts a payload as a download until it is decoded, so that downloads cannot outrun their decoding. Returns null for a small one. */
    public static MemoryPool.@Nullable Reservation accountPayload(MemoryPool memory, long byteCount) {
        return byteCount <= SiteReply.SEGMENT_BYTES ? null : memory.account(Purpose.DOWNLOAD, byteCount);
    }

    /**
     * Blocks until the codec's models of a column transfer fit, and then decodes it. A background transfer can pause for
     * a whole burst, so none that a query awaits, and no download, waits for its memory alone.
     *
     * @param firstWaiter completes when a query starts to wait for the transfer
     */
    static <T> T decodeColumns(MemoryPool memory, long byteCount, CompletableFuture<?> firstWaiter, Supplier<T> work) {
        try (MemoryPool.Reservation _ =
                        firstWaiter.isDone() ? accountPayload(memory, byteCount) : memory.account(byteCount);
                MemoryPool.Reservation _ = reserveModels(
                        memory, Math.min(MAX_MODEL_BYTES, MODEL_BYTES_PER_PAYLOAD_BYTE * byteCount), firstWaiter)) {
            return work.get();
        }
    }

    private static MemoryPool.Reservation reserveModels(
            MemoryPool memory, long modelBytes, CompletableFuture<?> firstWaiter) {
        if (!firstWaiter.isDone()) {
            CompletableFuture<MemoryPool.Reservation> request =
                    memory.reserveAsync(Purpose.BACKGROUND_DECODING, modelBytes);
            CompletableFuture.anyOf(request, firstWaiter).join();
            if (!request.cancel(false)) {
                return request.join();
            }
        }
        return memory.reserve(Purpose.DECODING, modelBytes);
    }

    /** Blocks until a block of the rows fits. Call it on a virtual thread, with work that runs on a CPU worker. */
    public static <T> T decodeRows(MemoryPool memory, long rowCount, int columnCount, Supplier<T> work) {
        return mergeRows(memory, Math.min(rowCount, SegmentWriter.MAX_BLOCK_ROWS), columnCount, work);
    }

    /** Like {@link #decodeRows}, for work that holds all of the rows at once. */
    public static <T> T mergeRows(MemoryPool memory, long rowCount, int columnCount, Supplier<T> work) {
        long decodedBytes = rowCount * columnCount * Long.BYTES;
        if (decodedBytes <= MAX_UNLIMITED_BYTES) {
            return work.get();
        }
        return LIMITER.call(decodedBytes, () -> {
            try (MemoryPool.Reservation _ = memory.account(COPY_COUNT * decodedBytes)) {
                return work.get();
            }
        });
    }
}
