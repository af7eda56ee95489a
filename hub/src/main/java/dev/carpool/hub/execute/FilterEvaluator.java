package dev.carpool.hub.execute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.DateBound;
import dev.carpool.core.aggregate.LookupJoins;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.planner.protocol.ResolveFilters;
import dev.carpool.planner.protocol.ResolveFilters.Filter;
import dev.carpool.planner.protocol.ResolveFilters.Selection;
import dev.carpool.storage.Database;
import java.util.ArrayList;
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

    private final Map<CacheKey, Selection> cache = new ConcurrentHashMap<>();

    private record CacheKey(Filter filter, IntRanges sites, List<Long> changeVersions) {}

    FilterEvaluator(Catalog catalog, Database database, ReferenceStore references, Executor executor) {
        this.catalog = catalog;
        this.database = database;
        this.references = references;
        this.executor = executor;
    }

    CompletableFuture<ResolveFilters.Reply> resolveFilters(ResolveFilters request) {
        long receivedAtNanos = System.nanoTime();
        if (request.filters().stream().noneMatch(Filter::readsReferenceTables)) {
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
            Filter filter, IntRanges sites, @Nullable ReferenceSnapshot snapshot) {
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
                                    evaluate(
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

    private IntRanges evaluate(Filter filter, IntRanges sites, UnaryOperator<String> tableSql) {
        List<Expression> conjuncts = new ArrayList<>();
        IntRanges selected = IntRanges.ALL;
        for (Expression conjunct : filter.conjuncts()) {
            DateBound bound = DateBound.fromConjunct(conjunct).orElse(null);
            if (bound == null) {
                conjuncts.add(conjunct);
            } else {
                selected = selected.intersect(database.query(
                                bound.toSql(tableSql), row -> bound.selectDates(row.getObject(1, Long.class)))
                        .getFirst());
            }
        }
        return conjuncts.isEmpty() && filter.domain() == ResolveFilters.Domain.DATES
                ? selected
                : selected.intersect(selectCandidates(new Filter(filter.domain(), conjuncts), sites, tableSql));
    }

    private IntRanges selectCandidates(Filter filter, IntRanges sites, UnaryOperator<String> tableSql) {
        LookupJoins joins = new LookupJoins(catalog, tableSql);
        String where = " WHERE " + joins.toConjunctionSql(filter.conjuncts());
        String sql = switch (filter.domain()) {
            case SITES -> "SELECT " + joins.toSql(Cells.SITE) + joins.getFromSql(toCandidateSitesSql(sites)) + where;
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

    private static String toCandidateSitesSql(IntRanges sites) {
        return "(SELECT unnest(CAST(%s AS INTEGER[])) AS %s)"
                .formatted(sites.stream().boxed().toList(), SqlText.quoteIdentifier(Cells.SITE.name()));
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
