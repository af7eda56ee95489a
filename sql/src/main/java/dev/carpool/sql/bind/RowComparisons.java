package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.SYNTAX_ERROR;
import static dev.carpool.sql.function.ExpressionFactory.and;
import static dev.carpool.sql.function.ExpressionFactory.caseWhen;
import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.or;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.SpecialFunctions;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/** Expands comparisons of rows into comparisons of their fields. */
final class RowComparisons {
    private RowComparisons() {}

    /** Rows of one field allow any operator that returns a boolean. */
    static Expression create(String symbol, List<Expression> left, List<Expression> right) {
        List<Expression> results = combine(
                left,
                right,
                (leftField, rightField) -> Casts.convertImplicitly(
                        SpecialFunctions.createOperator(symbol, List.of(leftField, rightField)),
                        SqlType.BOOLEAN,
                        "a row comparison"));
        if (results.size() == 1 || symbol.equals("=")) {
            return and(results);
        }
        if (symbol.equals("<>")) {
            return or(results);
        }
        if (!Comparisons.isComparison(symbol)) {
            throw unsupported("the row comparison operator " + symbol);
        }
        Expression result = results.getLast();
        for (int index = left.size() - 2; index >= 0; index--) {
            Expression isTie = compare("=", left.get(index), right.get(index));
            result = caseWhen(
                    List.of(isTie, result, compare(symbol.substring(0, 1), left.get(index), right.get(index))));
        }
        return result;
    }

    static List<Expression> combine(
            List<Expression> left, List<Expression> right, BinaryOperator<Expression> comparison) {
        if (left.size() != right.size()) {
            throw fail(
                    SYNTAX_ERROR,
                    "cannot compare a row of %d columns with a row or subquery of %d",
                    left.size(),
                    right.size());
        }
        return IntStream.range(0, left.size())
                .mapToObj(index -> comparison.apply(left.get(index), right.get(index)))
                .toList();
    }
}
