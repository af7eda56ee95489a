package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnBlock;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive dates of a spilled block. Each slice returns to the heap by itself, so a read of a few dates does not load
 * the whole history, and the dates that are read often stay on the heap. It is thread-safe.
 */
final class SpilledSlice implements BlockMemory.Spillable {
    private final BlockMemory memory;
    private final BlockLayout layout;
    private final BlockMemory.FileRegion region;
    private final int firstDate;
    private final int endDate;
    private volatile @Nullable ColumnBlock block;
    private volatile long usedNanos;
    private long accountedBytes;
    private boolean isReleased;

    /** {@code dates} is not empty. */
    SpilledSlice(BlockMemory memory, BlockLayout layout, BlockMemory.FileRegion region, IntRanges dates) {
        this.memory = memory;
        this.layout = layout;
        this.region = region;
        this.firstDate = dates.getStart(0);
        this.endDate = dates.getEnd(dates.getRangeCount() - 1);
    }

    boolean overlaps(IntRanges dates) {
        for (int range = 0; range < dates.getRangeCount(); range++) {
            if (dates.getStart(range) < endDate && dates.getEnd(range) > firstDate) {
                return true;
            }
        }
        return false;
    }

    /** Throws DATA_CORRUPTED if the rows are not on the heap, and their file is unreadable. */
    ColumnBlock getBlock() {
        usedNanos = System.nanoTime();
        ColumnBlock current = block;
        if (current == null) {
            memory.enforceLimit();
            current = loadBlock();
        }
        return current;
    }

    @Override
    public long getUsedNanos() {
        return usedNanos;
    }

    @Override
    public synchronized void spill() {
        block = null;
        memory.addHeapBytes(-accountedBytes);
        memory.setSpillable(this, false);
        accountedBytes = 0;
    }

    /** Frees the memory, and deletes the file, which the block's other slices share. */
    synchronized void release() {
        isReleased = true;
        spill();
        BlockMemory.deleteFile(region.path());
    }

    private synchronized ColumnBlock loadBlock() {
        ColumnBlock current = block;
        if (current == null) {
            current = layout.readBlock(region.read());
            if (!isReleased) {
                block = current;
                accountedBytes = current.getByteCount();
                memory.addHeapBytes(accountedBytes);
                memory.setSpillable(this, true);
            }
        }
        return current;
    }
}
