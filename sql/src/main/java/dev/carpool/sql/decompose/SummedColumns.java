package dev.carpool.sql.decompose;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds the columns of a table that a site-local query only sums, so that a site may supply partial sums for its rows. */
final class SummedColumns {
    private SummedColumns() {}

    /** Returns none unless the table's only scan feeds an aggregate that has only sums of its NOT NULL columns. */
    static List<String> find(Relation relation, TableSchema table) {
        List<Scan> scans = Relations.streamNodes(relation)
                .filter(node -> node instanceof Scan scan && scan.name().equals(table.name()))
                .map(Scan.class::cast)
                .toList();
        return Relations.streamNodes(relation)
                .filter(node -> scans.size() == 1 && node instanceof Aggregate)
                .flatMap(node -> findInAggregate((Aggregate) node, scans.getFirst(), table).stream())
                .findFirst()
                .orElse(List.of());
    }

    private static Optional<List<String>> findInAggregate(Aggregate aggregate, Scan scan, TableSchema table) {
        SelectBlock input = SelectBlock.of(aggregate.input());
        if (!input.base().equals(scan)) {
            return Optional.empty();
        }
        List<Expression> others = new ArrayList<>(input.conjuncts());
        others.addAll(input.getInlining().applyAll(Relations.getValues(aggregate.keys())));
        List<Expression> summed = new ArrayList<>();
        for (AggregateCall original : aggregate.calls()) {
            AggregateCall call = Relations.mapOperands(original, input.getInlining());
            if (call.isDistinct() || !call.name().equals("sum")) {
                return Optional.empty();
            }
            summed.add(call.arguments().getFirst());
            Relations.streamOperands(call).skip(1).forEach(others::add);
        }
        Set<Column> otherColumns = Relations.getColumns(others);
        List<String> names = new ArrayList<>();
        for (Expression argument : summed) {
            Optional<ColumnSchema> column = scan.columns().stream()
                    .filter(stored -> stored.output().equals(argument) && !otherColumns.contains(stored.output()))
                    .map(stored -> table.getColumn(stored.storedName()))
                    .filter(schema -> !schema.isNullable()
                            && schema.type().isExactNumber()
                            && !schema.name().equals(table.siteColumn()))
                    .findFirst();
            if (column.isEmpty()) {
                return Optional.empty();
            }
            names.add(column.get().name());
        }
        // A stored column that the scan exposes twice could be used under its other name.
        boolean isExposedOnce = scan.columns().stream()
                        .filter(stored -> names.contains(stored.storedName()))
                        .count()
                == names.stream().distinct().count();
        return isExposedOnce ? Optional.of(names.stream().distinct().sorted().toList()) : Optional.empty();
    }
}
