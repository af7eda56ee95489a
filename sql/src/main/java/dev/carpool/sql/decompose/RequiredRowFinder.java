package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.Source.RequiredRow;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.ApplyKind;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the filters of a site-local query that some row of its only site table must pass for it to return anything. A
 * basket analysis then reads only the receipts that contain its product.
 */
record RequiredRowFinder(Catalog catalog) {
    /** {@code sourceColumns} names the outputs of the relation. */
    List<RequiredRow> findRequiredRows(Relation relation, List<Column> sourceColumns) {
        List<RequiredRow> rows = new ArrayList<>();
        streamFilters(relation).forEach(conjuncts -> rows.add(new RequiredRow(conjuncts, null)));
        SelectBlock block = SelectBlock.of(relation);
        for (int index = 0; index < sourceColumns.size(); index++) {
            Column output = sourceColumns.get(index);
            streamSubqueryFilters(block.base(), block.assignments().get(index).value())
                    .forEach(conjuncts -> rows.add(new RequiredRow(conjuncts, output)));
        }
        return List.copyOf(rows);
    }

    private Stream<List<Expression>> streamFilters(Relation relation) {
        SelectBlock block = SelectBlock.of(relation);
        Stream<List<Expression>> inputFilters = switch (block.base()) {
            case Scan scan
            when Relations.readsSiteTable(scan, catalog) ->
                Stream.of(block.conjuncts().stream()
                        .filter(conjunct -> Expressions.streamColumns(conjunct).allMatch(scan.getOutput()::contains))
                        .map(conjunct -> SourceBinding.toStoredColumns(conjunct, scan, catalog))
                        .toList());
            case Join join
            when join.kind() == JoinKind.INNER ->
                Stream.concat(streamFilters(join.left()), streamFilters(join.right()));
            case Join join when join.kind() == JoinKind.LEFT -> streamFilters(join.left());
            case Apply apply -> streamFilters(apply.input());
            case Aggregate aggregate
            when !aggregate.groupingSets().contains(List.of()) -> streamFilters(aggregate.input());
            default -> Stream.empty();
        };
        return Stream.concat(
                        inputFilters,
                        block.conjuncts().stream().flatMap(conjunct -> streamSubqueryFilters(block.base(), conjunct)))
                .filter(conjuncts -> !conjuncts.isEmpty());
    }

    /** EXISTS and ANY are true only if their subquery has a row. */
    private Stream<List<Expression>> streamSubqueryFilters(Relation base, Expression condition) {
        if (!(base instanceof Apply apply)) {
            return Stream.empty();
        }
        return (apply.output().equals(condition) && apply.kind() != ApplyKind.SCALAR)
                ? streamFilters(apply.subquery())
                : streamSubqueryFilters(apply.input(), condition);
    }
}
