package dev.carpool.site.scan;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure.Kind;
import dev.carpool.core.expression.Expression.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Combines SELECTs of one definition's aggregate rows, key by key. Each result has the columns of {@link AggregateRows}. */
final class AggregateRowAlgebra {
    private final AggregateDefinition definition;
    private final List<Column> keys;
    private final List<Value> values = new ArrayList<>();

    /** The row count or a measure. */
    private record Value(Column column, Kind kind) {
        boolean isExtremum() {
            return kind == Kind.MIN || kind == Kind.MAX;
        }

        /** Returns the value in one operand's aggregate row, or that of an empty group. */
        String getSql(int operand) {
            String sql = "min(CASE WHEN operand = %d THEN c.%s END)".formatted(operand, column.name());
            return isExtremum() ? sql : "coalesce(" + sql + ", 0)";
        }

        String getIdentitySql(int operand) {
            return column.type().toIdentitySql(getSql(operand));
        }
    }

    AggregateRowAlgebra(AggregateDefinition definition) {
        this.definition = definition;
        keys = IntStream.range(0, definition.keys().size())
                .mapToObj(index -> AggregateRows.getKeyColumn(definition, index))
                .toList();
        values.add(new Value(AggregateRows.ROW_COUNT, Kind.COUNT));
        for (int index = 0; index < definition.measures().size(); index++) {
            values.add(new Value(
                    AggregateRows.getMeasureColumn(definition, index),
                    definition.measures().get(index).kind()));
        }
    }

    /**
     * Returns the aggregate rows that differ: signed differences if the definition is additive, and otherwise the new
     * aggregate rows.
     */
    String getDiffSql(String oldSql, String newSql) {
        Stream<String> outputs = values.stream()
                .map(value -> "CAST(%s AS %s) AS %s"
                        .formatted(
                                definition.isAdditive() ? value.getSql(1) + " - " + value.getSql(0) : value.getSql(1),
                                value.column().type().getDuckDbType(),
                                value.column().name()));
        return """
                SELECT %s FROM (SELECT *, 0 AS operand FROM (%s) UNION ALL SELECT *, 1 AS operand FROM (%s)) AS c
                GROUP BY (%s) HAVING %s""".formatted(
                Stream.concat(keys.stream().map(Column::name), outputs).collect(Collectors.joining(", ")),
                oldSql,
                newSql,
                keys.stream().map(key -> key.type().toGroupingSql(key.name())).collect(Collectors.joining(", ")),
                values.stream()
                        .map(value -> value.getIdentitySql(0) + " IS DISTINCT FROM " + value.getIdentitySql(1))
                        .collect(Collectors.joining(" OR ")));
    }
}
