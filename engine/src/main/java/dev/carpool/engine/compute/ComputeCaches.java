package dev.carpool.engine.compute;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.Sized;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * What the evaluator derives from segments. Segments are immutable and every key names its inputs, so no entry is ever
 * stale, and any entry can be evicted. No key or value refers to a segment, which would keep its file mapped.
 */
final class ComputeCaches implements ColumnAggregator.CacheFactory {
    private static final Duration IDLE_TIMEOUT = Duration.ofHours(2);
    private static final Duration TEMPORARY_IDLE_TIMEOUT = Duration.ofSeconds(45);
    private static final int ENTRY_BYTES = 256;
    private static final int MAX_SMALL_SUMMARY_BYTES = 24 << 10;

    /** The decoded columns of segments. */
    final Cache<Object, Sized> columns;

    /** Small {@link Summary} objects, and other small results that are expensive to compute. */
    final Cache<Object, Sized> summaries;

    /** A cache ignores sizes when it chooses a victim, so one large summary would displace hundreds of small ones. */
    private final Cache<Object, Sized> largeSummaries;

    /** The results of {@link ProjectedChunks}. */
    final Cache<Object, Sized> chunks;

    /** What depends on one version's changes. */
    final Cache<Object, Sized> temporary;

    /** Whether results outlive their request. */
    final boolean isRetaining;

    private final MemoryPool memory;

    ComputeCaches(MemoryPool memory, boolean isRetaining) {
        this.memory = memory;
        this.isRetaining = isRetaining;
        temporary = createExpiringCache(memory, 1, isRetaining ? TEMPORARY_IDLE_TIMEOUT : Duration.ZERO);
        columns = isRetaining ? createExpiringCache(memory, 10, IDLE_TIMEOUT) : temporary;
        summaries = isRetaining ? createExpiringCache(memory, 3, IDLE_TIMEOUT) : temporary;
        chunks = isRetaining ? createExpiringCache(memory, 1, IDLE_TIMEOUT) : temporary;
        largeSummaries = isRetaining ? createExpiringCache(memory, 2, IDLE_TIMEOUT) : temporary;
    }

    /** The computation runs outside the cache's locks, so it may use the caches. Two threads may both run it. */
    static <T extends Sized> T getOrCompute(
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
    public void onDictionaryEvicted() {
        Thread.startVirtualThread(() -> List.of(columns, summaries, largeSummaries, temporary)
                .forEach(cache -> cache.asMap().values().removeIf(Sized::hasEvictedDictionary)));
    }

    @Nullable
    Summary findSummary(Summary.Key key) {
        Sized summary = summaries.getIfPresent(key);
        return (Summary) (summary != null ? summary : largeSummaries.getIfPresent(key));
    }

    void putSummary(Summary summary) {
        boolean isSmall = summary.getByteCount() <= MAX_SMALL_SUMMARY_BYTES;
        (isSmall ? summaries : largeSummaries).put(summary.key(), summary);
        (isSmall ? largeSummaries : summaries).invalidate(summary.key());
    }

    void clear() {
        List.of(columns, summaries, largeSummaries, chunks, temporary).forEach(Cache::invalidateAll);
    }

    private static Cache<Object, Sized> createExpiringCache(MemoryPool memory, double share, Duration idleTimeout) {
        return memory.createCache(
                share,
                Caffeine.newBuilder().expireAfterAccess(idleTimeout).executor(Runnable::run),
                (_, value) -> ENTRY_BYTES + value.getByteCount());
    }
}
