package dev.carpool.core;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;

/** Tells whether a stored value of {@link System#nanoTime} is still valid. That clock outlives a process, but not a reboot. */
public final class MonotonicClock {
    /** The age of an instant that no monotonic clock has measured: 100 years, which exceeds every real age. */
    public static final Duration UNKNOWN_AGE = Duration.ofDays(36_500);

    private MonotonicClock() {}

    /** Returns a random number that the kernel changes with each boot. */
    public static long readBootId() {
        try {
            UUID id = UUID.fromString(
                    Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip());
            return id.getMostSignificantBits() ^ id.getLeastSignificantBits();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
