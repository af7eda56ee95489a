package dev.carpool.site.postgres;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The session ends without a fault, and the next one starts at once. */
final class SessionRestartException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final @Nullable String tableToRepair;

    SessionRestartException(String reason) {
        this(reason, null);
    }

    /** {@code tableToRepair} names a table whose rows cannot be decoded, even if its fingerprint has not changed. */
    SessionRestartException(String reason, @Nullable String tableToRepair) {
        super(reason);
        this.tableToRepair = tableToRepair;
    }

    Optional<String> findTableToRepair() {
        return Optional.ofNullable(tableToRepair);
    }
}
