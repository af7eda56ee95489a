package dev.carpool.sql.rewrite;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.storage.CancellationScope;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Replaces subexpressions, and restores the canonical form of the predicates around them. */
public final class Substitution implements UnaryOperator<Expression> {
    /** Inlining can double an expression at each level of subqueries. */
    private static final int MAX_NODE_COUNT = 200_000;

    private final Map<? extends Expression, ? extends Expression> replacements;

    private Substitution(Map<? extends Expression, ? extends Expression> replacements) {
        this.replacements = replacements;
    }

    public static Substitution of(Map<? extends Expression, ? extends Expression> replacements) {
        return new Substitution(replacements);
    }

    /** Replaces each assigned column with its value. */
    public static Substitution of(List<Assignment> assignments) {
        Map<Column, Expression> values = new HashMap<>();
        assignments.forEach(assignment -> values.put(assignment.output(), assignment.value()));
        return of(values);
    }

    /** Replaces each source with the target at the same index. */
    public static Substitution of(List<? extends Expression> sources, List<? extends Expression> targets) {
        Map<Expression, Expression> values = new HashMap<>();
        for (int index = 0; index < sources.size(); index++) {
            values.put(sources.get(index), targets.get(index));
        }
        return of(values);
    }

    /** Throws STATEMENT_TOO_COMPLEX if the result exceeds the size limit. */
    @Override
    public Expression apply(Expression expression) {
        Expression result = replace(expression);
        if (subtractNodeCount(result, MAX_NODE_COUNT) < 0) {
            throw new CarpoolException(
                    ErrorCode.STATEMENT_TOO_COMPLEX,
                    "an expression has more than %d nodes after its subqueries are inlined".formatted(MAX_NODE_COUNT));
        }
        return result;
    }

    public List<Expression> applyAll(Collection<? extends Expression> expressions) {
        return expressions.stream().map(this).toList();
    }

    public List<Assignment> applyToValues(List<Assignment> assignments) {
        return assignments.stream()
                .map(assignment -> new Assignment(assignment.output(), apply(assignment.value())))
                .toList();
    }

    private Expression replace(Expression expression) {
        Expression replacement = replacements.get(expression);
        if (replacement != null) {
            return replacement;
        }
        if (expression.getChildren().isEmpty()) {
            return expression;
        }
        CancellationScope.throwIfCancelled();
        Expression result = expression.mapChildren(this::replace);
        return result instanceof Call call ? simplify(call) : result;
    }

    /** Restores the canonical form of a call whose arguments have changed. */
    public static Expression simplify(Call call) {
        List<Expression> arguments = call.arguments();
        return switch (call.name()) {
            case "and" -> ExpressionFactory.and(arguments);
            case "or" -> ExpressionFactory.or(arguments);
            case "not" -> ExpressionFactory.not(arguments.getFirst());
            case "is_null" -> ExpressionFactory.isNull(arguments.getFirst());
            case "is_not_null" -> ExpressionFactory.isNotNull(arguments.getFirst());
            case "in" ->
                arguments.getFirst() instanceof Literal
                        ? ExpressionFactory.in(arguments.getFirst(), arguments.subList(1, arguments.size()))
                        : call;
            default ->
                Comparisons.isComparison(call.name()) && arguments.stream().anyMatch(Literal.class::isInstance)
                        ? ExpressionFactory.compare(call.name(), arguments.getFirst(), arguments.getLast())
                        : call;
        };
    }

    /** Stops counting as soon as the result is negative. */
    private static int subtractNodeCount(Expression expression, int limit) {
        int remaining = limit - 1;
        for (Expression child : expression.getChildren()) {
            if (remaining < 0) {
                break;
            }
            remaining = subtractNodeCount(child, remaining);
        }
        return remaining;
    }
}
