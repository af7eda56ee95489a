package dev.carpool.storage.version;

import dev.carpool.core.MergeIntervals;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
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

    /** Makes the later versions of some tables unreadable, until {@link #resumeTables}. The others' commits go on. */
    public void suspendTables(Set<String> declaredNames) {
        Map<String, MergeIntervals> added = new TreeMap<>();
        if (!getSuspendedNames().containsAll(declaredNames)) {
            changeMerges((merges, version) -> {
                declaredNames.forEach(name -> added.put(name, MergeIntervals.of(version - 1, MergeIntervals.NO_END)));
                return merges.union(new MergeIntervals(List.of(), added));
            });
        }
    }

    /** Makes the suspended tables other than {@code suspendedNames} readable. They must equal the source's at the last commit. */
    public void resumeTables(Set<String> suspendedNames) {
        if (!suspendedNames.containsAll(getSuspendedNames())) {
            changeMerges(
                    (merges, version) -> merges.endTableIntervals(name -> !suspendedNames.contains(name), version));
        }
    }

    private Set<String> getSuspendedNames() {
        MergeIntervals merges = tables.getState().merges();
        return merges.byTable().keySet().stream()
                .filter(name -> merges.getTableMerges(name).isOpen())
                .collect(Collectors.toSet());
    }

    /** {@code change} gets the version of an empty commit, which keeps the earlier versions from counting as current. */
    private void changeMerges(BiFunction<MergeIntervals, Long, MergeIntervals> change) {
        health.checkAvailable();
        writer.runLocked(() -> {
            queue.addEmptyCommit(0);
            writer.flush();
            StoreState state = tables.getState();
            tables.saveState(state.withMerges(
                    change.apply(state.merges(), state.progress().commitVersion())));
        });
    }

    /** Returns the position after the last durable transaction of the external source; empty before the first copy. */
    public Optional<String> getSourcePosition() {
        return Optional.ofNullable(tables.getState().progress().sourcePosition());
    }
}
