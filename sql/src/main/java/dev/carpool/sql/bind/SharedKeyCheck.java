package dev.carpool.sql.bind;

import static dev.carpool.sql.function.ExpressionFactory.call;
import static dev.carpool.sql.function.ExpressionFactory.caseWhen;
import static dev.carpool.sql.function.ExpressionFactory.cast;
import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.literal;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.sql.function.AggregateExpander;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.rewrite.Predicates;
import java.util.Collection;
import java.util.List;

/**
 * Verifies that a grouped primary key determines the other columns of its table. Each site enforces a key only among
 * its own rows, so a key without the site column can occur at two sites.
 */
final class SharedKeyCheck {
    private SharedKeyCheck() {}

    /** Returns {@code groups} with a filter that fails the query if equal {@code keys} have different {@code dependents}. */
    static Relation attachTo(
            BindContext context,
            Relation groups,
            List<Expression> keys,
            List<Expression> dependents,
            Collection<String> tableNames) {
        WindowCalls windows = new WindowCalls(context);
        Expression isSplit =
                compare(">", countRows(windows, keys), countRows(windows, Predicates.concat(keys, dependents)));
        Expression error = call(
                "$raise_error",
                literal(ErrorCode.CARDINALITY_VIOLATION.name()),
                literal(
                        "several sites have different rows with one primary key of %s, so GROUP BY needs the site column"
                                .formatted(String.join(" or ", tableNames))));
        return new Relation.Filter(
                windows.attachTo(groups),
                caseWhen(List.of(isSplit, cast(error, SqlType.BOOLEAN), ExpressionFactory.TRUE)));
    }

    private static Expression countRows(WindowCalls windows, List<Expression> partition) {
        AggregateExpander.Sink sink = windows.createSink(new WindowCalls.Over(partition, List.of(), null));
        return new AggregateExpander(sink, false, ExpressionFactory.TRUE, List.of()).countRows(List.of());
    }
}
