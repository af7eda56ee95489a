package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Issues strictly increasing versions, in microseconds since the Unix epoch. A version can never be lowered, and one far ahead of
 * the cluster is in no snapshot until that time. So this also estimates the cluster's time on the monotonic clock, and takes that
 * instead of a wall clock far ahead of it. It is not thread-safe.
 */
final class HybridClock {
    private final InstantSource wallClock;
    private final LongSupplier nanoClock;
    private final long maxSkewMicros;
    private final long maxLeadMicros;
    /** The cluster's time less the monotonic clock. It starts from the wall clock, and then follows hubs and closed versions. */
    private long clusterOffsetMicros;

    private long lastVersion;

    HybridClock(StoreOptions options) {
        wallClock = options.clock();
        nanoClock = options.nanoClock();
        maxSkewMicros = TimeUnit.MICROSECONDS.convert(options.maxClockSkew());
        maxLeadMicros = TimeUnit.MICROSECONDS.convert(options.maxClockLead());
        setClusterTime(getWallVersion());
    }

    long getWallVersion() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, wallClock.instant());
    }

    /** Returns the wall clock, or the cluster's time if the wall clock is far ahead of it. */
    long getTime() {
        long wallVersion = getWallVersion();
        return isFarAhead(wallVersion) ? getClusterTime() : wallVersion;
    }

    /** Returns a source's commit time, or {@link #getTime} if that is implausible or far ahead of the cluster. */
    long correctSourceTime(long sourceMicros) {
        return isPlausible(sourceMicros) && !isFarAhead(sourceMicros) ? sourceMicros : getTime();
    }

    void setClusterTime(long epochMicros) {
        clusterOffsetMicros = epochMicros - TimeUnit.NANOSECONDS.toMicros(nanoClock.getAsLong());
    }

    /** Like {@link #advanceTo}, for a version that the cluster has chosen, and that its time has therefore reached. */
    void closeVersion(long version) {
        advanceTo(version);
        if (version > getClusterTime()) {
            setClusterTime(version);
        }
    }

    /** Returns a new version of at least {@code lowestVersion}. */
    long issueVersion(long lowestVersion) {
        lastVersion = Math.max(lastVersion + 1, lowestVersion);
        return lastVersion;
    }

    /** Makes every later version greater than {@code version}. */
    void advanceTo(long version) {
        lastVersion = Math.max(lastVersion, version);
    }

    /** Returns whether a version from outside may advance the clock, which can never move back. */
    boolean isPlausible(long version) {
        return version <= lastVersion || version <= getWallVersion() + maxSkewMicros;
    }

    void checkPlausible(String parameterName, long version) {
        if (!isPlausible(version)) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "%s=%d is more than site.max_clock_skew_s=%d ahead of the site's clock, which is at %d"
                            .formatted(parameterName, version, maxSkewMicros / 1_000_000, getWallVersion()));
        }
    }

    private boolean isFarAhead(long epochMicros) {
        return epochMicros > lastVersion && epochMicros - maxLeadMicros > getClusterTime();
    }

    private long getClusterTime() {
        return clusterOffsetMicros + TimeUnit.NANOSECONDS.toMicros(nanoClock.getAsLong());
    }
}
