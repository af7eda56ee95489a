package dev.carpool.hub.execute;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.query.FragmentFilter;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.ResolveFilters;
import dev.carpool.protocol.ResolveFilters.Selection;
import dev.carpool.storage.CancellationScope;
import dev.carpool.storage.FilterQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates site filters and date filters. A result is reused until a reference column that it read changes.
 *
 * <p>A reply does not wait for a slow filter, which would hold up the other queries of its window. That filter's queries
 * ask again, and its evaluation is interrupted once none has asked for a while.
 */
final class FilterEvaluator {
    private static final int MAX_CACHE_BYTES = 16 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 256;
    private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);

    /** It exceeds the reply timeout plus the leader's delay before a retry. */
    private static final Duration ABANDONMENT_DELAY = Duration.ofSeconds(8);

    private static final Selection UNFINISHED = new Selection(
            IntRanges.EMPTY,
            Failure.of(ErrorCode.INSUFFICIENT_RESOURCES, "A condition on reference tables is still being evaluated"));

    private final Catalog catalog;

    private final ReferenceStore references;
    private final HubExecutor.Resources resources;

    private final Cache<CacheKey, Selection> cache = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHE_BYTES)
            .weigher((CacheKey key, Selection _) -> HeapSize.weighEntry(key, ENTRY_OVERHEAD_BYTES))
            .build();

    private final Map<CacheKey, Evaluation> evaluations = new ConcurrentHashMap<>();

    private record CacheKey(FragmentFilter filter, IntRanges sites, List<Long> changeVersions) {}

    private record Evaluation(CompletableFuture<Selection> result, AtomicLong requestedAtNanos) {}

    FilterEvaluator(Catalog catalog, ReferenceStore references, HubExecutor.Resources resources) {
        this.catalog = catalog;

        this.references = references;
        this.resources = resources;
    }

    CompletableFuture<ResolveFilters.Reply> resolveFilters(ResolveFilters request) {
        long receivedAtNanos = resources.nanoClock().getAsLong();
        if (request.columns().isEmpty()) {
            return evaluateAll(request, null)
                    .thenApply(selections -> new ResolveFilters.Reply(selections, List.of(), null));
        }
        return references
                .open(request.version())
                .thenCompose(snapshot -> evaluateAll(request, snapshot)
                        .thenApply(selections -> new ResolveFilters.Reply(
                                selections,
                                findLastChanges(request, snapshot),
                                Replies.toConfirmation(snapshot.getFreshness(), receivedAtNanos))))
                .exceptionally(error -> new ResolveFilters.Reply(
                        Collections.nCopies(request.filters().size(), toFailedSelection(error)), List.of(), null));
    }

    private static List<ResolveFilters.LastChange> findLastChanges(ResolveFilters request, ReferenceSnapshot snapshot) {
        List<ResolveFilters.LastChange> changes = new ArrayList<>();
        for (ResolveFilters.ReferenceColumn column : request.columns()) {
            try {
                snapshot.checkReadable(Map.of(column.table(), List.of(column.column())));
                changes.add(new ResolveFilters.LastChange(
                        column, snapshot.getLastChangeVersion(column.table(), column.column())));
            } catch (CarpoolException unreadable) {
                // Only the filters that read this column fail, each with its own error.
            }
        }
        return changes;
    }

    private CompletableFuture<List<Selection>> evaluateAll(
            ResolveFilters request, @Nullable ReferenceSnapshot snapshot) {

        return Replies.collectAll(request.filters().stream()
                .map(filter -> CompletableFuture.completedFuture(filter)
                        .thenCompose(_ -> evaluateCached(filter, request.sites(), snapshot))
                        .exceptionally(FilterEvaluator::toFailedSelection))
                .toList());
    }

    private CompletableFuture<Selection> evaluateCached(
            FragmentFilter filter, IntRanges sites, @Nullable ReferenceSnapshot snapshot) {
        filter.streamLookups()
                .forEach(lookup -> Objects.requireNonNull(snapshot)
                        .checkReadable(Map.of(lookup.table(), List.of(lookup.column()))));
        CacheKey key = new CacheKey(
                filter,
                sites,
                filter.streamLookups()
                        .map(lookup ->
                                Objects.requireNonNull(snapshot).getLastChangeVersion(lookup.table(), lookup.column()))
                        .toList());
        Selection cached = cache.getIfPresent(key);
        if (cached != null) {
            return CompletableFuture.completedFuture(cached);
        }
        long nowNanos = resources.nanoClock().getAsLong();
        Evaluation evaluation = evaluations.computeIfAbsent(key, _ -> {
            AtomicLong requestedAtNanos = new AtomicLong(nowNanos);
            // A window's queries all wait for its filters, so these overtake a burst.
            return new Evaluation(
                    WorkerPool.callWithPriority(
                            new WorkerPool.Priority(true, System.nanoTime(), 0),
                            () -> resources
                                    .workers()
                                    .submitUnbounded(0, () -> evaluateFilter(key, snapshot, requestedAtNanos))),
                    requestedAtNanos);
        });
        evaluation.requestedAtNanos().set(nowNanos);
        return evaluation
                .result()
                .whenComplete((_, _) -> evaluations.remove(key, evaluation))
                .copy()
                .completeOnTimeout(UNFINISHED, REPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private Selection evaluateFilter(CacheKey key, @Nullable ReferenceSnapshot snapshot, AtomicLong requestedAtNanos) {
        BooleanSupplier isAbandoned =
                () -> resources.nanoClock().getAsLong() - requestedAtNanos.get() > ABANDONMENT_DELAY.toNanos();
        if (isAbandoned.getAsBoolean()) {
            return UNFINISHED;
        }
        try {
            Selection selection = new Selection(
                    CancellationScope.call(
                            isAbandoned,
                            () -> FilterQuery.evaluate(
                                    resources.serial(),
                                    catalog,
                                    key.filter(),
                                    key.sites(),
                                    table -> Objects.requireNonNull(snapshot).getRelationSql(table))),
                    null);
            cache.put(key, selection);
            return selection;
        } catch (CarpoolException e) {
            // A query may have asked between the interrupt and now.
            if (e.getCode() != ErrorCode.QUERY_CANCELED) {
                throw e;
            }
            return UNFINISHED;
        }
    }

    private static Selection toFailedSelection(Throwable error) {
        return new Selection(IntRanges.EMPTY, Replies.toFailure(error));
    }
}
