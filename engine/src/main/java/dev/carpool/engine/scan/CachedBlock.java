package dev.carpool.engine.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Policy;
import dev.carpool.core.IntRanges;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.ColumnForm;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.RowRanges;
import dev.carpool.storage.columnar.Sized;
import dev.carpool.storage.columnar.ValueBounds;
import dev.carpool.storage.columnar.ValueRanges;
import dev.carpool.storage.columnar.ValueSet;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A block whose columns are loaded one at a time, into a cache. Blocks with equal ids have the same rows in the same order. */
public final class CachedBlock implements Block {
    /** Decoding and searching this share of a column costs as much as searching all of it in the cache. */
    private static final double MAX_INDEXED_SHARE = 0.15;

    /** Opening a page costs as much as reading this many of its rows. */
    private static final int PAGE_OPENING_ROWS = 100;

    /** A fuller cache takes only the columns that a scan must decode anyway. */
    private static final double MAX_SPECULATIVE_CACHE_SHARE = 0.9;

    final Object id;

    private final int siteId;
    private final DateRuns dateRuns;
    private final ComputeCaches caches;
    private final Function<ColumnForm, PackedColumn> loader;

    /** Null unless the rows are a block of a segment. */
    private final @Nullable Stored stored;

    /** The blocks from which the rows are gathered; empty for a block of a segment. */
    private final List<CachedBlock> sources;

    private record Stored(SegmentBlock block, Cache<Object, Sized> cache) {}

    /** The id of a block of a segment. */
    record SegmentBlockId(long segmentId, int blockIndex) {}

    private record ColumnKey(Object blockId, ColumnForm form) {}

    private record RangesKey(Object blockId, String name) {}

    private CachedBlock(
            Object id,
            int siteId,
            DateRuns dateRuns,
            ComputeCaches caches,
            Function<ColumnForm, PackedColumn> loader,
            @Nullable Stored stored,
            List<CachedBlock> sources) {
        this.id = id;
        this.siteId = siteId;
        this.dateRuns = dateRuns;
        this.caches = caches;
        this.loader = loader;
        this.stored = stored;
        this.sources = sources;
    }

    public Object getId() {
        return id;
    }

    /** Returns the blocks of a segment that may have one of the dates. Threads that need the same column decode it once. */
    public static List<CachedBlock> listBlocks(
            ComputeCaches caches, int siteId, Segment segment, IntRanges dates, boolean isTemporary) {
        Cache<Object, Sized> cache = isTemporary ? caches.temporary : caches.columns;
        List<CachedBlock> blocks = new ArrayList<>();
        for (int index = 0; index < segment.getBlockCount(); index++) {
            if (segment.getDateRuns(index).countRows(dates) > 0) {
                SegmentBlockId id = new SegmentBlockId(segment.getId(), index);
                SegmentBlock block = new SegmentBlock(siteId, segment, index);
                blocks.add(new CachedBlock(
                        id,
                        siteId,
                        segment.getDateRuns(index),
                        caches,
                        form -> (PackedColumn) cache.get(new ColumnKey(id, form), _ -> block.getColumn(form)),
                        new Stored(block, cache),
                        List.of()));
            }
        }
        return blocks;
    }

    /** Returns whether a cache key is that of a decoded column of one of some segments. */
    static boolean isColumnKey(Object key, Set<Long> segmentIds) {
        return key instanceof ColumnKey(SegmentBlockId block, ColumnForm _) && segmentIds.contains(block.segmentId());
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
                        () -> rows.gatherColumn(sources, form)),
                null,
                sources);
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
    public boolean isDecoded(ColumnForm form) {
        return stored == null || stored.cache().asMap().containsKey(new ColumnKey(id, form));
    }

    @Override
    public long[] readRows(ColumnForm form, int[] rows) {
        return (stored == null || isDecoded(form) || shouldDecode(stored, rows.length))
                ? Block.super.readRows(form, rows)
                : stored.block().readRows(form, rows);
    }

    /**
     * Returns whether to cache a whole column for a read of some rows. While the cache has room, the probability is the ratio of
     * the two costs, so a column is decoded once its reads have cost as much on average, without a counter for each column.
     */
    private boolean shouldDecode(Stored source, int readRowCount) {
        Policy.Eviction<?, ?> size = source.cache().policy().eviction().orElseThrow();
        return source.block().decodesAllRows(readRowCount)
                || (caches.isRetaining()
                        && size.weightedSize().orElseThrow() < MAX_SPECULATIVE_CACHE_SHARE * size.getMaximum()
                        && source.block().decodesAllRows((int) Math.min(
                                getRowCount(),
                                (readRowCount + PAGE_OPENING_ROWS)
                                        / ThreadLocalRandom.current().nextDouble())));
    }

    @Override
    public @Nullable ValueBounds findBounds(String name) {
        if (stored != null) {
            return stored.block().findBounds(name);
        }
        ValueBounds union = null;
        for (CachedBlock source : sources) {
            ValueBounds bounds = source.findBounds(name);
            if (bounds == null) {
                return null;
            }
            union = union == null ? bounds : union.union(bounds);
        }
        return union;
    }

    @Override
    public int[] findRows(String name, ValueSet values) {
        return stored == null
                ? Block.super.findRows(name, values)
                : stored.block().findRows(name, values);
    }

    @Override
    public int @Nullable [] findFewRows(String name, ValueSet values) {
        ColumnForm numbers = new ColumnForm(name, null, null);
        boolean isCachedInRuns =
                stored != null && isDecoded(numbers) && getColumn(numbers).hasRuns();
        int[] rows = (stored == null || isCachedInRuns)
                ? null
                : stored.block().findIndexedRows(name, values, MAX_INDEXED_SHARE);
        // A range has many rows, which a scan by runs passes faster than they are listed.
        return (rows == null && values.isDiscrete() && (isCachedInRuns || isStoredInRuns(name)))
                ? getColumn(numbers).findRows(values, getRowCount())
                : rows;
    }

    private boolean isStoredInRuns(String name) {
        return stored != null
                ? stored.block().hasRuns(name)
                : sources.getFirst().isStoredInRuns(name);
    }

    /** Like {@link #findRows(String, ValueSet)}, but it uses a cached form of the column, and the index of that. */
    public int[] findRows(ColumnForm form, ValueSet values) {
        if (stored == null || !isDecoded(form)) {
            return findRows(form.name(), values);
        }
        PackedColumn column = getColumn(form);
        int[] rows = caches.getIndexes().findRows(column, values);
        rows = rows != null ? rows : stored.block().findIndexedRows(form.name(), values, MAX_INDEXED_SHARE);
        return rows != null ? rows : column.findRows(values, getRowCount());
    }

    @Override
    public ValueRanges getValueRanges(String name) {
        return ComputeCaches.getOrCompute(
                caches.smallResults, new RangesKey(id, name), ValueRanges.class, () -> ValueRanges.compute(this, name));
    }
}
