package dev.carpool.storage.version;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Applies an external source's transactions to a {@link VersionedStore}. */
public final class ReplicaApplier {
    private final StoreTables tables;
    private final CommitQueue queue;
    private final StoreWriter writer;
    private final StoreHealth health;

    ReplicaApplier(StoreTables tables, CommitQueue queue, StoreWriter writer, StoreHealth health) {
        this.tables = tables;
        this.queue = queue;
        this.writer = writer;
        this.health = health;
    }

    /** Adds a transaction of the external source. It is durable once {@link #getSourcePosition} has passed it. */
    public void addReplicated(ReplicatedCommit commit, List<Change> changes) {
        health.checkAvailable();
        queue.addReplicated(commit, changes);
        writer.flushIfFull();
    }

    /**
     * Applies a transaction of the external source that is too large for memory, or a merge of several.
     *
     * @param mergeStartMicros for a merge, a time on the source's clock up to which the store has every state of the source
     */
    public void applyReplicated(ReplicatedCommit commit, OptionalLong mergeStartMicros, Stream<List<Change>> batches) {
        health.checkAvailable();
        writer.applyReplicated(commit, mergeStartMicros, batches);
    }

    /** Returns the position after the last durable transaction of the external source; empty before the first copy. */
    public Optional<String> getSourcePosition() {
        return Optional.ofNullable(tables.getState().progress().sourcePosition());
    }
}
