package dev.carpool.storage.transfer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import java.time.Duration;

/**
 * Holds {@link TransferModels} between transfers, in a sixteenth of the heap. Losing them costs only bytes, since a
 * transfer then starts with new ones. It is thread-safe.
 */
public final class TransferModelCache<K> {
    /** A burst every 15 minutes can make more columns due. */
    private static final Duration EXPIRY = Duration.ofMinutes(20);

    /** Fewer rows teach too little to be worth the models' fixed tables. */
    private static final int MIN_ROW_COUNT = 1000;

    private final Cache<K, Entry> entries = Caffeine.newBuilder()
            .executor(Runnable::run)
            .scheduler(Scheduler.systemScheduler())
            .expireAfterWrite(EXPIRY)
            .maximumWeight(Runtime.getRuntime().maxMemory() / 16)
            .weigher((K _, Entry entry) -> entry.heapBytes())
            .build();

    private record Entry(TransferModels models, int heapBytes) {}

    /** Removes and returns the models of a key, or returns new ones. */
    public TransferModels takeModels(K key) {
        Entry entry = entries.asMap().remove(key);
        return entry == null ? new TransferModels() : entry.models();
    }

    /** Adds the models of a complete transfer, unless those of the key have seen more rows. */
    public void putModels(K key, TransferModels models) {
        if (models.getRowCount() >= MIN_ROW_COUNT) {
            entries.asMap()
                    .merge(
                            key,
                            new Entry(models, Math.clamp(models.trimHeap(), 0, Integer.MAX_VALUE)),
                            (held, added) -> held.models().getRowCount() > models.getRowCount() ? held : added);
        }
    }
}
