package dev.carpool.coordinator.log;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Bounds the age of the users and rights by which this coordinator serves without a read barrier. Each barrier renews
 * the lease from the time of its start, so a paused or lagging node loses it like one that is cut off.
 */
final class ReplicaLease {
    private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(2);

    private final Duration duration;
    private final LongSupplier nanoClock;
    private final BooleanSupplier hasLeader;
    private final Supplier<CompletableFuture<?>> startBarrier;
    private final AtomicLong renewedAtNanos;
    private CompletableFuture<?> pendingRenewal = CompletableFuture.completedFuture(true);

    ReplicaLease(
            Duration duration,
            LongSupplier nanoClock,
            BooleanSupplier hasLeader,
            Supplier<CompletableFuture<?>> startBarrier) {
        this.duration = duration;
        this.nanoClock = nanoClock;
        this.hasLeader = hasLeader;
        this.startBarrier = startBarrier;
        renewedAtNanos = new AtomicLong(nanoClock.getAsLong());
    }

    /** Does not block. One thread calls it periodically. */
    void renewIfDue() {
        if (pendingRenewal.isDone() && isOlderThan(RENEWAL_INTERVAL)) {
            pendingRenewal = startRenewal();
        }
    }

    /** Throws CANNOT_CONNECT_NOW if the lease has expired and no leader renews it. */
    void checkValid() {
        if (!isOlderThan(duration)) {
            return;
        }
        if (!hasLeader.getAsBoolean()) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "This coordinator has had no leader for %d s, and serves no results or sessions until it has one"
                            .formatted(duration.toSeconds()));
        }
        CarpoolException.joinOrThrow(startRenewal());
    }

    private boolean isOlderThan(Duration age) {
        return nanoClock.getAsLong() - renewedAtNanos.get() > age.toNanos();
    }

    private CompletableFuture<?> startRenewal() {
        long startNanos = nanoClock.getAsLong();
        return startBarrier
                .get()
                .thenRun(() -> renewedAtNanos.updateAndGet(last -> startNanos - last > 0 ? startNanos : last));
    }
}
