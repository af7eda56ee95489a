package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveShards;
import dev.carpool.core.config.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Keeps this hub's replicas current with a {@link StandbyCopier} for each other hub. Temporary replicas have their own
 * copiers, so that their limited rate delays no permanent one. It is thread-safe.
 */
final class ShardReplicator {
    private static final Duration REPLICA_INTERVAL = Duration.ofMillis(200);
    /** Another hub than a shard's replicas has its data only after a change of the topology, or after their failure. */
    private static final Duration OTHER_HUB_INTERVAL = Duration.ofSeconds(5);

    private final LiveShards shards;
    private final StoreClock clock;
    private final long repairBytesPerSecond;
    private final Function<String, StandbyCopier> createCopier;
    private final TaskScheduler scheduler;
    private final Map<String, List<Follower>> followersByPeer = new ConcurrentHashMap<>();

    /** Repeats a task on its own thread while {@code isActive}. */
    interface TaskScheduler {
        void scheduleTask(Runnable task, Duration interval, BooleanSupplier isActive);
    }

    ShardReplicator(
            LiveShards shards,
            StoreClock clock,
            long repairBytesPerSecond,
            Function<String, StandbyCopier> createCopier,
            TaskScheduler scheduler) {
        this.shards = shards;
        this.clock = clock;
        this.repairBytesPerSecond = repairBytesPerSecond;
        this.createCopier = createCopier;
        this.scheduler = scheduler;
    }

    /** Starts to copy from the added hubs, and stops to copy from the removed ones. Calls must not overlap. */
    void setPeers(Set<String> peers) {
        followersByPeer.keySet().retainAll(peers);
        for (String peer : peers) {
            List<Follower> followers = List.of(new Follower(peer, false), new Follower(peer, true));
            if (followersByPeer.putIfAbsent(peer, followers) == null) {
                followers.forEach(follower -> scheduler.scheduleTask(
                        follower::copyIfDue, REPLICA_INTERVAL, () -> followers.equals(followersByPeer.get(peer))));
            }
        }
    }

    /** Returns the sites whose first copy since this hub's start has neither finished nor failed. */
    IntRanges getStartingSites() {
        return followersByPeer.values().stream()
                .flatMap(List::stream)
                .filter(follower -> !follower.isTemporary)
                .map(follower ->
                        follower.copier.getUnfilledSites().intersect(Shard.getSites(follower.getShards().stream())))
                .reduce(IntRanges.EMPTY, IntRanges::union);
    }

    /** Returns the sites of this hub's shards that it has yet to copy from some reachable hub. */
    IntRanges getUncopiedSites() {
        return followersByPeer.values().stream()
                .flatMap(List::stream)
                .map(follower ->
                        Shard.getSites(follower.getShards().stream()).subtract(follower.copier.getCopiedSites()))
                .reduce(IntRanges.EMPTY, IntRanges::union);
    }

    /** Returns the sites of this hub's shards of which another hub has data that did not fit the disk budget. */
    IntRanges getSkippedSites() {
        return followersByPeer.values().stream()
                .flatMap(List::stream)
                .map(follower -> follower.copier.getSkippedSites())
                .reduce(IntRanges.EMPTY, IntRanges::union);
    }

    /** Copies either the permanent or the temporary replicas from one hub. */
    private final class Follower {
        final String peer;
        final boolean isTemporary;
        final StandbyCopier copier;
        long copiedAtNanos = clock.getNanos();

        Follower(String peer, boolean isTemporary) {
            this.peer = peer;
            this.isTemporary = isTemporary;
            copier = createCopier.apply(peer);
        }

        List<Shard> getShards() {
            return shards.get().stream()
                    .filter(shard -> shards.isTemporary(shard) == isTemporary)
                    .toList();
        }

        void copyIfDue() {
            List<Shard> current = getShards();
            IntRanges sites = Shard.getSites(current.stream());
            if (!sites.equals(copier.getCopiedSites())
                    || current.stream().anyMatch(shard -> shard.replicas().contains(peer))
                    || clock.hasElapsed(copiedAtNanos, OTHER_HUB_INTERVAL)) {
                copiedAtNanos = clock.getNanos();
                copier.copySites(sites, isTemporary ? repairBytesPerSecond : Long.MAX_VALUE);
            }
        }
    }
}
