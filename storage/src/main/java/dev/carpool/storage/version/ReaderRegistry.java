package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The open readers, which keep history from being purged and tables from being replaced. It is thread-safe. */
final class ReaderRegistry {
    private final Map<StoreReader, Long> pinnedVersions = new HashMap<>();
    private long oldestVersion;
    private long closedVersion;
    private boolean isSuspended;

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
        waitWhile(() -> isSuspended);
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

    /** Runs an action once no reader is open. Only from then on do new readers wait, since a reader may open another. */
    void runExclusively(Runnable action) {
        synchronized (this) {
            awaitNoReaders();
            isSuspended = true;
        }
        try {
            action.run();
        } finally {
            synchronized (this) {
                isSuspended = false;
                notifyAll();
            }
        }
    }

    synchronized void awaitNoReaders() {
        waitWhile(() -> !pinnedVersions.isEmpty());
    }

    private void waitWhile(BooleanSupplier condition) {
        try {
            while (condition.getAsBoolean()) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CarpoolException(ErrorCode.QUERY_CANCELED, "Interrupted while waiting for open readers", e);
        }
    }
}
