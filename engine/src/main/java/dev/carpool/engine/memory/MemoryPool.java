package dev.carpool.engine.memory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.config.HubComputeSettings;
import dev.carpool.core.config.Settings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongBiFunction;

/**
 * The hub's heap budget. Running work reserves bytes, and the caches share what is not reserved. It is thread-safe.
 *
 * <p>Each {@link Purpose} has its own first-in, first-out queue, and a purpose that holds no reservation is always
 * granted one, whatever its size. Work that holds a reservation may wait only for a purpose that is declared later.
 * The last purpose therefore always makes progress, and by induction so do the others.
 */
public final class MemoryPool {

    private final long capacityBytes;
    private final CacheBudget caches;

    @GuardedBy("this")
    private final Map<Purpose, Usage> usages = new EnumMap<>(Purpose.class);

    @GuardedBy("this")
    private long reservedBytes;

    /** The use of a reservation. No purpose is granted more than half of the pool, so that none starves the others. */
    public enum Purpose {
        /** The small parts of a query at its merge hub. */
        MERGE,
        /** The large parts that a residual reads. */
        FRAGMENT,
        /** A transfer from a site or from another hub. */
        DOWNLOAD,
        /** The hash tables and buffers of a scan. */
        SCAN
    }

    private static final class Usage {
        final Deque<PendingReservation> queue = new ArrayDeque<>();
        long byteCount;
        int reservationCount;
    }

    private record PendingReservation(long byteCount, CompletableFuture<Reservation> result) {}

    private record Grant(PendingReservation request, Reservation reservation) {}

    /** Reserved bytes. Closing it again has no effect. */
    public final class Reservation implements AutoCloseable {
        private final Usage usage;
        private long byteCount;
        private boolean isClosed;

        private Reservation(Usage usage, long byteCount) {
            this.usage = usage;
            this.byteCount = byteCount;
        }

        /** Replaces an estimate by the actual size. It never waits, so it can overdraw the pool, which delays later requests. */
        public void resize(long newByteCount) {
            update(newByteCount, false);
        }

        @Override
        public void close() {
            update(0, true);
        }

        private void update(long newByteCount, boolean shouldClose) {
            synchronized (MemoryPool.this) {
                if (isClosed) {
                    return;
                }
                usage.byteCount += newByteCount - byteCount;
                reservedBytes += newByteCount - byteCount;
                byteCount = newByteCount;
                isClosed = shouldClose;
                usage.reservationCount -= shouldClose ? 1 : 0;
            }
            grantRequests();
        }
    }

    public MemoryPool(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        caches = new CacheBudget(capacityBytes, this::getReservedBytes);
    }

    /** Returns a pool of {@code hub.pool_mib}. */
    public static MemoryPool create(Settings settings) {

        return new MemoryPool(settings.get(HubComputeSettings.HUB_POOL_MIB) << 20);
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    public synchronized long getReservedBytes() {
        return reservedBytes;
    }

    /** Blocks until the bytes are reserved. Call it on a virtual thread, never on a CPU worker. */
    public Reservation reserve(Purpose purpose, long byteCount) {
        return reserveAsync(purpose, byteCount).join();
    }

    /** Completes once the bytes are reserved, maybe on a thread that releases some. Cancelling it withdraws the request. */
    public CompletableFuture<Reservation> reserveAsync(Purpose purpose, long byteCount) {
        PendingReservation request = new PendingReservation(byteCount, new CompletableFuture<>());
        synchronized (this) {
            getUsage(purpose).queue.add(request);
        }
        var _ = request.result().whenComplete((_, error) -> {
            if (error != null) {
                grantRequests();
            }
        });
        grantRequests();
        return request.result();
    }

    /** Counts memory that is already in use. It belongs to no purpose, so it never keeps one from its first reservation. */
    public Reservation account(long byteCount) {
        Reservation reservation = new Reservation(new Usage(), 0);
        reservation.resize(byteCount);
        return reservation;
    }

    /** Returns a reservation if {@link #reserve} would not wait. */
    public Optional<Reservation> tryReserve(Purpose purpose, long byteCount) {
        Reservation reservation;
        synchronized (this) {
            Usage usage = getUsage(purpose);
            if (!usage.queue.isEmpty() || !canGrant(usage, byteCount)) {
                return Optional.empty();
            }
            reservation = createReservation(usage, byteCount);
        }
        caches.rebalance();
        return Optional.of(reservation);
    }

    /**
     * Returns a cache whose size limit follows the unreserved memory and the other caches' use of it.
     *
     * @param share the cache's weight when several caches are full
     * @param builder further options, without a size limit or a weigher
     * @param weigher the heap bytes of an entry, to which those of its key are added
     */
    public <K, V> Cache<K, V> createCache(
            double share, Caffeine<? super K, ? super V> builder, ToLongBiFunction<K, V> weigher) {
        return caches.createCache(share, builder, weigher);
    }

    private void grantRequests() {
        List<Grant> granted = new ArrayList<>();
        synchronized (this) {
            for (Usage usage : usages.values()) {
                while (!usage.queue.isEmpty()) {
                    PendingReservation request = usage.queue.getFirst();
                    if (!request.result().isDone()) {
                        if (!canGrant(usage, request.byteCount())) {
                            break;
                        }
                        granted.add(new Grant(request, createReservation(usage, request.byteCount())));
                    }
                    usage.queue.removeFirst();
                }
            }
        }
        caches.rebalance();
        for (Grant grant : granted) {
            if (!grant.request().result().complete(grant.reservation())) {
                grant.reservation().close();
            }
        }
    }

    @GuardedBy("this")
    private Usage getUsage(Purpose purpose) {
        return usages.computeIfAbsent(purpose, _ -> new Usage());
    }

    @GuardedBy("this")
    private boolean canGrant(Usage usage, long byteCount) {
        return usage.reservationCount == 0
                || (byteCount <= capacityBytes - reservedBytes && byteCount <= capacityBytes / 2 - usage.byteCount);
    }

    @GuardedBy("this")
    private Reservation createReservation(Usage usage, long byteCount) {
        usage.reservationCount++;
        usage.byteCount += byteCount;
        reservedBytes += byteCount;
        return new Reservation(usage, byteCount);
    }
}
