package dev.carpool.hub.execute;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;

/** Bounds the chunks that one step of a query holds. They cannot spill, and a step that exceeds the memory pool runs alone. */
final class ChunkLimit {
    /** In a small heap, the collector rounds each chunk up to whole regions, which can add half of its size. */
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 2;

    private ChunkLimit() {}

    /** Throws PROGRAM_LIMIT_EXCEEDED if byteCount exceeds {@link #MAX_BYTES}. */
    static void verifyBytes(long byteCount) {
        if (byteCount > MAX_BYTES) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "The query's compressed input exceeds %d MiB, which is half of a hub's heap; add a filter or an aggregate"
                            .formatted(MAX_BYTES >> 20));
        }
    }
}
