package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.WriteTracker;
import java.util.Optional;

/** Reports why a {@link VersionedStore} refuses reads or writes. It is thread-safe. */
public final class StoreHealth {
    private final StoreOptions options;
    private final boolean isEmbedded;
    private final StoreWriter writer;
    private final CommitLog log;
    private final RestoreGuard restoreGuard;
    private final DiskFaults diskFaults;

    StoreHealth(
            StoreOptions options,
            boolean isEmbedded,
            StoreWriter writer,
            CommitLog log,
            RestoreGuard restoreGuard,
            DiskFaults diskFaults) {
        this.options = options;
        this.isEmbedded = isEmbedded;
        this.writer = writer;
        this.log = log;
        this.restoreGuard = restoreGuard;
        this.diskFaults = diskFaults;
    }

    /** Returns why the store serves no reads or writes, and how to recover. */
    public Optional<String> findUnavailableReason() {
        return writer.findUnavailableReason().or(restoreGuard::findUnavailableReason);
    }

    /** Returns why an available store acknowledges no transaction at present. */
    public Optional<String> findWriteRefusal() {
        return findCommitRefusal().or(writer::findApplyFailure);
    }

    /** Returns the error after which the store must be opened again, on a writable disk. */
    public Optional<String> findDiskFailure() {
        return diskFaults.findWriteFailure().or(log::findFailure);
    }

    /** Returns the tracker of the writes that show whether the site's disk has stalled. */
    public WriteTracker getWriteTracker() {
        return options.writes();
    }

    Optional<String> findCommitRefusal() {
        return options.writes()
                .findStall()
                .or(() -> diskFaults.isCorrupt()
                        ? Optional.of("Restore this site's data directory: site.duckdb is corrupt."
                                + (isEmbedded ? StoreWriter.RECOVERY_HINT : ""))
                        : Optional.empty());
    }

    void checkAvailable() {
        Optional<String> reason = findUnavailableReason();
        if (reason.isPresent()) {
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, reason.get());
        }
    }
}
