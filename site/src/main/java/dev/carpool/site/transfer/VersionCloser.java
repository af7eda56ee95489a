package dev.carpool.site.transfer;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SourceHealth;
import dev.carpool.storage.version.ClosedVersion;
import dev.carpool.storage.version.VersionedStore;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Closes the versions that hubs read. A site whose clock is too far behind one cannot close it, and then counts as a stalled
 * source, so that queries read it at an older version. It is thread-safe.
 */
final class VersionCloser {
    private static final String STALL_CAUSE =
            "its clock is more than site.max_clock_skew_s behind the snapshot versions";

    /** The wrong clock may have been the leader's, so a refusal that is not repeated expires. */
    private static final Duration REFUSAL_EXPIRY = Duration.ofMinutes(3);

    private final VersionedStore store;
    private final Executor executor;
    private final Duration maxClockSkew;
    private final AtomicLong closedVersion = new AtomicLong();
    private volatile @Nullable Refusal lastRefusal;

    private record Refusal(long version, long atNanos) {}

    /** {@code executor} closes new versions, which may wait for the source. */
    VersionCloser(VersionedStore store, Executor executor, Duration maxClockSkew) {
        this.store = store;
        this.executor = executor;
        this.maxClockSkew = maxClockSkew;
    }

    ClosedVersion closeVersion(long version) {
        if (version <= closedVersion.get()) {
            return store.closeVersion(version);
        }
        try {
            ClosedVersion closed = CarpoolException.joinOrThrow(
                    CompletableFuture.supplyAsync(() -> store.closeVersion(version), executor));
            closedVersion.accumulateAndGet(version, Math::max);
            return closed;
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.INVALID_PARAMETER_VALUE) {
                throw e;
            }
            lastRefusal = new Refusal(version, System.nanoTime());
            throw new CarpoolException(ErrorCode.CONNECTION_FAILURE, e.getMessage(), e);
        }
    }

    /** Returns the source's health, with the clock as the cause of a stall if it has no other. */
    SourceHealth addClockStall(SourceHealth health) {
        Refusal refusal = lastRefusal;
        boolean isBehind = refusal != null
                && System.nanoTime() - refusal.atNanos() < REFUSAL_EXPIRY.toNanos()
                && refusal.version()
                        > ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now().plus(maxClockSkew));
        return isBehind && health.stallCause() == null ? health.withStallCause(STALL_CAUSE) : health;
    }
}
