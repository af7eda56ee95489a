package dev.carpool.sql.decompose;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.Substitution;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A normalized query without the conditions that select the dates and sites of its only scan of a site table. The query
 * equals {@code remainder} on a database in which that table has only the selected rows. Restricting every fragment gives
 * that database, so any decomposition of remainder serves all selections.
 *
 * @param predicate conjuncts that bound the table's timestamp columns
 */
public record ScanRestriction(
        Relation remainder,
        String table,
        List<Expression> siteFilter,
        IntRanges dates,
        List<Expression> dateFilter,
        List<Expression> predicate) {
    /**
     * Matches a relation that reads site tables only through one filtered scan.
     *
     * @param removesTimestampBounds whether bounds on timestamps are left out too, as they must be if they move with {@code now()}
     */
    public static Optional<ScanRestriction> find(Relation relation, Catalog catalog, boolean removesTimestampBounds) {
        List<Relation> scans = new ArrayList<>();
        collectSiteScans(relation, catalog, scans);
        if (scans.size() != 1
                || !(scans.getFirst() instanceof Filter(Scan scan, Expression predicate))
                || looksUpSiteTable(relation, catalog)) {
            return Optional.empty();
        }
        TableSchema table = catalog.getTable(scan.name());
        ColumnSchema date = table.findDateColumn().orElse(null);
        Map<Column, Expression> storedColumns = new HashMap<>();
        findRestrictedColumns(relation, scan, catalog)
                .forEach(column -> storedColumns.put(column, SourceBinding.toStoredColumns(column, scan, catalog)));
        Substitution toStored = Substitution.of(storedColumns);

        List<Expression> conjuncts = new ArrayList<>(Predicates.splitConjuncts(predicate));
        Map<Expression, Expression> candidates = new LinkedHashMap<>();
        for (Expression conjunct : conjuncts) {
            if (storedColumns.keySet().stream()
                    .anyMatch(column -> Predicates.dependsOnlyOn(conjunct, column, catalog))) {
                candidates.put(conjunct, toStored.apply(conjunct));
            }
        }
        List<Expression> stored = List.copyOf(candidates.values());
        if (!Predicates.splitConjuncts(stored).equals(stored) || Predicates.isContradiction(stored)) {
            return Optional.empty();
        }
        FragmentFilter filter = FragmentFilter.of(stored, List.of(), date, catalog);
        // A null check has no literal, and the decomposition draws conclusions from it.
        conjuncts.removeIf(conjunct -> candidates.containsKey(conjunct)
                && !conjunct.isCall("is_not_null")
                && !filter.predicate().contains(candidates.get(conjunct)));
        List<Expression> bounds = Predicates.extract(
                conjuncts, conjunct -> removesTimestampBounds && isTimestampBound(conjunct, scan, catalog));
        return Optional.of(new ScanRestriction(
                Relations.replaceNode(relation, scans.getFirst(), Relations.createFilter(scan, conjuncts)),
                scan.name(),
                filter.siteFilter(),
                filter.dates(),
                filter.dateFilter(),
                bounds.stream()
                        .map(bound -> SourceBinding.toStoredColumns(bound, scan, catalog))
                        .toList()));
    }

    private static boolean isTimestampBound(Expression conjunct, Scan scan, Catalog catalog) {
        return !conjunct.isCall("is_not_null")
                && scan.getOutput().stream()
                        .anyMatch(column -> column.type().isTimestamp()
                                && Predicates.dependsOnlyOn(conjunct, column, catalog)
                                && new DatePredicateSolver(new ColumnSchema(column.name(), column.type(), true))
                                        .findDates(conjunct)
                                        .isPresent());
    }

    /** Returns the outputs of scan, in relation, whose conditions can be left out: its date and its site. */
    public static Set<Column> findRestrictedColumns(Relation relation, Scan scan, Catalog catalog) {
        TableSchema table = catalog.getTable(scan.name());
        Set<Column> columns = new HashSet<>();
        table.findDateColumn()
                .flatMap(date -> Relations.findScanColumn(scan, date.name()))
                .ifPresent(columns::add);
        // A site finishes a distinct count if the query reads no other site.
        if (!hasDistinctCall(relation)) {
            Relations.findScanColumn(scan, table.siteColumn()).ifPresent(columns::add);
        }
        return columns;
    }

    /** Adds each scan of a site table, with the filter directly above it. */
    private static void collectSiteScans(Relation relation, Catalog catalog, List<Relation> scans) {
        if ((relation instanceof Filter filter ? filter.input() : relation) instanceof Scan scan) {
            if (Relations.readsSiteTable(scan, catalog)) {
                scans.add(relation);
            }
        } else {
            Relations.getInputs(relation).forEach(input -> collectSiteScans(input, catalog, scans));
        }
    }

    private static boolean hasDistinctCall(Relation relation) {
        return Relations.streamNodes(relation)
                .anyMatch(node -> node instanceof Relation.Aggregate aggregate
                        && aggregate.calls().stream().anyMatch(Relation.AggregateCall::isDistinct));
    }

    private static boolean looksUpSiteTable(Relation relation, Catalog catalog) {
        return Relations.streamNodes(relation)
                .flatMap(Relations::streamExpressions)
                .flatMap(Expressions::streamLookups)
                .anyMatch(lookup -> !catalog.getTable(lookup.table()).isReference());
    }

    /**
     * Returns the whole query from the compiled {@link #remainder}, unless the dates do not apply to one of its fragments,
     * or leave all of them empty.
     */
    public Optional<CompiledQuery> restrictQuery(CompiledQuery remainderQuery) {
        // A key query with a moving bound would scan all dates again for each run, while hubs retain the whole dates.
        CompiledQuery query = predicate.isEmpty()
                ? remainderQuery
                : remainderQuery.withFragments(remainderQuery.fragments(), List.of());
        return query.streamAllFragments().allMatch(this::canRestrict)
                        && (dates.equals(IntRanges.ALL)
                                || query.fragments().stream()
                                        .anyMatch(fragment -> fragment.dates().intersects(dates)))
                ? Optional.of(query.mapAllFragments(fragment -> new Fragment(
                        addPredicate(fragment.definition()),
                        Predicates.concat(fragment.siteFilter(), siteFilter),
                        fragment.dates().intersect(dates),
                        Predicates.concat(fragment.dateFilter(), dateFilter))))
                : Optional.empty();
    }

    private AggregateDefinition addPredicate(AggregateDefinition definition) {
        return predicate.isEmpty()
                ? definition
                : definition.withPredicate(
                        Predicates.splitConjuncts(Predicates.concat(definition.predicate(), predicate)));
    }

    private boolean canRestrict(Fragment fragment) {
        if (!predicate.isEmpty()) {
            return fragment.definition().source().equals(new Source.Table(table));
        }
        return (dates.equals(IntRanges.ALL) && dateFilter.isEmpty())
                || fragment.definition().source().findDatedTable().equals(Optional.of(table));
    }
}
