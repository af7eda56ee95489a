package dev.carpool.engine.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.engine.compute.RequestTasks;
import dev.carpool.storage.columnar.AggregationPlan;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.Sized;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.Compression;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Encodes a fragment in which each row is an aggregate row of its own, and caches the chunk of each split. It is thread-safe. */
public final class ProjectedChunks {

    private final ScanSource source;
    private final AggregationPlan plan;
    private final ReferenceVersions references;

    private record Key(AggregateDefinition fragment, int siteId, Object blockId, IntRanges dates) {}

    /** A read at other references replaces the entry. */
    private record Entry(List<byte[]> chunks, ReferenceVersions references) implements Sized {
        @Override
        public long getByteCount() {
            return ChunkCodec.getByteCount(chunks);
        }
    }

    ProjectedChunks(ScanSource source, AggregationPlan plan) {
        this.source = source;
        this.plan = plan;
        references = ReferenceVersions.of(
                plan.getRollup().streamExpressions(), source.context().references());
    }

    public void collectChunks(SiteBlocks site, RequestTasks tasks, List<byte[]> output) {
        ComputeCaches caches = source.context().caches();
        for (Split split : Objects.requireNonNull(source.findPatchedSplits(site))) {
            tasks.throwIfStopped();
            Key key = new Key(plan.getRollup().target(), site.siteId, split.blockId(), split.dates());
            Entry entry = (Entry) caches.chunks.getIfPresent(key);
            if (entry == null || !entry.references().equals(references)) {
                entry = new Entry(encodeSplit(split), references);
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
