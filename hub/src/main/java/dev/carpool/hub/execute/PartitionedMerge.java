package dev.carpool.hub.execute;

import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.FetchFragment;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.RunPartition;
import dev.carpool.protocol.RunQuery;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Both ends of running a step of a {@link PartitionedResidual}. Each hub that holds cells of the step pulls one
 * partition of them from all the others, so no hub receives or hashes more than its share.
 */
final class PartitionedMerge {
    private final String hubName;
    private final HubCaller peers;
    private final ReferenceStore references;
    private final CostOrderedPool pool;
    private final ResidualRunner runner;

    PartitionedMerge(
            String hubName, HubCaller peers, ReferenceStore references, CostOrderedPool pool, ResidualRunner runner) {
        this.hubName = hubName;
        this.peers = peers;
        this.references = references;
        this.pool = pool;
        this.runner = runner;
    }

    /** Waits until the cells of an input are ready at their hubs, and returns their totals, with each part's digest as its only chunk. */
    CompletableFuture<Optional<FragmentInput>> describeInput(
            HubWindow window, RunQuery request, RunQuery.Input input, CompletableFuture<?> query) {
        return Replies.collectAll(input.parts().stream()
                        .map(part -> describePart(window, request, part, query))
                        .toList())
                .thenApply(parts -> parts.isEmpty() ? Optional.empty() : Optional.of(FragmentInput.concatenate(parts)));
    }

    private CompletableFuture<FragmentInput> describePart(
            HubWindow window, RunQuery request, RunQuery.Part part, CompletableFuture<?> query) {
        if (part.hub().equals(hubName)) {
            return window.getFragmentPart(part.fragmentIndex(), hubName).thenApplyAsync(FragmentInput::toDigest);
        }
        long sentAtNanos = System.nanoTime();
        FetchFragment fetch = new FetchFragment(
                request.term(), request.windowId(), part.fragmentIndex(), FetchFragment.DIGEST_ONLY, null);
        return cancelWith(query, peers.call(part.hub(), HubMethods.FETCH_FRAGMENT, fetch, FragmentExchange.TIMEOUT))
                .thenApply(reply -> {
                    FetchFragment.Summary summary = reply.cells();
                    if (summary == null) {
                        throw new Replies.FailureException(Objects.requireNonNull(reply.failure()));
                    }
                    return new FragmentInput(
                            reply.chunks(),
                            Replies.toFreshness(summary.confirmation(), sentAtNanos),
                            new RunQuery.InputProfile(summary.cellCount(), 0, summary.siteLinkBytes()));
                });
    }

    /** Returns the step's rows from all partitions. They stop when {@code query} completes. */
    CompletableFuture<List<byte[]>> runStep(
            HubWindow window, RunQuery request, PartitionedResidual.Step step, CompletableFuture<?> query) {
        List<RunQuery.Input> inputs = step.inputs().stream()
                .map(input -> request.inputs().get(input.fragmentIndex()))
                .toList();
        List<String> sourceHubs = inputs.stream()
                .flatMap(input -> input.parts().stream())
                .map(RunQuery.Part::hub)
                .distinct()
                .sorted()
                .toList();
        // An aggregate without keys returns a row even if it has no input.
        List<String> hubs = sourceHubs.isEmpty() ? List.of(hubName) : sourceHubs;
        String stepId = request.resultId() + "/" + UUID.randomUUID();
        RunPartition run = new RunPartition(
                request.term(), request.windowId(), stepId, step, inputs, request.referenceTables(), hubs);
        return Replies.collectAll(hubs.stream()
                        .map(hub -> cancelWith(
                                        query,
                                        hub.equals(hubName)
                                                ? runPartition(window, run)
                                                : peers.call(hub, RunPartition.METHOD, run, FragmentExchange.TIMEOUT))
                                .thenApply(PartitionedMerge::getChunks))
                        .toList())
                .thenApply(results -> results.stream().flatMap(List::stream).toList());
    }

    /** Runs this hub's partition. Cancelling the returned future interrupts it. */
    CompletableFuture<RunPartition.Reply> runPartition(HubWindow window, RunPartition request) {
        CompletableFuture<RunPartition.Reply> reply = new CompletableFuture<>();
        window.addQuery(request.resultId(), reply);
        CompletableFuture<Optional<ReferenceSnapshot>> snapshot =
                request.referenceTables().isEmpty()
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : references.open(window.getVersion()).thenApply(Optional::of);
        var _ = Replies.collectAll(IntStream.range(0, request.inputs().size())
                        .mapToObj(index -> gatherPartition(window, request, index))
                        .toList())
                .thenCompose(chunks -> snapshot.thenApplyAsync(
                        tables -> reply.isDone()
                                ? List.<byte[]>of()
                                : runner.runStep(request, window.getVersion(), chunks, tables.orElse(null), reply),
                        pool.getExecutorForCells(chunks.stream()
                                .mapToLong(ChunkCodec::getRowCount)
                                .sum())))
                .whenComplete((chunks, error) -> {
                    if (!reply.isDone()) {
                        reply.complete(
                                error == null
                                        ? new RunPartition.Reply(chunks, null)
                                        : new RunPartition.Reply(List.of(), Replies.toFailure(error)));
                    }
                });
        return reply;
    }

    /** Cells that may be in any partition stay at their hub. */
    private CompletableFuture<List<byte[]>> gatherPartition(HubWindow window, RunPartition request, int inputIndex) {
        List<Integer> keyIndexes = request.step().inputs().get(inputIndex).keyIndexes();
        FetchFragment.Partition partition = keyIndexes.isEmpty()
                ? null
                : new FetchFragment.Partition(
                        keyIndexes,
                        request.hubs().indexOf(hubName),
                        request.hubs().size());
        return Replies.collectAll(request.inputs().get(inputIndex).parts().stream()
                        .filter(part -> partition != null || part.hub().equals(hubName))
                        .map(part -> window.getFragmentPart(part.fragmentIndex(), part.hub(), partition))
                        .toList())
                .thenApply(parts ->
                        parts.stream().flatMap(part -> part.chunks().stream()).toList());
    }

    private static List<byte[]> getChunks(RunPartition.Reply reply) {
        Failure failure = reply.failure();
        if (failure != null) {
            throw new Replies.FailureException(failure);
        }
        return reply.chunks();
    }

    private static <T> CompletableFuture<T> cancelWith(CompletableFuture<?> query, CompletableFuture<T> call) {
        var _ = query.whenComplete((_, _) -> call.cancel(false));
        return call;
    }
}
