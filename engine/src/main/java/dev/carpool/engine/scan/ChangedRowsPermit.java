package dev.carpool.engine.scan;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Lets one task at a time hold many changed rows. A task that holds few never waits. The holder may wait for a
 * selection of rows, but not for another task with a permit. It is not thread-safe.
 */
public final class ChangedRowsPermit implements AutoCloseable {
    private final Semaphore largeTasks;
    private final long maxUnlimitedRowCount;
    private long rowCount;

    ChangedRowsPermit(Semaphore largeTasks, long maxUnlimitedRowCount) {
        this.largeTasks = largeTasks;
        this.maxUnlimitedRowCount = maxUnlimitedRowCount;
    }

    /** Counts rows that the task is about to copy, blocks if they make it large, and returns its total. */
    public long addRows(long addedRowCount) {
        if (becomesLarge(rowCount + addedRowCount)) {
            largeTasks.acquireUninterruptibly();
        }
        rowCount += addedRowCount;
        return rowCount;
    }

    /**
     * Counts all rows that the task holds at this time. Returns false, and does not count them, if they make it large and
     * another task stays large for timeoutNanos. Long.MAX_VALUE disables the timeout.
     */
    public boolean tryHoldRows(long heldRowCount, long timeoutNanos) {
        if (timeoutNanos == Long.MAX_VALUE) {
            addRows(Math.max(0, heldRowCount - rowCount));
            return true;
        }
        try {
            if (becomesLarge(heldRowCount) && !largeTasks.tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS)) {
                return false;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
        rowCount = Math.max(rowCount, heldRowCount);
        return true;
    }

    @Override
    public void close() {
        if (rowCount > maxUnlimitedRowCount) {
            largeTasks.release();
        }
        rowCount = 0;
    }

    private boolean becomesLarge(long newRowCount) {
        return rowCount <= maxUnlimitedRowCount && newRowCount > maxUnlimitedRowCount;
    }
}
