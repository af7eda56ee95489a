package dev.carpool.engine.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.engine.aggregate.ShardRows;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.storage.columnar.CodeIndexCache;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.Sized;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;

/**
 * What the evaluator derives from segments. Segments are immutable and every key names its inputs, so no entry is ever
 * stale, and any entry can be evicted. Only short-lived entries refer to a segment, which keeps its file mapped.
 */
public final class ComputeCaches implements ColumnAggregator.CacheFactory {
    private static final Duration IDLE_TIMEOUT = Duration.ofHours(2);
    private static final Duration TEMPORARY_IDLE_TIMEOUT = Duration.ofSeconds(45);
    private static final Duration KEY_ROWS_TIMEOUT = Duration.ofMinutes(20);
    private static final int ENTRY_BYTES = 256;
    private static final int MAX_SHARD_ROWS_COUNT = 128;
    private static final int MAX_KEY_SHARE_COUNT = 10_000;

    /** The decoded columns of segments. */
    final Cache<Object, Sized> columns;

    /** Small results that are expensive to compute. */
    final Cache<Object, Sized> smallResults;

    /** Large results of single blocks. */
    final Cache<Object, Sized> chunks;

    /** The rows of reference keys that have changed lately. Results catch up with them at different times. */
    final Cache<Object, Sized> keyRows;

    /**
     * The rows of the changed keys across which aggregates are moving now. Each aggregate reads all of them, so they must
     * not compete with the older entries of {@link #keyRows}.
     */
    private final Cache<Object, Sized> maintenanceRows;

    /** What depends on one version's changes. */
    final Cache<Object, Sized> temporary;

    /** Whether results outlive their request. */
    final boolean isRetaining;

    private final Cache<Object, ShardRows> shardRows = Caffeine.newBuilder()
            .maximumSize(MAX_SHARD_ROWS_COUNT)
            .softValues()
            .expireAfterWrite(TEMPORARY_IDLE_TIMEOUT)
            .scheduler(Scheduler.systemScheduler())
            .executor(Runnable::run)
            .build();

    private final Cache<Object, Double> keyShares = Caffeine.newBuilder()
            .maximumSize(MAX_KEY_SHARE_COUNT)
            .expireAfterWrite(IDLE_TIMEOUT)
            .executor(Runnable::run)
            .build();

    private final MemoryPool memory;
    private final CodeIndexCache indexes;
    private final Semaphore largeTasks = new Semaphore(1, true);

    @GuardedBy("this")
    private Set<Long> heldSegmentIds = Set.of();

    public ComputeCaches(MemoryPool memory, boolean isRetaining) {
        this.memory = memory;
        this.isRetaining = isRetaining;
        indexes = new CodeIndexCache(new ColumnAggregator.CacheFactory() {
            @Override
            public <K, V> Cache<K, V> createCache(Caffeine<Object, Object> builder, ToLongBiFunction<K, V> weigher) {
                return memory.createCache(3, builder, weigher);
            }
        });
        temporary = createExpiringCache(memory, 1, isRetaining ? TEMPORARY_IDLE_TIMEOUT : Duration.ZERO);
        keyRows = isRetaining
                ? memory.createCache(
                        1,
                        Caffeine.newBuilder().expireAfterWrite(KEY_ROWS_TIMEOUT).executor(Runnable::run),
                        (_, value) -> ENTRY_BYTES + value.getByteCount())
                : temporary;
        maintenanceRows = isRetaining
                ? memory.createCache(
                        8,
                        Caffeine.newBuilder()
                                .expireAfterAccess(TEMPORARY_IDLE_TIMEOUT)
                                .scheduler(Scheduler.systemScheduler())
                                .executor(Runnable::run),
                        (_, value) -> ENTRY_BYTES + value.getByteCount())
                : temporary;
        columns = isRetaining ? createColumnCache(memory) : temporary;
        smallResults = isRetaining ? createExpiringCache(memory, 1, IDLE_TIMEOUT) : temporary;
        chunks = isRetaining ? createExpiringCache(memory, 2, IDLE_TIMEOUT) : temporary;
    }

    public Cache<Object, Sized> getTemporary() {
        return temporary;
    }

    /** Returns the estimated shares of a table's rows that have some changed reference keys. */
    public Cache<Object, Double> getKeyShares() {
        return keyShares;
    }

    public Cache<Object, Sized> getKeyRows() {
        return keyRows;
    }

    public Cache<Object, Sized> getMaintenanceRows() {
        return maintenanceRows;
    }

    public Cache<Object, Sized> getSmallResults() {
        return smallResults;
    }

    public boolean isRetaining() {
        return isRetaining;
    }

    /** The computation runs outside the cache's locks, so it may use the caches. Two threads may both run it. */
    public static <T extends Sized> T getOrCompute(
            Cache<Object, Sized> cache, Object key, Class<T> type, Supplier<T> computation) {
        Object value = cache.getIfPresent(key);
        if (value == null) {
            T computed = computation.get();
            value = Objects.requireNonNullElse(cache.asMap().putIfAbsent(key, computed), computed);
        }
        return type.cast(value);
    }

    @Override
    public <K, V> Cache<K, V> createCache(Caffeine<Object, Object> builder, ToLongBiFunction<K, V> weigher) {
        return memory.createCache(1, builder, weigher);
    }

    @Override
    public CodeIndexCache getIndexes() {
        return indexes;
    }

    @Override
    public void onDictionaryEvicted() {
        Thread.startVirtualThread(() -> List.of(columns, smallResults, chunks, keyRows, maintenanceRows, temporary)
                .forEach(cache -> cache.asMap().values().removeIf(Sized::hasEvictedDictionary)));
    }

    /** Throws {@link UnsupportedAggregationException} if gathering some rows would take too much of the pool. */
    public void verifyGatheredRows(long rowCount) {
        if (rowCount > getMaxGatheredRowCount()) {
            throw new UnsupportedAggregationException("A change affects too many rows: rowCount=" + rowCount);
        }
    }

    /** Returns a permit with which the tasks of all cores together hold at most twice the rows of the largest. */
    public ChangedRowsPermit createChangedRowsPermit() {
        return new ChangedRowsPermit(
                largeTasks, getMaxGatheredRowCount() / Runtime.getRuntime().availableProcessors());
    }

    private long getMaxGatheredRowCount() {
        return memory.getCapacityBytes() / 8 / GatheredBlock.ESTIMATED_ROW_BYTES;
    }

    /** Returns one instance for equal snapshots of a table, so that their users share its selections. */
    public ShardRows getShardRows(ColumnAggregator aggregator, TableSchema table, List<SiteSnapshot> sites) {
        List<Object> key = new ArrayList<>(List.of(table));
        for (SiteSnapshot site : sites) {
            key.add(List.of(
                    ShardRows.SiteVersion.of(site), site.headVersion(), site.getTable(table.name()), site.merges()));
        }
        return shardRows.get(key, _ -> new ShardRows(this, aggregator, table, sites));
    }

    /**
     * Drops the decoded columns of the segments that the previous call listed, and this one does not. The cache prefers
     * entries that were read often, so they would keep out those of the segments that replace them.
     */
    public synchronized void setHeldSegments(Set<Long> segmentIds) {
        Set<Long> replacedIds = new HashSet<>(heldSegmentIds);
        replacedIds.removeAll(segmentIds);
        heldSegmentIds = segmentIds;
        if (!replacedIds.isEmpty()) {
            columns.asMap().keySet().removeIf(key -> CachedBlock.isColumnKey(key, replacedIds));
        }
    }

    public void clear() {
        shardRows.invalidateAll();
        List.of(columns, smallResults, chunks, keyRows, maintenanceRows, temporary)
                .forEach(Cache::invalidateAll);
    }

    /** A pool beyond half of the heap leaves little for what it does not count, so the collector may then drop columns. */
    private static Cache<Object, Sized> createColumnCache(MemoryPool memory) {
        Caffeine<Object, Object> builder =
                Caffeine.newBuilder().expireAfterAccess(IDLE_TIMEOUT).executor(Runnable::run);
        return memory.createCache(
                10,
                memory.getCapacityBytes() > Runtime.getRuntime().maxMemory() / 2 ? builder.softValues() : builder,
                (_, value) -> ENTRY_BYTES + value.getByteCount());
    }

    private static Cache<Object, Sized> createExpiringCache(MemoryPool memory, double share, Duration idleTimeout) {
        return memory.createCache(
                share,
                Caffeine.newBuilder().expireAfterAccess(idleTimeout).executor(Runnable::run),
                (_, value) -> ENTRY_BYTES + value.getByteCount());
    }
}
