package dev.carpool.site.postgres;

import java.util.Map;

/** The session ends without a fault, and the next one starts at once. */
final class SessionRestartException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Map<String, RepairScope> repairs;

    SessionRestartException(String reason) {
        super(reason);
        this.repairs = Map.of();
    }

    /** {@code table} has rows that cannot be decoded, even if its fingerprint has not changed. */
    SessionRestartException(String reason, SourceTable table, RepairScope scope) {
        super(reason);
        this.repairs = Map.of(table.schema().name(), scope);
    }

    /** Returns the repairs that the next session must make, by table name. */
    Map<String, RepairScope> getRepairs() {
        return repairs;
    }
}
