package dev.carpool.core.config;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The shards of which one hub is a replica, without that of site 0. It is thread-safe.
 *
 * <p>The shards say what the hub should keep current, and never what a query reads. After a failure, a query may ask
 * for a part of a shard, or for sites of other shards.
 */
public final class LiveShards {
    private final String hubName;
    private final List<Consumer<List<Shard>>> listeners = new ArrayList<>();
    private List<Shard> plannedShards = List.of();
    private List<Shard> repairedShards = List.of();
    private volatile List<Shard> shards = List.of();

    /** Creates an instance without shards. */
    public LiveShards(String hubName) {
        this.hubName = hubName;
    }

    /** Returns the shards in order of id. Their sites are disjoint. */
    public List<Shard> get() {
        return shards;
    }

    /** Returns whether this hub reads a shard while all of its replicas are live. */
    public boolean isPrimary(Shard shard) {
        return shard.hasPrimary(hubName);
    }

    /** Returns whether this hub holds a shard only until a lost replica returns. */
    public boolean isTemporary(Shard shard) {
        return shard.getTemporaryReplicas().contains(hubName);
    }

    /** Calls the listener now and after each change, one call at a time. It must not block. */
    public synchronized void subscribe(Consumer<List<Shard>> listener) {
        listeners.add(listener);
        listener.accept(shards);
    }

    /** Selects this hub's shards from those of the cluster. */
    public synchronized void update(List<Shard> clusterShards) {
        plannedShards = clusterShards;
        selectShards();
    }

    /** Sets the shards that have temporary replicas. One whose id and epoch the topology lacks has no effect. */
    public synchronized void setRepairedShards(List<Shard> newShards) {
        if (!newShards.equals(repairedShards)) {
            repairedShards = newShards;
            selectShards();
        }
    }

    private void selectShards() {
        List<Shard> selected = plannedShards.stream()
                .map(planned -> repairedShards.stream()
                        .filter(shard -> shard.id() == planned.id() && shard.epoch() == planned.epoch())
                        .findFirst()
                        .orElse(planned))
                .filter(shard ->
                        shard.id() != Shard.REFERENCE_ID && shard.replicas().contains(hubName))
                .toList();
        if (!selected.equals(shards)) {
            shards = selected;
            listeners.forEach(listener -> listener.accept(selected));
        }
    }
}
