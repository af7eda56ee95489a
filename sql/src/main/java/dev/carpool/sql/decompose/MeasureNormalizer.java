package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Measure.Kind;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.rewrite.Nullability;
import dev.carpool.sql.rewrite.Predicates;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/**
 * Rewrites a measure as a linear combination of the simplest measures, since the planner shares only equal ones. For
 * example, {@code sum(CASE WHEN c THEN a - b ELSE 0 END)} is {@code sum(a) FILTER (c) - sum(b) FILTER (c)}.
 */
record MeasureNormalizer(Nullability nullability) {
    /** A larger combination would cost more bytes than the one measure that it replaces is likely to save. */
    private static final int MAX_TERM_COUNT = 6;

    /** A multiple of a measure. Only sums have a coefficient other than 1. */
    record Term(BigDecimal coefficient, Measure measure) {}

    /** Returns no term if no row contributes to the measure. */
    List<Term> normalize(Measure measure) {
        List<Expression> arguments = measure.arguments();
        if (measure.kind() == Kind.SUM) {
            List<Term> terms = splitSum(BigDecimal.ONE, arguments.getFirst(), measure.filter());
            if (terms.size() <= MAX_TERM_COUNT) {
                return terms;
            }
        } else if (arguments.size() == 1) {
            CaseBranch branch = CaseBranch.findOnlyNonNull(arguments.getFirst());
            Expression value = Casts.removeWidening(branch.result());
            return createTerm(
                    BigDecimal.ONE,
                    measure.kind(),
                    List.of(value),
                    Predicates.concat(measure.filter(), branch.conjuncts()));
        }
        return createTerm(
                BigDecimal.ONE,
                measure.kind(),
                measure.kind() == Kind.COUNT_DISTINCT ? Expressions.toCanonicalList(arguments) : arguments,
                measure.filter());
    }

    private List<Term> splitSum(BigDecimal coefficient, Expression argument, List<Expression> filter) {
        Expression value = Casts.removeWidening(argument);
        if (value instanceof Literal(String text, SqlType _)) {
            BigDecimal constant = text == null ? BigDecimal.ZERO : new BigDecimal(text);
            return constant.signum() == 0
                    ? List.of()
                    : createTerm(coefficient.multiply(constant), Kind.COUNT, List.of(), filter);
        }
        if (CaseBranch.isSplittable(value)) {
            return CaseBranch.split((Call) value).stream()
                    .flatMap(branch ->
                            splitSum(coefficient, branch.result(), Predicates.concat(filter, branch.conjuncts()))
                                    .stream())
                    .toList();
        }
        List<Expression> operands =
                value.getChildren().stream().map(Casts::removeWidening).toList();
        if (value instanceof Call call
                && operands.stream().allMatch(operand -> operand.type().isExactNumber())) {
            Nullability filtered = nullability.assume(filter);
            switch (call.name()) {
                case "negate" -> {
                    return splitSum(coefficient.negate(), operands.getFirst(), filter);
                }
                case "+", "-" -> {
                    if (operands.size() == 2 && operands.stream().allMatch(filtered::isNeverNull)) {
                        BigDecimal second = call.name().equals("-") ? coefficient.negate() : coefficient;
                        return Predicates.concat(
                                splitSum(coefficient, operands.getFirst(), filter),
                                splitSum(second, operands.getLast(), filter));
                    }
                }
                case "*" -> {
                    return splitProduct(coefficient, call, operands, filter);
                }
                case "coalesce" -> {
                    Expression first = operands.getFirst();
                    if (filtered.isNeverNull(first) || operands.size() == 2) {
                        List<Expression> isNull = Predicates.concat(
                                filter,
                                List.of(
                                        filtered.isNeverNull(first)
                                                ? ExpressionFactory.FALSE
                                                : ExpressionFactory.isNull(first)));
                        return Predicates.concat(
                                splitSum(coefficient, first, filter),
                                splitSum(coefficient, operands.getLast(), isNull));
                    }
                }
                default -> {}
            }
        }
        return createTerm(coefficient, Kind.SUM, List.of(value), filter);
    }

    private List<Term> splitProduct(
            BigDecimal coefficient, Call product, List<Expression> factors, List<Expression> filter) {
        for (int index = 0; index < 2; index++) {
            if (factors.get(index) instanceof Literal(String text, SqlType _) && text != null) {
                return splitSum(coefficient.multiply(new BigDecimal(text)), factors.get(1 - index), filter);
            }
        }
        List<Expression> sorted =
                product.arguments().stream().sorted(Expressions.CANONICAL_ORDER).toList();
        Expression reordered = ExpressionFactory.arithmetic("*", sorted.getFirst(), sorted.getLast());
        boolean isEquivalent = reordered.type().equals(product.type()) && !Expressions.canFail(reordered);
        return createTerm(coefficient, Kind.SUM, List.of(isEquivalent ? reordered : product), filter);
    }

    private List<Term> createTerm(
            BigDecimal coefficient, Kind kind, List<Expression> arguments, List<Expression> filter) {
        List<Expression> conjuncts = new ArrayList<>(Predicates.splitConjuncts(
                filter.stream().map(nullability::removeTruthTest).toList()));
        List<Expression> nullChecks = Predicates.extract(conjuncts, conjunct -> conjunct.isCall("is_not_null"));
        Nullability filtered = nullability.assume(List.copyOf(conjuncts));
        nullChecks.forEach(check ->
                conjuncts.addAll(filtered.toNotNullConjuncts(check.getChildren().getFirst())));
        return Predicates.isContradiction(conjuncts)
                ? List.of()
                : List.of(new Term(
                        coefficient,
                        new Measure(kind, arguments, Predicates.subtract(conjuncts, nullability.conjuncts()))));
    }
}
