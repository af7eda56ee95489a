package dev.carpool.storage.columnar;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.QuotientPart;
import dev.carpool.storage.columnar.RowFunction.Binary;
import dev.carpool.storage.columnar.RowFunction.Choice;
import dev.carpool.storage.columnar.RowFunction.Constant;
import dev.carpool.storage.columnar.RowFunction.Operator;
import dev.carpool.storage.columnar.RowFunction.Unary;
import dev.carpool.storage.columnar.RowFunction.UnaryOperator;
import dev.carpool.transport.codec.ColumnVector;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the expressions that Java evaluates: comparisons, logic, CASE, exact arithmetic, and rounding or division by
 * a constant, on types that are ordered like their integers. Each method returns null for anything else.
 *
 * @param operands returns the function of an expression that is to be read as a whole, such as a column
 * @param fallback returns the function of an expression that Java cannot evaluate
 */
record FunctionCompiler(
        Function<Expression, @Nullable RowFunction> operands, Function<Expression, @Nullable RowFunction> fallback) {
    static final RowFunction ZERO = new Constant(0);
    static final RowFunction ONE = new Constant(1);
    static final RowFunction NULL = new Constant(PackedColumn.NULL);

    static final int MAX_LONG_DIGITS = 18;

    /** Each argument costs a pass over the rows, so a longer call is cheaper as a map. */
    static final int MAX_ARGUMENT_COUNT = 16;

    private static final Pattern DECIMAL = Pattern.compile("-?\\d{1,18}(\\.\\d{1,18})?");
    private static final Pattern DATE_TIME =
            Pattern.compile("\\d{4}-\\d\\d-\\d\\d( \\d\\d:\\d\\d:\\d\\d(\\.\\d{1,6})?)?");

    @Nullable
    RowFunction findNumber(Expression expression) {
        if (!ValueDictionary.isOrderedInteger(expression.type())) {
            return null;
        }
        RowFunction function = operands.apply(expression);
        if (function == null) {
            function = switch (expression) {
                case Literal literal -> findConstant(literal);
                case Call call
                when call.name().equals("in") && call.arguments().size() > MAX_ARGUMENT_COUNT -> findMembership(call);
                case Call call when !call.canFail() && call.arguments().size() <= MAX_ARGUMENT_COUNT -> findCall(call);
                default -> null;
            };
        }
        return function != null ? function : fallback.apply(expression);
    }

    /** Returns the flag of AND or OR over at least one condition: 1 if it is true, and 0 if it is false or NULL. */
    @Nullable
    RowFunction findFlag(Operator operator, List<Expression> conditions) {
        return combine(conditions, this::findFlag, flags -> Binary.reduce(operator, flags));
    }

    static @Nullable RowFunction rescale(@Nullable RowFunction function, int scale, int targetScale) {
        if (function == null || targetScale < scale || targetScale - scale > MAX_LONG_DIGITS) {
            return null;
        }
        return targetScale == scale
                ? function
                : new Binary(Operator.MULTIPLY, function, new Constant(Math.powExact(10L, targetScale - scale)));
    }

    private @Nullable RowFunction findFlag(Expression condition) {
        RowFunction flag = (condition instanceof Call call && isLogical(call) && operands.apply(call) == null)
                ? findFlag(call.name().equals("and") ? Operator.AND : Operator.OR, call.arguments())
                : null;
        return flag != null ? flag : combine(List.of(condition), this::findNumber, values -> isTrue(values.getFirst()));
    }

    private @Nullable RowFunction findCall(Call call) {
        List<Expression> arguments = call.arguments();
        SqlType type = call.type();
        return switch (getOperatorName(call) + "/" + Math.min(arguments.size(), 3)) {
            case "cast/1" -> type.isExactNumber() ? findNumberCast(call) : null;
            case "negate/1" ->
                combineAs(type, arguments, values -> new Binary(Operator.SUBTRACT, ZERO, values.getFirst()));
            case "+/2" ->
                type.isExactNumber() ? combineAs(type, arguments, values -> Binary.reduce(Operator.ADD, values)) : null;
            case "-/2" ->
                type.isExactNumber()
                        ? combineAs(
                                arguments.getFirst().type().equals(SqlType.DATE) ? SqlType.DATE : type,
                                arguments,
                                values -> Binary.reduce(Operator.SUBTRACT, values))
                        : null;
            case "add_partials/2" ->
                type.isExactNumber()
                        ? combineAs(
                                type,
                                arguments,
                                values -> Binary.reduce(
                                        Operator.ADD,
                                        values.stream()
                                                .<RowFunction>map(value -> new Unary(UnaryOperator.NULL_TO_ZERO, value))
                                                .toList()))
                        : null;
            case "*/2" -> type.isExactNumber() ? findProduct(arguments, type.scale()) : null;
            case "=/2" -> findComparison(Operator.EQUAL, arguments);
            case "<>/2" -> findComparison(Operator.NOT_EQUAL, arguments);
            case "</2" -> findComparison(Operator.LESS, arguments);
            case "<=/2" -> findComparison(Operator.LESS_OR_EQUAL, arguments);
            case ">/2" -> findComparison(Operator.LESS, arguments.reversed());
            case ">=/2" -> findComparison(Operator.LESS_OR_EQUAL, arguments.reversed());
            case "in/2", "in/3" ->
                combine(
                        arguments.subList(1, arguments.size()),
                        item -> findComparison(Operator.EQUAL, List.of(arguments.getFirst(), item)),
                        FunctionCompiler::createOr);
            case "or/2", "or/3" -> combine(arguments, this::findNumber, FunctionCompiler::createOr);
            case "and/2", "and/3" ->
                combine(
                        arguments,
                        this::findNumber,
                        values -> negate(createOr(
                                values.stream().map(FunctionCompiler::negate).toList())));
            case "not/1" -> combine(arguments, this::findNumber, values -> negate(values.getFirst()));
            case "is_null/1" -> combine(arguments, this::findNumber, values -> negate(isNotNull(values.getFirst())));
            case "is_not_null/1" -> combine(arguments, this::findNumber, values -> isNotNull(values.getFirst()));
            case "is_not_distinct_from/2" -> findComparison(Operator.NOT_DISTINCT, arguments);
            case "coalesce/2", "coalesce/3" ->
                combineAs(type, arguments, values -> Binary.reduce(Operator.COALESCE, values));
            case "greatest/2", "greatest/3" ->
                combineAs(type, arguments, values -> Binary.reduce(Operator.GREATEST, values));
            case "least/2", "least/3" -> combineAs(type, arguments, values -> Binary.reduce(Operator.LEAST, values));
            case "abs/1" -> findScalar(ScalarOperator.ABSOLUTE_VALUE, arguments.getFirst(), type, 1);
            case "sign/1" ->
                findScalar(
                        ScalarOperator.SIGN,
                        arguments.getFirst(),
                        arguments.getFirst().type(),
                        1);
            case "trunc/1" -> findRounding(ScalarOperator.TRUNCATED_QUOTIENT, arguments.getFirst(), type);
            case "floor/1" -> findRounding(ScalarOperator.FLOOR_QUOTIENT, arguments.getFirst(), type);
            case "ceil/1" -> findRounding(ScalarOperator.CEILING_QUOTIENT, arguments.getFirst(), type);
            case "//2" ->
                type.isInteger()
                        ? findScalar(
                                ScalarOperator.TRUNCATED_QUOTIENT, arguments.getFirst(), type, findDivisor(call, type))
                        : null;
            case "%/2" -> findScalar(ScalarOperator.REMAINDER, arguments.getFirst(), type, findDivisor(call, type));
            case "floor_divide/2" -> {
                SqlType source = arguments.getFirst().type();
                yield findScalar(
                        ScalarOperator.FLOOR_QUOTIENT, arguments.getFirst(), source, findDivisor(call, source));
            }
            case SplitSums.HIGH_NAME + "/1", SplitSums.LOW_NAME + "/1" ->
                findScalar(
                        call.name().equals(SplitSums.HIGH_NAME)
                                ? ScalarOperator.TRUNCATED_QUOTIENT
                                : ScalarOperator.REMAINDER,
                        arguments.getFirst(),
                        arguments.getFirst().type(),
                        SplitSums.BASE);
            case QuotientPart.FUNCTION_NAME + "/3" ->
                combine(
                        arguments.subList(0, 2),
                        this::findNumber,
                        values -> new RowFunction.Quotient(
                                QuotientPart.fromIndex(findDivisor(call, SqlType.INTEGER)),
                                values.get(0),
                                values.get(1),
                                arguments.get(0).type().scale(),
                                arguments.get(1).type().scale()));
            case "$exceeds_bigint/1" ->
                // A greater value fails the bound on the operand's magnitude.
                combine(
                        arguments,
                        this::findNumber,
                        values -> isTrue(new Binary(Operator.LESS, new Constant(Long.MAX_VALUE), values.getFirst())));
            case "case/3" -> arguments.size() % 2 == 1 ? findCase(arguments, type) : null;
            default -> null;
        };
    }

    private @Nullable RowFunction findNumberCast(Call cast) {
        Expression value = cast.arguments().getFirst();
        boolean isNative = cast.name().equals("cast") && isNativeCast(cast);
        if (isNative && value.type().equals(SqlType.BOOLEAN) && cast.type().isInteger()) {
            return findNumber(value);
        }
        return (isNative && value.type().scale() > cast.type().scale())
                ? findRounding(ScalarOperator.ROUNDED_QUOTIENT, value, cast.type())
                : findAs(value, cast.type());
    }

    private static boolean isNativeCast(Call call) {
        return call.template().equals("CAST({0} AS " + call.type().getDuckDbType() + ")");
    }

    /** Removes the fractional digits of an exact number that a type lacks. */
    private @Nullable RowFunction findRounding(ScalarOperator operator, Expression value, SqlType type) {
        int digitCount = value.type().scale() - type.scale();
        return (type.isExactNumber() && digitCount >= 0 && digitCount <= MAX_LONG_DIGITS)
                ? findScalar(operator, value, value.type(), Math.powExact(10L, digitCount))
                : null;
    }

    /** Applies an operator to a value's integer in an exact type, if the constant is positive. */
    private @Nullable RowFunction findScalar(ScalarOperator operator, Expression value, SqlType type, long constant) {
        RowFunction operand = (constant > 0 && type.isExactNumber()) ? findAs(value, type) : null;
        return operand == null ? null : new RowFunction.Scalar(operator, operand, constant);
    }

    /** Returns the integer that represents a call's last argument in a type, or 0 unless that is a literal. */
    private static long findDivisor(Call call, SqlType type) {
        long[] numbers = findNumbers(List.of(call.arguments().getLast()), type);
        return numbers == null ? 0 : numbers[0];
    }

    /** The arithmetic on a residual's partial aggregates has one name, which no rewrite interprets. */
    private static String getOperatorName(Call call) {
        if (!call.name().equals("$residual")) {
            return call.name();
        }
        return switch (call.template()) {
            case "({0} * {1})" -> "*";
            case "(coalesce({0}, 0) + coalesce({1}, 0))" -> "add_partials";
            default -> isNativeCast(call) ? "cast" : "";
        };
    }

    /** Multiplies exact numbers. */
    @Nullable
    RowFunction findProduct(List<Expression> factors, int targetScale) {
        return rescale(
                combine(
                        factors,
                        factor -> factor.type().isExactNumber() ? findNumber(factor) : null,
                        values -> Binary.reduce(Operator.MULTIPLY, values)),
                factors.stream().mapToInt(factor -> factor.type().scale()).sum(),
                targetScale);
    }

    private @Nullable RowFunction findMembership(Call list) {
        Expression value = list.arguments().getFirst();
        long[] numbers = list.canFail()
                ? null
                : findNumbers(list.arguments().subList(1, list.arguments().size()), value.type());
        RowFunction operand = (numbers == null || ValueBounds.compute(numbers).hasNulls()) ? null : findNumber(value);
        return (numbers == null || operand == null)
                ? null
                : new RowFunction.Membership(operand, ValueSet.of(ColumnVector.Longs.of(numbers)));
    }

    private @Nullable RowFunction findComparison(Operator operator, List<Expression> arguments) {
        SqlType type = arguments.stream()
                .map(Expression::type)
                .max(Comparator.comparingInt(SqlType::scale))
                .orElseThrow();
        return combineAs(type, arguments, values -> Binary.reduce(operator, values));
    }

    private @Nullable RowFunction findCase(List<Expression> arguments, SqlType type) {
        if (arguments.size() == 1) {
            return findAs(arguments.getFirst(), type);
        }
        RowFunction condition = findFlag(arguments.getFirst());
        RowFunction result = findAs(arguments.get(1), type);
        RowFunction otherwise = findCase(arguments.subList(2, arguments.size()), type);
        return (condition == null || result == null || otherwise == null)
                ? null
                : new Choice(condition, result, otherwise);
    }

    /** Converts an expression to a type that represents all of its values in the same way, or with more fractional digits. */
    private @Nullable RowFunction findAs(Expression expression, SqlType type) {
        SqlType source = expression.type();
        boolean isCompatible = source.isExactNumber() ? type.isExactNumber() : source.kind() == type.kind();
        return (isCompatible && source.scale() <= type.scale())
                ? rescale(findNumber(expression), source.scale(), type.scale())
                : null;
    }

    private @Nullable RowFunction combineAs(
            SqlType type, List<Expression> arguments, Function<List<RowFunction>, RowFunction> combiner) {
        return combine(arguments, argument -> findAs(argument, type), combiner);
    }

    private static @Nullable RowFunction combine(
            List<Expression> arguments,
            Function<Expression, @Nullable RowFunction> compiler,
            Function<List<RowFunction>, RowFunction> combiner) {
        List<RowFunction> functions = new ArrayList<>();
        for (Expression argument : arguments) {
            RowFunction function = compiler.apply(argument);
            if (function == null) {
                return null;
            }
            functions.add(function);
        }
        return combiner.apply(functions);
    }

    private static RowFunction createOr(List<RowFunction> conditions) {
        return Binary.reduce(Operator.OR, conditions);
    }

    private static boolean isLogical(Call call) {
        return (call.name().equals("and") || call.name().equals("or"))
                && call.arguments().size() <= MAX_ARGUMENT_COUNT;
    }

    private static RowFunction negate(RowFunction condition) {
        return new Binary(Operator.EQUAL, condition, ZERO);
    }

    private static RowFunction isTrue(RowFunction condition) {
        return new Unary(UnaryOperator.IS_TRUE, condition);
    }

    private static RowFunction isNotNull(RowFunction value) {
        return new Unary(UnaryOperator.IS_NOT_NULL, value);
    }

    /** Returns the integers that represent literals in a type, or null if one has none. */
    static long @Nullable [] findNumbers(List<Expression> literals, SqlType type) {
        long[] numbers = new long[literals.size()];
        for (int index = 0; index < numbers.length; index++) {
            if (!(literals.get(index) instanceof Literal literal)
                    || !ValueDictionary.isOrderedInteger(type)
                    || !(type.isExactNumber()
                            ? literal.type().isExactNumber()
                            : literal.type().kind() == type.kind())
                    || !(findConstant(new Literal(literal.text(), type)) instanceof Constant(long number))) {
                return null;
            }
            numbers[index] = number;
        }
        return numbers;
    }

    private static @Nullable RowFunction findConstant(Literal literal) {
        String text = literal.text();
        SqlType type = literal.type();
        if (text == null) {
            return NULL;
        }
        if (type.kind() == SqlType.Kind.BOOLEAN) {
            return text.equals("true") ? ONE : text.equals("false") ? ZERO : null;
        }
        try {
            if (type.isExactNumber()) {
                long value = DECIMAL.matcher(text).matches()
                        ? new BigDecimal(text).movePointRight(type.scale()).longValueExact()
                        : PackedColumn.NULL;
                return value == PackedColumn.NULL ? null : new Constant(value);
            }
            if (!DATE_TIME.matcher(text).matches()) {
                return null;
            }
            return new Constant(
                    type.kind() == SqlType.Kind.DATE
                            ? LocalDate.parse(text).toEpochDay()
                            : ChronoUnit.MICROS.between(
                                    LocalDate.EPOCH.atStartOfDay(), LocalDateTime.parse(text.replace(' ', 'T'))));
        } catch (ArithmeticException | DateTimeException e) {
            return null;
        }
    }
}
