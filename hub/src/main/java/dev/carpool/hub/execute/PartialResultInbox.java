package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.PartialResultReply;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The partial results that hubs, this one included, have pushed for one window. It is thread-safe.
 *
 * <p>A sender does not wait for the receiver's memory. Without a reservation, the inbox keeps only the announcement, and the
 * chunks are later pulled like those of a large partial result.
 */
final class PartialResultInbox {
    /** An awaited partial result is overdue at every such call of {@link #takeOverdue}. */
    private static final int OVERDUE_CHECK_COUNT = 2;

    private final MemoryPool memory;

    @GuardedBy("this")
    private final Map<PartialResult, Entry> entries = new HashMap<>();

    @GuardedBy("this")
    private final BitSet releasedFragments = new BitSet();

    @GuardedBy("this")
    private boolean isClosed;

    private static final class Entry {
        final CompletableFuture<PartialResultReply> reply = new CompletableFuture<>();
        MemoryPool.@Nullable Reservation memory;
        boolean hasArrived;
        int checkCount;
    }

    PartialResultInbox(MemoryPool memory) {
        this.memory = memory;
    }

    /** Returns a partial result once it has arrived. Callers must not cancel the future. */
    synchronized CompletableFuture<PartialResultReply> awaitPartialResult(PartialResult partialResult) {
        return isReleased(partialResult)
                ? CompletableFuture.failedFuture(Replies.createReleasedError())
                : entries.computeIfAbsent(partialResult, _ -> new Entry()).reply;
    }

    /** Ignores a partial result that has arrived before, or whose fragment is released. */
    void addPartialResult(PartialResult partialResult, PartialResultReply reply) {
        MemoryPool.Reservation reservation = reply.chunks().isEmpty()
                ? null
                : memory.tryReserve(MemoryPool.Purpose.MERGE, ChunkCodec.getByteCount(reply.chunks()))
                        .orElse(null);
        Entry entry = claimEntry(partialResult, reservation);
        if (entry != null) {
            entry.reply.complete(reservation == null ? reply.withoutChunks() : reply);
        } else if (reservation != null) {
            reservation.close();
        }
    }

    /** Fails the waits for those of {@code partialResults} that have not arrived. A later wait starts anew. */
    void failWaits(Collection<PartialResult> partialResults, Throwable error) {
        List<Entry> failed = new ArrayList<>();
        synchronized (this) {
            for (PartialResult partialResult : partialResults) {
                Entry entry = entries.get(partialResult);
                if (entry != null && !entry.hasArrived) {
                    entries.remove(partialResult);
                    failed.add(entry);
                }
            }
        }
        failed.forEach(entry -> entry.reply.completeExceptionally(error));
    }

    /** Returns the awaited partial results whose push may have been lost. The owner calls it periodically. */
    synchronized List<PartialResult> takeOverdue() {
        List<PartialResult> overdue = new ArrayList<>();
        entries.forEach((partialResult, entry) -> {
            if (!entry.hasArrived && ++entry.checkCount % OVERDUE_CHECK_COUNT == 0) {
                overdue.add(partialResult);
            }
        });
        return overdue;
    }

    /** Returns the hubs whose awaited partial results of some fragments have not arrived. */
    synchronized List<String> findAwaitedHubs(List<Integer> fragmentIndexes) {
        return entries.entrySet().stream()
                .filter(entry -> !entry.getValue().hasArrived
                        && fragmentIndexes.contains(entry.getKey().fragmentIndex()))
                .map(entry -> entry.getKey().hub())
                .distinct()
                .sorted()
                .toList();
    }

    void releaseFragments(Collection<Integer> fragmentIndexes) {
        synchronized (this) {
            fragmentIndexes.forEach(releasedFragments::set);
        }
        removeReleased();
    }

    void close() {
        synchronized (this) {
            isClosed = true;
        }
        removeReleased();
    }

    private synchronized @Nullable Entry claimEntry(
            PartialResult partialResult, MemoryPool.@Nullable Reservation reservation) {
        Entry entry = isReleased(partialResult) ? null : entries.computeIfAbsent(partialResult, _ -> new Entry());
        if (entry == null || entry.hasArrived) {
            return null;
        }
        entry.hasArrived = true;
        entry.memory = reservation;
        return entry;
    }

    private void removeReleased() {
        List<Entry> removed = new ArrayList<>();
        synchronized (this) {
            for (PartialResult partialResult : List.copyOf(entries.keySet())) {
                if (isReleased(partialResult)) {
                    removed.add(entries.remove(partialResult));
                }
            }
        }
        for (Entry entry : removed) {
            if (entry.memory != null) {
                entry.memory.close();
            }
            if (!entry.hasArrived) {
                entry.reply.completeExceptionally(Replies.createReleasedError());
            }
        }
    }

    @GuardedBy("this")
    private boolean isReleased(PartialResult partialResult) {
        return isClosed || releasedFragments.get(partialResult.fragmentIndex());
    }
}
