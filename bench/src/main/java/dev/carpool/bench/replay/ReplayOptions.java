package dev.carpool.bench.replay;

import dev.carpool.bench.Arguments;
import java.time.Duration;

/**
 * How a trace is replayed.
 *
 * @param speed how many times faster than real time queries and commits arrive
 * @param writeMultiplier scales the commit rate of a peak hour; 0 turns the writer off
 * @param minVersionFraction the share of queries that pass the latest commit version as min_version
 * @param rereadFraction the share of outcomes that are read again at another coordinator
 */
public record ReplayOptions(
        double speed,
        double writeMultiplier,
        double minVersionFraction,
        double rereadFraction,
        Duration queryTimeout,
        long seed) {
    public ReplayOptions {
        Arguments.checkRange("--speed", speed, 0.01, 100_000);
        Arguments.checkRange("--write-multiplier", writeMultiplier, 0, 100_000);
        Arguments.checkRange("--min-version-fraction", minVersionFraction, 0, 1);
        Arguments.checkRange("--reread-fraction", rereadFraction, 0, 1);
        Arguments.checkRange("--timeout", (double) queryTimeout.toSeconds(), 1, 86_400);
    }
}
