package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The open readers, which keep history from being purged and tables from being replaced. It is thread-safe. */
final class ReaderRegistry {
    private final Map<StoreReader, Long> pinnedVersions = new HashMap<>();
    private long oldestVersion;
    private long closedVersion;

    /** Returns the version up to which every commit is in the tables. */
    synchronized long getClosedVersion() {
        return closedVersion;
    }

    synchronized void raiseClosedVersion(long version) {
        closedVersion = Math.max(closedVersion, version);
    }

    synchronized long getOldestVersion() {
        return oldestVersion;
    }

    /** Pins a version for the reader that {@code factory} creates. The factory runs under this object's monitor. */
    synchronized StoreReader register(long version, Supplier<StoreReader> factory) {
        StoreReader reader = factory.get();
        if (version < oldestVersion) {
            throw new CarpoolException(
                    ErrorCode.SNAPSHOT_TOO_OLD,
                    "Snapshot too old: version=%d, oldestVersion=%d".formatted(version, oldestVersion));
        }
        pinnedVersions.put(reader, version);
        return reader;
    }

    synchronized void unregister(StoreReader reader) {
        pinnedVersions.remove(reader);
        notifyAll();
    }

    /** Raises the oldest readable version towards {@code version}, as far as the pins allow, and returns it. */
    synchronized long raiseOldestVersion(long version) {
        oldestVersion = Math.max(oldestVersion, pinnedVersions.values().stream().reduce(version, Math::min));
        return oldestVersion;
    }

    synchronized void awaitNoReaders() {
        awaitNoReaders(Duration.ofNanos(Long.MAX_VALUE));
    }

    /** Returns after the timeout even if readers are open. */
    synchronized void awaitNoReaders(Duration timeout) {
        long startNanos = System.nanoTime();
        try {
            while (!pinnedVersions.isEmpty() && System.nanoTime() - startNanos < timeout.toNanos()) {
                TimeUnit.NANOSECONDS.timedWait(this, timeout.toNanos() - (System.nanoTime() - startNanos));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CarpoolException(ErrorCode.QUERY_CANCELED, "Interrupted while waiting for open readers", e);
        }
    }
}
