package dev.carpool.hub.store;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Work in flight that adds one revision to a partition. */
final class Update {
    final Partition partition;
    final Route route;
    final ReadContext context;

    /** The incarnation of the route's source revision. */
    final long incarnation;

    /** Completes after the revision is published, or after the partition is free for another update. */
    final CompletableFuture<Boolean> done = new CompletableFuture<>();

    private final Set<ReadContext> readers = new HashSet<>();
    private @Nullable CompletableFuture<?> request;
    private boolean isCancelled;

    Update(Partition partition, Route route, ReadContext context) {
        this.partition = partition;
        this.route = route;
        this.context = context;
        this.incarnation = partition.incarnation;
    }

    synchronized void addReader(ReadContext reader) {
        readers.add(reader);
    }

    /** Releases the transfer once no reader is left. */
    void removeReader(ReadContext reader) {
        CompletableFuture<?> cancelled;
        synchronized (this) {
            isCancelled |= readers.remove(reader) && readers.isEmpty();
            cancelled = isCancelled ? request : null;
        }
        if (cancelled != null) {
            cancelled.cancel(false);
        }
    }

    /** Waits for a request to a site. Throws CancellationException if the last reader leaves first. */
    <T> T awaitRequest(CompletableFuture<T> future) {
        synchronized (this) {
            request = future;
            if (isCancelled && future.cancel(false)) {
                throw new CancellationException("No reader is left for the transfer: siteId=" + partition.siteId);
            }
        }
        return StoreWorkers.await(future);
    }
}
