package dev.carpool.site.postgres;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table whose generated values may differ from PostgreSQL's at this point of the stream, because they
 * were overwritten before the site could read them. No version may end while there is one. A key maps each column to its
 * SQL literal.
 */
final class UnverifiedRows {
    private static final int MAX_ROW_COUNT = 10_000;

    private final SourceTable table;
    private final Map<Map<String, String>, Lookup> lookups = new HashMap<>();

    /**
     * A read of the stored row that found another transaction's id.
     *
     * @param hasSameInputs if so, the id may only be that of a subtransaction, and then no later change follows
     * @param nanos the System.nanoTime after the read
     */
    record Lookup(boolean hasSameInputs, long nanos) {}

    UnverifiedRows(SourceTable table) {
        this.table = table;
    }

    void addRow(Map<String, String> key, Lookup lookup) {
        if (lookups.size() == MAX_ROW_COUNT) {
            throw createRepairRequest();
        }
        lookups.put(key, lookup);
    }

    @Nullable
    Lookup removeRow(Map<String, String> key) {
        return lookups.remove(key);
    }

    void clear() {
        lookups.clear();
    }

    boolean isEmpty() {
        return lookups.isEmpty();
    }

    /** Requests a repair if the stream has passed a lookup without the change that overwrote its row. */
    void observeHeartbeat(long heartbeatNanos) {
        lookups.values().removeIf(Lookup::hasSameInputs);
        if (lookups.values().stream().anyMatch(lookup -> heartbeatNanos - lookup.nanos > 0)) {
            throw createRepairRequest();
        }
    }

    private SessionRestartException createRepairRequest() {
        return new SessionRestartException(
                "Cannot verify the generated columns of %d rows of %s".formatted(lookups.size(), table.getSqlName()),
                table,
                RepairScope.ALL_ROWS);
    }
}
