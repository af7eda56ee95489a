package dev.carpool.hub.store;

import dev.carpool.storage.ChunkScan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Loads transfers into a table. A large one loads on arrival; small ones wait for a read, and load in one statement. */
final class SegmentLoader {
    private static final long MAX_PENDING_ROWS = 200_000;

    private final CellTable table;
    private final SqlWorkers workers;
    private final Map<Long, Batch> unfinishedBatches = new HashMap<>();
    private Batch pendingBatch = new Batch();

    private static final class Batch {
        private final List<ChunkScan.Part> parts = new ArrayList<>();
        private final CompletableFuture<Boolean> loaded = new CompletableFuture<>();
        private long rowCount;
    }

    SegmentLoader(CellTable table, SqlWorkers workers) {
        this.table = table;
        this.workers = workers;
    }

    synchronized void add(Segment segment, List<byte[]> chunks) {
        Batch batch = pendingBatch;
        batch.parts.add(new ChunkScan.Part(List.of(segment.id(), (long) segment.siteId()), chunks));
        batch.rowCount += segment.rowCount();
        unfinishedBatches.put(segment.id(), batch);
        if (batch.rowCount >= MAX_PENDING_ROWS) {
            flush();
        }
    }

    /** Blocks until the segments are in the table, and throws if one failed to load. */
    void awaitLoaded(Collection<Segment> segments) {
        Set<Batch> batches = new HashSet<>();
        synchronized (this) {
            segments.forEach(segment ->
                    Optional.ofNullable(unfinishedBatches.get(segment.id())).ifPresent(batches::add));
            if (batches.contains(pendingBatch)) {
                flush();
            }
        }
        batches.forEach(batch -> SqlWorkers.await(batch.loaded));
    }

    synchronized boolean isLoaded(Segment segment) {
        return !unfinishedBatches.containsKey(segment.id());
    }

    synchronized boolean hasFailed(Segment segment) {
        Batch batch = unfinishedBatches.get(segment.id());
        return batch != null && batch.loaded.isCompletedExceptionally();
    }

    /** Forgets the failure of segments that no reader can select any more. */
    synchronized void forget(Collection<Segment> segments) {
        segments.forEach(segment -> unfinishedBatches.remove(segment.id()));
    }

    synchronized void flush() {
        Batch batch = pendingBatch;
        if (!batch.parts.isEmpty()) {
            pendingBatch = new Batch();
            // Many reads can wait for one load, so it goes ahead of roll-ups of the same size.
            var _ = workers.submit(batch.rowCount / 16, () -> load(batch));
        }
    }

    private boolean load(Batch batch) {
        try {
            table.load(batch.parts);
            synchronized (this) {
                batch.parts.forEach(
                        part -> unfinishedBatches.remove(part.labels().getFirst()));
            }
            return batch.loaded.complete(true);
        } catch (RuntimeException | Error e) {
            batch.parts.clear();
            return batch.loaded.completeExceptionally(e);
        }
    }
}
