package dev.carpool.hub.result;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.ReserveResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Accounts for the disk space of a {@link ResultLog}. A large result reserves all of its space before its first page, so
 * one that does not fit leaves nothing behind. It is thread-safe.
 */
final class ResultSpace {
    /** The last eighth of the space is kept for small results, and for the users whose large ones take under an eighth. */
    private static final int RESERVE_DIVISOR = 8;

    /** A reservation that gets no page for this long belongs to a failed attempt. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

    private final ResultLog.Options options;
    private final LongSupplier nanoClock;

    @GuardedBy("this")
    private final Map<String, Reservation> reservationsByResultId = new HashMap<>();

    /** The stored pages of large results, oldest first. */
    @GuardedBy("this")
    private final Deque<StoredPage> storedPages = new ArrayDeque<>();

    @GuardedBy("this")
    private final Map<Integer, Long> storedBytesByShareId = new HashMap<>();

    @GuardedBy("this")
    private long fileBytes;

    private record Reservation(int shareId, long remainingBytes, long usedAtNanos) {}

    private record StoredPage(int shareId, long byteCount, long storedAtNanos) {}

    ResultSpace(ResultLog.Options options, LongSupplier nanoClock) {
        this.options = options;
        this.nanoClock = nanoClock;
    }

    /** Throws DISK_FULL if the result does not fit. It replaces an earlier reservation of that result. */
    synchronized void reserveResult(ReserveResult request) {
        reservationsByResultId.remove(request.resultId());
        removeExpired();
        long reserveBytes = options.maxBytes() / RESERVE_DIVISOR;
        long userBytes = storedBytesByShareId.getOrDefault(request.shareId(), 0L)
                + reservationsByResultId.values().stream()
                        .filter(other -> other.shareId() == request.shareId())
                        .mapToLong(Reservation::remainingBytes)
                        .sum();
        long freeBytes = getFreeBytes() - (userBytes + request.byteCount() > reserveBytes ? reserveBytes : 0);
        if (request.byteCount() > freeBytes) {
            throw new CarpoolException(
                    ErrorCode.DISK_FULL,
                    "A result of %d KiB exceeds the %d KiB that the hub has left for this user: result.disk_mib=%d"
                            .formatted(
                                    request.byteCount() >> 10, Math.max(0, freeBytes) >> 10, options.maxBytes() >> 20));
        }
        reservationsByResultId.put(
                request.resultId(), new Reservation(request.shareId(), request.byteCount(), nanoClock.getAsLong()));
    }

    synchronized void releaseResult(String resultId) {
        reservationsByResultId.remove(resultId);
    }

    /** Returns whether a page fits. If so, its payload counts among the bytes of the files. */
    synchronized boolean tryAddPage(String resultId, long byteCount) {
        removeExpired();
        Reservation reservation = reservationsByResultId.remove(resultId);
        if (reservation != null) {
            long nowNanos = nanoClock.getAsLong();
            storedPages.addLast(new StoredPage(reservation.shareId(), byteCount, nowNanos));
            storedBytesByShareId.merge(reservation.shareId(), byteCount, Long::sum);
            if (reservation.remainingBytes() > byteCount) {
                reservationsByResultId.put(
                        resultId,
                        new Reservation(reservation.shareId(), reservation.remainingBytes() - byteCount, nowNanos));
            }
        } else if (byteCount > getFreeBytes()) {
            return false;
        }
        fileBytes += byteCount;
        return true;
    }

    synchronized void setFileBytes(long byteCount) {
        fileBytes = byteCount;
    }

    @GuardedBy("this")
    private long getFreeBytes() {
        return options.maxBytes()
                - fileBytes
                - reservationsByResultId.values().stream()
                        .mapToLong(Reservation::remainingBytes)
                        .sum();
    }

    @GuardedBy("this")
    private void removeExpired() {
        long nowNanos = nanoClock.getAsLong();
        reservationsByResultId
                .values()
                .removeIf(reservation -> nowNanos - reservation.usedAtNanos() > IDLE_TIMEOUT.toNanos());
        while (!storedPages.isEmpty()
                && nowNanos - storedPages.getFirst().storedAtNanos()
                        > options.retention().toNanos()) {
            StoredPage expired = storedPages.removeFirst();
            if (storedBytesByShareId.merge(expired.shareId(), -expired.byteCount(), Long::sum) == 0) {
                storedBytesByShareId.remove(expired.shareId());
            }
        }
    }
}
