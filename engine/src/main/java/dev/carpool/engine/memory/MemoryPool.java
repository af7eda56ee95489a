package dev.carpool.engine.memory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.config.HubComputeSettings;
import dev.carpool.core.config.Settings;
import dev.carpool.core.fairness.FairQueue;
import dev.carpool.core.fairness.TaskClass;
import dev.carpool.core.fairness.WorkOwner;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The hub's heap budget. Running work reserves bytes, and the caches share what is not reserved. It is thread-safe.
 *
 * <p>Each {@link Purpose} has its own {@link FairQueue}, and a purpose that holds no reservation is always
 * granted one, whatever its size. Work that holds a reservation may wait only for a purpose that is declared later.
 * The last purpose therefore always makes progress, and by induction so do the others.
 */
public final class MemoryPool {

    /** A user without a reservation gets this fraction of the pool beyond the limits, so that it does not wait for another's. */
    private static final int FIRST_RESERVATION_DIVISOR = 64;

    /** A purpose that every query needs may hold this fraction of the pool whatever the others hold, so that one large query stops no small one. */
    private static final int GUARANTEE_DIVISOR = 32;

    private static final Set<Purpose> GUARANTEED_PURPOSES =
            EnumSet.of(Purpose.MERGE, Purpose.SMALL_FRAGMENT, Purpose.SCAN);

    private final long capacityBytes;
    private final CacheBudget caches;

    @GuardedBy("this")
    private final Map<Purpose, Usage> usages = new EnumMap<>(Purpose.class);

    /** The memory that belongs to no purpose. */
    private final Usage unassigned = new Usage(0);

    @GuardedBy("this")
    private long reservedBytes;

    /** The use of a reservation. No purpose is granted more than half of the pool, so that none starves the others. */
    public enum Purpose {
        /** The small parts of a query at its merge hub. */
        MERGE,
        /** The large parts that a residual reads. */
        FRAGMENT,
        /** The same, if they need at most the purpose's guaranteed bytes, so that they do not queue behind larger ones. */
        SMALL_FRAGMENT,
        /** A transfer from a site or from another hub. */
        DOWNLOAD,
        /** The codec's models of a column transfer that no query awaits. */
        BACKGROUND_DECODING,
        /** The codec's models of a column transfer that a query awaits. */
        DECODING,
        /** The chunks of a large fragment, while it is evaluated. */
        RESULT,
        /** The hash tables and buffers of a scan. */
        SCAN
    }

    private static final class Usage {
        final FairQueue<PendingReservation> queue = new FairQueue<>(System::nanoTime);
        final long guaranteedBytes;
        long byteCount;
        int reservationCount;

        Usage(long guaranteedBytes) {
            this.guaranteedBytes = guaranteedBytes;
        }
    }

    private record PendingReservation(long byteCount, CompletableFuture<Reservation> result) {}

    private record Grant(PendingReservation request, Reservation reservation) {}

    /** Reserved bytes. Closing it again has no effect. */
    public final class Reservation implements AutoCloseable {
        private final Usage usage;
        private final FairQueue<PendingReservation>.@Nullable Entry entry;
        private long byteCount;
        private boolean isClosed;

        private Reservation(Usage usage, FairQueue<PendingReservation>.@Nullable Entry entry, long byteCount) {
            this.usage = usage;
            this.entry = entry;
            this.byteCount = byteCount;
        }

        /** Replaces an estimate by the actual size. It never waits, so it can overdraw the pool, which delays later requests. */
        public void resize(long newByteCount) {
            update(newByteCount, false);
        }

        /** Like {@link #resize}, unless the new size would exceed a limit beside the purpose's other reservations. */
        public boolean tryResize(long newByteCount) {
            synchronized (MemoryPool.this) {
                if (usage.reservationCount > 1 && !fitsLimits(usage, newByteCount - byteCount)) {
                    return false;
                }
            }
            resize(newByteCount);
            return true;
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
                if (shouldClose && entry != null) {
                    usage.queue.finish(entry);
                }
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

    public Purpose chooseFragmentPurpose(long byteCount) {
        return byteCount <= capacityBytes / GUARANTEE_DIVISOR ? Purpose.SMALL_FRAGMENT : Purpose.FRAGMENT;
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
            getUsage(purpose).queue.add(WorkOwner.getCurrent().share(), TaskClass.INTERACTIVE, 0, request);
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
        Reservation reservation = new Reservation(unassigned, null, 0);
        reservation.resize(byteCount);
        return reservation;
    }

    /** Counts memory that is already in use for a purpose, whose later requests may wait until it is released. */
    public Reservation account(Purpose purpose, long byteCount) {
        Reservation reservation;
        synchronized (this) {
            reservation = createReservation(getUsage(purpose), null, byteCount);
        }
        caches.rebalance();
        return reservation;
    }

    /** Returns a reservation if {@link #reserve} would not wait. */
    public Optional<Reservation> tryReserve(Purpose purpose, long byteCount) {
        Reservation reservation;
        synchronized (this) {
            Usage usage = getUsage(purpose);
            if (usage.queue.getWaitingCount() > 0 || !canGrant(usage, byteCount)) {
                return Optional.empty();
            }
            reservation = createReservation(usage, null, byteCount);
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
                for (FairQueue<PendingReservation>.Entry entry;
                        usage.queue.getWaitingCount() > 0 && (entry = usage.queue.findFirst()) != null; ) {
                    PendingReservation request = entry.getTask();
                    if (request.result().isDone()) {
                        usage.queue.remove(entry);
                    } else if (canGrant(usage, request.byteCount()) || isSmallFirstReservation(usage, entry)) {
                        usage.queue.start(entry);
                        granted.add(new Grant(request, createReservation(usage, entry, request.byteCount())));
                    } else {
                        break;
                    }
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
        return usages.computeIfAbsent(
                purpose, _ -> new Usage(GUARANTEED_PURPOSES.contains(purpose) ? capacityBytes / GUARANTEE_DIVISOR : 0));
    }

    @GuardedBy("this")
    private boolean canGrant(Usage usage, long byteCount) {
        return usage.reservationCount == 0
                || usage.byteCount + byteCount < usage.guaranteedBytes
                || fitsLimits(usage, byteCount);
    }

    @GuardedBy("this")
    private boolean fitsLimits(Usage usage, long addedBytes) {
        return addedBytes <= capacityBytes - reservedBytes && addedBytes <= capacityBytes / 2 - usage.byteCount;
    }

    @GuardedBy("this")
    private boolean isSmallFirstReservation(Usage usage, FairQueue<PendingReservation>.Entry entry) {
        long byteCount = entry.getTask().byteCount();
        return entry.getRunningPeerCount() == 0
                && byteCount <= capacityBytes / FIRST_RESERVATION_DIVISOR
                && usage.byteCount + byteCount <= capacityBytes * 3 / 4;
    }

    @GuardedBy("this")
    private Reservation createReservation(
            Usage usage, FairQueue<PendingReservation>.@Nullable Entry entry, long byteCount) {
        usage.reservationCount++;
        usage.byteCount += byteCount;
        reservedBytes += byteCount;
        return new Reservation(usage, entry, byteCount);
    }
}
