package dev.carpool.gateway.postgres;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.concurrent.Semaphore;

/**
 * Bounds the heap of the messages that all connections are receiving or handling. A connection whose message does not fit leaves
 * it in its socket until it does. One user may take three quarters, so its stalled clients do not stop the others. It is thread-safe.
 */
final class MessageMemory {
    static final MessageMemory PROCESS = new MessageMemory(Runtime.getRuntime().maxMemory() / 8);

    private static final int UNCOUNTED_BYTES = 16 << 10;

    /** The body, the decoder's characters, and the text. */
    private static final long COPY_COUNT = 4;

    private final int maxUserKib;
    private final Semaphore availableKib;
    private final LoadingCache<String, Semaphore> availableKibByUser;

    /** The memory of one connection's latest message. It is not thread-safe. */
    final class Reservation implements AutoCloseable {
        private final Semaphore availableUserKib;
        private int reservedKib;

        private Reservation(Semaphore availableUserKib) {
            this.availableUserKib = availableUserKib;
        }

        /** Replaces the reservation, and blocks until the message fits. */
        void reserveMessage(int byteCount) {
            close();
            if (byteCount > UNCOUNTED_BYTES) {
                reservedKib = Math.clamp((COPY_COUNT * byteCount) >> 10, 1, maxUserKib);
                availableUserKib.acquireUninterruptibly(reservedKib);
                availableKib.acquireUninterruptibly(reservedKib);
            }
        }

        @Override
        public void close() {
            if (reservedKib > 0) {
                availableKib.release(reservedKib);
                availableUserKib.release(reservedKib);
                reservedKib = 0;
            }
        }
    }

    MessageMemory(long capacityBytes) {
        int capacityKib = Math.toIntExact(capacityBytes >> 10);
        maxUserKib = capacityKib / 4 * 3;
        availableKib = new Semaphore(capacityKib, true);
        availableKibByUser = Caffeine.newBuilder().weakValues().build(_ -> new Semaphore(maxUserKib, true));
    }

    Reservation createReservation(String userName) {
        return new Reservation(availableKibByUser.get(userName));
    }
}
