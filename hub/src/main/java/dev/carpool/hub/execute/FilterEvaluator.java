package dev.carpool.hub.execute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.query.FragmentFilter;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.protocol.ResolveFilters;
import dev.carpool.protocol.ResolveFilters.Selection;
import dev.carpool.storage.Database;
import dev.carpool.storage.FilterQuery;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Evaluates site filters and date filters. A result is reused until a reference column that it read changes. */
final class FilterEvaluator {
    private static final int MAX_CACHED_SELECTIONS = 50_000;

    private final Catalog catalog;
    private final Database database;
    private final ReferenceStore references;
    private final Executor executor;

    private final Map<CacheKey, Selection> cache = new ConcurrentHashMap<>();

    private record CacheKey(FragmentFilter filter, IntRanges sites, List<Long> changeVersions) {}

    FilterEvaluator(Catalog catalog, Database database, ReferenceStore references, Executor executor) {
        this.catalog = catalog;
        this.database = database;
        this.references = references;
        this.executor = executor;
    }

    CompletableFuture<ResolveFilters.Reply> resolveFilters(ResolveFilters request) {
        long receivedAtNanos = System.nanoTime();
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
        if (cache.size() > MAX_CACHED_SELECTIONS) {
            cache.clear();
        }
        return Replies.collectAll(request.filters().stream()
                .map(filter -> evaluateCached(filter, request.sites(), snapshot))
                .toList());
    }

    private CompletableFuture<Selection> evaluateCached(
            FragmentFilter filter, IntRanges sites, @Nullable ReferenceSnapshot snapshot) {
        CacheKey key = new CacheKey(
                filter,
                sites,
                filter.streamLookups()
                        .map(lookup ->
                                Objects.requireNonNull(snapshot).getLastChangeVersion(lookup.table(), lookup.column()))
                        .toList());
        Selection cached = cache.get(key);
        if (cached != null) {
            return CompletableFuture.completedFuture(cached);
        }
        return CompletableFuture.supplyAsync(
                        () -> {
                            Selection selection = new Selection(
                                    FilterQuery.evaluate(
                                            database,
                                            catalog,
                                            filter,
                                            sites,
                                            table -> Objects.requireNonNull(snapshot)
                                                    .getRelationSql(table)),
                                    null);
                            cache.put(key, selection);
                            return selection;
                        },
                        executor)
                .exceptionally(FilterEvaluator::toFailedSelection);
    }

    private static Selection toFailedSelection(Throwable error) {
        return new Selection(IntRanges.EMPTY, Replies.toFailure(error));
    }
}
