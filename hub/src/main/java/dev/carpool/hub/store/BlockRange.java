package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.List;
import java.util.function.Supplier;

/**
 * The rows of one block that have one of some dates. A spilled block is read only when a scan reaches it.
 *
 * @param blocks the block, or those of its slices that may have the dates
 */
record BlockRange(int siteId, long estimatedRowCount, Supplier<List<ColumnBlock>> blocks, IntRanges dates) {
    BlockRange(StoredBlock block, IntRanges dates) {
        this(block.siteId, block.estimateRows(dates), () -> block.readBlocks(dates), dates);
    }

    BlockRange(ColumnBlock block, IntRanges dates) {
        this(block.getSiteId(), block.countRows(dates), () -> List.of(block), dates);
    }

    long countRows() {
        return blocks.get().stream().mapToLong(block -> block.countRows(dates)).sum();
    }

    /** Returns the rows. If there are none, the batch may have no columns. */
    ColumnBatch toBatch() {
        return ColumnBatches.concatenate(
                blocks.get().stream().map(block -> block.toBatch(dates)).toList());
    }
}
