package dev.carpool.hub.execute;

import com.github.benmanes.caffeine.cache.Cache;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.hub.aggregate.ShardReader;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.ListRuns;
import dev.carpool.protocol.OpenWindow;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.RunQuery;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An open window at one hub: its partial results, and the work that ends with it. It is thread-safe. */
final class HubWindow {
    final OpenWindow request;
    final long openedAtNanos;
    final HubFailover failover = new HubFailover();
    final PartialResultFetcher fetcher;
    final PartialResultSender sender;

    private final OpenWindow.Plan plan;
    private final PartialResultCache cache;
    private final PartialResultReader reader;

    /** By result id. A finished one stays, since its leader may fail before it commits the outcome. */
    private final Map<String, QueryExecution> executions = new ConcurrentHashMap<>();

    private final Set<Task<?>> tasks = ConcurrentHashMap.newKeySet();
    private volatile boolean isClosed;

    /** What the windows of one hub share. */
    record Services(
            String hubName,
            ShardReader store,
            SiteGateway gateway,
            HubCaller peers,
            HubExecutor.Resources resources,
            Cache<PartialResultCache.Key, List<PartialResultData>> partialResults) {}

    HubWindow(OpenWindow request, Services services) {
        this.request = request;
        openedAtNanos = services.resources().nanoClock().getAsLong();
        plan = request.decodePlan();
        cache = new PartialResultCache(services.partialResults());
        reader = new PartialResultReader(request, plan, services, cache, this::fetchKeyHashes);
        fetcher = new PartialResultFetcher(request, services, reader, cache, failover);
        sender = new PartialResultSender(reader, services.resources().memory());
    }

    /** Returns an input's partial results under the window's first site assignment. */
    List<PartialResult> getPartialResults(RunQuery.Input input) {
        return getFragmentPartialResults(input.fragmentIndexes());
    }

    List<RunQuery.InputProfile> summarizeInputs(List<List<PartialResultData>> inputs) {
        return TransferAccounting.summarizeInputs(plan, inputs);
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
                                "", index, plan.fragments().get(index).slice().sites(), null)
                        .splitAmong(request.siteAssignment()).stream())
                .toList();
    }

    /** Runs a task on a virtual thread. Closing the window fails it. */
    <T> void startTask(Task<T> task, Supplier<T> body) {
        tasks.add(task);
        var _ = task.result.whenComplete((_, _) -> tasks.remove(task));
        if (isClosed) {
            task.result.completeExceptionally(Replies.createReleasedError());
        }
        var _ = task.result.completeAsync(
                () -> WorkerPool.callWithPriority(reader.getPriority(0), body), Thread::startVirtualThread);
    }

    void addExecution(String resultId, QueryExecution execution) {
        executions.put(resultId, execution);
    }

    QueryExecution getExecution(String resultId) {
        return Optional.ofNullable(executions.get(resultId)).orElseThrow(Replies::createReleasedError);
    }

    Stream<ListRuns.Run> streamRuns() {
        return executions.values().stream().flatMap(execution -> execution.describeRun().stream());
    }

    /** Returns the bytes that crossed site links for each released shared aggregate. */
    Map<Integer, Long> release(Collection<Integer> sharedAggregateIndexes, Collection<Integer> fragmentIndexes) {
        cache.releaseFragments(fragmentIndexes);
        return reader.releaseSharedAggregates(sharedAggregateIndexes);
    }

    void close() {
        isClosed = true;
        tasks.forEach(task -> task.result.completeExceptionally(Replies.createReleasedError()));
        release(
                IntStream.range(0, plan.sharedAggregates().size()).boxed().toList(),
                IntStream.range(0, plan.fragments().size()).boxed().toList());
        sender.close();
    }
}
