package dev.carpool.sql.decompose;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.rewrite.Nullability;
import dev.carpool.sql.rewrite.Predicates;
import java.util.List;
import java.util.Set;

/**
 * Rows that each site computes from its own tables and the reference tables.
 *
 * @param base a scan of a site table, or a site-local subplan
 * @param siteColumns the outputs of base that equal the site id
 * @param conjuncts a filter on base that cannot fail
 */
record SiteRows(Relation base, Set<Column> siteColumns, List<Expression> conjuncts) {
    boolean isSiteId(Expression value) {
        return Casts.removeWidening(value) instanceof Column column && siteColumns.contains(column);
    }

    boolean isSafe(Expression value) {
        return Predicates.isSafeOver(value, base.getOutput());
    }

    Nullability getNullability(Catalog catalog) {
        return Nullability.of(base, catalog).assume(conjuncts);
    }
}
