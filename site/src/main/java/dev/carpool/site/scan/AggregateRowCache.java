package dev.carpool.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.protocol.TransferKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The latest aggregate rows of the slices whose diffs need their earlier aggregate rows. It is thread-safe. */
final class AggregateRowCache {
    private static final long MAX_BYTES = 16 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    private final Cache<SliceKey, CachedAggregateRows> cache = Caffeine.newBuilder()
            .maximumWeight(MAX_BYTES)
            .weigher((SliceKey key, CachedAggregateRows aggregateRows) ->
                    HeapSize.weighEntry(key, ENTRY_OVERHEAD_BYTES + ChunkCodec.getByteCount(aggregateRows.chunks())))
            .expireAfterAccess(Duration.ofHours(1))
            .executor(Runnable::run)
            .build();

    private record SliceKey(
            long incarnation, long referenceIncarnation, AggregateDefinition definition, IntRanges dates) {}

    private record CachedAggregateRows(long version, List<byte[]> chunks) {}

    /** Collects the chunks of a transfer, unless they would displace much of the cache. */
    static final class Recorder implements Consumer<byte[]> {
        private final List<byte[]> chunks = new ArrayList<>();
        private long remainingBytes = MAX_BYTES / 16;

        @Override
        public void accept(byte[] chunk) {
            remainingBytes -= chunk.length;
            if (remainingBytes >= 0) {
                chunks.add(chunk);
            }
        }

        Optional<List<byte[]>> findChunks() {
            return remainingBytes >= 0 ? Optional.of(chunks) : Optional.empty();
        }
    }

    /** Returns whether a definition's diffs need more than the affected rows or dates. */
    static boolean isUseful(AggregateDefinition definition, Catalog catalog) {
        return !(definition.isAdditive() && definition.source() instanceof Source.Table)
                && definition
                        .source()
                        .findDateColumn(catalog)
                        .filter(definition.keys()::contains)
                        .isEmpty();
    }

    /** Returns the aggregate rows at the key's fromVersion. */
    Optional<List<byte[]>> findOldAggregateRows(long incarnation, TransferKey key) {
        return Optional.ofNullable(cache.getIfPresent(createSliceKey(incarnation, key)))
                .filter(aggregateRows -> aggregateRows.version() == key.fromVersion())
                .map(CachedAggregateRows::chunks);
    }

    /** Stores the aggregate rows at the key's toVersion. */
    void putNewAggregateRows(long incarnation, TransferKey key, List<byte[]> chunks) {
        cache.put(createSliceKey(incarnation, key), new CachedAggregateRows(key.toVersion(), chunks));
    }

    /** Records that the aggregate rows are equal at both versions of a diff. */
    void keepAggregateRows(long incarnation, TransferKey key) {
        findOldAggregateRows(incarnation, key).ifPresent(chunks -> putNewAggregateRows(incarnation, key, chunks));
    }

    private static SliceKey createSliceKey(long incarnation, TransferKey key) {
        return new SliceKey(incarnation, key.stamp().incarnation(), key.definition(), key.dates());
    }
}
