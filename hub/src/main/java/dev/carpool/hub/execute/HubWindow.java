package dev.carpool.hub.execute;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.hub.store.AggregateStore;
import dev.carpool.hub.store.AggregateStore.CoverLease;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.FetchFragment;
import dev.carpool.protocol.OpenWindow;
import dev.carpool.protocol.RunQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An open window at one hub: its leases, and each fragment's cells, which are read or pulled once. Thread-safe. */
final class HubWindow {
    private static final Logger LOG = LoggerFactory.getLogger(HubWindow.class);

    private final OpenWindow request;
    private final Services services;
    private final Map<Integer, CoverLease> leases = new HashMap<>();
    /** By fragment index. */
    private final Map<Integer, Map<PartKey, Part>> parts = new HashMap<>();

    /** The partitions of this hub's own cells, by fragment index, then by their keys and count with index 0. */
    private final Map<Integer, Map<FetchFragment.Partition, CompletableFuture<List<FragmentInput>>>> partitions =
            new HashMap<>();

    private final BitSet releasedFragments = new BitSet();
    private final Map<String, CompletableFuture<?>> queries = new HashMap<>();
    private boolean isClosed;

    /** What the windows of one hub share. */
    record Services(
            String hubName,
            AggregateStore store,
            FragmentExchange exchange,
            FragmentMemory memory,
            CostOrderedPool pool) {}

    private record PartKey(String hub, FetchFragment.@Nullable Partition partition) {}

    /** The cells of one fragment at the sites of one hub. */
    private record Part(int fragmentIndex, CompletableFuture<FragmentInput> cells, FragmentMemory.Reservation memory) {
        <T> void completeFrom(CompletableFuture<T> source, Function<T, FragmentInput> converter) {
            var _ = cells.whenComplete((_, _) -> source.cancel(false));
            var _ = source.thenApply(converter).whenComplete((input, error) -> {
                if (error == null) {
                    cells.complete(input);
                } else {
                    completeWithError(error);
                }
            });
        }

        void completeWithError(Throwable error) {
            memory.close();
            Failure cause = Replies.toFailure(error);
            Failure reported = cause.withFragmentIndex(fragmentIndex);
            if (!reported.message().equals(cause.message())) {
                LOG.info("A shared transfer failed: fragment_index={}, cause={}", fragmentIndex, cause.message());
            }
            cells.completeExceptionally(new Replies.FailureException(reported));
        }

        void releaseCells() {
            cells.cancel(false);
            memory.close();
        }
    }

    HubWindow(OpenWindow request, Services services) {
        this.request = request;
        this.services = services;
        List<Integer> coverIndexes = List.copyOf(request.covers().keySet());
        if (!coverIndexes.isEmpty()) {
            Map<Integer, List<Slice>> slicesByCover = request.fragments().values().stream()
                    .collect(Collectors.groupingBy(
                            WindowPlan.FragmentPlan::coverIndex,
                            Collectors.mapping(WindowPlan.FragmentPlan::slice, Collectors.toList())));
            List<CoverLease> acquired = services.store.acquire(
                    request.covers().entrySet().stream()
                            .map(cover -> new AggregateStore.CoverDemand(
                                    cover.getValue(), slicesByCover.getOrDefault(cover.getKey(), List.of())))
                            .toList(),
                    request.version());
            for (int index = 0; index < coverIndexes.size(); index++) {
                leases.put(coverIndexes.get(index), acquired.get(index));
            }
        }
    }

    long getVersion() {
        return request.version();
    }

    /** Returns the cells of a fragment at the sites that {@code hub} reads. Callers must not cancel the future. */
    CompletableFuture<FragmentInput> getFragmentPart(int fragmentIndex, String hub) {
        return getFragmentPart(fragmentIndex, hub, null);
    }

    /** The same for one partition of the cells, or for all if that is null. */
    CompletableFuture<FragmentInput> getFragmentPart(
            int fragmentIndex, String hub, FetchFragment.@Nullable Partition partition) {
        Part part = new Part(fragmentIndex, new CompletableFuture<>(), services.memory.createReservation());
        synchronized (this) {
            if (isClosed || releasedFragments.get(fragmentIndex)) {
                part.releaseCells();
                return part.cells;
            }
            Part existing = parts.computeIfAbsent(fragmentIndex, _ -> new HashMap<>())
                    .putIfAbsent(new PartKey(hub, partition), part);
            if (existing != null) {
                return existing.cells;
            }
        }
        try {
            if (hub.equals(services.hubName) && partition != null) {
                part.completeFrom(partitionFragment(fragmentIndex, partition).copy(), all -> {
                    part.memory.addChunks(all.get(partition.index()).chunks());
                    return all.get(partition.index());
                });
            } else if (hub.equals(services.hubName)) {
                readFragment(part);
            } else {
                FetchFragment fetch =
                        new FetchFragment(request.term(), request.windowId(), fragmentIndex, 0, partition);
                part.completeFrom(services.exchange.pullFragment(hub, fetch, part.memory), Function.identity());
            }
        } catch (RuntimeException e) {
            part.completeWithError(e);
        }
        return part.cells;
    }

    /** Ties a query to this window: closing the window fails it. */
    void addQuery(String resultId, CompletableFuture<?> query) {
        synchronized (this) {
            if (isClosed) {
                query.completeExceptionally(createClosedError());
                return;
            }
            queries.put(resultId, query);
        }
        var _ = query.whenComplete((_, _) -> removeQuery(resultId));
    }

    /** Returns the bytes that crossed site links for each released cover. */
    Map<Integer, Long> release(Collection<Integer> coverIndexes, Collection<Integer> fragmentIndexes) {
        List<Part> releasedParts = new ArrayList<>();
        Map<Integer, CoverLease> releasedLeases = new HashMap<>();
        synchronized (this) {
            for (int index : fragmentIndexes) {
                releasedFragments.set(index);
                partitions.remove(index);
                Optional.ofNullable(parts.remove(index)).ifPresent(byHub -> releasedParts.addAll(byHub.values()));
            }
            for (int index : coverIndexes) {
                Optional.ofNullable(leases.remove(index)).ifPresent(lease -> releasedLeases.put(index, lease));
            }
        }
        releasedParts.forEach(Part::releaseCells);
        Map<Integer, Long> transferredBytes = new HashMap<>();
        releasedLeases.forEach((index, lease) -> {
            transferredBytes.put(index, lease.getTransferredBytes());
            lease.close();
        });
        return transferredBytes;
    }

    /** Fails the queries at once, and keeps the covers' transfers running for coverDelay. */
    void close(Duration coverDelay) {
        List<Integer> fragmentIndexes;
        List<CompletableFuture<?>> runningQueries;
        synchronized (this) {
            isClosed = true;
            fragmentIndexes = List.copyOf(parts.keySet());
            runningQueries = List.copyOf(queries.values());
        }
        if (coverDelay.isZero()) {
            release(request.covers().keySet(), fragmentIndexes);
        } else {
            release(List.of(), fragmentIndexes);
            CompletableFuture.delayedExecutor(coverDelay.toNanos(), TimeUnit.NANOSECONDS, Thread::startVirtualThread)
                    .execute(() -> release(request.covers().keySet(), List.of()));
        }
        runningQueries.forEach(query -> query.completeExceptionally(createClosedError()));
    }

    private CarpoolException createClosedError() {
        return new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "Window was closed: window_id=" + request.windowId());
    }

    private synchronized void removeQuery(String resultId) {
        queries.remove(resultId);
    }

    private synchronized @Nullable CoverLease findLease(int coverIndex) {
        return leases.get(coverIndex);
    }

    /** Divides this hub's cells once for all partitions with the same keys and count. */
    private CompletableFuture<List<FragmentInput>> partitionFragment(
            int fragmentIndex, FetchFragment.Partition partition) {
        CompletableFuture<FragmentInput> whole = getFragmentPart(fragmentIndex, services.hubName);
        synchronized (this) {
            return partitions
                    .computeIfAbsent(fragmentIndex, _ -> new HashMap<>())
                    .computeIfAbsent(
                            new FetchFragment.Partition(partition.keyIndexes(), 0, partition.count()),
                            _ -> whole.thenCompose(cells -> CompletableFuture.supplyAsync(
                                    () -> cells.partitionCells(partition.keyIndexes(), partition.count()),
                                    services.pool.getExecutorForCells(
                                            cells.profile().cellCount()))));
        }
    }

    private void readFragment(Part part) {
        WindowPlan.FragmentPlan fragment = Objects.requireNonNull(
                request.fragments().get(part.fragmentIndex), "This hub does not read the fragment");
        CoverLease lease = findLease(fragment.coverIndex());
        if (lease == null) {
            part.releaseCells();
            return;
        }
        part.completeFrom(lease.read(fragment), cells -> {
            part.memory.addChunks(cells.chunks());
            return new FragmentInput(
                    cells.chunks(),
                    cells.freshness(),
                    new RunQuery.InputProfile(cells.cellCount(), 0, lease.getTransferredBytes()));
        });
    }
}
