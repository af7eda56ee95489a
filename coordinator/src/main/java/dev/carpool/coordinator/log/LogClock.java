package dev.carpool.coordinator.log;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The time with which a leader dates its entries. A change can never be dated earlier again, so a wall clock counts only if it is
 * close to the time of the cluster's versions. A leader learns that time from its scheduler, and a follower from the entries.
 */
public final class LogClock {
    private final InstantSource wallClock;
    private final LongSupplier nanoClock;
    private final long maxSkewMicros;

    /** The cluster's time less the monotonic clock. */
    private volatile @Nullable Long offsetMicros;

    LogClock(InstantSource wallClock, LongSupplier nanoClock, Duration maxSkew) {
        this.wallClock = wallClock;
        this.nanoClock = nanoClock;
        maxSkewMicros = TimeUnit.MICROSECONDS.convert(maxSkew);
    }

    public void setClusterMicros(long epochMicros) {
        offsetMicros = epochMicros - getMonotonicMicros();
    }

    public long getEpochMicros() {
        long ownMicros = ChronoUnit.MICROS.between(Instant.EPOCH, wallClock.instant());
        Long offset = offsetMicros;
        if (offset == null) {
            return ownMicros;
        }
        long clusterMicros = offset + getMonotonicMicros();
        return ownMicros - clusterMicros > maxSkewMicros ? clusterMicros : Math.max(ownMicros, clusterMicros);
    }

    private long getMonotonicMicros() {
        return TimeUnit.NANOSECONDS.toMicros(nanoClock.getAsLong());
    }
}
