package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.Source.ScanFilter;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the filters of the site tables of which a site-local query reads only filtered rows. */
record ScanFilterFinder(Catalog catalog) {
    List<ScanFilter> findFilters(Relation relation) {
        List<ScanFilter> filters = streamFilters(relation).distinct().toList();
        Set<String> unfilteredTables = new HashSet<>();
        filters.stream()
                .filter(filter -> filter.conjuncts().isEmpty())
                .map(ScanFilter::table)
                .forEach(unfilteredTables::add);
        Relations.streamNodes(relation)
                .flatMap(Relations::streamExpressions)
                .flatMap(Expressions::streamLookups)
                .map(Lookup::table)
                .forEach(unfilteredTables::add);
        return filters.stream()
                .filter(filter -> !unfilteredTables.contains(filter.table()))
                .toList();
    }

    private Stream<ScanFilter> streamFilters(Relation relation) {
        SelectBlock block = SelectBlock.of(relation);
        if (!(block.base() instanceof Scan scan)) {
            return Relations.getInputs(block.base()).stream().flatMap(this::streamFilters);
        }
        return Relations.readsSiteTable(scan, catalog)
                ? Stream.of(new ScanFilter(
                        scan.name(),
                        block.conjuncts().stream()
                                .filter(conjunct -> Predicates.usesOnly(conjunct, scan.getOutput())
                                        && looksUpOnlyReferences(conjunct))
                                .map(conjunct -> SourceBinding.toStoredColumns(conjunct, scan, catalog))
                                .toList()))
                : Stream.empty();
    }

    private boolean looksUpOnlyReferences(Expression conjunct) {
        return Expressions.streamLookups(conjunct)
                .allMatch(lookup -> catalog.getTable(lookup.table()).isReference());
    }
}
