package dev.carpool.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.core.aggregate.Source;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.protocol.TransferKey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The latest aggregate rows of the slices whose diffs need their earlier aggregate rows. It is thread-safe. */
final class AggregateRowCache {
    private static final long MAX_BYTES = 16 << 20;
    private static final long MAX_DECODED_ENTRY_BYTES = 4 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    private final Cache<SliceKey, CachedAggregateRows> cache = Caffeine.newBuilder()
            .maximumWeight(MAX_BYTES)
            .weigher((SliceKey key, CachedAggregateRows aggregateRows) ->
                    HeapSize.weighEntry(key, ENTRY_OVERHEAD_BYTES + ChunkCodec.getByteCount(aggregateRows.chunks())))
            .expireAfterAccess(Duration.ofHours(1))
            .executor(Runnable::run)
            .build();

    private record SliceKey(LookupVersions.History history, AggregateDefinition definition, IntRanges dates) {}

    private record CachedAggregateRows(long version, List<byte[]> chunks) {}

    /** Returns whether a definition's diffs may need more than the changed rows. */
    static boolean isUseful(AggregateDefinition definition) {
        return !(definition.isAdditive() && definition.source() instanceof Source.Table);
    }

    /** Returns the aggregate rows at the key's fromVersion. */
    Optional<ColumnBatch> findOldAggregateRows(ScanInputs inputs, TransferKey key) {
        return findOldChunks(inputs, key).map(chunks -> AggregateRowBatches.concatenate(ChunkCodec.decodeAll(chunks)));
    }

    /** Stores the aggregate rows at the key's toVersion, unless they would displace much of the cache. */
    void putNewAggregateRows(ScanInputs inputs, TransferKey key, ColumnBatch rows) {
        if (isUseful(key.definition()) && rows.getDecodedBytes() <= MAX_DECODED_ENTRY_BYTES) {
            putChunks(inputs, key, ChunkCodec.encodeFast(rows.rowCount() == 0 ? List.of() : List.of(rows)));
        }
    }

    /** Records that the aggregate rows are equal at both versions of a diff. */
    void keepAggregateRows(ScanInputs inputs, TransferKey key) {
        findOldChunks(inputs, key).ifPresent(chunks -> putChunks(inputs, key, chunks));
    }

    private Optional<List<byte[]>> findOldChunks(ScanInputs inputs, TransferKey key) {
        return Optional.ofNullable(cache.getIfPresent(createSliceKey(inputs, key)))
                .filter(aggregateRows -> aggregateRows.version() == key.fromVersion())
                .map(CachedAggregateRows::chunks);
    }

    private void putChunks(ScanInputs inputs, TransferKey key, List<byte[]> chunks) {
        cache.put(createSliceKey(inputs, key), new CachedAggregateRows(key.toVersion(), chunks));
    }

    private static SliceKey createSliceKey(ScanInputs inputs, TransferKey key) {
        return new SliceKey(LookupVersions.History.of(inputs, key), key.definition(), key.dates());
    }
}
