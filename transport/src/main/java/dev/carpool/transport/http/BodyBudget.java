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
    private static final int MAX_BODY_COUNT = 7;
    private static final int MAX_BODY_COUNT_FOR_OPERATORS = 8;

    private final long maxBodyBytes;
    private final Map<String, Long> byteCountsByUser = new HashMap<>();
    private long totalByteCount;

    BodyBudget(long maxBodyBytes) {
        this.maxBodyBytes = maxBodyBytes;
    }

    synchronized boolean tryReserve(User user, long byteCount) {
        int maxBodyCount = user.role() == User.UserRole.OPERATOR ? MAX_BODY_COUNT_FOR_OPERATORS : MAX_BODY_COUNT;
        if (totalByteCount + byteCount > maxBodyCount * maxBodyBytes
                || byteCountsByUser.getOrDefault(user.name(), 0L) + byteCount
                        > MAX_BODY_COUNT_PER_USER * maxBodyBytes) {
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
