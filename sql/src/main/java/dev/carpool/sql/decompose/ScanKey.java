package dev.carpool.sql.decompose;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.Substitution;
import java.util.Optional;
import java.util.Set;

/** An expression over the outputs of one scan of a site table. */
record ScanKey(Scan scan, Expression value) {
    /**
     * Returns the scan to which a filter on a value of the relation's rows can move. Removing the scan's rows with some
     * values then removes exactly the relation's rows with these values.
     */
    static Optional<ScanKey> trace(Relation relation, Expression value, Catalog catalog) {
        if (!Predicates.usesOnly(value, relation.getOutput())) {
            return Optional.empty();
        }
        return switch (relation) {
            case Scan scan ->
                Optional.of(new ScanKey(scan, Casts.removeWidening(value)))
                        .filter(key -> Relations.readsSiteTable(scan, catalog)
                                && !Expressions.canFail(value)
                                && Predicates.usesAny(value, scan.getOutput())
                                && KeyQueries.isKeyType(key.value().type()));
            case Filter filter -> trace(filter.input(), value, catalog);
            case Project project ->
                trace(project.input(), Substitution.of(project.assignments()).apply(value), catalog);
            case Apply apply -> trace(apply.input(), value, catalog);
            case Aggregate aggregate
            when Relations.isPlainGroupBy(aggregate)
                    && Expressions.streamColumns(value)
                            .allMatch(column -> Predicates.hasExactEquality(column.type())) ->
                trace(aggregate.input(), Substitution.of(aggregate.keys()).apply(value), catalog);
            case Join join
            when !join.isLateral() && join.kind() != JoinKind.FULL ->
                trace(join.left(), value, catalog)
                        .or(() ->
                                join.kind() == JoinKind.INNER ? trace(join.right(), value, catalog) : Optional.empty());
            default -> Optional.empty();
        };
    }

    /** Returns the value as an expression of a fragment over the scan's table. */
    Expression toFragmentKey(Decomposer decomposer) {
        SiteRows rows = decomposer.getLocality().findSiteRows(scan).orElseThrow();
        SourceBinding binding = SourceBinding.of(rows, Set.of(), decomposer.getCatalog(), decomposer.getAllocator());
        return Substitution.of(binding.columns()).apply(value);
    }

    boolean isDateColumn(Catalog catalog) {
        return catalog.getTable(scan.name())
                .findDateColumn()
                .flatMap(column -> Relations.findScanColumn(scan, column.name()))
                .filter(value::equals)
                .isPresent();
    }
}
