package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import java.time.Duration;

/**
 * Checkpoints the file of the cells, which compresses small inserts and frees the blocks of dropped tables. Writers
 * wait for a checkpoint, and with them each read that needs a patch, so one runs only after the store has grown.
 */
final class CellCheckpoints {
    private static final int MAX_SKIPPED_CHECKPOINTS = 10;

    private final StoreContext store;
    private Size checkpointSize = new Size(0, 0);

    /** The last time at which no checkpoint was due. */
    private long settledNanos = System.nanoTime();

    /** Small inserts are in memory or spilled until a checkpoint, and large ones are in the file at once. */
    private record Size(long memoryBytes, long fileBytes) {}

    CellCheckpoints(StoreContext store) {
        this.store = store;
    }

    /** Returns whether a checkpoint ran. It blocks, and calls must not overlap. */
    boolean runIfDue() {
        long waitNanos = System.nanoTime() - settledNanos;
        Duration interval = store.settings.checkpointInterval();
        if (waitNanos < interval.toNanos()) {
            return false;
        }
        boolean isOverdue = waitNanos > MAX_SKIPPED_CHECKPOINTS * interval.toNanos();
        return store.workers.call(0, () -> {
            boolean isDue = hasGrown(measureSize());
            if (isDue && !tryCheckpoint(isOverdue)) {
                return false;
            }
            if (isDue) {
                checkpointSize = measureSize();
            }
            settledNanos = System.nanoTime();
            return isDue;
        });
    }

    private boolean hasGrown(Size size) {
        long limit = store.settings.checkpointGrowthBytes();
        return Math.max(0, size.memoryBytes - checkpointSize.memoryBytes) >= limit
                || size.fileBytes - checkpointSize.fileBytes >= Math.max(limit, checkpointSize.fileBytes / 4);
    }

    private Size measureSize() {
        return store.database
                .query("""
                        SELECT (SELECT sum(memory_usage_bytes + temporary_storage_bytes) FROM duckdb_memory()
                            WHERE tag = 'IN_MEMORY_TABLE'), sum(used_blocks * block_size)
                        FROM pragma_database_size()""", row -> new Size(row.getLong(1), row.getLong(2)))
                .getFirst();
    }

    /** DuckDB refuses while other statements need an older state, unless it is forced, which waits until those end. */
    private boolean tryCheckpoint(boolean isForced) {
        try {
            store.database.execute((isForced ? "FORCE CHECKPOINT " : "CHECKPOINT ") + StoreContext.SCHEMA);
            return true;
        } catch (CarpoolException e) {
            if (!e.getMessage().startsWith("Cannot CHECKPOINT")) {
                throw e;
            }
            return false;
        }
    }
}
