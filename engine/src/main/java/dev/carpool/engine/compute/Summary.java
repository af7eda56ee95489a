package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.Sized;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The aggregate rows of a {@link View} over some dates of one block, at some versions of the reference tables.
 *
 * @param correctedRowCount the rows that have been scanned to correct the aggregate rows for other versions
 */
record Summary(Key key, ColumnBlock aggregateRows, ReferenceVersions references, AtomicLong correctedRowCount)
        implements Sized {
    /** The key of a cached summary. */
    record Key(Object blockId, long viewId, IntRanges dates) {}

    @Override
    public boolean hasEvictedDictionary() {
        return aggregateRows.hasEvictedDictionary();
    }

    @Override
    public long getByteCount() {
        return 128 + aggregateRows.getByteCount();
    }
}
