package dev.carpool.hub.execute;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.hub.store.AggregateStore;
import dev.carpool.hub.store.AggregateStore.CoverLease;
import dev.carpool.planner.WindowPlan;
import dev.carpool.planner.protocol.FetchFragment;
import dev.carpool.planner.protocol.OpenWindow;
import dev.carpool.planner.protocol.RunQuery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An open window at one hub: its leases, and each fragment's cells, which are read or pulled once. Thread-safe. */
final class HubWindow {
    private final OpenWindow request;
    private final String hubName;
    private final FragmentExchange exchange;
    private final Map<Integer, CoverLease> leases = new HashMap<>();
    /** By fragment index, then by the hub that reads the sites. */
    private final Map<Integer, Map<String, CompletableFuture<FragmentInput>>> parts = new HashMap<>();

    private final BitSet releasedFragments = new BitSet();
    private final Map<String, CompletableFuture<?>> queries = new HashMap<>();
    private boolean isClosed;

    HubWindow(OpenWindow request, String hubName, AggregateStore store, FragmentExchange exchange) {
        this.request = request;
        this.hubName = hubName;
        this.exchange = exchange;
        List<Integer> coverIndexes = List.copyOf(request.covers().keySet());
        if (!coverIndexes.isEmpty()) {
            List<CoverLease> acquired =
                    store.acquire(List.copyOf(request.covers().values()), request.version());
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
        CompletableFuture<FragmentInput> part = new CompletableFuture<>();
        synchronized (this) {
            if (isClosed || releasedFragments.get(fragmentIndex)) {
                part.cancel(false);
                return part;
            }
            CompletableFuture<FragmentInput> existing =
                    parts.computeIfAbsent(fragmentIndex, _ -> new HashMap<>()).putIfAbsent(hub, part);
            if (existing != null) {
                return existing;
            }
        }
        try {
            if (hub.equals(hubName)) {
                readFragment(fragmentIndex, part);
            } else {
                FetchFragment fetch = new FetchFragment(request.term(), request.windowId(), fragmentIndex, 0);
                completePart(part, exchange.pullFragment(hub, fetch), Function.identity(), fragmentIndex);
            }
        } catch (RuntimeException e) {
            failPart(part, e, fragmentIndex);
        }
        return part;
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
        List<CompletableFuture<FragmentInput>> releasedParts = new ArrayList<>();
        Map<Integer, CoverLease> releasedLeases = new HashMap<>();
        synchronized (this) {
            for (int index : fragmentIndexes) {
                releasedFragments.set(index);
                Optional.ofNullable(parts.remove(index)).ifPresent(byHub -> releasedParts.addAll(byHub.values()));
            }
            for (int index : coverIndexes) {
                Optional.ofNullable(leases.remove(index)).ifPresent(lease -> releasedLeases.put(index, lease));
            }
        }
        releasedParts.forEach(part -> part.cancel(false));
        Map<Integer, Long> transferredBytes = new HashMap<>();
        releasedLeases.forEach((index, lease) -> {
            transferredBytes.put(index, lease.getTransferredBytes());
            lease.close();
        });
        return transferredBytes;
    }

    void close() {
        List<Integer> fragmentIndexes;
        List<CompletableFuture<?>> runningQueries;
        synchronized (this) {
            isClosed = true;
            fragmentIndexes = List.copyOf(parts.keySet());
            runningQueries = List.copyOf(queries.values());
        }
        release(request.covers().keySet(), fragmentIndexes);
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

    private void readFragment(int fragmentIndex, CompletableFuture<FragmentInput> part) {
        WindowPlan.FragmentPlan fragment =
                Objects.requireNonNull(request.fragments().get(fragmentIndex), "This hub does not read the fragment");
        CoverLease lease = findLease(fragment.coverIndex());
        if (lease == null) {
            part.cancel(false);
            return;
        }
        completePart(
                part,
                lease.read(fragment.slice()),
                cells -> new FragmentInput(
                        cells.chunks(),
                        cells.freshness(),
                        new RunQuery.InputProfile(cells.cellCount(), 0, lease.getTransferredBytes())),
                fragmentIndex);
    }

    private static <T> void completePart(
            CompletableFuture<FragmentInput> part,
            CompletableFuture<T> source,
            Function<T, FragmentInput> converter,
            int fragmentIndex) {
        var _ = part.whenComplete((_, _) -> source.cancel(false));
        var _ = source.thenApply(converter).whenComplete((input, error) -> {
            if (error == null) {
                part.complete(input);
            } else {
                failPart(part, error, fragmentIndex);
            }
        });
    }

    private static void failPart(CompletableFuture<FragmentInput> part, Throwable error, int fragmentIndex) {
        part.completeExceptionally(
                new Replies.FailureException(Replies.toFailure(error).withFragmentIndex(fragmentIndex)));
    }
}
