package dev.carpool.hub.execute;

import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.residual.ResidualRunner;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.RunPartition;
import dev.carpool.protocol.RunQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of running a step of a {@link PartitionedResidual}. Some of the hubs that hold aggregate rows of the step each pull
 * partitions of them from all the others, so no hub receives or hashes more than its share.
 */
final class PartitionedMerge {
    /** A partition of this size runs on one thread for about 0.2 s. */
    private static final long PARTITION_AGGREGATE_ROWS = 1_000_000;

    private static final int MAX_PARTITIONS_PER_HUB = 8;

    /** A step in Java cannot spill, so its partitions must stay small. */
    private static final int MAX_HEAP_PARTITIONS_PER_HUB = 64;

    /** A row of a distinct count's input stands for several pairs of a value and a group. */
    private static final int DISTINCT_ROW_WEIGHT = 4;

    private final String hubName;
    private final HubCaller peers;
    private final ReferenceStore references;
    private final InputLoader loader;
    private final ResidualRunner runner;
    private final JoinResultCache joinResults;

    PartitionedMerge(
            String hubName, HubCaller peers, ReferenceStore references, InputLoader loader, ResidualRunner runner) {
        this.hubName = hubName;
        this.peers = peers;
        this.references = references;
        this.loader = loader;
        this.runner = runner;
        joinResults = new JoinResultCache(loader.memory());
    }

    /** Returns the step's rows from all partitions. They stop when {@code query} completes. */
    CompletableFuture<List<byte[]>> runStep(
            HubWindow window,
            RunQuery request,
            PartitionedResidual.Step step,
            List<List<PartialResultData>> announced,
            CompletableFuture<?> query) {
        List<RunQuery.Input> inputs = step.inputs().stream()
                .map(input -> request.inputs().get(input.fragmentIndex()))
                .toList();
        List<String> sourceHubs = step.inputs().stream()
                .flatMap(input -> announced.get(input.fragmentIndex()).stream())
                .map(aggregateRows -> aggregateRows.partialResult().hub())
                .distinct()
                .sorted()
                .toList();
        // An aggregate without keys returns a row even if it has no input.
        List<String> hubs = new ArrayList<>(sourceHubs.isEmpty() ? List.of(hubName) : sourceHubs);
        Collections.rotate(hubs, -Math.max(0, hubs.indexOf(hubName)));
        RunQuery.Partitioning partitioning = Objects.requireNonNull(request.partitioning());
        // A deferred input is likely to have about as many rows as the other.
        long aggregateRowCount = countPartitionedAggregateRows(step, announced)
                * (step.findDeferredInput().isPresent() ? 2 : 1);
        if (runsWhole(step, aggregateRowCount, hubs.size(), partitioning)) {
            List<List<PartialResult>> partialResults = step.inputs().stream()
                    .map(input -> announced.get(input.fragmentIndex()).stream()
                            .map(whole -> whole.partialResult()
                                    .withPartition(findWholePartition(request, step, input, announced, hubs.size())))
                            .toList())
                    .toList();
            return callPartition(
                    window,
                    hubName,
                    new RunPartition(
                            request.term(),
                            request.windowId(),
                            step,
                            inputs,
                            request.getReferenceTables(),
                            partialResults),
                    query);
        }

        PartialResult.Format format =
                step.isDistinctCount() ? PartialResult.Format.DISTINCT_VALUES : PartialResult.Format.AGGREGATE_ROWS;
        // Each partition is a message from every source hub, so only a large input is spread over all hubs.
        int runningHubCount = Math.clamp(
                Math.ceilDiv(
                        aggregateRowCount * (step.isDistinctCount() ? DISTINCT_ROW_WEIGHT : 1),
                        Math.max(1, partitioning.minAggregateRowCount())),
                1,
                hubs.size());
        int partitionCount = runningHubCount
                * Math.clamp(
                        Math.ceilDiv(aggregateRowCount, runningHubCount * PARTITION_AGGREGATE_ROWS),
                        1,
                        step.operator() instanceof PartitionedResidual.Operator.Sql
                                ? MAX_PARTITIONS_PER_HUB
                                : MAX_HEAP_PARTITIONS_PER_HUB);
        return Replies.concatenateAll(IntStream.range(0, partitionCount)
                .mapToObj(index -> {
                    List<List<PartialResult>> partialResults = step.inputs().stream()
                            .map(input -> selectPartialResults(
                                    announced.get(input.fragmentIndex()),
                                    new PartialResult.Partition(
                                            format,
                                            input.keyIndexes(),
                                            input.readIndexes(),
                                            findFilter(request, step, input, announced),
                                            index,
                                            partitionCount),
                                    hubs))
                            .toList();
                    return callPartition(
                            window,
                            hubs.get(index % runningHubCount),
                            new RunPartition(
                                    request.term(),
                                    request.windowId(),
                                    step,
                                    inputs,
                                    request.getReferenceTables(),
                                    partialResults),
                            query);
                })
                .toList());
    }

    /** Runs one partition. Cancelling the returned future interrupts it. */
    CompletableFuture<RunPartition.Reply> runPartition(HubWindow window, RunPartition request) {
        Task<RunPartition.Reply> task = new Task<>();
        // A step that another hub merges counts as work of its first fragment.
        WorkOwner owner = request.partialResults().stream()
                .flatMap(List::stream)
                .findFirst()
                .filter(_ -> WorkOwner.getCurrent().equals(WorkOwner.BACKGROUND))
                .map(first -> window.meters.getFragmentOwner(first.fragmentIndex()))
                .orElse(WorkOwner.getCurrent());
        window.startTask(task, owner, () -> {
            try {
                long version = window.request.version();
                List<List<PartialResultData>> inputs =
                        task.await(window.fetcher.awaitPartialResults(request.partialResults()));
                ReferenceSnapshot snapshot =
                        request.referenceTables().isEmpty() ? null : task.await(references.open(version));
                return new RunPartition.Reply(
                        joinResults.getRows(
                                request.step(),
                                inputs,
                                snapshot,
                                () -> loader.runOnChunks(
                                        window,
                                        task,
                                        inputs,
                                        chunks -> runner.runStep(request, version, chunks, snapshot, task.result))),
                        null);
            } catch (RuntimeException e) {
                return new RunPartition.Reply(List.of(), task.toFailure(e));
            }
        });
        return task.result;
    }

    /** Returns whether the merge hub runs a step on its whole inputs, since partitions would cost more than they save. */
    private static boolean runsWhole(
            PartitionedResidual.Step step, long aggregateRowCount, int hubCount, RunQuery.Partitioning partitioning) {
        return switch (step.operator()) {
            case PartitionedResidual.Operator.Sql _ -> false;
            case PartitionedResidual.Operator.Join _ -> aggregateRowCount < partitioning.minAggregateRowCount();
            case PartitionedResidual.Operator.RankSelection _ -> true;
            case PartitionedResidual.Operator.DistinctCount _ ->
                aggregateRowCount * DISTINCT_ROW_WEIGHT < partitioning.minAggregateRowCount()
                        || (hubCount == 1 && aggregateRowCount < MAX_PARTITIONS_PER_HUB * PARTITION_AGGREGATE_ROWS / 2);
        };
    }

    /** Returns the only partition of a deferred input, or null for another. Hashes drop rows only to save sending them. */
    private static PartialResult.@Nullable Partition findWholePartition(
            RunQuery request,
            PartitionedResidual.Step step,
            PartitionedResidual.Input input,
            List<List<PartialResultData>> announced,
            int hubCount) {
        return step.findDeferredInput().filter(input::equals).isEmpty()
                ? null
                : new PartialResult.Partition(
                        hubCount == 1 ? PartialResult.Format.RESTRICTED_ROWS : PartialResult.Format.AGGREGATE_ROWS,
                        input.keyIndexes(),
                        input.readIndexes(),
                        findFilter(request, step, input, announced),
                        0,
                        1);
    }

    static long countPartitionedAggregateRows(PartitionedResidual.Step step, List<List<PartialResultData>> announced) {
        return step.inputs().stream()
                .filter(input -> !input.keyIndexes().isEmpty())
                .mapToLong(input -> countAggregateRows(input, announced))
                .sum();
    }

    private static long countAggregateRows(PartitionedResidual.Input input, List<List<PartialResultData>> announced) {
        return announced.get(input.fragmentIndex()).stream()
                .mapToLong(aggregateRows -> aggregateRows.profile().aggregateRowCount())
                .sum();
    }

    /** Returns the keys of the smallest required input, if {@code target} is deferred or has over twice as many aggregate rows. */
    private static PartialResult.@Nullable KeySource findFilter(
            RunQuery request,
            PartitionedResidual.Step step,
            PartitionedResidual.Input target,
            List<List<PartialResultData>> announced) {
        Optional<PartitionedResidual.Input> deferred = step.findDeferredInput();
        return step.inputs().stream()
                .filter(input -> input.isRequired()
                        && !deferred.equals(Optional.of(input))
                        && !input.keyIndexes().isEmpty()
                        && input.keyIndexes().size() == target.keyIndexes().size())
                .min(Comparator.comparingLong(input -> countAggregateRows(input, announced)))
                .filter(input -> deferred.equals(Optional.of(target))
                        || 2 * countAggregateRows(input, announced) < countAggregateRows(target, announced))
                .map(input -> new PartialResult.KeySource(
                        request.inputs().get(input.fragmentIndex()).fragmentIndexes(), input.keyIndexes()))
                .orElse(null);
    }

    /** Aggregate rows that may be in any partition are in the first one of their own hub, if that runs one. */
    private static List<PartialResult> selectPartialResults(
            List<PartialResultData> input, PartialResult.Partition partition, List<String> hubs) {
        Stream<PartialResult> partialResults = input.stream().map(PartialResultData::partialResult);
        return partition.keyIndexes().isEmpty()
                ? partialResults
                        .filter(partialResult ->
                                hubs.indexOf(partialResult.hub()) % partition.count() == partition.index())
                        .toList()
                : partialResults
                        .map(partialResult -> partialResult.withPartition(partition))
                        .toList();
    }

    /** The request names its partial results, so this hub can run it in the place of a failed one. */
    private CompletableFuture<List<byte[]>> callPartition(
            HubWindow window, String hub, RunPartition request, CompletableFuture<?> query) {
        return window.failover
                .callHub(
                        hub,
                        () -> cancelWith(
                                query,
                                hub.equals(hubName)
                                        ? runPartition(window, request)
                                        : peers.call(hub, RunPartition.METHOD, request, PartialResultFetcher.TIMEOUT)),
                        _ -> cancelWith(query, runPartition(window, request)))
                .thenApply(reply -> {
                    if (reply.failure() != null) {
                        throw new Replies.FailureException(reply.failure());
                    }
                    return reply.chunks();
                });
    }

    private static <T> CompletableFuture<T> cancelWith(CompletableFuture<?> query, CompletableFuture<T> call) {
        var _ = query.whenComplete((_, _) -> call.cancel(false));
        return call;
    }
}
