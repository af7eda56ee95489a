package dev.carpool.hub.store;

import dev.carpool.engine.memory.DecodingLimiter;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.storage.segment.SegmentWriter;
import java.util.function.Supplier;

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

    /** Counts a column transfer and its codec's models while it is decoded, so that caches shrink and further downloads wait. */
    static MemoryPool.Reservation accountColumns(MemoryPool memory, long byteCount) {
        return memory.account(byteCount + Math.min(MAX_MODEL_BYTES, MODEL_BYTES_PER_PAYLOAD_BYTE * byteCount));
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
