package dev.carpool.storage.version;

import java.util.OptionalLong;

/** Tells a replica's store how far it has followed its external source. */
public interface SourceBarrier {
    /** Blocks until the store has received every transaction that the source committed before this call. */
    void awaitCommits();

    /** Returns an instant, on System.nanoTime, before which every commit has been received; empty if unknown. */
    OptionalLong getCompleteAtNanos();
}
