package dev.carpool.sql.rewrite;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.Literals;
import java.util.ArrayList;
import java.util.List;

/** One result of a CASE, with the conjuncts that select it. The branches of a CASE partition the rows. */
public record CaseBranch(List<Expression> conjuncts, Expression result) {
    /** Each branch repeats the earlier conditions, so the cost of splitting is quadratic. */
    private static final int MAX_BRANCH_COUNT = 16;

    /** Returns whether value is a CASE with few enough branches to split. */
    public static boolean isSplittable(Expression value) {
        return value.isCall("case") && value.getChildren().size() < 2 * MAX_BRANCH_COUNT;
    }

    public static List<CaseBranch> split(Call caseCall) {
        List<Expression> arguments = caseCall.arguments();
        List<CaseBranch> branches = new ArrayList<>();
        List<Expression> earlierRejected = new ArrayList<>();
        for (int index = 0; index + 1 < arguments.size(); index += 2) {
            Expression condition = arguments.get(index);
            branches.add(new CaseBranch(
                    Predicates.concat(earlierRejected, Predicates.splitConjuncts(condition)),
                    arguments.get(index + 1)));
            earlierRejected.add(ExpressionFactory.not(Predicates.isTrue(condition)));
        }
        branches.add(new CaseBranch(earlierRejected, arguments.getLast()));
        return branches;
    }

    /** Reads {@code CASE WHEN c THEN x END} as x under the conjuncts of c, and any other value as itself. */
    public static CaseBranch findOnlyNonNull(Expression value) {
        if (isSplittable(value)) {
            List<CaseBranch> branches = split((Call) value).stream()
                    .filter(branch -> !Literals.isNull(branch.result))
                    .toList();
            if (branches.size() == 1) {
                return branches.getFirst();
            }
        }
        return new CaseBranch(List.of(), value);
    }

    /** Returns {@code CASE WHEN condition THEN result ELSE otherwise END}. Both results have the same type. */
    public static Expression createCase(Expression condition, Expression result, Expression otherwise) {
        if (condition instanceof Expression.Literal || result.equals(otherwise)) {
            return condition.equals(ExpressionFactory.TRUE) ? result : otherwise;
        }
        return new Call(
                "case",
                "(CASE WHEN {0} THEN {1} ELSE {2} END)",
                List.of(condition, result, otherwise),
                result.type(),
                false);
    }

    /** Returns {@code CASE WHEN condition THEN result END}. */
    public static Expression createGuard(Expression condition, Expression result) {
        return createCase(condition, result, ExpressionFactory.nullOf(result.type()));
    }
}
