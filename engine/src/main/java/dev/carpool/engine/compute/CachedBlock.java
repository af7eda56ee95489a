package dev.carpool.engine.compute;

import com.github.benmanes.caffeine.cache.Cache;
import dev.carpool.core.IntRanges;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.ColumnForm;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.RowRanges;
import dev.carpool.storage.columnar.Sized;
import dev.carpool.storage.columnar.ValueRanges;
import dev.carpool.storage.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A block whose columns are loaded one at a time, into a cache. Blocks with equal ids have the same rows in the same order. */
final class CachedBlock implements Block {
    final Object id;

    private final int siteId;
    private final DateRuns dateRuns;
    private final ComputeCaches caches;
    private final Function<ColumnForm, PackedColumn> loader;

    /** The id of a block of a segment. */
    record SegmentBlockId(long segmentId, int blockIndex) {}

    private record ColumnKey(Object blockId, ColumnForm form) {}

    private record RangesKey(Object blockId, String name) {}

    private CachedBlock(
            Object id, int siteId, DateRuns dateRuns, ComputeCaches caches, Function<ColumnForm, PackedColumn> loader) {
        this.id = id;
        this.siteId = siteId;
        this.dateRuns = dateRuns;
        this.caches = caches;
        this.loader = loader;
    }

    /** Returns the blocks of a segment that may have one of the dates. Threads that need the same column decode it once. */
    static List<CachedBlock> listBlocks(
            ComputeCaches caches, int siteId, Segment segment, IntRanges dates, boolean isTemporary) {
        Cache<Object, Sized> cache = isTemporary ? caches.temporary : caches.columns;
        List<CachedBlock> blocks = new ArrayList<>();
        for (int index = 0; index < segment.getBlockCount(); index++) {
            if (segment.getDateRuns(index).countRows(dates) > 0) {
                SegmentBlockId id = new SegmentBlockId(segment.getId(), index);
                blocks.add(new CachedBlock(
                        id, siteId, segment.getDateRuns(index), caches, form -> (PackedColumn) cache.get(
                                new ColumnKey(id, form),
                                _ -> form.convert(segment.readColumn(id.blockIndex(), form.name())))));
            }
        }
        return blocks;
    }

    /** Returns a block of some rows of other blocks. */
    static CachedBlock gatherRows(Object id, List<CachedBlock> sources, RowRanges rows) {
        ComputeCaches caches = sources.getFirst().caches;
        return new CachedBlock(
                id,
                sources.getFirst().siteId,
                rows.getDateRuns(),
                caches,
                form -> ComputeCaches.getOrCompute(
                        caches.temporary,
                        new ColumnKey(id, form),
                        PackedColumn.class,
                        () -> rows.gatherColumn(sources, form)));
    }

    @Override
    public int getSiteId() {
        return siteId;
    }

    @Override
    public DateRuns getDateRuns() {
        return dateRuns;
    }

    @Override
    public PackedColumn getColumn(ColumnForm form) {
        return loader.apply(form);
    }

    @Override
    public ValueRanges getValueRanges(String name) {
        return ComputeCaches.getOrCompute(
                caches.summaries, new RangesKey(id, name), ValueRanges.class, () -> ValueRanges.compute(this, name));
    }
}
