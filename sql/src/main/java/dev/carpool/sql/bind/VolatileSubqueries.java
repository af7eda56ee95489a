package dev.carpool.sql.bind;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.Window;
import dev.carpool.sql.plan.Relation.WindowCall;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * PostgreSQL evaluates a correlated subquery for each outer row, where Carpool evaluates it for each distinct value of
 * the outer columns. The two differ if the subquery calls a volatile function, so that call gets the number of the
 * outer row as an operand.
 */
final class VolatileSubqueries {
    static final String RANDOM_SQL = "random()";

    private VolatileSubqueries() {}

    /** Calls operatorFactory with the input and its subquery, both rewritten if the subquery is volatile. */
    static Relation attachSubquery(Relation input, Relation subquery, BinaryOperator<Relation> operatorFactory) {
        Optional<WindowCall> volatileCall = findVolatileCall(subquery);
        Optional<Column> outerColumn = volatileCall.flatMap(_ -> input.getOutput().stream()
                .filter(Relations.getCorrelatedColumns(subquery)::contains)
                .findFirst());
        if (outerColumn.isEmpty()) {
            return operatorFactory.apply(input, subquery);
        }
        Column rowNumber = new Column(
                volatileCall.orElseThrow().output().name() + outerColumn.get().name(), SqlType.BIGINT);
        return operatorFactory.apply(
                new Window(input, List.of(new WindowCall(rowNumber, "row_number() OVER ()", List.of()))),
                addOperand(subquery, rowNumber));
    }

    static Optional<WindowCall> findVolatileCall(Relation subquery) {
        return Relations.streamNodes(subquery)
                .flatMap(node -> node instanceof Window window ? window.calls().stream() : Stream.empty())
                .filter(VolatileSubqueries::isVolatile)
                .findFirst();
    }

    private static boolean isVolatile(WindowCall call) {
        return call.template().equals(RANDOM_SQL);
    }

    private static Relation addOperand(Relation relation, Column rowNumber) {
        return switch (relation) {
            case Window window ->
                new Window(
                        addOperand(window.input(), rowNumber),
                        window.calls().stream()
                                .map(call -> isVolatile(call)
                                        ? new WindowCall(
                                                call.output(),
                                                call.template(),
                                                Predicates.concat(call.operands(), List.of(rowNumber)))
                                        : call)
                                .toList());
            // PostgreSQL evaluates an uncorrelated subquery only once, wherever it is.
            case Apply apply
            when Relations.getCorrelatedColumns(apply.subquery()).isEmpty() ->
                new Apply(
                        addOperand(apply.input(), rowNumber),
                        apply.kind(),
                        apply.subquery(),
                        apply.comparison(),
                        apply.output());
            default -> Relations.mapInputs(relation, input -> addOperand(input, rowNumber));
        };
    }
}
