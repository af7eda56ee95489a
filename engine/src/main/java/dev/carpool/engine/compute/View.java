package dev.carpool.engine.compute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.Sized;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** A definition whose aggregate rows are cached for each block. It is thread-safe. */
final class View implements Sized {
    private static final AtomicLong NEXT_ID = new AtomicLong();
    private static final int BLOCK_HASH_BITS = 13;

    /** With fewer rows for each aggregate row, reading a summary saves too little to pay for its memory. */
    private static final int MIN_ROWS_PER_AGGREGATE_ROW = 5;

    /** A summary of this size costs no more than its cache entry. */
    private static final int NEGLIGIBLE_AGGREGATE_ROW_COUNT = 256;

    final long id = NEXT_ID.incrementAndGet();
    final AggregateDefinition definition;
    final boolean isDated;

    private final long byteCount;

    // Bloom filters of the keys and the measures.
    private final long keyBits;
    private final long measureBits;

    /** A Bloom filter of the blocks that have been summarized. A read tries many views, and this is cheaper than a cache miss. */
    private final AtomicLongArray blockBits = new AtomicLongArray((1 << BLOCK_HASH_BITS) / Long.SIZE);

    private volatile double aggregateRowsPerRow;

    @GuardedBy("this")
    private long scannedRowCount;

    @GuardedBy("this")
    private long aggregateRowCount;

    View(AggregateDefinition definition, @Nullable Column date) {
        this.definition = definition;
        isDated = date != null && definition.keys().contains(date);
        byteCount = HeapSize.estimateBytes(definition) + (long) Long.BYTES * blockBits.length();
        keyBits = computeBloomFilter(definition.keys());
        measureBits = computeBloomFilter(definition.measures());
    }

    /** A summary by date of a whole block serves any of its dates. */
    @Nullable
    Summary findSummary(ComputeCaches caches, Split split) {
        int bit = hashBlockId(split.blockId());
        if ((blockBits.get(bit / Long.SIZE) & (1L << bit)) == 0) {
            return null;
        }
        Summary summary = caches.findSummary(getSharedKey(split));
        if (summary == null && isDated && !split.summaryDates().equals(split.span())) {
            summary = caches.findSummary(new Summary.Key(split.blockId(), id, split.summaryDates()));
        }
        return summary;
    }

    void putSummary(ComputeCaches caches, Summary summary) {
        int bit = hashBlockId(summary.key().blockId());
        blockBits.accumulateAndGet(bit / Long.SIZE, 1L << bit, (word, mask) -> word | mask);
        caches.putSummary(summary);
    }

    /** Returns the key of the summary that serves a split, and as many others as possible. */
    Summary.Key getSharedKey(Split split) {
        return new Summary.Key(split.blockId(), id, isDated ? split.span() : split.dates());
    }

    /** Returns the fewest dates for which to summarize a split. Only a view by date can leave out a patched date later. */
    IntRanges getDates(Split split) {
        return isDated ? split.summaryDates() : split.dates();
    }

    /** Records the size of a new summary, and returns whether to cache it. */
    boolean recordSummary(int rowCount, int summaryAggregateRowCount) {
        // Every view has nearly an aggregate row for each row of a tiny block, which says nothing about the others.
        long chargedRowCount = Math.max(rowCount, NEGLIGIBLE_AGGREGATE_ROW_COUNT * MIN_ROWS_PER_AGGREGATE_ROW);
        synchronized (this) {
            scannedRowCount += chargedRowCount;
            aggregateRowCount += summaryAggregateRowCount;
            aggregateRowsPerRow = (aggregateRowCount + 1.0) / scannedRowCount;
        }
        return (long) summaryAggregateRowCount * MIN_ROWS_PER_AGGREGATE_ROW <= chargedRowCount;
    }

    /** Returns true if this view has the keys and measures of another, and rarely otherwise. Distinct counts do not roll up. */
    boolean mayCover(View other) {
        return ((other.keyBits & ~keyBits) | (other.measureBits & ~measureBits)) == 0
                && (keyBits == other.keyBits
                        || other.definition.determinedKeys().isEmpty());
    }

    boolean isMeasured() {
        return aggregateRowsPerRow > 0;
    }

    /** Returns whether the summaries so far were small enough to cache. */
    boolean isCompact() {
        return getAggregateRowsPerRow() * MIN_ROWS_PER_AGGREGATE_ROW <= 1;
    }

    double getAggregateRowsPerRow() {
        return aggregateRowsPerRow;
    }

    @Override
    public long getByteCount() {
        return byteCount;
    }

    private static int hashBlockId(Object blockId) {
        return (blockId.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - BLOCK_HASH_BITS);
    }

    private static long computeBloomFilter(List<?> elements) {
        long bits = 0;
        for (Object element : elements) {
            int hash = element.hashCode() * 0x9E3779B9;
            bits |= (1L << (hash >>> 26)) | (1L << (hash >>> 20));
        }
        return bits;
    }
}
