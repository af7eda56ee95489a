package dev.carpool.core;

import java.util.Optional;

/** A running coordinator, hub or site. */
public interface Node extends AutoCloseable {
    /** Starts the reason of {@code GET /health} while a node copies from its peers. That ends by itself, however long it takes. */
    String REFILL_REASON = "Refilling";

    /** Returns the disk error after which this node must be closed, and started again on a writable disk. */
    Optional<String> findStorageFailure();

    /** After {@link #close}, returns what a backup of this node's directory would lack. */
    default Optional<String> findBackupFailure() {
        return Optional.empty();
    }

    @Override
    void close();
}
