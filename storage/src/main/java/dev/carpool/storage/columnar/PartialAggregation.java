package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import java.util.List;
/** One run of a plan whose cells are not kept by date. It is not thread-safe. */
public sealed interface PartialAggregation permits Aggregation, PartitionedCounts {
    /** Adds a block's rows with one of the dates. */
    void add(Block block, IntRanges dates);

    /** Estimates the heap that the groups occupy. */
    long getByteCount();

    /** Returns the cells of any sites as non-empty blocks without a date column. */
    List<ColumnBlock> finishUndatedBlocks();
}
