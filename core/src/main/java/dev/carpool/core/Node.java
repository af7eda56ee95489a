package dev.carpool.core;

import java.util.Optional;

/** A running coordinator, hub or site. */
public interface Node extends AutoCloseable {
    /** Returns the disk error after which this node must be closed, and started again on a writable disk. */
    Optional<String> findStorageFailure();

    @Override
    void close();
}
