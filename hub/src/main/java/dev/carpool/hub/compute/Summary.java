package dev.carpool.hub.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.Sized;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The cells of a {@link View} over some dates of one block, at some versions of the reference tables.
 *
 * @param correctedRowCount the rows that have been scanned to correct the cells for other versions
 */
record Summary(Key key, ColumnBlock cells, ReferenceVersions references, AtomicLong correctedRowCount)
        implements Sized {
    /** The key of a cached summary. */
    record Key(Object blockId, long viewId, IntRanges dates) {}

    @Override
    public boolean hasEvictedDictionary() {
        return cells.hasEvictedDictionary();
    }

    @Override
    public long getByteCount() {
        return 128 + cells.getByteCount();
    }
}
