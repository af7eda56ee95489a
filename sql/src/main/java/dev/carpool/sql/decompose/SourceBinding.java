package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.ColumnPruner;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import dev.carpool.sql.rewrite.Substitution;
import dev.carpool.sql.write.RelationWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The {@link Source} of some {@link SiteRows}.
 *
 * @param columns for each column of the query, the source's column
 * @param outerConjuncts conjuncts on {@link AggregateRows#SITE} or on the date column that were moved out of a derived source
 */
record SourceBinding(Source source, Map<Column, Expression> columns, List<Expression> outerConjuncts) {
    /** A derived source exposes usedColumns only. */
    static SourceBinding of(SiteRows rows, Set<Column> usedColumns, Catalog catalog, ColumnAllocator allocator) {
        Map<Column, Expression> columns = new HashMap<>();
        rows.siteColumns().forEach(column -> columns.put(column, toSiteValue(column)));
        if (rows.base() instanceof Scan scan) {
            scan.columns()
                    .forEach(column -> columns.putIfAbsent(
                            column.output(),
                            new Column(column.storedName(), column.output().type())));
            Source source = new Source.Table(scan.name());
            return new SourceBinding(source, columns, List.of());
        }
        List<Expression> siteConjuncts = findRequiredSiteConjuncts(rows.base(), catalog);
        List<Column> output = rows.base().getOutput().stream()
                .distinct()
                .filter(column ->
                        usedColumns.contains(column) && !rows.siteColumns().contains(column))
                .toList();
        RelationWriter writer = new RelationWriter(catalog);
        Relation relation = removeSiteConjuncts(rows.base(), siteConjuncts, catalog);
        DateSlicing slicing = DateSlicing.find(relation, catalog, allocator).orElse(null);
        List<Column> dateOutput =
                Stream.ofNullable(slicing == null ? null : slicing.dateOutput()).toList();
        Relation pruned = ColumnPruner.pruneTo(
                slicing == null ? relation : slicing.relation(), Predicates.concat(output, dateOutput));
        String sql = writer.toSql(pruned);
        List<Column> sourceColumns = new ArrayList<>(output.stream()
                .map(column -> new Column(writer.getColumnName(column), column.type()))
                .toList());
        for (int index = 0; index < output.size(); index++) {
            columns.put(output.get(index), sourceColumns.get(index));
        }
        long maxRowCount = SelectBlock.of(relation).base() instanceof Relation.Sort sort && sort.limit() >= 0
                ? sort.limit()
                : Long.MAX_VALUE;
        Source.Grouping grouping = GroupingFinder.find(pruned, catalog);
        RowPlan.Query query = RowPlanFinder.findSiteQuery(pruned, catalog);
        List<Source.ScanFilter> scanFilters = new ScanFilterFinder(catalog).findFilters(pruned);
        if (slicing == null) {
            return new SourceBinding(
                    new Source.Derived(
                            sql,
                            sourceColumns,
                            writer.getStoredColumns(),
                            null,
                            maxRowCount,
                            new Source.Structure(grouping, List.of(), query, scanFilters)),
                    columns,
                    siteConjuncts);
        }
        String table = slicing.input().table();
        Source.DatedInput datedInput = new Source.DatedInput(
                table, slicing.input().transactionKey(), SummedColumns.find(pruned, catalog.getTable(table)));
        dateOutput.forEach(_ -> sourceColumns.add(slicing.dateColumn()));
        Source.Structure structure = new Source.Structure(
                grouping,
                datedInput.transactionKey().isEmpty()
                        ? List.of()
                        : new RequiredRowFinder(catalog).findRequiredRows(pruned, sourceColumns),
                query,
                scanFilters);
        return new SourceBinding(
                new Source.Derived(sql, sourceColumns, writer.getStoredColumns(), datedInput, maxRowCount, structure),
                columns,
                Predicates.concat(siteConjuncts, slicing.conjuncts()));
    }

    /** Rewrites an expression over the output of a scan as one over the columns of {@link Source.Table}. */
    static Expression toStoredColumns(Expression expression, Scan scan, Catalog catalog) {
        String siteName = catalog.getTable(scan.name()).siteColumn();
        return Expressions.replaceColumns(expression, column -> {
            String name = scan.columns().get(scan.getOutput().indexOf(column)).storedName();
            return name.equals(siteName) ? toSiteValue(column) : new Column(name, column.type());
        });
    }

    /** Casts a value that is known to fit a type. */
    static Expression castWithoutFailure(Expression value, SqlType type) {
        return value.type().equals(type)
                ? value
                : new Expression.Call("cast", "CAST({0} AS " + type.getDuckDbType() + ")", List.of(value), type, false);
    }

    private static Expression toSiteValue(Column siteColumn) {
        return castWithoutFailure(AggregateRows.SITE, siteColumn.type());
    }

    /** Returns the conjuncts on the site id without which a site contributes no row. */
    private static List<Expression> findRequiredSiteConjuncts(Relation relation, Catalog catalog) {
        List<Relation> inputs = Relations.getInputs(relation);
        int requiredInputCount = switch (relation) {
            case Join join when join.kind() == JoinKind.FULL -> 0;
            case Join join when join.kind() == JoinKind.INNER -> 2;
            default -> 1;
        };
        return Predicates.concat(
                findSiteConjuncts(relation, catalog).values(),
                inputs.stream()
                        .limit(requiredInputCount)
                        .flatMap(input -> findRequiredSiteConjuncts(input, catalog).stream())
                        .toList());
    }

    private static Relation removeSiteConjuncts(Relation relation, List<Expression> removed, Catalog catalog) {
        if (relation instanceof Filter(Scan scan, Expression predicate)) {
            Map<Expression, Expression> siteConjuncts = findSiteConjuncts(relation, catalog);
            return Relations.createFilter(
                    scan,
                    Predicates.splitConjuncts(predicate).stream()
                            .filter(conjunct -> !removed.contains(siteConjuncts.getOrDefault(conjunct, conjunct)))
                            .toList());
        }
        return Relations.mapInputs(relation, input -> removeSiteConjuncts(input, removed, catalog));
    }

    /** Maps the conjuncts of a filtered scan that depend on its site column alone to their form over SITE. */
    private static Map<Expression, Expression> findSiteConjuncts(Relation relation, Catalog catalog) {
        Map<Expression, Expression> conjuncts = new LinkedHashMap<>();
        if (relation instanceof Filter(Scan scan, Expression predicate)) {
            Relations.findScanColumn(scan, catalog.getTable(scan.name()).siteColumn())
                    .ifPresent(site -> Predicates.splitConjuncts(predicate).stream()
                            .filter(conjunct -> Predicates.dependsOnlyOn(conjunct, site, catalog))
                            .forEach(conjunct -> conjuncts.put(
                                    conjunct,
                                    Substitution.of(Map.of(site, toSiteValue(site)))
                                            .apply(conjunct))));
        }
        return conjuncts;
    }
}
