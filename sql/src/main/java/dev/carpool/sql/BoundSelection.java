package dev.carpool.sql;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.decompose.ScanRestriction;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The commonest {@link ScanRestriction}, which is found before normalization: a WHERE clause compares the date or the site
 * column of the query's only site table with literals.
 *
 * @param remainder the bound plan without those comparisons
 */
record BoundSelection(Relation remainder, ScanRestriction restriction) {
    static Optional<BoundSelection> find(Relation root, Catalog catalog) {
        List<Relation> nodes = Relations.streamNodes(root).toList();
        List<Relation> scans =
                Lists.filter(nodes, node -> node instanceof Scan && Relations.readsSiteTable(node, catalog));
        if (scans.size() != 1) {
            return Optional.empty();
        }
        Scan scan = (Scan) scans.getFirst();
        List<Relation> filters =
                Lists.filter(nodes, node -> node instanceof Filter filter && preservesRows(filter.input(), scan));
        if (filters.isEmpty()) {
            return Optional.empty();
        }
        Filter filter = (Filter) filters.getFirst();
        Set<Column> columns = ScanRestriction.findRestrictedColumns(root, scan, catalog);
        Expression predicate = filter.predicate();
        List<Expression> others =
                new ArrayList<>(predicate.isCall("and") ? predicate.getChildren() : List.of(predicate));
        List<Expression> comparisons = Predicates.extract(others, conjunct -> comparesWithLiterals(conjunct, columns));
        if (comparisons.isEmpty()) {
            return Optional.empty();
        }
        Relation replacement =
                others.isEmpty() ? filter.input() : new Filter(filter.input(), ExpressionFactory.and(others));
        return ScanRestriction.find(new Filter(scan, ExpressionFactory.and(comparisons)), catalog, false)
                .filter(restriction -> restriction.remainder().equals(scan))
                .map(restriction -> new BoundSelection(Relations.replaceNode(root, filter, replacement), restriction));
    }

    /** Returns whether a condition on the columns of scan has the same effect above relation as directly above scan. */
    private static boolean preservesRows(Relation relation, Scan scan) {
        return switch (relation) {
            case Join join ->
                !join.isLateral()
                        && ((join.kind() != JoinKind.FULL && preservesRows(join.left(), scan))
                                || (join.kind() == JoinKind.INNER && preservesRows(join.right(), scan)));
            case Filter filter -> preservesRows(filter.input(), scan);
            default -> relation.equals(scan);
        };
    }

    private static boolean comparesWithLiterals(Expression conjunct, Set<Column> columns) {
        return conjunct instanceof Expression.Call call
                && (Comparisons.isComparison(call.name()) || call.name().equals("in"))
                && call.arguments().getFirst() instanceof Column column
                && columns.contains(column)
                && Lists.allMatch(
                        call.arguments().subList(1, call.arguments().size()), Expression.Literal.class::isInstance);
    }
}
