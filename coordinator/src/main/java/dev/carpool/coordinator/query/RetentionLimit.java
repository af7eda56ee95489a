package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.QueryTable;
import dev.carpool.core.query.ResultColumn;
import java.util.List;

/**
 * Bounds the heap of finished queries, which every replica holds until they expire. Large new column lists are refused
 * first, so that ordinary queries go on.
 */
final class RetentionLimit {
    private static final int RETRY_AFTER_SECONDS = 60;
    /** The default of query.max_retained allows 2,048 bytes of heap for each query, so this is a quarter of the heap. */
    private static final int VARIABLE_BYTES_PER_QUERY = 512;

    private static final long MIN_MAX_BYTES = 16 << 20;
    private static final int ORDINARY_COLUMN_BYTES = 8192;

    /** One user can fill 90% of the log, and so leaves room for the others. */
    private static final int MAX_USER_COUNT_PER_FREE_ENTRY = 9;

    private final QueryTable table;
    private final long maxCount;
    private final long maxBytes;

    RetentionLimit(QueryTable table, long maxCount) {
        this.table = table;
        this.maxCount = maxCount;
        maxBytes = Math.clamp(
                maxCount * VARIABLE_BYTES_PER_QUERY,
                MIN_MAX_BYTES,
                Math.max(MIN_MAX_BYTES, Runtime.getRuntime().maxMemory() / 4));
    }

    /** Throws OverloadException if the log has no room for another outcome of the user. */
    void checkCount(String userName) {
        long userCount = table.getRetainedCount(userName);
        if (userCount >= MAX_USER_COUNT_PER_FREE_ENTRY * (maxCount - table.getRetainedCount())) {
            throw new OverloadException(
                    "User %s has %d finished queries, which is its share of query.max_retained=%d"
                            .formatted(userName, userCount, maxCount),
                    RETRY_AFTER_SECONDS);
        }
        checkBytes(0, maxBytes);
    }

    /** Throws OverloadException if the log has no room for an outcome with these columns. */
    void checkColumns(List<ResultColumn> columns) {
        checkLargeColumns(columns, maxBytes / 2);
    }

    /** Like {@link #checkColumns}, for a query that has run. Admission does not count the queries that are still active. */
    void checkOutcome(List<ResultColumn> columns) {
        checkLargeColumns(columns, maxBytes * 3 / 4);
    }

    private void checkLargeColumns(List<ResultColumn> columns, long limitBytes) {
        long addedBytes = table.getOutcomeMemory().estimateAddedBytes(columns);
        if (addedBytes > ORDINARY_COLUMN_BYTES) {
            checkBytes(addedBytes, limitBytes);
        }
    }

    private void checkBytes(long addedBytes, long limitBytes) {
        long byteCount = table.getOutcomeMemory().getByteCount();
        if (byteCount + addedBytes > limitBytes) {
            throw new OverloadException(
                    "The column lists and errors of finished queries take %d bytes in the query log; with query.max_retained=%d, the limit for this query is %d"
                            .formatted(byteCount + addedBytes, maxCount, limitBytes),
                    RETRY_AFTER_SECONDS);
        }
    }
}
