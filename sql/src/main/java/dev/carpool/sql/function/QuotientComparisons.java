package dev.carpool.sql.function;

import static dev.carpool.sql.function.ExpressionFactory.arithmetic;
import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.function.ExpressionFactory.nullOf;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.value.Types;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Compares a numeric quotient with a constant by multiplying, which cannot fail. A scan then evaluates the comparison,
 * where it would otherwise return each pair of operands.
 */
public final class QuotientComparisons {
    /** PostgreSQL rounds a quotient to at least 16 digits, which cannot hide a difference within this many. */
    private static final int MAX_DIGITS = 14;

    /** The result repeats its operands, so nested comparisons would grow exponentially. */
    private static final int MAX_NODE_COUNT = 32;

    private QuotientComparisons() {}

    /**
     * Returns {@code value operator bound}, if value is a quotient of small operands.
     *
     * @param compareDirectly compares another quotient, which raises the error of a zero divisor
     */
    static Optional<Expression> findComparison(
            String operator, Expression value, Expression bound, UnaryOperator<Expression> compareDirectly) {
        BigDecimal number = Literals.findNumber(bound);
        if (number == null
                || number.precision() > MAX_DIGITS
                || !bound.type().isExactNumber()
                || !(value instanceof Call division && division.name().equals("/"))
                || division.type().kind() != SqlType.Kind.NUMERIC
                || !division.arguments().stream().allMatch(QuotientComparisons::isPlainNumber)) {
            return Optional.empty();
        }
        Expression dividend = Casts.removeWidening(division.arguments().getFirst());
        Expression original = Casts.removeWidening(division.arguments().getLast());
        Expression divisor = removeNullIfZero(original);
        Expression product = arithmetic("*", Casts.convert(divisor, Types.NUMERIC), bound);
        if (!isPlainNumber(product)
                || dividend.type().getIntegerDigits()
                                + Math.max(
                                        dividend.type().scale(), product.type().scale())
                        > MAX_DIGITS) {
            return Optional.empty();
        }
        Expression result = CaseBranch.createCase(
                compare(">", divisor, literal(0)),
                compare(operator, dividend, product),
                CaseBranch.createGuard(
                        compare("<", divisor, literal(0)), compare(Comparisons.mirror(operator), dividend, product)));
        // The common type of the dividend and the product may be too narrow for the product.
        if (Expressions.canFail(result)) {
            return Optional.empty();
        }
        if (!divisor.equals(original) || !division.canFail()) {
            return Optional.of(result);
        }
        Expression isZero = compare("=", divisor, literal(0));
        Expression irregular = new Call(
                division.name(),
                division.template(),
                division.arguments().stream()
                        .map(operand -> CaseBranch.createGuard(isZero, operand))
                        .toList(),
                division.type(),
                true);
        return Optional.of(ExpressionFactory.coalesce(List.of(result, compareDirectly.apply(irregular))));
    }

    /** Returns the {@code x} of {@code nullif(x, 0)}, or any other value itself. */
    public static Expression removeNullIfZero(Expression value) {
        Expression operand = CaseBranch.findOnlyNonNull(value).result();
        return value.equals(CaseBranch.createCase(compare("=", operand, literal(0)), nullOf(operand.type()), operand))
                ? operand
                : value;
    }

    private static boolean isPlainNumber(Expression value) {
        return value.type().isExactNumber()
                && !Expressions.canFail(value)
                && value.streamNodes().count() <= MAX_NODE_COUNT;
    }
}
