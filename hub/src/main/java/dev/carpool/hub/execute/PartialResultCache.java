package dev.carpool.hub.execute;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.protocol.PartialResult;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Computes or pulls each part of one window once. It is thread-safe.
 *
 * <p>A finished partial result is held only by the hub's cache, and is computed again if that evicts it. So no hub keeps memory
 * reserved for a query that waits for another hub, which could deadlock.
 */
final class PartialResultCache {
    private static final int ENTRY_OVERHEAD_BYTES = 512;
    private static final double CACHE_SHARE = 10;

    private final Cache<Key, List<PartialResultData>> finished;

    @GuardedBy("this")
    private final Map<PartialResult, CompletableFuture<List<PartialResultData>>> running = new HashMap<>();

    @GuardedBy("this")
    private final Map<Integer, List<PartialResult>> partialResultsByFragment = new HashMap<>();

    @GuardedBy("this")
    private final BitSet releasedFragments = new BitSet();

    @GuardedBy("this")
    private boolean isClosed;

    record Key(PartialResultCache window, PartialResult partialResult) {}

    /** {@code finished} is shared by the hub's windows. */
    PartialResultCache(Cache<Key, List<PartialResultData>> finished) {
        this.finished = finished;
    }

    static Cache<Key, List<PartialResultData>> createSharedCache(MemoryPool memory) {
        return memory.createCache(
                CACHE_SHARE,
                Caffeine.newBuilder().executor(Runnable::run),
                (_, partialResults) -> partialResults.stream()
                        .mapToLong(aggregateRows -> ENTRY_OVERHEAD_BYTES + aggregateRows.byteCount())
                        .sum());
    }

    /**
     * Returns what {@code loader} returns for a partial result: its aggregate rows, or all of its partitions. Callers
     * must not cancel the future.
     */
    CompletableFuture<List<PartialResultData>> getAggregateRows(
            PartialResult partialResult, Supplier<CompletableFuture<List<PartialResultData>>> loader) {
        CompletableFuture<List<PartialResultData>> result = new CompletableFuture<>();
        synchronized (this) {
            if (isClosed || releasedFragments.get(partialResult.fragmentIndex())) {
                return CompletableFuture.failedFuture(Replies.createReleasedError());
            }
            List<PartialResultData> cached = finished.getIfPresent(new Key(this, partialResult));
            CompletableFuture<List<PartialResultData>> existing = cached == null
                    ? running.putIfAbsent(partialResult, result)
                    : CompletableFuture.completedFuture(cached);
            if (existing != null) {
                return existing;
            }
            partialResultsByFragment
                    .computeIfAbsent(partialResult.fragmentIndex(), _ -> new ArrayList<>())
                    .add(partialResult);
        }
        var _ = CompletableFuture.completedFuture(loader)
                .thenCompose(Supplier::get)
                .whenComplete((aggregateRows, error) -> {
                    synchronized (this) {
                        if (running.remove(partialResult) != null && error == null) {
                            finished.put(new Key(this, partialResult), aggregateRows);
                        }
                    }
                    if (error == null) {
                        result.complete(aggregateRows);
                    } else {
                        result.completeExceptionally(error);
                    }
                });
        return result;
    }

    /** Returns the partial results that are being computed or pulled. */
    synchronized List<PartialResult> getRunning() {
        return List.copyOf(running.keySet());
    }

    void close() {
        List<Integer> fragmentIndexes;
        synchronized (this) {
            isClosed = true;
            fragmentIndexes = List.copyOf(partialResultsByFragment.keySet());
        }
        releaseFragments(fragmentIndexes);
    }

    void releaseFragments(Collection<Integer> fragmentIndexes) {
        List<CompletableFuture<?>> abandoned = new ArrayList<>();
        synchronized (this) {
            for (int index : fragmentIndexes) {
                releasedFragments.set(index);
                for (PartialResult partialResult :
                        Objects.requireNonNullElse(partialResultsByFragment.remove(index), List.<PartialResult>of())) {
                    finished.invalidate(new Key(this, partialResult));
                    Optional.ofNullable(running.remove(partialResult)).ifPresent(abandoned::add);
                }
            }
        }
        abandoned.forEach(result -> result.completeExceptionally(Replies.createReleasedError()));
    }
}
