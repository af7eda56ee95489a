package dev.carpool.sql.rewrite;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.plan.Relation;
import java.util.List;

/** Brings the different spellings of a query into one form, so that they give equal fragments. */
public final class Normalizer {
    private Normalizer() {}

    /** Returns a relation with the same rows, in any order, and exactly the given output. */
    public static Relation normalize(Relation relation, List<Column> output, Catalog catalog) {
        Relation result = new FilterPushdown(catalog, false).rewrite(ColumnPruner.pruneTo(relation, output));
        if (Relations.readsSiteTable(result, catalog)) {
            result = new FilterPushdown(catalog, true).rewrite(new LookupRewriter(catalog).rewrite(result));
        }
        return ColumnPruner.pruneTo(result, output);
    }
}
