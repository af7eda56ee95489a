package dev.carpool.sql.bind;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.function.AggregateExpander;
import dev.carpool.sql.function.AggregateFunctions;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.parser.WindowSpecification;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.plan.Relation.WindowCall;
import dev.carpool.sql.rewrite.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Collects the calls of one Window operator, without duplicates. */
final class WindowCalls {
    /** A frame clause, with the values of the offsets that its bounds have. */
    record Frame(WindowSpecification.Frame syntax, List<Expression> offsets) {}

    /** A bound OVER clause. */
    record Over(
            List<Expression> partitionBy,
            List<SortKey> orderBy,
            @Nullable Frame frame) {}

    private final BindContext context;
    private final List<WindowCall> calls = new ArrayList<>();

    private @Nullable WindowCalls inputCalls;

    WindowCalls(BindContext context) {
        this.context = context;
    }

    Relation attachTo(Relation input) {
        return calls.isEmpty()
                ? input
                : new Relation.Window(inputCalls == null ? input : inputCalls.attachTo(input), List.copyOf(calls));
    }

    /** Returns the calls that are evaluated before these, and can be their operands. */
    WindowCalls getInputCalls() {
        if (inputCalls == null) {
            inputCalls = new WindowCalls(context);
        }
        return inputCalls;
    }

    /** Adds a function that DuckDB has under the same name. */
    Column add(String name, List<Expression> arguments, Over over, SqlType type) {
        return add(
                type,
                sql -> "CAST(%s(%s)%s AS %s)"
                        .formatted(
                                name,
                                arguments.stream().map(sql).collect(Collectors.joining(", ")),
                                toSql(over, sql),
                                type.getDuckDbType()));
    }

    AggregateExpander.Sink createSink(Over over) {
        return call -> add(
                call.output().type(),
                sql -> AggregateFunctions.toSql(Relations.guardOperands(call), sql, toSql(over, sql)));
    }

    /** The renderer receives a function that gives each operand a placeholder. */
    private Column add(SqlType type, Function<Function<Expression, String>, String> renderer) {
        List<Expression> operands = new ArrayList<>();
        String template = renderer.apply(operand -> {
            operands.add(operand);
            return "{" + (operands.size() - 1) + "}";
        });
        for (WindowCall call : calls) {
            if (call.template().equals(template)
                    && call.operands().equals(operands)
                    && call.output().type().equals(type)) {
                return call.output();
            }
        }
        calls.add(new WindowCall(context.createColumn(type), template, operands));
        return calls.getLast().output();
    }

    private static String toSql(Over over, Function<Expression, String> sql) {
        List<String> clauses = new ArrayList<>();
        if (!over.partitionBy().isEmpty()) {
            clauses.add(over.partitionBy().stream()
                    .map(Comparisons::toKey)
                    .distinct()
                    .map(sql)
                    .collect(Collectors.joining(", ", "PARTITION BY ", "")));
        }
        List<SortKey> keys = Comparisons.toKeys(over.orderBy());
        if (!keys.isEmpty()) {
            clauses.add("ORDER BY " + AggregateFunctions.toOrderSql(keys, sql));
        }
        Frame frame = over.frame();
        if (frame != null) {
            clauses.add(WindowFrames.toSql(frame, sql));
        }
        return " OVER (" + String.join(" ", clauses) + ")";
    }
}
