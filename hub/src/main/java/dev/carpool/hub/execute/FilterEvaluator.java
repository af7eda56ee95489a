package dev.carpool.hub.execute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.LookupJoins;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.planner.protocol.ResolveFilters;
import dev.carpool.planner.protocol.ResolveFilters.Filter;
import dev.carpool.planner.protocol.ResolveFilters.Selection;
import dev.carpool.storage.Database;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Evaluates site filters and date filters. A result is reused until a reference column that it read changes. */
final class FilterEvaluator {
    private static final int MAX_CACHED_SELECTIONS = 50_000;

    private final Catalog catalog;
    private final Database database;
    private final ReferenceStore references;
    private final Executor executor;
    private final String sitesSql;
    private final Map<CacheKey, Selection> cache = new ConcurrentHashMap<>();

    private record CacheKey(Filter filter, List<Long> changeVersions) {}

    FilterEvaluator(
            Catalog catalog, Topology topology, Database database, ReferenceStore references, Executor executor) {
        this.catalog = catalog;
        this.database = database;
        this.references = references;
        this.executor = executor;
        sitesSql = "(SELECT unnest(%s) AS %s)"
                .formatted(
                        topology.sites().stream()
                                .map(SiteLink::siteId)
                                .filter(siteId -> siteId != SiteLink.REFERENCE_SITE_ID)
                                .toList(),
                        SqlText.quoteIdentifier(Cells.SITE.name()));
    }

    CompletableFuture<ResolveFilters.Reply> resolveFilters(ResolveFilters request) {
        long receivedAtNanos = System.nanoTime();
        if (request.filters().stream().noneMatch(Filter::readsReferenceTables)) {
            return evaluateAll(request.filters(), null)
                    .thenApply(selections -> new ResolveFilters.Reply(selections, null));
        }
        return references
                .open(request.version())
                .thenCompose(snapshot -> evaluateAll(request.filters(), snapshot)
                        .thenApply(selections -> new ResolveFilters.Reply(
                                selections, Replies.toConfirmation(snapshot.getFreshness(), receivedAtNanos))))
                .exceptionally(error -> new ResolveFilters.Reply(
                        Collections.nCopies(request.filters().size(), toFailedSelection(error)), null));
    }

    private CompletableFuture<List<Selection>> evaluateAll(List<Filter> filters, @Nullable ReferenceSnapshot snapshot) {
        if (cache.size() > MAX_CACHED_SELECTIONS) {
            cache.clear();
        }
        return Replies.collectAll(
                filters.stream().map(filter -> evaluateCached(filter, snapshot)).toList());
    }

    private CompletableFuture<Selection> evaluateCached(Filter filter, @Nullable ReferenceSnapshot snapshot) {
        CacheKey key = new CacheKey(
                filter,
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
                                    evaluate(
                                            filter,
                                            table -> Objects.requireNonNull(snapshot)
                                                    .getRelationSql(table)),
                                    null);
                            cache.put(key, selection);
                            return selection;
                        },
                        executor)
                .exceptionally(FilterEvaluator::toFailedSelection);
    }

    private IntRanges evaluate(Filter filter, UnaryOperator<String> tableSql) {
        LookupJoins joins = new LookupJoins(catalog, tableSql);
        String where = " WHERE " + joins.toConjunctionSql(filter.conjuncts());
        String sql = switch (filter.domain()) {
            case SITES -> "SELECT " + joins.toSql(Cells.SITE) + joins.getFromSql(sitesSql) + where;
            case DATES -> {
                Column date = filter.conjuncts().stream()
                        .flatMap(Expressions::streamColumns)
                        .findFirst()
                        .orElseThrow();
                yield "SELECT " + joins.toSql(date) + " - DATE '1970-01-01'"
                        + joins.getFromSql(toCandidateDatesSql(filter, date, tableSql)) + where;
            }
        };
        return IntRanges.from(database.query(sql, row -> row.getInt(1)).stream().mapToInt(Integer::intValue));
    }

    /** A date filter accepts only keys of the tables that it looks up by the date column. */
    private String toCandidateDatesSql(Filter filter, Column date, UnaryOperator<String> tableSql) {
        return filter.streamLookups()
                .filter(lookup -> lookup.key().equals(List.of(date)))
                .map(Expression.Lookup::table)
                .distinct()
                .map(table -> "SELECT CAST(%s AS DATE) AS %s FROM %s AS t"
                        .formatted(
                                SqlText.quoteIdentifier(
                                        catalog.getTable(table).primaryKey().getFirst()),
                                SqlText.quoteIdentifier(date.name()),
                                tableSql.apply(table)))
                .collect(Collectors.joining(" UNION ", "(", ")"));
    }

    private static Selection toFailedSelection(Throwable error) {
        return new Selection(IntRanges.EMPTY, Replies.toFailure(error));
    }
}
