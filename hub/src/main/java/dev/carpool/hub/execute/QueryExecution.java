package dev.carpool.hub.execute;

import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.result.EncodedResult;
import dev.carpool.hub.result.ResultReplicator;
import dev.carpool.planner.protocol.Confirmation;
import dev.carpool.planner.protocol.RunQuery;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One attempt of a query at its merge hub: gather the inputs, run the residual, store the result. */
final class QueryExecution {
    private static final Duration COST_PER_CELL = Duration.ofNanos(100);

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
            ResultReplicator results) {}

    /** {@code fragments} is parallel to the request's inputs, and empty for one that reads nothing. */
    private record Inputs(List<Optional<FragmentInput>> fragments, Optional<ReferenceSnapshot> references) {
        Optional<Freshness> mergeFreshness() {
            return Stream.concat(
                            fragments.stream().flatMap(Optional::stream).map(FragmentInput::freshness),
                            references.map(ReferenceSnapshot::getFreshness).stream())
                    .reduce(Freshness::merge);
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
        CompletableFuture<List<Optional<FragmentInput>>> fragments = Replies.collectAll(
                request.inputs().stream().map(this::gatherFragment).toList());
        failOnError(references);
        failOnError(fragments);
        failOnError(fragments
                .thenCombine(references, Inputs::new)
                .thenCompose(this::execute)
                .thenAccept(reply::complete));
        return reply;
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

    private CompletableFuture<RunQuery.Reply> execute(Inputs inputs) {
        Optional<Freshness> outdated = inputs.mergeFreshness().filter(this::isOutdated);
        if (outdated.isPresent()) {
            return CompletableFuture.completedFuture(
                    new RunQuery.Outdated(outdated.get().latestCommitVersion()));
        }
        long inputWaitNanos = System.nanoTime() - receivedAtNanos;
        long cellCount = inputs.getProfiles().stream()
                .mapToLong(RunQuery.InputProfile::cellCount)
                .sum();
        return CompletableFuture.completedFuture(inputs)
                .thenComposeAsync(
                        ready -> runAndStore(ready, inputWaitNanos),
                        services.pool.getExecutor(COST_PER_CELL.multipliedBy(cellCount)));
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

    private CompletableFuture<RunQuery.Reply> runAndStore(Inputs inputs, long inputWaitNanos) {
        if (reply.isDone()) {
            return reply;
        }
        long startNanos = System.nanoTime();
        List<List<byte[]>> chunks = inputs.fragments.stream()
                .map(input -> input.map(FragmentInput::chunks).orElse(List.of()))
                .toList();
        ReferenceSnapshot references = inputs.references.orElse(null);
        EncodedResult result = services.cache.getResult(
                request,
                chunks,
                references,
                () -> services.runner.runResidual(request, window.getVersion(), chunks, references, reply));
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
