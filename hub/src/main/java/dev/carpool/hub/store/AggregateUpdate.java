package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.hub.compute.WorkerPool;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** The work that brings one partition of an aggregate to a version. Its readers share it, and one of them runs it. */
final class AggregateUpdate {
    final IntRanges dates;
    final IntRanges servedDates;
    final long version;
    final Route route;

    /** Empty if the readers must plan again: columns replace the cells, or the transfer has become useless. */
    final CompletableFuture<Optional<AggregateRevision>> result = new CompletableFuture<>();

    private final CompletableFuture<Boolean> abandoned = new CompletableFuture<>();
    private final AtomicBoolean isStarted = new AtomicBoolean();
    private final AtomicInteger readerCount = new AtomicInteger();

    AggregateUpdate(IntRanges dates, IntRanges servedDates, long version, Route route) {
        this.dates = dates;
        this.servedDates = servedDates;
        this.version = version;
        this.route = route;
        if (route instanceof Route.Held(AggregateRevision source)) {
            isStarted.set(true);
            result.complete(Optional.of(source));
        }
    }

    /**
     * Returns whether the caller must start the work. A reader at another version only waits for it, since the revision
     * would otherwise be labelled with that reader's version of the reference tables.
     */
    boolean addReader(long readerVersion) {
        readerCount.incrementAndGet();
        return readerVersion == version && !isStarted.getAndSet(true);
    }

    /** Releases an unfinished transfer once no reader is left. */
    void removeReader() {
        if (readerCount.decrementAndGet() == 0) {
            abandoned.complete(true);
        }
    }

    /** Waits for a request to the site. Throws CancellationException if the last reader leaves first. */
    <T> T awaitRequest(CompletableFuture<T> request) {
        var _ = abandoned.thenRun(() -> request.cancel(false));
        return WorkerPool.await(request);
    }
}
