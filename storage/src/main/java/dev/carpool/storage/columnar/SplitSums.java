package dev.carpool.storage.columnar;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Computes sums beyond 64 bits, as the sums of their arguments' low digits and of their high digits. */
public final class SplitSums {
    static final String HIGH_NAME = "$high_digits";
    static final String LOW_NAME = "$low_digits";

    /** Both parts of a 64-bit integer can be added a billion times. */
    static final long BASE = 1_000_000_000;

    private SplitSums() {}

    /** Returns a definition with the same keys, and two sums for each one. */
    public static AggregateDefinition splitSums(AggregateDefinition definition) {
        return new AggregateDefinition(
                definition.source(),
                definition.predicate(),
                definition.keys(),
                definition.measures().stream()
                        .flatMap(measure -> measure.kind() == Measure.Kind.SUM
                                ? Stream.of(createPart(measure, true), createPart(measure, false))
                                : Stream.of(measure))
                        .toList());
    }

    /** Returns a relation with the aggregate rows of a definition, from one with those of {@link #splitSums}. */
    public static String toCombiningSql(AggregateDefinition definition, String splitRowsSql) {
        AggregateDefinition split = splitSums(definition);
        List<String> outputs = new ArrayList<>();
        AggregateRows.getColumns(definition)
                .subList(0, definition.keys().size() + 1)
                .forEach(column -> outputs.add(column.name()));
        for (int index = 0; index < definition.measures().size(); index++) {
            Measure measure = definition.measures().get(index);
            Column output = AggregateRows.getMeasureColumn(definition, index);
            String valueSql = measure.kind() != Measure.Kind.SUM
                    ? getColumnName(split, measure)
                    : "(%s * %d + %s) * CAST('%s' AS %s)"
                            .formatted(
                                    getColumnName(split, createPart(measure, true)),
                                    BASE,
                                    getColumnName(split, createPart(measure, false)),
                                    BigDecimal.valueOf(1, output.type().scale()).toPlainString(),
                                    output.type().getDuckDbType());
            outputs.add(valueSql + " AS " + output.name());
        }
        return "(SELECT %s FROM %s AS split_rows)".formatted(String.join(", ", outputs), splitRowsSql);
    }

    private static String getColumnName(AggregateDefinition definition, Measure measure) {
        return "split_rows."
                + AggregateRows.getMeasureColumn(
                                definition, definition.measures().indexOf(measure))
                        .name();
    }

    /** Both parts are integers with the argument's sign. */
    private static Measure createPart(Measure sum, boolean isHigh) {
        Expression part = new Call(
                isHigh ? HIGH_NAME : LOW_NAME,
                "CAST(CAST(replace(CAST({0} AS VARCHAR), '.', '') AS HUGEINT) %s %d AS DECIMAL(38,0))"
                        .formatted(isHigh ? "//" : "%", BASE),
                sum.arguments(),
                SqlType.numeric(SqlType.MAX_PRECISION, 0),
                false);
        return new Measure(Measure.Kind.SUM, List.of(part), sum.filter());
    }
}
