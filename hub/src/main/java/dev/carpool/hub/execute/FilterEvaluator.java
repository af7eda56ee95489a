package dev.carpool.hub.execute;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.query.FragmentFilter;
import dev.carpool.hub.compute.WorkerPool;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.protocol.ResolveFilters;
import dev.carpool.protocol.ResolveFilters.Selection;
import dev.carpool.storage.FilterQuery;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Evaluates site filters and date filters. A result is reused until a reference column that it read changes. */
final class FilterEvaluator {
    private static final int MAX_CACHED_SELECTIONS = 50_000;

    private final Catalog catalog;

    private final ReferenceStore references;
    private final HubExecutor.Resources resources;

    private final Cache<CacheKey, Selection> cache =
            Caffeine.newBuilder().maximumSize(MAX_CACHED_SELECTIONS).build();

    private record CacheKey(FragmentFilter filter, IntRanges sites, List<Long> changeVersions) {}

    FilterEvaluator(Catalog catalog, ReferenceStore references, HubExecutor.Resources resources) {
        this.catalog = catalog;

        this.references = references;
        this.resources = resources;
    }

    CompletableFuture<ResolveFilters.Reply> resolveFilters(ResolveFilters request) {
        long receivedAtNanos = resources.nanoClock().getAsLong();
        if (request.filters().stream().noneMatch(FragmentFilter::readsReferenceTables)) {
            return evaluateAll(request, null).thenApply(selections -> new ResolveFilters.Reply(selections, null));
        }
        return references
                .open(request.version())
                .thenCompose(snapshot -> evaluateAll(request, snapshot)
                        .thenApply(selections -> new ResolveFilters.Reply(
                                selections, Replies.toConfirmation(snapshot.getFreshness(), receivedAtNanos))))
                .exceptionally(error -> new ResolveFilters.Reply(
                        Collections.nCopies(request.filters().size(), toFailedSelection(error)), null));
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
        // A window's queries all wait for its filters, so these overtake a burst.
        return WorkerPool.callWithPriority(
                new WorkerPool.Priority(true, System.nanoTime(), 0),
                () -> resources.workers().submit(0, () -> {
                    Selection selection = new Selection(
                            FilterQuery.evaluate(
                                    resources.serial(),
                                    catalog,
                                    filter,
                                    sites,
                                    table -> Objects.requireNonNull(snapshot).getRelationSql(table)),
                            null);
                    cache.put(key, selection);
                    return selection;
                }));
    }

    private static Selection toFailedSelection(Throwable error) {
        return new Selection(IntRanges.EMPTY, Replies.toFailure(error));
    }
}
