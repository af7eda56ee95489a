package dev.carpool.hub.execute;

import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.result.EncodedResult;
import dev.carpool.hub.result.ResultReplicator;
import dev.carpool.protocol.Confirmation;
import dev.carpool.protocol.RunQuery;
import dev.carpool.transport.codec.ChunkCodec;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** One attempt of a query at its merge hub: gather the inputs, run the residual, store the result. */
final class QueryExecution {

    private final Services services;
    private final HubWindow window;
    private final RunQuery request;
    private final long receivedAtNanos = System.nanoTime();
    private final CompletableFuture<RunQuery.Reply> reply = new CompletableFuture<>();

    /** What the executions of one hub share. */
    record Services(
            ReferenceStore references,
            CostOrderedPool pool,
            ResidualRunner runner,
            ResidualCache cache,
            ResultReplicator results,
            PartitionedMerge partitions) {}

    /** {@code fragments} is parallel to the inputs of {@code residual}, and empty for one that reads nothing. */
    private record Inputs(
            RunQuery residual, List<Optional<FragmentInput>> fragments, Optional<ReferenceSnapshot> references) {
        Optional<Freshness> mergeFreshness() {
            return Stream.concat(
                            fragments.stream().flatMap(Optional::stream).map(FragmentInput::freshness),
                            references.map(ReferenceSnapshot::getFreshness).stream())
                    .reduce(Freshness::merge);
        }

        Inputs withoutChunks() {
            return new Inputs(
                    residual,
                    fragments.stream()
                            .map(input -> input.map(FragmentInput::withoutChunks))
                            .toList(),
                    references);
        }

        List<List<byte[]>> getChunks() {
            return fragments.stream()
                    .map(input -> input.map(FragmentInput::chunks).orElse(List.of()))
                    .toList();
        }

        List<RunQuery.InputProfile> getProfiles() {
            return fragments.stream()
                    .map(input -> input.map(FragmentInput::profile).orElseGet(() -> new RunQuery.InputProfile(0, 0, 0)))
                    .toList();
        }
    }

    QueryExecution(Services services, HubWindow window, RunQuery request) {
        this.services = services;
        this.window = window;
        this.request = request;
    }

    /** Cancelling the returned future interrupts the residual. The inputs remain for the window's other queries. */
    CompletableFuture<RunQuery.Reply> start() {
        window.addQuery(request.resultId(), reply);
        CompletableFuture<Optional<ReferenceSnapshot>> references =
                request.referenceTables().isEmpty()
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : services.references.open(window.getVersion()).thenApply(Optional::of);
        failOnError(references);
        RunQuery.Partitioning partitioning = request.partitioning();
        failOnError((partitioning == null ? runWhole(references) : runPartitionedIfLarge(partitioning, references))
                .thenAccept(reply::complete));
        return reply;
    }

    private CompletableFuture<RunQuery.Reply> runWhole(CompletableFuture<Optional<ReferenceSnapshot>> references) {
        CompletableFuture<List<Optional<FragmentInput>>> fragments = Replies.collectAll(
                request.inputs().stream().map(this::gatherFragment).toList());
        failOnError(fragments);
        return fragments
                .thenCombine(references, (cells, snapshot) -> new Inputs(request, cells, snapshot))
                .thenCompose(inputs -> findOutdated(inputs).orElseGet(() -> execute(inputs, this::runCached)));
    }

    private CompletableFuture<RunQuery.Reply> runPartitionedIfLarge(
            RunQuery.Partitioning partitioning, CompletableFuture<Optional<ReferenceSnapshot>> references) {
        CompletableFuture<List<Optional<FragmentInput>>> summaries = Replies.collectAll(request.inputs().stream()
                .map(input -> services.partitions.describeInput(window, request, input, reply))
                .toList());
        failOnError(summaries);
        return summaries
                .thenCombine(references, (cells, snapshot) -> new Inputs(request, cells, snapshot))
                .thenCompose(described -> findOutdated(described).orElseGet(() -> {
                    long cellCount = partitioning.residual().steps().stream()
                            .flatMap(step -> step.inputs().stream())
                            .filter(input -> !input.keyIndexes().isEmpty())
                            .mapToLong(input -> described
                                    .getProfiles()
                                    .get(input.fragmentIndex())
                                    .cellCount())
                            .sum();
                    return cellCount < partitioning.minCellCount()
                            ? runWhole(references)
                            : runPartitioned(partitioning.residual(), described);
                }));
    }

    /**
     * Unchanged digests give the earlier result without any exchange. The fragments that only the steps read keep their
     * summaries, for their freshness and their profiles.
     */
    private CompletableFuture<RunQuery.Reply> runPartitioned(PartitionedResidual residual, Inputs described) {
        ResidualCache.Entry entry =
                services.cache.getEntry(request, described.getChunks(), described.references.orElse(null));
        Optional<EncodedResult> cached = entry.findResult();
        if (cached.isPresent()) {
            return execute(described.withoutChunks(), _ -> cached.get());
        }
        Metrics.counter("carpool.hub.partitioned_residuals").increment();
        List<RunQuery.Input> inputs = new ArrayList<>(request.inputs());
        List<CompletableFuture<Optional<FragmentInput>>> fragments = new ArrayList<>();
        for (int index = 0; index < inputs.size(); index++) {
            fragments.add(
                    residual.finalFragmentIndexes().contains(index)
                            ? gatherFragment(inputs.get(index))
                            : CompletableFuture.completedFuture(
                                    described.withoutChunks().fragments.get(index)));
        }
        Optional<Freshness> freshness = described.mergeFreshness();
        for (PartitionedResidual.Step step : residual.steps()) {
            inputs.add(new RunQuery.Input(step.columns(), List.of()));
            fragments.add(services.partitions
                    .runStep(window, request, step, reply)
                    .thenApply(chunks -> Optional.of(new FragmentInput(
                            chunks,
                            freshness.orElseThrow(),
                            new RunQuery.InputProfile(
                                    ChunkCodec.getRowCount(chunks), ChunkCodec.getByteCount(chunks), 0)))));
        }
        RunQuery finalRequest = request.withResidual(inputs, residual.finalSql());
        return Replies.collectAll(fragments)
                .thenCompose(cells -> execute(
                        new Inputs(finalRequest, cells, described.references),
                        ready -> entry.putResult(runResidual(ready))));
    }

    private void failOnError(CompletableFuture<?> step) {
        var _ = step.whenComplete((_, error) -> {
            if (error != null && !reply.isDone()) {
                reply.complete(new RunQuery.Failed(Replies.toFailure(error)));
            }
        });
    }

    private CompletableFuture<Optional<FragmentInput>> gatherFragment(RunQuery.Input input) {
        return Replies.collectAll(input.parts().stream()
                        .map(part -> window.getFragmentPart(part.fragmentIndex(), part.hub()))
                        .toList())
                .thenApply(parts -> parts.isEmpty() ? Optional.empty() : Optional.of(FragmentInput.concatenate(parts)));
    }

    private Optional<CompletableFuture<RunQuery.Reply>> findOutdated(Inputs inputs) {
        return inputs.mergeFreshness()
                .filter(this::isOutdated)
                .map(freshness ->
                        CompletableFuture.completedFuture(new RunQuery.Outdated(freshness.latestCommitVersion())));
    }

    private CompletableFuture<RunQuery.Reply> execute(Inputs inputs, Function<Inputs, EncodedResult> runner) {
        long inputWaitNanos = System.nanoTime() - receivedAtNanos;
        long cellCount = inputs.fragments.stream()
                .flatMap(Optional::stream)
                .mapToLong(input -> ChunkCodec.getRowCount(input.chunks()))
                .sum();
        return CompletableFuture.completedFuture(inputs)
                .thenComposeAsync(
                        ready -> runAndStore(ready, runner, inputWaitNanos),
                        services.pool.getExecutorForCells(cellCount));
    }

    /** A newer version cannot help while a site is unreachable. */
    private boolean isOutdated(Freshness freshness) {
        RunQuery.AgeLimit limit = request.ageLimit();
        if (limit == null || !freshness.unreachableSites().isEmpty()) {
            return false;
        }
        long waitNanos = limit.includesWait() ? System.nanoTime() - receivedAtNanos : 0;
        return Math.max(limit.ageNanos(), receivedAtNanos - freshness.completeAtNanos()) + waitNanos
                > limit.maxAgeNanos();
    }

    private EncodedResult runCached(Inputs inputs) {
        return services.cache.getResult(
                inputs.residual, inputs.getChunks(), inputs.references.orElse(null), () -> runResidual(inputs));
    }

    private EncodedResult runResidual(Inputs inputs) {
        return services.runner.runResidual(
                inputs.residual, window.getVersion(), inputs.getChunks(), inputs.references.orElse(null), reply);
    }

    private CompletableFuture<RunQuery.Reply> runAndStore(
            Inputs inputs, Function<Inputs, EncodedResult> runner, long inputWaitNanos) {
        if (reply.isDone()) {
            return reply;
        }
        long startNanos = System.nanoTime();
        EncodedResult result = runner.apply(inputs);
        RunQuery.Profile profile =
                new RunQuery.Profile(inputs.getProfiles(), inputWaitNanos, System.nanoTime() - startNanos);
        Confirmation confirmation = inputs.mergeFreshness()
                .map(freshness -> Replies.toConfirmation(freshness, receivedAtNanos))
                .orElse(null);
        return services.results
                .storeResult(request.resultId(), result, request.replicaHubs())
                .thenApply(hubs -> new RunQuery.Completed(
                        hubs, result.rowCount(), result.payloads().size(), result.digest(), confirmation, profile));
    }
}
