package dev.carpool.hub.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.hub.store.TransferConsumers;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** The work that brings one partition of an aggregate to a version. Its readers share it, and one of them runs it. */
public final class AggregateUpdate {
    final IntRanges dates;
    final IntRanges servedDates;
    final long version;
    final RefreshStrategy strategy;

    /** Empty if the readers must plan again: columns replace the aggregate rows, or the transfer has become useless. */
    final CompletableFuture<Optional<AggregateRevision>> result = new CompletableFuture<>();

    final TransferConsumers readers = new TransferConsumers();

    /** Those of the first reader that has any. A background read starts an update without them. */
    final CompletableFuture<List<Long>> queryIds = new CompletableFuture<>();

    private final AtomicBoolean isStarted = new AtomicBoolean();

    AggregateUpdate(IntRanges dates, IntRanges servedDates, long version, RefreshStrategy strategy) {
        this.dates = dates;
        this.servedDates = servedDates;
        this.version = version;
        this.strategy = strategy;
        if (strategy instanceof RefreshStrategy.UpToDate(AggregateRevision source)) {
            isStarted.set(true);
            result.complete(Optional.of(source));
        }
    }

    /**
     * Returns whether the caller must start the work. A reader at another version only waits for it, since the revision
     * would otherwise be labelled with that reader's version of the reference tables.
     */
    public boolean addReader(long readerVersion) {
        readers.addConsumer();
        return readerVersion == version && !isStarted.getAndSet(true);
    }
}
