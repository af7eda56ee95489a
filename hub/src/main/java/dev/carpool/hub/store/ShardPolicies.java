package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.hub.store.policy.ColumnPartition;
import dev.carpool.hub.store.policy.MaterializationPolicy;
import dev.carpool.hub.store.policy.PolicySite;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Groups a hub's sites by shard, and runs one {@link MaterializationPolicy} for each. It is thread-safe. */
public final class ShardPolicies {
    private static final Duration SELECTION_INTERVAL = Duration.ofSeconds(3);

    private final StoreSettings settings;
    private final StoreClock clock;
    private final DiskBudget diskBudget;
    private final Map<Integer, Materializer> sites = new ConcurrentSkipListMap<>();
    private final Map<IntRanges, ShardState> statesByShard = new ConcurrentHashMap<>();
    private final Map<IntRanges, Reads> readsBySites = new ConcurrentHashMap<>();
    private final Counter savedByteCounter = Metrics.counter("carpool.store.saved.bytes");
    private volatile List<IntRanges> shards = List.of();

    private record Reads(long count, long savedBytes) {
        Reads add(Reads other) {
            return new Reads(count + other.count, savedBytes + other.savedBytes);
        }
    }

    /** The lock is held during a selection, and selectedNanos is the start of the last one. */
    private record ShardState(MaterializationPolicy policy, Lock lock, AtomicLong selectedNanos) {}

    ShardPolicies(StoreSettings settings, StoreClock clock, DiskBudget diskBudget) {
        this.clock = clock;
        this.settings = settings;
        this.diskBudget = diskBudget;
    }

    /** Records reads of a fragment, and the bytes that they have saved on the links of its sites together. */
    public void recordReads(IntRanges siteIds, int count, long savedBytes) {
        savedByteCounter.increment((double) savedBytes);
        if (settings.materialization() == StoreSettings.Materialization.ADAPTIVE) {
            readsBySites.merge(siteIds, new Reads(count, savedBytes), Reads::add);
        }
    }

    void addSite(int siteId, Materializer site) {
        sites.put(siteId, site);
    }

    /** Sets the sites of this hub's shards. The other sites that it reads count as one more shard. */
    void setShards(List<IntRanges> newShards) {
        shards = newShards;
        statesByShard.keySet().retainAll(newShards);
    }

    /** Returns whether a site's missing columns are to be transferred in place of an aggregate. */
    boolean shouldReplace(int siteId, long aggregateBytes, List<ColumnPartition> partitions, long rowCount) {
        IntRanges shard = findShard(siteId);
        return getState(shard).policy().shouldReplace(findSites(shard), aggregateBytes, partitions, rowCount);
    }

    /** Adds the recorded reads to the accounts of their sites. */
    private void flushReads() {
        for (IntRanges siteIds : List.copyOf(readsBySites.keySet())) {
            Reads reads = readsBySites.remove(siteIds);
            siteIds.stream().mapToObj(sites::get).forEach(site -> {
                if (site != null && reads != null) {
                    site.addReads(reads.count(), reads.savedBytes() / siteIds.getSize());
                }
            });
        }
    }

    /** Runs the policy of a site's shard, unless it has just run. */
    void selectColumnsIfDue(int siteId) {
        if (clock.hasElapsed(getState(findShard(siteId)).selectedNanos().get(), SELECTION_INTERVAL)) {
            selectColumns(siteId);
        }
    }

    /** Schedules the columns that have become due in a site's shard. It may wait for the sizes of tables. */
    void selectColumns(int siteId) {
        IntRanges shard = findShard(siteId);
        ShardState state = getState(shard);
        if (!state.lock().tryLock()) {
            return;
        }
        try {
            state.selectedNanos().set(clock.getNanos());
            flushReads();
            List<Materializer> shardSites = findSites(shard);
            if (shardSites.stream().noneMatch(Materializer::delaysSelection)
                    && shardSites.stream().filter(Materializer::pollActivity).count() > 0) {
                state.policy().selectColumns(shardSites, prepareEstimates(shardSites));
            }
        } finally {
            state.lock().unlock();
        }
    }

    /** Asks all sites at once. One that is unreachable has no tables. */
    private static Map<PolicySite, Set<String>> prepareEstimates(List<Materializer> shardSites) {
        Map<PolicySite, CompletableFuture<Set<String>>> preparations = new LinkedHashMap<>();
        shardSites.forEach(site -> preparations.put(
                site, BlockingTasks.startTask(site::prepareEstimates).exceptionally(_ -> Set.of())));
        Map<PolicySite, Set<String>> tablesBySite = new LinkedHashMap<>();
        preparations.forEach((site, tables) -> tablesBySite.put(site, tables.join()));
        return tablesBySite;
    }

    private List<Materializer> findSites(IntRanges shard) {
        return sites.entrySet().stream()
                .filter(entry -> findShard(entry.getKey()).equals(shard))
                .map(Map.Entry::getValue)
                .toList();
    }

    private IntRanges findShard(int siteId) {
        return shards.stream().filter(shard -> shard.contains(siteId)).findAny().orElse(IntRanges.EMPTY);
    }

    private ShardState getState(IntRanges shard) {
        return statesByShard.computeIfAbsent(
                shard,
                _ -> new ShardState(
                        new MaterializationPolicy(settings.segmentRowCount(), diskBudget::hasSpaceForColumns),
                        new ReentrantLock(),
                        new AtomicLong(clock.getNanos())));
    }
}
