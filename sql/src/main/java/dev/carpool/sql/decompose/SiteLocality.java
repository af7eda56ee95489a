package dev.carpool.sql.decompose;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.ApplyKind;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.ScanColumn;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Predicates.Equality;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the subplans that are site-local: they cannot fail, and equal the union of their results at each site. */
final class SiteLocality {
    private final Catalog catalog;

    /** The name of the column by which each site table is partitioned, or null if it has none. */
    private final Function<TableSchema, @Nullable String> partitionColumn;

    SiteLocality(Catalog catalog) {
        this(catalog, TableSchema::siteColumn);
    }

    private SiteLocality(Catalog catalog, Function<TableSchema, @Nullable String> partitionColumn) {
        this.catalog = catalog;
        this.partitionColumn = partitionColumn;
    }

    /**
     * Returns the transaction key columns of a table for which a site-local subplan that scans only this site table is
     * also the union of its results for each value.
     */
    List<String> findLocalTransactionKey(Relation relation, TableSchema table) {
        return table.primaryKey().stream()
                .filter(name -> isTransactionKey(table, name))
                .filter(name -> new SiteLocality(catalog, _ -> name)
                        .findSiteColumns(relation)
                        .isPresent())
                .toList();
    }

    /** Matches an optional safe Filter over a site table, or over a site-local subplan that should run at the sites. */
    Optional<SiteRows> findSiteRows(Relation relation) {
        Relation base = relation instanceof Filter filter ? filter.input() : relation;
        List<Expression> conjuncts =
                relation instanceof Filter filter ? Predicates.splitConjuncts(filter.predicate()) : List.of();
        if (!shouldRunAtSites(base)
                || !Relations.getCorrelatedColumns(relation).isEmpty()
                || conjuncts.stream().anyMatch(Expressions::canFail)) {
            return Optional.empty();
        }
        return findSiteColumns(base).map(siteColumns -> new SiteRows(base, siteColumns, conjuncts));
    }

    /**
     * A derived source is shared only with equal subplans, so it must avoid shipping rows at a
     * fine grain. Aggregates by dimensions, and joins between them, stay ordinary fragments.
     */
    private boolean shouldRunAtSites(Relation relation) {
        return switch (relation) {
            case Scan _ -> true;
            case Aggregate aggregate -> isGroupedByTransaction(aggregate);
            case Apply apply ->
                Relations.readsSiteTable(apply.subquery(), catalog)
                        && (selectsSites(apply) ? isDerived(apply.input()) : hasDetailRows(apply.input()));
            case Join join ->
                Relations.getInputs(join).stream().allMatch(input -> Relations.readsSiteTable(input, catalog))
                        && Relations.getInputs(join).stream().anyMatch(this::hasDetailRows)
                        && Predicates.splitConjuncts(join.condition()).stream()
                                        .filter(conjunct -> conjunct.isCall("="))
                                        .count()
                                > 1;
            default -> false;
        };
    }

    /** Matches an IN or EXISTS that reads only the site id of its input, as a filter on comparable stores does. */
    private boolean selectsSites(Apply apply) {
        Set<Column> outerColumns = Relations.getCorrelatedColumns(apply.subquery());
        outerColumns.addAll(
                Relations.getColumns(Relations.streamExpressions(apply).toList()));
        outerColumns.retainAll(apply.input().getOutput());
        return apply.kind() != ApplyKind.SCALAR
                && findSiteColumns(apply.input())
                        .filter(columns -> columns.containsAll(outerColumns))
                        .isPresent();
    }

    private boolean isDerived(Relation relation) {
        Relation base = SelectBlock.of(relation).base();
        return !(base instanceof Scan) && shouldRunAtSites(base);
    }

    private boolean hasDetailRows(Relation relation) {
        return switch (relation) {
            case Scan _ -> Relations.readsSiteTable(relation, catalog);
            case Aggregate aggregate -> isGroupedByTransaction(aggregate);
            default -> Relations.getInputs(relation).stream().anyMatch(this::hasDetailRows);
        };
    }

    /**
     * Returns whether a key identifies a transaction, such as a receipt: it is in a site table's primary key, and is
     * not the site, the date, or named like the key of a reference table.
     */
    boolean isGroupedByTransaction(Aggregate aggregate) {
        List<Expression> keys =
                SelectBlock.of(aggregate.input()).getInlining().applyAll(Relations.getValues(aggregate.keys()));
        return Relations.streamNodes(aggregate)
                .anyMatch(node -> node instanceof Scan scan
                        && scan.columns().stream()
                                .anyMatch(column -> keys.contains(column.output()) && isTransactionKey(scan, column)));
    }

    boolean isTransactionKey(Scan scan, ScanColumn column) {
        return catalog.findTable(scan.name())
                .filter(table -> isTransactionKey(table, column.storedName()))
                .isPresent();
    }

    private boolean isTransactionKey(TableSchema table, String name) {
        return !table.isReference()
                && table.primaryKey().contains(name)
                && !name.equals(table.siteColumn())
                && !table.getColumn(name).type().equals(SqlType.DATE)
                && !name.equals(table.dateKey())
                && catalog.tables().stream()
                        .noneMatch(other ->
                                other.isReference() && other.primaryKey().contains(name));
    }

    /** Returns the outputs that equal the site id, if the relation is site-local. */
    private Optional<Set<Column>> findSiteColumns(Relation relation) {
        if (canFail(relation)) {
            return Optional.empty();
        }
        return switch (relation) {
            case Scan scan ->
                catalog.findTable(scan.name())
                        .filter(table -> !table.isReference())
                        .map(table -> Relations.findScanColumn(scan, partitionColumn.apply(table)).stream()
                                .collect(Collectors.toSet()));
            case Filter filter -> findSiteColumns(filter.input());
            case Project project ->
                findSiteColumns(project.input()).map(columns -> findAliases(project.assignments(), columns));
            case Aggregate aggregate ->
                findSiteColumns(aggregate.input())
                        .map(columns -> findAliases(Relations.getCommonKeys(aggregate), columns))
                        .filter(columns -> !columns.isEmpty());
            case Join join when !join.isLateral() -> findJoinSiteColumns(join);
            case Apply apply -> findSiteColumns(apply.input()).filter(columns -> isSubqueryLocal(apply, columns));
            default -> Optional.empty();
        };
    }

    private Optional<Set<Column>> findJoinSiteColumns(Join join) {
        Optional<Set<Column>> left = findSiteColumns(join.left());
        Optional<Set<Column>> right = findSiteColumns(join.right());
        if (left.isPresent() && right.isPresent() && equatesSites(join.condition(), left.get(), right.get())) {
            return Optional.of(
                    switch (join.kind()) {
                        case INNER -> Set.copyOf(Predicates.concat(left.get(), right.get()));
                        case LEFT -> left.get();
                        case FULL -> Set.of();
                    });
        }
        if (join.kind() != JoinKind.FULL && isReferenceSelection(join.right())) {
            return left;
        }
        return join.kind() == JoinKind.INNER && isReferenceSelection(join.left()) ? right : Optional.empty();
    }

    private boolean isSubqueryLocal(Apply apply, Set<Column> outerSiteColumns) {
        Relation subquery = apply.subquery();
        Expression comparison = apply.comparison();
        boolean hasOneRow = SelectBlock.of(subquery).base() instanceof Aggregate aggregate
                && aggregate.groupingSets().equals(List.of(List.of()));
        if (apply.kind() == ApplyKind.SCALAR && !hasOneRow) {
            return false;
        }
        return isReferenceSelection(subquery)
                || isConfinedToSite(comparison == null ? subquery : new Filter(subquery, comparison), outerSiteColumns);
    }

    /** Returns whether a correlated subquery reads only the rows of the outer row's site. */
    private boolean isConfinedToSite(Relation subquery, Set<Column> outerSiteColumns) {
        if (canFail(subquery)) {
            return false;
        }
        if (subquery instanceof Filter filter
                && findSiteColumns(filter.input())
                        .filter(columns -> equatesSites(filter.predicate(), columns, outerSiteColumns))
                        .isPresent()) {
            return true;
        }
        return (subquery instanceof Filter || subquery instanceof Project || subquery instanceof Aggregate)
                && isConfinedToSite(Relations.getInputs(subquery).getFirst(), outerSiteColumns);
    }

    private boolean isReferenceSelection(Relation relation) {
        return switch (relation) {
            case Scan scan ->
                catalog.findTable(scan.name()).filter(TableSchema::isReference).isPresent();
            case Filter _, Project _, Aggregate _, Join _ ->
                !canFail(relation) && Relations.getInputs(relation).stream().allMatch(this::isReferenceSelection);
            default -> false;
        };
    }

    /** Also true for a date bound, which only a hub evaluates, and an aggregate that can depend on its input order. */
    private static boolean canFail(Relation operator) {
        return Relations.streamExpressions(operator).anyMatch(Expressions::canFail)
                || DateBoundExtractor.hasBound(operator)
                || (operator instanceof Aggregate aggregate
                        && !aggregate.calls().stream().allMatch(Relations::isDeterministic));
    }

    private static boolean equatesSites(Expression condition, Set<Column> left, Set<Column> right) {
        for (Equality equality : Predicates.findEqualities(Predicates.splitConjuncts(condition))) {
            if (equality.left() instanceof Column first
                    && equality.right() instanceof Column second
                    && left.contains(first)
                    && right.contains(second)) {
                return true;
            }
        }
        return false;
    }

    private static Set<Column> findAliases(List<Assignment> assignments, Set<Column> columns) {
        return assignments.stream()
                .filter(assignment -> assignment.value() instanceof Column column && columns.contains(column))
                .map(Assignment::output)
                .collect(Collectors.toSet());
    }
}
