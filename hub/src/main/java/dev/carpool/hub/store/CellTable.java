package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The blocks of each segment of one definition. A segment is added whole, and never changes. It is thread-safe. */
final class CellTable {
    final AggregateDefinition definition;
    final @Nullable Column dateKey;
    final BlockLayout layout;

    private final StoreContext store;

    /** Segments without rows have no entry. */
    private final Map<Long, List<StoredBlock>> blocksBySegment = new ConcurrentHashMap<>();

    /** The copies of other hubs' segments that no read has needed. */
    private final Set<Long> standbyIds = ConcurrentHashMap.newKeySet();

    private volatile boolean isDropped;

    CellTable(StoreContext store, AggregateDefinition definition, @Nullable Column dateKey) {
        this.store = store;
        this.definition = definition;
        this.dateKey = dateKey;
        this.layout = store.layouts.createCellLayout(definition, dateKey);
    }

    /** Adds a site's transfer, and starts to decode it. */
    void addTransfer(Segment segment, List<byte[]> chunks) {
        addChunks(segment, chunks).forEach(block -> {
            var _ = block.startDecoding(store.workers);
        });
    }

    /** Adds another hub's segment. It stays encoded until it is read, or the hub is idle. */
    void addCopy(Segment segment, List<byte[]> chunks) {
        if (segment.rowCount() > 0) {
            standbyIds.add(segment.id());
            addChunks(segment, chunks);
        }
    }

    /** Adds cells that this hub computed, and returns the segment with its row count. */
    Segment addBatches(Segment segment, List<ColumnBatch> batches) {
        List<StoredBlock> blocks = batches.stream()
                .filter(batch -> batch.rowCount() > 0)
                .map(batch -> layout.createBlock(segment.siteId(), batch))
                .map(block -> new StoredBlock(store.memory, layout, block))
                .toList();
        putBlocks(segment, blocks);
        return segment.withRowCount(
                batches.stream().mapToLong(ColumnBatch::rowCount).sum());
    }

    /** Blocks until the segments are decoded, on all workers, and throws if one is unreadable. */
    void awaitDecoded(List<Segment> segments) {
        List<CompletableFuture<?>> decodings = new ArrayList<>();
        for (Segment segment : segments) {
            standbyIds.remove(segment.id());
            for (StoredBlock block : getBlocks(segment)) {
                if (!block.isDecoded()) {
                    decodings.add(block.startDecoding(store.workers));
                }
            }
        }
        decodings.forEach(StoreWorkers::await);
    }

    /** Returns whether a segment is decoded, and is not merely a standby copy. */
    boolean isActive(Segment segment) {
        return !standbyIds.contains(segment.id()) && getBlocks(segment).stream().allMatch(StoredBlock::isDecoded);
    }

    /** Returns whether some rows of the table are lost. */
    boolean hasFailedBlock() {
        return streamBlocks().anyMatch(StoredBlock::hasFailed);
    }

    /** Returns the stored rows of some dates, in which a key can repeat and counts can be negative. */
    List<BlockRange> selectRows(List<Segment> segments, IntRanges dates) {
        List<BlockRange> ranges = new ArrayList<>();
        for (Segment segment : segments) {
            getBlocks(segment).forEach(block -> ranges.add(new BlockRange(block, dates)));
        }
        return ranges;
    }

    /** Returns the dates that have rows in some segments. Without a date key, any row stands for all dates. */
    IntRanges getDates(List<Segment> segments) {
        return segments.stream()
                .flatMap(segment -> getBlocks(segment).stream())
                .flatMap(block -> block.readBlocks(IntRanges.ALL).stream())
                .map(ColumnBlock::getDates)
                .reduce(IntRanges.EMPTY, IntRanges::union);
    }

    /** Estimates how many rows of some segments have one of the dates. */
    long estimateRows(List<Segment> segments, IntRanges dates) {
        long rowCount = 0;
        for (Segment segment : segments) {
            for (StoredBlock block : getBlocks(segment)) {
                rowCount += block.estimateRows(dates);
            }
        }
        return rowCount;
    }

    /** Returns the blocks of a segment that is pinned, or that the caller keeps in the table otherwise. */
    List<StoredBlock> getBlocks(Segment segment) {
        return segment.rowCount() == 0
                ? List.of()
                : Objects.requireNonNull(
                        blocksBySegment.get(segment.id()), () -> "The segment is not in its table: " + segment);
    }

    /** Returns false for a copy that is unfinished or has failed, which may share its global id with a complete one. */
    boolean hasSegment(Segment segment) {
        return segment.rowCount() == 0 || blocksBySegment.containsKey(segment.id());
    }

    Stream<StoredBlock> streamBlocks() {
        return blocksBySegment.values().stream().flatMap(List::stream);
    }

    void removeSegments(Collection<Long> ids) {
        for (Long id : ids) {
            standbyIds.remove(id);
            Objects.requireNonNullElse(blocksBySegment.remove(id), List.<StoredBlock>of())
                    .forEach(StoredBlock::release);
        }
    }

    /** Removes every segment, and those that work in flight adds later. */
    void drop() {
        isDropped = true;
        removeSegments(blocksBySegment.keySet());
    }

    private List<StoredBlock> addChunks(Segment segment, List<byte[]> chunks) {
        List<StoredBlock> blocks = chunks.stream()
                .map(chunk -> new StoredBlock(store.memory, layout, segment.siteId(), chunk))
                .toList();
        putBlocks(segment, blocks);
        return blocks;
    }

    private void putBlocks(Segment segment, List<StoredBlock> blocks) {
        if (!blocks.isEmpty()) {
            blocksBySegment.put(segment.id(), blocks);
            if (isDropped) {
                drop();
            }
        }
    }
}
