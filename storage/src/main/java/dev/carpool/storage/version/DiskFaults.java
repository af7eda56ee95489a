package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What has gone wrong with a store's disk. Its methods take no lock that a write can hold. It is thread-safe. */
final class DiskFaults {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskFaults.class);

    private final Database database;
    /** Exists from the detection of a corrupt block until a recovery, since a restart repairs nothing. */
    private final Path corruptionFile;

    private final AtomicBoolean isCorrupt;
    private volatile @Nullable String writeFailure;

    DiskFaults(Database database, StoreOptions options) {
        this.database = database;
        this.corruptionFile = options.logDirectory().resolveSibling("corruption-detected");
        this.isCorrupt = new AtomicBoolean(Files.exists(corruptionFile));
    }

    /** Returns the error after which the store must be opened again, on a writable disk. */
    Optional<String> findWriteFailure() {
        return database.findStorageFailure()
                .filter(error -> error.getCode() != ErrorCode.DATA_CORRUPTED)
                .map(CarpoolException::getMessage)
                .or(() -> Optional.ofNullable(writeFailure));
    }

    /** Returns whether a read has met a corrupt block since the last recovery. */
    boolean isCorrupt() {
        boolean isDetected = database.findStorageFailure()
                .filter(error -> error.getCode() == ErrorCode.DATA_CORRUPTED)
                .isPresent();
        if (isDetected && isCorrupt.compareAndSet(false, true)) {
            try {
                DurableFiles.replaceFile(corruptionFile, new byte[0]);
            } catch (IOException e) {
                LOGGER.warn("Cannot write {}: {}", corruptionFile, e.toString());
            }
        }
        return isCorrupt.get();
    }

    void clearCorruption() {
        database.clearStorageFailure();
        try {
            Files.deleteIfExists(corruptionFile);
        } catch (IOException e) {
            throw DurableFiles.translate(e, corruptionFile);
        }
        isCorrupt.set(false);
    }

    /** Records {@code error} if it is one of the disk. */
    void observeError(CarpoolException error) {
        if (error.getCode() == ErrorCode.IO_ERROR || error.getCode() == ErrorCode.DISK_FULL) {
            writeFailure = error.getMessage();
        }
    }
}
