package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.storage.columnar.ColumnBlock;
import java.util.function.Supplier;

/** The rows of one block that have one of some dates. A spilled block is read only when a scan reaches it. */
record BlockRange(int siteId, long estimatedRowCount, Supplier<ColumnBlock> block, IntRanges dates) {
    BlockRange(StoredBlock block, IntRanges dates) {
        this(block.siteId, block.estimateRows(dates), block::getBlock, dates);
    }

    BlockRange(ColumnBlock block, IntRanges dates) {
        this(block.getSiteId(), block.countRows(dates), () -> block, dates);
    }
}
