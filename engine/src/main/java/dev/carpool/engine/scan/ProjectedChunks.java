package dev.carpool.engine.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.engine.compute.RequestTasks;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.Sized;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.Compression;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes a fragment in which each row is an aggregate row of its own, and caches the chunk of each split. It is thread-safe. */
public final class ProjectedChunks {

    private final ScanSource source;
    private final AggregationPlan plan;
    private final ReferenceVersions references;
    private final HashedFragment fragment;

    private record Key(HashedFragment fragment, int siteId, Object blockId, IntRanges dates) {}

    /** A fragment whose hash code and size are computed once for all splits, since it may list thousands of join keys. */
    private static final class HashedFragment {
        private final AggregateDefinition definition;
        private final int hash;
        private final long byteCount;

        HashedFragment(AggregateDefinition definition) {
            this.definition = definition;
            hash = definition.hashCode();
            byteCount = HeapSize.estimateBytes(definition);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof HashedFragment hashed
                    && hash == hashed.hash
                    && definition.equals(hashed.definition);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    /** A read at other references replaces the entry. */
    private record Entry(List<byte[]> chunks, ReferenceVersions references, long keyBytes) implements Sized {
        @Override
        public long getByteCount() {
            return keyBytes + ChunkCodec.getByteCount(chunks);
        }
    }

    ProjectedChunks(ScanSource source, AggregationPlan plan) {
        this.source = source;
        this.plan = plan;
        fragment = new HashedFragment(plan.getRollup().target());
        references = ReferenceVersions.of(
                plan.getRollup().streamExpressions(), source.context().references());
    }

    public void collectChunks(SiteBlocks site, RequestTasks tasks, List<byte[]> output) {
        ComputeCaches caches = source.context().caches();
        for (Split split : Objects.requireNonNull(source.findPatchedSplits(site))) {
            tasks.throwIfStopped();
            Key key = new Key(fragment, site.siteId, split.blockId(), split.dates());
            Entry entry = (Entry) caches.chunks.getIfPresent(key);
            if (entry == null || !entry.references().equals(references)) {
                entry = new Entry(encodeSplit(split), references, fragment.byteCount);
                if (caches.isRetaining) {
                    caches.chunks.put(key, entry);
                }
            }
            entry.chunks().forEach(chunk -> output.add(tasks.accountChunk(chunk)));
        }
    }

    private List<byte[]> encodeSplit(Split split) {
        Block block = split.block().get();
        ComputeMetrics.SCANNED_ROWS.increment(block.getDateRuns().countRows(split.dates()));
        List<byte[]> chunks = new ArrayList<>();
        plan.projectBatches(block, split.dates(), batch -> chunks.add(ChunkCodec.encode(batch, Compression.FAST)));
        return chunks;
    }
}
