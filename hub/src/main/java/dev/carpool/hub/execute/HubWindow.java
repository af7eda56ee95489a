package dev.carpool.hub.execute;

import com.github.benmanes.caffeine.cache.Cache;
import dev.carpool.core.IntRanges;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.hub.aggregate.ShardReader;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.protocol.ClockReading;
import dev.carpool.protocol.FragmentGroup;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.ReleaseWindow;
import dev.carpool.protocol.RunQuery;
import dev.carpool.protocol.RunTasks;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** An open window at one hub: its partial results, and the work that ends with it. It is thread-safe. */
final class HubWindow {
    /** The first request that arrived. */
    final RunTasks request;

    /**
     * The arrival of that request, less the time for which the leader had the window before. It is not before the dispatch, so an
     * offset from it, which the leader adds to the dispatch, can only overstate an age.
     */
    final long dispatchedAtNanos;

    /** An instant that is not after the dispatch, if the leader has named one. */
    final OptionalLong earliestDispatchNanos;

    final WindowFragments fragments = new WindowFragments();
    final WindowQueries queries = new WindowQueries();
    final HubFailover failover = new HubFailover();
    final WindowMeters meters;
    final PartialResultInbox inbox;
    final PartialResultCache cache;
    final PartialResultReader reader;
    final PartialResultSender sender;
    final PartialResultFetcher fetcher;

    private final String hubName;
    private final Set<Task<?>> tasks = ConcurrentHashMap.newKeySet();
    private volatile boolean isClosed;

    /** What the windows of one hub share. */
    record Services(
            String hubName,
            ShardReader store,
            SiteGateway gateway,
            HubCaller peers,
            PartialResultOutbox outbox,
            HubExecutor.Resources resources,
            Cache<PartialResultCache.Key, List<PartialResultData>> partialResults) {}

    HubWindow(RunTasks request, ClockReading now, PartialResultInbox inbox, Services services) {
        this.request = request;
        this.inbox = inbox;
        hubName = services.hubName();
        dispatchedAtNanos = now.nanos() - request.elapsedNanos();
        ClockReading earliest = request.dispatchedAt();
        earliestDispatchNanos = earliest != null && earliest.processId() == now.processId()
                ? OptionalLong.of(earliest.nanos())
                : OptionalLong.empty();
        meters = new WindowMeters(fragments, request.shares().common(), request.isBurst());
        cache = new PartialResultCache(services.partialResults());
        reader = new PartialResultReader(request, fragments, services, cache, this::fetchKeyHashes);
        sender = new PartialResultSender(request, dispatchedAtNanos, services, reader, inbox, meters);
        fetcher = new PartialResultFetcher(this, services);
    }

    /** Starts to compute and push this hub's partial results of the groups that are new. */
    void startFragments(List<FragmentGroup> groups) {
        IntRanges ownSites = request.siteAssignment().getOrDefault(hubName, IntRanges.EMPTY);
        List<FragmentGroup> added = fragments.addGroups(groups);
        reader.acquireLeases(ownSites);
        for (FragmentGroup group : added) {
            for (FragmentGroup.Task task : group.tasks()) {
                IntRanges sites = task.fragment().slice().sites().intersect(ownSites);
                if (!sites.isEmpty()) {
                    PartialResult partialResult = new PartialResult(hubName, task.fragmentIndex(), sites, null);
                    task.mergeHubs().forEach(hub -> sender.pushPartialResult(partialResult, hub));
                }
            }
        }
    }

    /** Returns whether the leader has told a partial result's hub to push it to this one. */
    boolean isPushedHere(PartialResult partialResult) {
        return partialResult.partition() == null
                && request.siteAssignment()
                        .getOrDefault(partialResult.hub(), IntRanges.EMPTY)
                        .containsAll(partialResult.sites())
                && fragments.getTask(partialResult.fragmentIndex()).mergeHubs().contains(hubName);
    }

    /** Throws unless {@code received} has each site of each of an input's fragments exactly once. */
    void checkCoverage(RunQuery.Input input, List<PartialResultData> received) {
        for (int index : input.fragmentIndexes()) {
            PartialResult.checkCoverage(
                    fragments.getFragment(index).slice().sites(),
                    received.stream()
                            .map(PartialResultData::partialResult)
                            .filter(partialResult -> partialResult.fragmentIndex() == index)
                            .toList());
        }
    }

    /** Returns an input's partial results under the window's first site assignment. */
    List<PartialResult> getPartialResults(RunQuery.Input input) {
        return getFragmentPartialResults(input.fragmentIndexes());
    }

    List<RunQuery.InputProfile> summarizeInputs(List<List<PartialResultData>> inputs) {
        return TransferAccounting.summarizeInputs(fragments, inputs);
    }

    /** The sets of hashes have a small fixed size, so they need no reserved memory. */
    private CompletableFuture<List<byte[]>> fetchKeyHashes(PartialResult.KeySource source) {
        PartialResult.Partition hashes = new PartialResult.Partition(
                PartialResult.Format.KEY_HASHES, source.keyIndexes(), source.keyIndexes(), null, 0, 1);
        List<PartialResult> partialResults = getFragmentPartialResults(source.fragmentIndexes()).stream()
                .map(partialResult -> partialResult.withPartition(hashes))
                .toList();
        return fetcher.awaitPartialResults(List.of(partialResults))
                .thenCompose(fetcher::loadChunks)
                .thenApply(List::getFirst);
    }

    private List<PartialResult> getFragmentPartialResults(List<Integer> fragmentIndexes) {
        return fragmentIndexes.stream()
                .flatMap(index -> new PartialResult(
                                "", index, fragments.getFragment(index).slice().sites(), null)
                        .splitAmong(request.siteAssignment()).stream())
                .toList();
    }

    /** Runs a task on a virtual thread. Closing the window fails it. */
    <T> void startTask(Task<T> task, WorkOwner owner, Supplier<T> body) {
        tasks.add(task);
        var _ = task.result.whenComplete((_, _) -> tasks.remove(task));
        if (isClosed) {
            task.result.completeExceptionally(Replies.createReleasedError());
        }
        var _ = task.result.completeAsync(
                () -> owner.call(() -> WorkerPool.callWithPriority(reader.getPriority(0), body)),
                Thread::startVirtualThread);
    }

    /** Throws if the window is closed. */
    void checkOpen() {
        if (isClosed) {
            throw Replies.createReleasedError();
        }
    }

    /** Returns the bytes that crossed site links for each released shared aggregate. */
    Map<Integer, Long> release(ReleaseWindow release) {
        queries.cancelQueries(release.resultIds());
        inbox.releaseFragments(release.fragmentIndexes());
        cache.releaseFragments(release.fragmentIndexes());
        return reader.releaseSharedAggregates(release.sharedAggregateIndexes());
    }

    void close() {
        isClosed = true;
        tasks.forEach(task -> task.result.completeExceptionally(Replies.createReleasedError()));
        sender.close();
        cache.close();
        reader.close();
    }
}
