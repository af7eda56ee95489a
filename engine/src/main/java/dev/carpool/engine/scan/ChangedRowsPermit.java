package dev.carpool.engine.scan;

import java.util.concurrent.Semaphore;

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
        if (rowCount <= maxUnlimitedRowCount && rowCount + addedRowCount > maxUnlimitedRowCount) {
            largeTasks.acquireUninterruptibly();
        }
        rowCount += addedRowCount;
        return rowCount;
    }

    @Override
    public void close() {
        if (rowCount > maxUnlimitedRowCount) {
            largeTasks.release();
        }
        rowCount = 0;
    }
}
