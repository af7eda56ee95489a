package dev.carpool.transport.http;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Bounds the bytes of the responses that clients have not read yet. A response that does not fit takes the space of
 * stalled ones, or of those of a user who holds far more, whose connections are closed. It is thread-safe.
 */
final class ResponseBudget {
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

    private final long capacityBytes;
    private final LongSupplier clock;

    /** The one with the least recent progress is first. */
    @GuardedBy("this")
    private final SequencedSet<Reservation> reservations = new LinkedHashSet<>();

    @GuardedBy("this")
    private final Map<String, Long> byteCountsByUser = new HashMap<>();

    @GuardedBy("this")
    private long totalBytes;

    /** The body of one response, until it is written or its connection has failed. */
    final class Reservation {
        private final String userName;
        private final long byteCount;
        private final Runnable closeConnection;
        private long progressNanos = clock.getAsLong();

        private Reservation(String userName, long byteCount, Runnable closeConnection) {
            this.userName = userName;
            this.byteCount = byteCount;
            this.closeConnection = closeConnection;
        }

        void recordProgress() {
            synchronized (ResponseBudget.this) {
                if (reservations.remove(this)) {
                    progressNanos = clock.getAsLong();
                    reservations.addLast(this);
                }
            }
        }

        void release() {
            synchronized (ResponseBudget.this) {
                if (reservations.remove(this)) {
                    addBytes(userName, -byteCount);
                }
            }
        }
    }

    ResponseBudget(long capacityBytes, LongSupplier clock) {
        this.capacityBytes = capacityBytes;
        this.clock = clock;
    }

    /**
     * Returns nothing if the budget is full of progressing responses, and no other user holds over twice as much. A response above the
     * capacity is sent alone.
     *
     * @param isRepeatable false if the request has had an effect, so that its response must not be refused
     */
    Optional<Reservation> reserveBytes(
            String userName, long byteCount, boolean isRepeatable, Runnable closeConnection) {
        List<Reservation> evicted = new ArrayList<>();
        try {
            synchronized (this) {
                while (totalBytes + byteCount > capacityBytes && !reservations.isEmpty()) {
                    Optional<Reservation> next = findEvictable(userName, isRepeatable);
                    if (next.isEmpty()) {
                        return Optional.empty();
                    }
                    next.get().release();
                    evicted.add(next.get());
                }
                Reservation reservation = new Reservation(userName, byteCount, closeConnection);
                reservations.addLast(reservation);
                addBytes(userName, byteCount);
                return Optional.of(reservation);
            }
        } finally {
            evicted.forEach(reservation -> reservation.closeConnection.run());
        }
    }

    @GuardedBy("this")
    private Optional<Reservation> findEvictable(String userName, boolean isRepeatable) {
        if (clock.getAsLong() - reservations.getFirst().progressNanos >= STALL_TIMEOUT.toNanos()) {
            return Optional.of(reservations.getFirst());
        }
        Map.Entry<String, Long> largest = Collections.max(byteCountsByUser.entrySet(), Map.Entry.comparingByValue());
        return isRepeatable && largest.getValue() <= 2 * byteCountsByUser.getOrDefault(userName, 0L)
                ? Optional.empty()
                : reservations.stream()
                        .filter(other -> other.userName.equals(largest.getKey()))
                        .findFirst();
    }

    @GuardedBy("this")
    private void addBytes(String userName, long byteCount) {
        totalBytes += byteCount;
        if (byteCountsByUser.merge(userName, byteCount, Long::sum) == 0) {
            byteCountsByUser.remove(userName);
        }
    }
}
