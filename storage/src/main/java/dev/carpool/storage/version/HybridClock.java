package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** Issues strictly increasing versions, in microseconds since the Unix epoch. It is not thread-safe. */
final class HybridClock {
    private final InstantSource wallClock;
    private final long maxSkewMicros;
    private long lastVersion;

    HybridClock(InstantSource wallClock, Duration maxSkew) {
        this.wallClock = wallClock;
        this.maxSkewMicros = TimeUnit.MICROSECONDS.convert(maxSkew);
    }

    long getWallVersion() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, wallClock.instant());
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
}
