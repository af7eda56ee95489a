package dev.carpool.sql.function;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Builds expressions with PostgreSQL's typing, in canonical form and with constants folded. */
public final class ExpressionFactory {
    public static final Literal TRUE = new Literal("true", SqlType.BOOLEAN);
    public static final Literal FALSE = new Literal("false", SqlType.BOOLEAN);

    /** Each guard repeats the operands before it, so the SQL grows quadratically up to this count. */
    private static final int MAX_GUARDED_OPERANDS = 32;

    /** The later operands share one guard, which doubles the SQL. A list with more nodes has none, to stay within the size limit. */
    private static final int MAX_SHARED_GUARD_NODE_COUNT = 1000;

    /** DuckDB optimizes an OR in over quadratic time, and cannot be interrupted. It skips one inside {@code least()}. */
    private static final int MAX_OPTIMIZED_DISJUNCTS = 64;

    private ExpressionFactory() {}

    /** Returns an integer literal, or a bigint literal if the value needs one. */
    public static Literal literal(long value) {
        return new Literal(Long.toString(value), value == (int) value ? SqlType.INTEGER : SqlType.BIGINT);
    }

    public static Literal literal(String text) {
        return new Literal(text, SqlType.TEXT);
    }

    public static Literal literal(boolean value) {
        return value ? TRUE : FALSE;
    }

    public static Literal nullOf(SqlType type) {
        return new Literal(null, type);
    }

    public static Expression and(List<Expression> operands) {
        return createJunction("and", operands, TRUE, FALSE);
    }

    public static Expression or(List<Expression> operands) {
        return createJunction("or", operands, FALSE, TRUE);
    }

    /** DuckDB does not short-circuit, so an operand that can fail is evaluated only if those before it do not decide. */
    private static Expression createJunction(
            String name, List<Expression> operands, Literal identity, Literal absorbing) {
        Set<Expression> distinctTerms = new LinkedHashSet<>();
        operands.forEach(
                operand -> distinctTerms.addAll(operand.isCall(name) ? operand.getChildren() : List.of(operand)));
        distinctTerms.remove(identity);
        List<Expression> terms = List.copyOf(distinctTerms);
        if (terms.contains(absorbing)) {
            return absorbing;
        }
        if (terms.size() <= 1) {
            return terms.isEmpty() ? identity : terms.getFirst();
        }
        String separator = " " + name.toUpperCase(Locale.ROOT) + " ";
        List<String> operandSql = new ArrayList<>();
        List<String> sharedOperandSql = new ArrayList<>();
        int lastSharedIndex = 0;
        boolean allowsSharedGuard =
                terms.size() > MAX_GUARDED_OPERANDS && countNodes(terms, 0) <= MAX_SHARED_GUARD_NODE_COUNT;
        for (int index = 0; index < terms.size(); index++) {
            String placeholder = "{" + index + "}";
            boolean allowsGuard = index < MAX_GUARDED_OPERANDS || allowsSharedGuard;
            if (index == 0 || !allowsGuard || !Expressions.canFail(terms.get(index))) {
                operandSql.add(placeholder);
            } else if (index < MAX_GUARDED_OPERANDS) {
                operandSql.add(createGuardSql(index, absorbing, placeholder));
            } else {
                sharedOperandSql.add(placeholder);
                lastSharedIndex = index;
            }
        }
        if (!sharedOperandSql.isEmpty()) {
            operandSql.add(createGuardSql(lastSharedIndex, absorbing, String.join(separator, sharedOperandSql)));
        }
        boolean isOpaque = name.equals("or") && terms.size() > MAX_OPTIMIZED_DISJUNCTS;
        return new Call(
                name,
                (isOpaque ? "least(" : "(") + String.join(separator, operandSql) + ")",
                terms,
                SqlType.BOOLEAN,
                false);
    }

    /** Adds the nodes of expressions to initialCount, and stops once that exceeds the limit of a shared guard. */
    private static int countNodes(List<Expression> expressions, int initialCount) {
        int nodeCount = initialCount;
        for (int index = 0; index < expressions.size() && nodeCount <= MAX_SHARED_GUARD_NODE_COUNT; index++) {
            nodeCount = countNodes(expressions.get(index).getChildren(), nodeCount + 1);
        }
        return nodeCount;
    }

    /** Returns a template that evaluates guardedSql only if none of the first operandCount operands is absorbing. */
    private static String createGuardSql(int operandCount, Literal absorbing, String guardedSql) {
        return IntStream.range(0, operandCount)
                .mapToObj(index -> " WHEN {%d} IS %2$s THEN %2$s".formatted(index, absorbing.text()))
                .collect(Collectors.joining("", "(CASE", " ELSE " + guardedSql + " END)"));
    }

    public static Expression not(Expression operand) {
        if (operand instanceof Literal) {
            return Literals.isNull(operand) ? operand : literal(operand.equals(FALSE));
        }
        if (operand instanceof Call call) {
            List<Expression> arguments = call.arguments();
            Optional<Expression> negation = switch (call.name()) {
                case "not" -> Optional.of(arguments.getFirst());
                case "is_null" -> Optional.of(isNotNull(arguments.getFirst()));
                case "is_not_null" -> Optional.of(isNull(arguments.getFirst()));
                default -> Comparisons.findNegation(call);
            };
            if (negation.isPresent()) {
                return negation.get();
            }
        }
        return new Call("not", "(NOT {0})", List.of(operand), SqlType.BOOLEAN, false);
    }

    public static Expression isNull(Expression value) {
        if (value instanceof Literal) {
            return literal(Literals.isNull(value));
        }
        return new Call("is_null", "({0} IS NULL)", List.of(MixedScale.getValue(value)), SqlType.BOOLEAN, false);
    }

    public static Expression isNotNull(Expression value) {
        return value instanceof Literal
                ? literal(!Literals.isNull(value))
                : Expressions.isNotNull(MixedScale.getValue(value));
    }

    /** The operator is one of {@code = <> < <= > >=}. */
    public static Expression compare(String operator, Expression left, Expression right) {
        return Comparisons.create(operator, left, right);
    }

    public static Expression in(Expression value, List<Expression> candidates) {
        return Comparisons.createIn(value, candidates);
    }

    public static Expression arithmetic(String operator, Expression left, Expression right) {
        return call(operator, left, right);
    }

    /** Calls a built-in scalar function or operator. */
    public static Expression call(String name, Expression... arguments) {
        return FunctionRegistry.BUILT_IN.createCall(name, List.of(arguments));
    }

    /** Returns an expression of exactly the target type. */
    public static Expression cast(Expression value, SqlType target) {
        Expression converted = Casts.convert(value, target);
        if (converted.type().equals(target)) {
            return converted;
        }
        if (converted instanceof Literal || !converted.type().isExactNumber()) {
            return Casts.relabel(converted, target);
        }
        return new Call("cast", TextFormat.getNumberTemplate(converted.type()), List.of(converted), target, false);
    }

    /** The arguments are pairs of a condition and a result, followed by the ELSE result. */
    public static Expression caseWhen(List<Expression> arguments) {
        return Conditionals.createCase(arguments);
    }

    public static Expression coalesce(List<Expression> arguments) {
        return Conditionals.createCoalesce(arguments);
    }
}
