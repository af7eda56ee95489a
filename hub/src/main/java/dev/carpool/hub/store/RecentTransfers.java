package dev.carpool.hub.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.transport.codec.ChunkCodec;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The chunks of small base segments, from their arrival until they are offered to the standby hub. They go with the offer,
 * which saves the standby a round trip for each definition.
 */
final class RecentTransfers {
    /** A larger transfer is copied in pages, so that it does not delay the offers. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    /** This also bounds the size of one list of offers. */
    private static final int MAX_TOTAL_BYTES = 16 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private final Cache<Long, List<byte[]>> chunksByGlobalId = Caffeine.newBuilder()
            .maximumWeight(MAX_TOTAL_BYTES)
            .weigher((Long _, List<byte[]> chunks) ->
                    ENTRY_OVERHEAD_BYTES + Math.toIntExact(ChunkCodec.getByteCount(chunks)))
            .expireAfterWrite(Duration.ofSeconds(30))
            .executor(Runnable::run)
            .build();

    void addChunks(Segment base, List<byte[]> chunks) {
        if (ChunkCodec.getByteCount(chunks) <= MAX_TRANSFER_BYTES) {
            chunksByGlobalId.put(base.globalId(), chunks);
        }
    }

    Optional<List<byte[]>> takeChunks(Segment base) {
        return Optional.ofNullable(chunksByGlobalId.asMap().remove(base.globalId()));
    }
}
