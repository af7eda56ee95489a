package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.STATEMENT_TOO_COMPLEX;
import static dev.carpool.sql.function.ExpressionFactory.nullOf;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Lists;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.value.EvaluationBudget;
import dev.carpool.sql.value.Values;
import java.time.DateTimeException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One overload of a function or operator. Its Java implementation defines the semantics: it folds constants, and
 * DuckDB calls it for the rest, unless a template or a specialization gives equivalent native SQL.
 */
final class ScalarFunction {
    /** Computes the result, or null for SQL NULL. */
    interface Implementation {
        @Nullable
        Object evaluate(Arguments arguments);
    }

    /** Returns a faster equivalent of a call whose arguments are converted and not all constant, or null. */
    interface Specialization {
        @Nullable
        Expression specialize(List<Expression> arguments);
    }

    static final String ANY = "any";
    static final String ANY_ELEMENT = "anyelement";
    static final String ANY_ARRAY = "anyarray";

    private static final Pattern DECLARATION = Pattern.compile("(\\S+)\\((.*?)(\\.\\.\\.)?\\) (\\S+)");

    private static final Duration FOLDING_TIMEOUT = Duration.ofSeconds(5);

    private final String key;
    private final String name;
    private final List<String> parameters;
    private final boolean isVariadic;
    private final String result;
    private final Implementation implementation;
    private @Nullable String template;
    private Specialization specialization = _ -> null;
    private Predicate<List<Expression>> isSafe = _ -> false;
    private Predicate<List<Expression>> isTemplateUsable = _ -> true;
    private boolean isStrict = true;

    /** The declaration is {@code name(type, type) type}. A trailing {@code ...} repeats the last parameter. */
    ScalarFunction(String declaration, Implementation implementation) {
        Matcher parts = DECLARATION.matcher(declaration);
        if (!parts.matches()) {
            throw new IllegalArgumentException("Malformed function declaration: " + declaration);
        }
        this.name = parts.group(1);
        this.parameters =
                parts.group(2).isEmpty() ? List.of() : List.of(parts.group(2).split(", ", -1));
        this.isVariadic = parts.group(3) != null;
        this.result = parts.group(4);
        this.key = name + "(" + String.join(",", parameters) + ")";
        this.implementation = implementation;
    }

    /** Sets native DuckDB SQL that cannot fail. */
    ScalarFunction withSql(String sqlTemplate) {
        return withFailingSql(sqlTemplate).neverFails();
    }

    /** Like {@link #withSql}, but calls whose arguments do not satisfy {@code condition} are evaluated in Java. */
    ScalarFunction withSqlIf(Predicate<List<Expression>> condition, String sqlTemplate) {
        isTemplateUsable = condition;
        return withSql(sqlTemplate);
    }

    /** Sets native DuckDB SQL that raises the same errors as the implementation. */
    ScalarFunction withFailingSql(String sqlTemplate) {
        template = sqlTemplate;
        return this;
    }

    ScalarFunction withSpecialization(Specialization value) {
        specialization = value;
        return this;
    }

    ScalarFunction neverFails() {
        return neverFailsIf(_ -> true);
    }

    ScalarFunction neverFailsIf(Predicate<List<Expression>> condition) {
        isSafe = condition;
        return this;
    }

    /** Makes the implementation receive NULL arguments. */
    ScalarFunction acceptsNulls() {
        isStrict = false;
        return this;
    }

    String getKey() {
        return key;
    }

    String getName() {
        return name;
    }

    String getResult() {
        return result;
    }

    boolean acceptsCount(int argumentCount) {
        return isVariadic ? argumentCount >= parameters.size() : argumentCount == parameters.size();
    }

    String getParameter(int index) {
        return parameters.get(Math.min(index, parameters.size() - 1));
    }

    @Nullable
    Object evaluate(Arguments arguments) {
        if (isStrict && arguments.values().contains(null)) {
            return null;
        }
        try {
            return implementation.evaluate(arguments);
        } catch (ArithmeticException | DateTimeException _) {
            throw Values.createRangeError(arguments.resultType());
        }
    }

    /** Builds a call from converted arguments. A constant call that fails is left to fail if it is reached. */
    Expression createCall(List<Expression> arguments, SqlType resultType) {
        if (isStrict && Lists.anyMatch(arguments, Literals::isNull)) {
            return nullOf(resultType);
        }
        JavaCall javaCall = new JavaCall(
                this,
                Lists.map(arguments, Expression::type),
                resultType,
                BindingSession.getZone(),
                ZoneDependencies.findArgumentDigest(name, arguments, resultType));
        if (Lists.allMatch(arguments, Literal.class::isInstance)) {
            List<@Nullable String> texts = arguments.stream()
                    .<@Nullable String>map(argument -> ((Literal) argument).text())
                    .toList();
            try {
                return BindingSession.fold(() -> EvaluationBudget.call(
                        FOLDING_TIMEOUT, () -> Literals.of(javaCall.evaluate(texts), resultType)));
            } catch (CarpoolException exception) {
                if (exception.getCode() == STATEMENT_TOO_COMPLEX) {
                    throw exception;
                }
                return new Call(name, javaCall.toTemplate(), arguments, resultType, true);
            }
        }
        Expression specialized = specialization.specialize(arguments);
        if (specialized != null) {
            return specialized;
        }
        return new Call(
                name,
                template != null && isTemplateUsable.test(arguments) ? template : javaCall.toTemplate(),
                arguments,
                resultType,
                !isSafe.test(arguments));
    }
}
