package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.QueryLabel;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.SiteExclusion;
import org.jspecify.annotations.Nullable;

/**
 * A client's query.
 *
 * @param pinnedVersion the exact snapshot version to read, or 0 for the newest
 * @param isPast whether pinnedVersion is the user's as_of_version
 */
public record QueryRequest(
        String sql,
        QueryContext context,
        @Nullable String idempotencyKey,
        long timeoutMs,
        long minVersion,
        long pinnedVersion,
        boolean isPast,
        SiteExclusion exclusion,
        @Nullable QueryLabel label) {
    public static final long DEFAULT_TIMEOUT_MS = 300_000;
    public static final long MAX_TIMEOUT_MS = 86_400_000;
    public static final int MAX_SQL_LENGTH = 1 << 20;
    private static final int MAX_KEY_LENGTH = 256;

    public QueryRequest {
        checkSqlLength(sql);
        if (idempotencyKey != null) {
            checkRange(
                    "The length of idempotency_key", idempotencyKey.codePoints().count(), 1, MAX_KEY_LENGTH);
        }
        checkRange("timeout_ms", timeoutMs, 1, MAX_TIMEOUT_MS);
        checkRange("min_version", minVersion, 0, Long.MAX_VALUE);
        if (isPast) {
            checkRange("as_of_version", pinnedVersion, Math.max(1, minVersion), Long.MAX_VALUE);
        }
        if (pinnedVersion != 0 && pinnedVersion < minVersion) {
            throw new CarpoolException(
                    ErrorCode.SERIALIZATION_FAILURE,
                    "the transaction reads snapshot version %d, which is below carpool.min_version=%d; start a new transaction"
                            .formatted(pinnedVersion, minVersion));
        }
    }

    /** Throws PROGRAM_LIMIT_EXCEEDED if sql has more than MAX_SQL_LENGTH characters. */
    public static void checkSqlLength(String sql) {
        if (sql.length() > MAX_SQL_LENGTH) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "The SQL text has %d characters; the limit is %d".formatted(sql.length(), MAX_SQL_LENGTH));
        }
    }

    private static void checkRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "%s is %d; it must be %d to %d".formatted(name, value, min, max));
        }
    }
}
