package dev.carpool.hub.standby;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.ColumnDemand;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.standby.EvaluateFragment.Reply;
import dev.carpool.hub.standby.EvaluateFragment.Status;
import dev.carpool.hub.store.SiteRegistry;
import dev.carpool.hub.store.SiteState;
import dev.carpool.hub.store.StoreClock;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/** Serves {@link EvaluateFragment} on idle workers, so that it cannot add to an overload. It is thread-safe. */
public record StandbyEvaluator(
        Catalog catalog,
        SiteRegistry sites,
        ReferenceStore references,
        WorkerPool workers,
        FragmentEvaluator evaluator,
        StoreClock clock) {
    private static final long MAX_REPLY_BYTES = 16 << 20;

    /** Cancelling the returned future stops the evaluation. */
    public CompletableFuture<Reply> startEvaluation(EvaluateFragment request) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        // The greatest cost orders the tasks after those of this hub's own sites.
        WorkerPool.Priority last = new WorkerPool.Priority(false, System.nanoTime(), Long.MAX_VALUE);
        return reply.completeAsync(
                () -> new WorkOwner(request.share())
                        .call(() -> WorkerPool.callWithPriority(
                                last,
                                () -> workers.getIdleCount() == 0
                                        ? Reply.withoutRows(Status.NOT_READY)
                                        : evaluateFragment(
                                                request,
                                                version -> WorkerPool.await(references.open(version)),
                                                reply::isDone))),
                Thread::startVirtualThread);
    }

    /** Evaluates a request at the latest version that this hub has of its inputs, without any call. Returns whether it could. */
    boolean evaluateStored(EvaluateFragment request, BooleanSupplier isCancelled) {
        long version = request.slice().sites().stream()
                .mapToLong(siteId -> sites.getSite(siteId).store().getState().headVersion())
                .reduce(references.getHeadVersion() == 0 ? Long.MAX_VALUE : references.getHeadVersion(), Math::min);
        return version != 0
                && request.slice().definition().isCurrent(catalog)
                && evaluateFragment(
                                        request.withVersion(version),
                                        _ -> references
                                                .findHeldSnapshot(version)
                                                .orElseThrow(),
                                        isCancelled)
                                .status()
                        == Status.EVALUATED;
    }

    private Reply evaluateFragment(
            EvaluateFragment request, LongFunction<ReferenceSnapshot> openReferences, BooleanSupplier isCancelled) {
        AggregateDefinition fragment = request.slice().definition();
        ColumnDemand demand = ColumnDemand.of(fragment, catalog);
        long version = request.version();
        List<RowInput> rows = new ArrayList<>();
        for (int siteId : request.slice().sites().stream().toArray()) {
            SiteState state = sites.getSite(siteId).store().getState();
            if (!Long.valueOf(state.incarnation()).equals(request.incarnations().get(siteId))) {
                return Reply.withoutRows(Status.REFUSED);
            }
            if (state.headVersion() < version) {
                return Reply.withoutRows(Status.NOT_READY);
            }
            if (!state.findMissingDates(demand, request.slice().dates(), version)
                    .isEmpty()) {
                return Reply.withoutRows(Status.REFUSED);
            }
            if (state.findSuspensionStart(catalog, demand, version).isPresent()) {
                return Reply.withoutRows(Status.REFUSED);
            }
            state.merges().checkReadable(siteId, version);
            rows.add(state.readRows(catalog, siteId, demand, request.slice().dates(), version, clock.getNanos()));
        }
        Map<String, Set<String>> columns = fragment.getReadColumns();
        ReferenceSnapshot snapshot = null;
        if (columns.keySet().stream().anyMatch(table -> catalog.getTable(table).isReference())) {
            snapshot = openReferences.apply(version);
            snapshot.checkReadable(columns);
        }
        List<byte[]> chunks = evaluator.evaluate(
                new FragmentEvaluator.Request(fragment, rows, fragment, List.of(), snapshot, sites.getReplicas()),
                request.use(),
                isCancelled);
        return ChunkCodec.getByteCount(chunks) > MAX_REPLY_BYTES
                ? Reply.withoutRows(Status.REFUSED)
                : new Reply(
                        Status.EVALUATED,
                        request.returnsRows() ? chunks : List.of(),
                        WorkOwner.getCurrent().meter().getCpuNanos());
    }
}
