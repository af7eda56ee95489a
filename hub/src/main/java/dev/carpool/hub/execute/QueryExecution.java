package dev.carpool.hub.execute;

import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.residual.ResidualCache;
import dev.carpool.hub.residual.ResidualRunner;
import dev.carpool.hub.result.EncodedResult;
import dev.carpool.hub.result.ResultReplicator;
import dev.carpool.protocol.ListRuns;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.ResultPage;
import dev.carpool.protocol.RunQuery;
import dev.carpool.transport.codec.ChunkCodec;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a query at its merge hub: wait for the partial results, run the residual, store the result. */
final class QueryExecution {

    /** A first page up to this size travels with the outcome, which saves its read. */
    private static final int MAX_FIRST_PAGE_BYTES = 16 << 10;

    private final Services services;
    private final HubWindow window;
    private final RunQuery request;
    private final long receivedAtNanos;
    private final Task<RunQuery.Reply> task = new Task<>();

    private volatile Progress progress = Progress.REFERENCES;

    /** What a run waits for. */
    private enum Progress {
        REFERENCES,
        INPUTS,
        PARTITIONED_STEPS,
        RESIDUAL,
        RESULT_COPIES
    }

    /** What the executions of one hub share. */
    record Services(
            ReferenceStore references,
            InputLoader loader,
            ResidualRunner runner,
            ResidualCache cache,
            ResultReplicator results,
            PartitionedMerge partitions,
            LongSupplier nanoClock,
            BooleanSupplier isShortOfCpu) {}

    QueryExecution(Services services, HubWindow window, RunQuery request) {
        this.services = services;
        this.window = window;
        this.request = request;
        receivedAtNanos = services.nanoClock.getAsLong();
    }

    CompletableFuture<RunQuery.Reply> start() {

        window.startTask(task, window.meters.getQueryOwner(request.resultId()), () -> {
            try {
                return runQuery();
            } catch (RuntimeException e) {
                return new RunQuery.Failed(task.toFailure(e));
            }
        });
        return task.result;
    }

    CompletableFuture<RunQuery.Reply> getOutcome() {
        return task.result;
    }

    /** Interrupts the residual. The partial results remain for the window's other queries. */
    void cancel() {
        task.result.completeExceptionally(Replies.createReleasedError());
    }

    String describeWait() {
        return "{result_id=%s, step=%s, awaited_hubs=%s}"
                .formatted(
                        request.resultId(),
                        progress,
                        window.inbox.findAwaitedHubs(request.inputs().stream()
                                .flatMap(input -> input.fragmentIndexes().stream())
                                .toList()));
    }

    Optional<ListRuns.Run> describeRun() {
        return Optional.ofNullable(request.handover())
                .filter(_ -> window.earliestDispatchNanos.isPresent())
                .filter(_ -> task.result
                        .handle((reply, _) -> reply instanceof RunQuery.Completed)
                        .getNow(true))
                .map(handover -> new ListRuns.Run(
                        request.term(), request.windowId(), request.resultId(), window.request.version(), handover));
    }

    /** Returns the reply for a later leader, whose request has just arrived. Counting from the earliest possible dispatch can only overstate an age. */
    CompletableFuture<RunQuery.Reply> handOver() {
        long nowNanos = services.nanoClock.getAsLong();
        RunQuery.Handover handover = Objects.requireNonNull(request.handover());
        long dispatchedAtNanos = window.earliestDispatchNanos.orElseThrow();
        Freshness known = new Freshness(dispatchedAtNanos - handover.ageNanos(), 0, handover.laggingSites());
        return task.result.thenApply(reply -> {
            if (!(reply instanceof RunQuery.Completed completed)) {
                return reply;
            }
            Freshness freshness = completed.confirmation() == null
                    ? known
                    : known.merge(Replies.toFreshness(completed.confirmation(), dispatchedAtNanos));
            return new RunQuery.Completed(
                    completed.hubs(),
                    completed.rowCount(),
                    completed.pageCount(),
                    completed.maxPageBytes(),
                    completed.digest(),
                    Replies.toConfirmation(freshness, nowNanos),
                    completed.profile(),
                    completed.firstPage());
        });
    }

    private RunQuery.Reply runQuery() {
        List<List<PartialResult>> partialResults =
                request.inputs().stream().map(window::getPartialResults).toList();
        CompletableFuture<List<List<PartialResultData>>> announced = window.fetcher.awaitPartialResults(partialResults);
        ReferenceSnapshot references = request.referenceColumns().isEmpty() ? null : openReferences();
        progress = Progress.INPUTS;
        List<List<PartialResultData>> inputs = task.await(announced);
        progress = Progress.RESIDUAL;
        for (int index = 0; index < inputs.size(); index++) {
            window.checkCoverage(request.inputs().get(index), inputs.get(index));
        }
        Optional<Freshness> freshness = Stream.concat(
                        inputs.stream().flatMap(List::stream).map(PartialResultData::freshness),
                        Stream.ofNullable(references).map(ReferenceSnapshot::getFreshness))
                .reduce(Freshness::merge);
        long readyAtNanos = services.nanoClock.getAsLong();
        if (freshness.isPresent() && isOutdated(freshness.get(), readyAtNanos)) {
            return new RunQuery.Outdated(freshness.get().latestCommitVersion());
        }
        List<RunQuery.InputProfile> profiles = new ArrayList<>(window.summarizeInputs(inputs));
        List<List<String>> digests = inputs.stream()
                .map(input -> input.stream().map(PartialResultData::digest).toList())
                .toList();
        try (EncodedResult result = services.cache.getResult(
                request, digests, references, () -> computeResult(inputs, references, profiles))) {
            RunQuery.Profile profile = new RunQuery.Profile(
                    profiles,
                    readyAtNanos - receivedAtNanos,
                    services.nanoClock.getAsLong() - readyAtNanos,
                    WorkOwner.getCurrent().meter().getCost().hubCpuMicros());
            progress = Progress.RESULT_COPIES;
            List<String> hubs =
                    task.await(services.results.storeResult(request.resultId(), result, request.replicaHubs()));
            return new RunQuery.Completed(
                    hubs,
                    result.getRowCount(),
                    result.getPayloads().size(),
                    result.getMaxPageBytes(),
                    result.getDigest(),
                    freshness
                            .map(known -> Replies.toConfirmation(known, window.dispatchedAtNanos))
                            .orElse(null),
                    profile,
                    findFirstPage(result));
        }
    }

    private @Nullable ResultPage findFirstPage(EncodedResult result) {
        return result.getPayloads().getFirst().length > MAX_FIRST_PAGE_BYTES
                ? null
                : result.createPage(request.resultId(), 0);
    }

    private ReferenceSnapshot openReferences() {
        ReferenceSnapshot references = task.await(services.references.open(window.request.version()));
        references.checkReadable(request.referenceColumns());
        return references;
    }

    /**
     * While a site is unreachable, a newer version cannot make up for a slow run. An old confirmation still counts: it may
     * come from the disk of a hub that has just restarted, to which the site is about to reconnect. A hub that is short of CPU
     * time answers at any age, since a second run would discard the first and be as slow.
     */
    private boolean isOutdated(Freshness freshness, long nowNanos) {
        RunQuery.AgeLimit limit = request.ageLimit();
        if (limit == null || services.isShortOfCpu.getAsBoolean()) {
            return false;
        }
        long confirmationAgeNanos = window.dispatchedAtNanos - freshness.completeAtNanos();
        long waitNanos = limit.includesWait() ? nowNanos - window.dispatchedAtNanos : 0;
        return (freshness.unreachableSites().isEmpty()
                        ? Math.max(limit.ageNanos(), confirmationAgeNanos) + waitNanos
                        : confirmationAgeNanos)
                > limit.maxAgeNanos();
    }

    /** Adds the profile of each partitioned step to those of the inputs. */
    private EncodedResult computeResult(
            List<List<PartialResultData>> inputs,
            @Nullable ReferenceSnapshot references,
            List<RunQuery.InputProfile> profiles) {
        RunQuery.Partitioning partitioning = request.partitioning();
        if (partitioning == null || !runsSteps(partitioning, inputs)) {
            return runResidual(request, inputs, List.of(), references);
        }
        Metrics.counter("carpool.hub.partitioned_residuals").increment();
        progress = Progress.PARTITIONED_STEPS;
        PartitionedResidual residual = partitioning.residual();
        List<List<byte[]>> stepRows = task.await(Replies.collectAll(residual.steps().stream()
                .map(step -> services.partitions.runStep(window, request, step, inputs, task.result))
                .toList()));
        stepRows.forEach(chunks -> profiles.add(
                new RunQuery.InputProfile(ChunkCodec.getRowCount(chunks), ChunkCodec.getByteCount(chunks), 0, 0)));
        RunQuery finalRequest = request.withResidual(
                Stream.concat(
                                request.inputs().stream(),
                                residual.steps().stream().map(step -> new RunQuery.Input(step.columns(), List.of())))
                        .toList(),
                residual.finalSql());
        List<List<PartialResultData>> finalInputs = IntStream.range(0, inputs.size())
                .mapToObj(index -> residual.finalFragmentIndexes().contains(index)
                        ? inputs.get(index)
                        : List.<PartialResultData>of())
                .toList();
        progress = Progress.RESIDUAL;
        return runResidual(finalRequest, finalInputs, stepRows, references);
    }

    private EncodedResult runResidual(
            RunQuery residual,
            List<List<PartialResultData>> inputs,
            List<List<byte[]>> stepRows,
            @Nullable ReferenceSnapshot references) {
        return services.loader.runOnChunks(
                window,
                task,
                inputs,
                chunks -> services.runner.runResidual(
                        residual,
                        window.request.version(),
                        Stream.concat(
                                        IntStream.range(0, inputs.size())
                                                .mapToObj(index -> mergeChunks(inputs.get(index), chunks.get(index))),
                                        stepRows.stream())
                                .toList(),
                        references,
                        task.result));
    }

    private List<byte[]> mergeChunks(List<PartialResultData> input, List<byte[]> chunks) {
        return input.isEmpty()
                ? chunks
                : services.runner.mergeChunks(
                        window.fragments
                                .getFragment(input.getFirst().partialResult().fragmentIndex())
                                .slice()
                                .definition(),
                        input.size(),
                        chunks);
    }

    /** Steps in Java always run, so their inputs may be in a form that only they can read. */
    private static boolean runsSteps(RunQuery.Partitioning partitioning, List<List<PartialResultData>> inputs) {
        return partitioning.residual().gainsOnOneHub()
                || partitioning.residual().steps().stream()
                                .mapToLong(step -> PartitionedMerge.countPartitionedAggregateRows(step, inputs))
                                .sum()
                        >= partitioning.minAggregateRowCount();
    }
}
