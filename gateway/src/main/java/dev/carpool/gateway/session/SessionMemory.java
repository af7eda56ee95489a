package dev.carpool.gateway.session;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the heap that all sessions hold in messages, prepared statements, portals and the rows of catalog queries. A user may
 * take three quarters of what the others leave. It is thread-safe.
 */
final class SessionMemory {
    static final SessionMemory PROCESS = new SessionMemory(Runtime.getRuntime().maxMemory() / 4);

    /** Bounds in the same way the files of the large INSERTs that did not fit {@link #PROCESS}. */
    static final SessionMemory SPOOLS = new SessionMemory(512 << 20);

    /** Each session holds this much without asking, so that it can always run ordinary statements. */
    private static final long UNCOUNTED_BYTES = 16 << 10;

    private final long capacityBytes;

    @GuardedBy("this")
    private final Map<String, Long> byteCountsByUser = new HashMap<>();

    @GuardedBy("this")
    private long totalBytes;

    /** The memory of one session. It is not thread-safe. */
    final class Account implements AutoCloseable {
        private final String userName;
        private long byteCount;

        private Account(String userName) {
            this.userName = userName;
        }

        /** Throws OUT_OF_MEMORY if the bytes do not fit. A negative number releases some. */
        void addBytes(long addedBytes) {
            long countedBytes =
                    Math.max(byteCount + addedBytes, UNCOUNTED_BYTES) - Math.max(byteCount, UNCOUNTED_BYTES);
            if (countedBytes != 0) {
                addUserBytes(userName, countedBytes);
            }
            byteCount += addedBytes;
        }

        @Override
        public void close() {
            addBytes(-byteCount);
        }
    }

    SessionMemory(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    Account createAccount(String userName) {
        return new Account(userName);
    }

    private synchronized void addUserBytes(String userName, long addedBytes) {
        long userBytes = byteCountsByUser.getOrDefault(userName, 0L);
        long limitBytes = (capacityBytes - totalBytes + userBytes) * 3 / 4;
        if (addedBytes > 0 && userBytes + addedBytes > limitBytes) {
            throw new CarpoolException(
                    ErrorCode.OUT_OF_MEMORY,
                    "the running and prepared statements, cursors and catalog results of user \"%s\" exceed %d KiB at this coordinator; close some of them"
                            .formatted(userName, limitBytes >> 10));
        }
        totalBytes += addedBytes;
        if (byteCountsByUser.merge(userName, addedBytes, Long::sum) == 0) {
            byteCountsByUser.remove(userName);
        }
    }
}
