package dev.carpool.coordinator.query;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** Bounds the heap of active queries with long texts, whose compiled forms the leader holds until they finish. */
final class QueryTextLimit {
    /** Measured on lists of integers: 25 bytes for the literals, their JSON and their SQL. */
    private static final int HEAP_BYTES_PER_CHARACTER = 32;

    private static final long RETRY_AFTER_SECONDS = 2;

    private final long maxLength;
    private final Supplier<Map<String, Long>> activeLengthsByUser;
    private final Map<String, Long> reservedLengthsByUser = new HashMap<>();

    QueryTextLimit(long maxBytes, Supplier<Map<String, Long>> activeLengthsByUser) {
        this.maxLength = maxBytes / HEAP_BYTES_PER_CHARACTER;
        this.activeLengthsByUser = activeLengthsByUser;
    }

    /** Counts length against its user until {@link #release}, or throws {@link OverloadException}. One query always fits. */
    synchronized void reserve(String userName, long length) {
        if (length == 0) {
            return;
        }
        Map<String, Long> lengthsByUser = new HashMap<>(activeLengthsByUser.get());
        reservedLengthsByUser.forEach((name, reserved) -> lengthsByUser.merge(name, reserved, Long::sum));
        long totalLength =
                lengthsByUser.values().stream().mapToLong(Long::longValue).sum();
        // The last fifth is left for users without a long query.
        long limit = lengthsByUser.containsKey(userName) ? maxLength * 4 / 5 : maxLength;
        if (totalLength > 0 && totalLength + length > limit) {
            throw new OverloadException(
                    "Long queries would have %d characters of SQL and parameters in all; the coordinator's heap allows %d"
                            .formatted(totalLength + length, limit),
                    RETRY_AFTER_SECONDS);
        }
        reservedLengthsByUser.merge(userName, length, Long::sum);
    }

    synchronized void release(String userName, long length) {
        reservedLengthsByUser.computeIfPresent(
                userName, (_, reserved) -> reserved == length ? null : reserved - length);
    }
}
