package dev.carpool.transport.http;

import dev.carpool.core.config.User;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the bytes of the request bodies that a server buffers. No single user can take all of them, and operators have a
 * reserve, so that they can always remove a user.
 */
final class BodyBudget {
    private static final int MAX_BODY_COUNT_PER_USER = 6;
    /** The handlers need several times the size of a body, and the node's other work continues meanwhile. */
    private static final int HEAP_DIVISOR = 8;

    private final long maxBodyBytes;
    private final long maxUserBytes;
    private final Map<String, Long> byteCountsByUser = new HashMap<>();
    private long totalByteCount;

    BodyBudget(long maxBodyBytes, long heapBytes) {
        this.maxBodyBytes = maxBodyBytes;
        this.maxUserBytes = Math.clamp(heapBytes / HEAP_DIVISOR, maxBodyBytes, MAX_BODY_COUNT_PER_USER * maxBodyBytes);
    }

    synchronized boolean tryReserve(User user, long byteCount) {
        long maxTotalBytes = maxUserBytes + (user.role() == User.UserRole.OPERATOR ? 2 : 1) * maxBodyBytes;
        if (totalByteCount + byteCount > maxTotalBytes
                || byteCountsByUser.getOrDefault(user.name(), 0L) + byteCount > maxUserBytes) {
            return false;
        }
        addBytes(user, byteCount);
        return true;
    }

    synchronized void release(User user, long byteCount) {
        addBytes(user, -byteCount);
    }

    private void addBytes(User user, long byteCount) {
        totalByteCount += byteCount;
        if (byteCountsByUser.merge(user.name(), byteCount, Long::sum) == 0) {
            byteCountsByUser.remove(user.name());
        }
    }
}
