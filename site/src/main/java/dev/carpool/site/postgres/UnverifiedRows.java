package dev.carpool.site.postgres;

import java.util.HashMap;
import java.util.Map;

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
     * @param lsn a position in the WAL after every commit that the read has seen
     */
    record Lookup(boolean hasSameInputs, long lsn) {}

    UnverifiedRows(SourceTable table) {
        this.table = table;
    }

    void addRow(Map<String, String> key, Lookup lookup) {
        if (lookups.size() == MAX_ROW_COUNT) {
            throw createRepairRequest();
        }
        lookups.put(key, lookup);
    }

    /** Returns whether the row was unverified. */
    boolean removeRow(Map<String, String> key) {
        return lookups.remove(key) != null;
    }

    void clear() {
        lookups.clear();
    }

    boolean isEmpty() {
        return lookups.isEmpty();
    }

    /**
     * Notes that the stream has passed every commit before {@code lsn}. A row that no change has replaced up to its lookup
     * was not overwritten, or else DDL has changed it, which needs a repair.
     */
    void observeLsn(long lsn) {
        lookups.values().removeIf(lookup -> lookup.lsn <= lsn && lookup.hasSameInputs);
        if (lookups.values().stream().anyMatch(lookup -> lookup.lsn <= lsn)) {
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
