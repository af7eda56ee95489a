package dev.carpool.hub.execute;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.hub.memory.MemoryPool;
import dev.carpool.protocol.Part;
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
 * <p>A finished part is held only by the hub's cache, and is computed again if that evicts it. So no hub keeps memory
 * reserved for a query that waits for another hub, which could deadlock.
 */
final class PartCache {
    private static final int ENTRY_OVERHEAD_BYTES = 512;
    private static final double CACHE_SHARE = 10;

    private final Cache<Key, List<PartCells>> finished;

    @GuardedBy("this")
    private final Map<Part, CompletableFuture<List<PartCells>>> running = new HashMap<>();

    @GuardedBy("this")
    private final Map<Integer, List<Part>> partsByFragment = new HashMap<>();

    @GuardedBy("this")
    private final BitSet releasedFragments = new BitSet();

    record Key(PartCache window, Part part) {}

    /** {@code finished} is shared by the hub's windows. */
    PartCache(Cache<Key, List<PartCells>> finished) {
        this.finished = finished;
    }

    static Cache<Key, List<PartCells>> createSharedCache(MemoryPool memory) {
        return memory.createCache(
                CACHE_SHARE,
                Caffeine.newBuilder().executor(Runnable::run),
                (_, parts) -> parts.stream()
                        .mapToLong(cells -> ENTRY_OVERHEAD_BYTES + cells.byteCount())
                        .sum());
    }

    /** Returns what {@code loader} returns for a part: its cells, or all of its partitions. Callers must not cancel the future. */
    CompletableFuture<List<PartCells>> getCells(Part part, Supplier<CompletableFuture<List<PartCells>>> loader) {
        CompletableFuture<List<PartCells>> result = new CompletableFuture<>();
        synchronized (this) {
            if (releasedFragments.get(part.fragmentIndex())) {
                return CompletableFuture.failedFuture(Replies.createReleasedError());
            }
            List<PartCells> cached = finished.getIfPresent(new Key(this, part));
            CompletableFuture<List<PartCells>> existing =
                    cached == null ? running.putIfAbsent(part, result) : CompletableFuture.completedFuture(cached);
            if (existing != null) {
                return existing;
            }
            partsByFragment
                    .computeIfAbsent(part.fragmentIndex(), _ -> new ArrayList<>())
                    .add(part);
        }
        var _ = CompletableFuture.completedFuture(loader)
                .thenCompose(Supplier::get)
                .whenComplete((cells, error) -> {
                    synchronized (this) {
                        if (running.remove(part) != null && error == null) {
                            finished.put(new Key(this, part), cells);
                        }
                    }
                    if (error == null) {
                        result.complete(cells);
                    } else {
                        result.completeExceptionally(error);
                    }
                });
        return result;
    }

    void releaseFragments(Collection<Integer> fragmentIndexes) {
        List<CompletableFuture<?>> abandoned = new ArrayList<>();
        synchronized (this) {
            for (int index : fragmentIndexes) {
                releasedFragments.set(index);
                for (Part part : Objects.requireNonNullElse(partsByFragment.remove(index), List.<Part>of())) {
                    finished.invalidate(new Key(this, part));
                    Optional.ofNullable(running.remove(part)).ifPresent(abandoned::add);
                }
            }
        }
        abandoned.forEach(result -> result.completeExceptionally(Replies.createReleasedError()));
    }
}
