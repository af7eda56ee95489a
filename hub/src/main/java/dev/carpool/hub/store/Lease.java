package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.core.query.WindowPlan.Cover;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.link.SitesUnavailableException;
import dev.carpool.hub.store.AggregateStore.FragmentCells;
import dev.carpool.hub.store.SiteTimeline.Confirmation;
import dev.carpool.hub.store.StoredAggregate.Pin;
import dev.carpool.hub.store.StoredAggregate.ReadPlan;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One cover at one version. Each read runs on its own virtual thread, and waits only for its own sites and dates. */
final class Lease implements AggregateStore.CoverLease {
    private final StoreContext store;
    private final UpdateRunner updates;
    private final FragmentReader reader;
    private final AggregateRegistry.Handle handle;
    private final StoredAggregate aggregate;
    private final Cover cover;
    private final long version;
    private final CompletableFuture<ReadContext> context = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
    private final Set<Update> attachedUpdates = ConcurrentHashMap.newKeySet();
    private int runningTaskCount;
    private int pendingReadCount;
    private boolean hasAnswered;
    private boolean isAbandoned;

    Lease(
            StoreContext store,
            UpdateRunner updates,
            FragmentReader reader,
            AggregateRegistry.Handle handle,
            Cover cover,
            long version) {
        this.store = store;
        this.updates = updates;
        this.reader = reader;
        this.handle = handle;
        this.aggregate = handle.getAggregate();
        this.cover = cover;
        this.version = version;
    }

    /** Starts the transfers of the whole cover, after {@code copyFromPeers} has taken what other hubs hold of it. */
    void start(Runnable copyFromPeers) {
        var _ = startTask(() -> {
            try {
                Slice slice = cover.slice();
                slice.sites().stream().forEach(siteId -> {
                    var _ = confirm(siteId);
                });
                if (aggregate.isMissing(slice.sites(), slice.dates())) {
                    copyFromPeers.run();
                }
                ReadContext newContext = new ReadContext(
                        version,
                        cover.queryIds(),
                        aggregate.inputs,
                        openReferences(aggregate.inputs.referenceColumns()));
                if (!closed.isDone()) {
                    startUpdates(aggregate.planFetches(slice.sites(), slice.dates(), newContext));
                }
                return context.complete(newContext);
            } catch (RuntimeException | Error e) {
                return context.completeExceptionally(e);
            }
        });
    }

    @Override
    public synchronized CompletableFuture<FragmentCells> read(WindowPlan.FragmentPlan plan) {
        Slice fragment = plan.slice();
        if (closed.isDone()) {
            return CompletableFuture.failedFuture(createClosedException());
        }
        pendingReadCount++;
        return startTask(() -> {
            FragmentCells cells = null;
            try {
                cells = readCells(fragment);
                return cells;
            } finally {
                synchronized (this) {
                    pendingReadCount--;
                    hasAnswered |= cells != null;
                }
            }
        });
    }

    @Override
    public long getTransferredBytes() {
        return context.state() == Future.State.SUCCESS
                ? context.resultNow().transferredBytes.get()
                : 0;
    }

    /** A retained cover that served its reads finishes its transfers, which later windows use. Others release theirs. */
    @Override
    public synchronized void close() {
        if (!closed.isDone()) {
            isAbandoned = !store.settings.isRetaining() || pendingReadCount > 0 || !hasAnswered;
            closed.complete(true);
            releaseIfIdle();
        }
    }

    private FragmentCells readCells(Slice fragment) {
        Rollup rollup = Rollup.fromCells(aggregate.definition, fragment.definition(), store.catalog)
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.INTERNAL_ERROR,
                        "Cover does not match its fragment: cover=%s, fragment=%s"
                                .formatted(aggregate.definition, fragment.definition())));
        ReadContext readContext = await(context);
        ReferenceSnapshot references = readContext.references != null
                ? readContext.references
                : openReferences(DefinitionInputs.findLookups(rollup.streamExpressions()));
        while (true) {
            Map<Integer, Confirmation> confirmations = awaitConfirmations(fragment, readContext);
            ReadPlan plan = aggregate.planRead(fragment.sites(), fragment.dates(), readContext);
            if (plan.pin() == null) {
                startUpdates(plan);
                awaitUpdates(plan.awaited(), fragment, readContext);
                continue;
            }
            try (Pin pin = plan.pin()) {
                if (confirmations.entrySet().stream()
                        .allMatch(entry -> store.getTimeline(entry.getKey()).getIncarnation()
                                == entry.getValue().incarnation())) {
                    List<byte[]> chunks = readSegments(new FragmentScan(
                            aggregate.table, rollup, pin.segments, fragment.dates(), version, references));
                    return new FragmentCells(
                            chunks, ChunkCodec.getRowCount(chunks), getFreshness(fragment, confirmations, references));
                }
            }
        }
    }

    /** After a failure to read stored cells, the scheduler's retry does not meet them again. */
    private List<byte[]> readSegments(FragmentScan scan) {
        try {
            aggregate.table.awaitDecoded(scan.segments());
            return reader.read(handle.getEntry(), scan, closed::isDone);
        } catch (CarpoolException e) {
            if (aggregate.discardLostRevisions() || e.getCode() == ErrorCode.DATA_CORRUPTED) {
                handle.getEntry().dropDerivedTables();
            }
            throw e;
        }
    }

    private Map<Integer, Confirmation> awaitConfirmations(Slice fragment, ReadContext readContext) {
        Map<Integer, CompletableFuture<Confirmation>> requests =
                fragment.sites().stream().boxed().collect(Collectors.toMap(siteId -> siteId, this::confirm));
        Map<Integer, Confirmation> confirmations = new HashMap<>();
        IntRanges unreachableSites = IntRanges.EMPTY;
        for (Map.Entry<Integer, CompletableFuture<Confirmation>> request : requests.entrySet()) {
            try {
                confirmations.put(request.getKey(), await(request.getValue()));
            } catch (CarpoolException e) {
                unreachableSites = unreachableSites.union(toUnreachableSite(e, request.getKey()));
            }
        }
        throwIfUnreachable(unreachableSites, fragment, readContext);
        return confirmations;
    }

    /** The failure of an update for another version, or of one that its readers left, says nothing about this read. */
    private void awaitUpdates(List<Update> awaited, Slice fragment, ReadContext readContext) {
        IntRanges unreachableSites = IntRanges.EMPTY;
        for (Update update : awaited) {
            try {
                await(update.done);
            } catch (RuntimeException e) {
                if (closed.isDone()) {
                    throw createClosedException();
                }
                if (update.context.version == version && !(e instanceof CancellationException)) {
                    unreachableSites = unreachableSites.union(
                            toUnreachableSite(CarpoolException.from(e), update.partition.siteId));
                }
            }
        }
        throwIfUnreachable(unreachableSites, fragment, readContext);
    }

    private static IntRanges toUnreachableSite(CarpoolException error, int siteId) {
        if (error.getCode() != ErrorCode.CONNECTION_FAILURE || error instanceof SitesUnavailableException) {
            throw error;
        }
        return IntRanges.of(siteId);
    }

    private void throwIfUnreachable(IntRanges sites, Slice fragment, ReadContext readContext) {
        if (!sites.isEmpty()) {
            throw new SitesUnavailableException(
                    sites, aggregate.findReadableVersion(sites, fragment.dates(), readContext));
        }
    }

    private Freshness getFreshness(
            Slice fragment, Map<Integer, Confirmation> confirmations, @Nullable ReferenceSnapshot references) {
        Freshness freshness = Stream.concat(
                        confirmations.values().stream().map(Confirmation::freshness),
                        Stream.ofNullable(references).map(ReferenceSnapshot::getFreshness))
                .reduce(Freshness::merge)
                .orElseThrow();
        return new Freshness(
                freshness.completeAtNanos(),
                freshness.latestCommitVersion(),
                freshness.unreachableSites().union(fragment.sites().subtract(store.gateway.getConnectedSites())));
    }

    private CompletableFuture<Confirmation> confirm(int siteId) {
        return store.getTimeline(siteId).confirm(version, cover.queryIds());
    }

    private @Nullable ReferenceSnapshot openReferences(Map<String, Set<String>> columns) {
        return columns.isEmpty() ? null : await(store.references.open(version));
    }

    private void startUpdates(ReadPlan plan) {
        attachedUpdates.addAll(plan.awaited());
        updates.start(aggregate, plan.started());
    }

    /** Waits for a future that others share, or until this lease closes. */
    private <T> T await(CompletableFuture<T> future) {
        if (!future.isDone()) {
            CompletableFuture.anyOf(future, closed).exceptionally(_ -> false).join();
            if (!future.isDone()) {
                throw createClosedException();
            }
        }
        return StoreWorkers.await(future);
    }

    private synchronized <T> CompletableFuture<T> startTask(Supplier<T> task) {
        runningTaskCount++;
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return task.get();
                    } finally {
                        synchronized (this) {
                            runningTaskCount--;
                            releaseIfIdle();
                        }
                    }
                },
                store.executor);
    }

    private void releaseIfIdle() {
        if (closed.isDone() && runningTaskCount == 0) {
            boolean shouldCancel = isAbandoned;
            store.executor.execute(() -> {
                if (shouldCancel) {
                    var _ = context.thenAccept(
                            readContext -> attachedUpdates.forEach(update -> update.removeReader(readContext)));
                }
                attachedUpdates.forEach(
                        update -> update.done.exceptionally(_ -> false).join());
                handle.close();
            });
        }
    }

    private CarpoolException createClosedException() {
        return new CarpoolException(ErrorCode.QUERY_CANCELED, "The lease on the cover is closed: version=" + version);
    }
}
