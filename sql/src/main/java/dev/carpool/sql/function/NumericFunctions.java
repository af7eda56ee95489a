package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION;
import static dev.carpool.core.ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE;
import static dev.carpool.sql.function.ExpressionFactory.cast;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.value.Numerics;
import dev.carpool.sql.value.Types;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operators and functions of numeric. Operations that keep a fixed scale run as native decimal arithmetic. */
final class NumericFunctions {
    /** A result type that needs more than 38 digits stays native, with an overflow check, up to this scale. */
    private static final int MAX_CHECKED_SCALE = 10;

    private static final int MAX_FACTORIAL_ARGUMENT = 32177;

    private NumericFunctions() {}

    static void register(FunctionRegistry registry) {
        registerOperators(registry);
        registerRounding(registry);
        registry.define("sqrt(numeric) numeric", call -> Numerics.sqrt(call.getNumeric(0)));
        registry.define("exp(numeric) numeric", call -> Numerics.exp(call.getNumeric(0)));
        registry.define("ln(numeric) numeric", call -> Numerics.ln(call.getNumeric(0)));
        registry.define("log(numeric) numeric", call -> Numerics.log(BigDecimal.TEN, call.getNumeric(0)));
        registry.define("log(numeric, numeric) numeric", call -> Numerics.log(call.getNumeric(0), call.getNumeric(1)));
        registry.define(
                "power(numeric, numeric) numeric", call -> Numerics.power(call.getNumeric(0), call.getNumeric(1)));
        registry.define(
                "div(numeric, numeric) numeric",
                call -> call.getNumeric(0).divide(Numerics.checkDivisor(call.getNumeric(1)), 0, RoundingMode.DOWN));
        registry.define("gcd(numeric, numeric) numeric", NumericFunctions::computeGcd);
        registry.define("lcm(numeric, numeric) numeric", call -> {
            BigDecimal gcd = computeGcd(call);
            return gcd.signum() == 0
                    ? gcd
                    : call.getNumeric(0)
                            .divideToIntegralValue(gcd)
                            .multiply(call.getNumeric(1))
                            .abs()
                            .setScale(gcd.scale(), RoundingMode.UNNECESSARY);
        });
        registry.define("scale(numeric) int4", call -> (long) call.getNumeric(0).scale())
                .neverFails();
        registry.define("min_scale(numeric) int4", call ->
                        (long) Numerics.trimScale(call.getNumeric(0)).scale())
                .neverFails();
        registry.define("trim_scale(numeric) numeric", call -> Numerics.trimScale(call.getNumeric(0)))
                .neverFails();
        registry.define("factorial(int8) numeric", call -> computeFactorial(call.getLong(0)));
        registry.define("width_bucket(numeric, numeric, numeric, int4) int4", NumericFunctions::computeBucket)
                .neverFailsIf(arguments -> succeedsForZero("width_bucket", arguments));
        registry.defineAlias("log10", "log");
        registry.defineAlias("pow", "power");
        registry.defineAlias("^", "power");

        registry.define(
                        MixedScale.FUNCTION_NAME + "(numeric, int4) numeric",
                        call -> Numerics.round(call.getNumeric(0), call.getLong(1), RoundingMode.HALF_UP))
                .neverFails();
        registry.define(
                "$fit(numeric, int4, int4) numeric",
                call -> Numerics.fit(call.getNumeric(0), call.getInt(1), call.getInt(2)));

        registry.define(
                "$variance(int8, numeric, numeric, bool, bool) numeric",
                call -> Numerics.computeVariance(
                        call.getLong(0),
                        call.getNumeric(1),
                        call.getNumeric(2),
                        call.getBoolean(3),
                        call.getBoolean(4)));
    }

    /** Returns whether the arguments after the first are constants that the function accepts. */
    static boolean succeedsForZero(String name, List<Expression> arguments) {
        List<Expression> probe = new ArrayList<>(arguments);
        probe.set(
                0,
                Casts.convert(
                        literal(0), Types.removeModifiers(arguments.getFirst().type())));
        return probe.stream().allMatch(Literal.class::isInstance)
                && FunctionRegistry.BUILT_IN.createCall(name, probe) instanceof Literal;
    }

    private static void registerOperators(FunctionRegistry registry) {
        registry.define(
                        "+(numeric, numeric) numeric",
                        call -> call.getNumeric(0).add(call.getNumeric(1)))
                .withSpecialization(arguments -> specializeArithmetic("+", arguments));
        registry.define(
                        "-(numeric, numeric) numeric",
                        call -> call.getNumeric(0).subtract(call.getNumeric(1)))
                .withSpecialization(arguments -> specializeArithmetic("-", arguments));
        registry.define(
                        "*(numeric, numeric) numeric",
                        call -> call.getNumeric(0).multiply(call.getNumeric(1)))
                .withSpecialization(arguments -> specializeArithmetic("*", arguments));
        registry.define(
                        "%(numeric, numeric) numeric",
                        call -> Numerics.remainder(call.getNumeric(0), call.getNumeric(1)))
                .withSpecialization(NumericFunctions::specializeRemainder);
        registry.define("/(numeric, numeric) numeric", call -> Numerics.divide(call.getNumeric(0), call.getNumeric(1)))
                .neverFailsIf(arguments -> Literals.isNonZeroNumber(arguments.getLast()));
        registry.define("+(numeric) numeric", call -> call.get(0)).withSpecialization(List::getFirst);
        registry.define("-(numeric) numeric", call -> call.getNumeric(0).negate())
                .withSpecialization(arguments -> specializeUnary("negate", "(- {0})", arguments.getFirst()))
                .neverFails();
        registry.define("abs(numeric) numeric", call -> call.getNumeric(0).abs())
                .withSpecialization(arguments -> specializeUnary("abs", "abs({0})", arguments.getFirst()))
                .neverFails();
        registry.define(
                        "sign(numeric) numeric",
                        call -> BigDecimal.valueOf(call.getNumeric(0).signum()))
                .withSpecialization(arguments -> MixedScale.hasExactValue(arguments.getFirst())
                        ? new Call(
                                "sign",
                                "CAST(sign({0}) AS DECIMAL(1,0))",
                                List.of(MixedScale.getValue(arguments.getFirst())),
                                SqlType.numeric(1, 0),
                                false)
                        : null)
                .neverFails();
    }

    private static void registerRounding(FunctionRegistry registry) {
        Map.of(
                        "round",
                        RoundingMode.HALF_UP,
                        "trunc",
                        RoundingMode.DOWN,
                        "floor",
                        RoundingMode.FLOOR,
                        "ceil",
                        RoundingMode.CEILING)
                .forEach((name, mode) -> {
                    registry.define(name + "(numeric) numeric", call -> Numerics.round(call.getNumeric(0), 0, mode))
                            .withSpecialization(arguments -> specializeRounding(name, arguments.getFirst(), 0))
                            .neverFails();
                    if (mode == RoundingMode.HALF_UP || mode == RoundingMode.DOWN) {
                        registry.define(
                                        name + "(numeric, int4) numeric",
                                        call -> Numerics.round(call.getNumeric(0), call.getLong(1), mode))
                                .withSpecialization(
                                        arguments -> Literals.findValue(arguments.getLast()) instanceof Long scale
                                                ? specializeRounding(name, arguments.getFirst(), scale.intValue())
                                                : null)
                                .neverFailsIf(arguments -> Literals.findValue(arguments.getLast()) instanceof Long scale
                                        && Math.abs(scale) <= MAX_CHECKED_SCALE);
                    }
                });
        registry.defineAlias("ceiling", "ceil");
    }

    private static @Nullable Expression specializeUnary(String name, String template, Expression operand) {
        if (!MixedScale.hasExactValue(operand)) {
            return null;
        }
        return MixedScale.mapValue(operand, value -> new Call(name, template, List.of(value), value.type(), false));
    }

    private static @Nullable Expression specializeArithmetic(String operator, List<Expression> arguments) {
        if (!arguments.stream().allMatch(MixedScale::hasExactValue)) {
            return null;
        }
        Expression left = MixedScale.getValue(arguments.getFirst());
        Expression right = MixedScale.getValue(arguments.getLast());
        boolean isProduct = operator.equals("*");
        int leftDigits = left.type().getIntegerDigits();
        int rightDigits = right.type().getIntegerDigits();
        int integerDigits = isProduct ? leftDigits + rightDigits : Math.max(leftDigits, rightDigits) + 1;
        int scale = isProduct
                ? left.type().scale() + right.type().scale()
                : Math.max(left.type().scale(), right.type().scale());
        boolean canOverflow = integerDigits + scale > SqlType.MAX_PRECISION;
        // Only a sum has a type much wider than its values, so a product of two wide operands can really overflow.
        if (canOverflow
                && (scale > MAX_CHECKED_SCALE
                        || (isProduct && Math.min(leftDigits, rightDigits) > MAX_CHECKED_SCALE))) {
            return null;
        }
        SqlType type = Types.ofDigits(integerDigits, scale);
        // DuckDB caps the result at 18 digits unless an operand is wider.
        String template = "CAST(CAST({0} AS DECIMAL(%1$d,%2$d)) %3$s CAST({1} AS DECIMAL(%1$d,%4$d)) AS %5$s)"
                .formatted(
                        type.precision(),
                        isProduct ? left.type().scale() : scale,
                        operator,
                        isProduct ? right.type().scale() : scale,
                        type.getDuckDbType());
        Expression value = new Call(operator, template, List.of(left, right), type, canOverflow);
        if (arguments.stream().noneMatch(MixedScale::isPair)) {
            return value;
        }
        List<Expression> scales = arguments.stream().map(MixedScale::getScale).toList();
        if (isProduct) {
            boolean isLeftZero = scales.getFirst().equals(literal(0));
            return MixedScale.of(
                    value,
                    isLeftZero || scales.getLast().equals(literal(0))
                            ? scales.get(isLeftZero ? 1 : 0)
                            : new Call("+", "({0} + {1})", scales, SqlType.INTEGER, false));
        }
        return scales.contains(literal(scale))
                ? value
                : MixedScale.of(value, Conditionals.createExtreme("greatest", scales));
    }

    private static @Nullable Expression specializeRemainder(List<Expression> arguments) {
        Optional<SqlType> type = Conditionals.findCommonExactType(arguments);
        if (type.isEmpty()
                || type.get().precision() == SqlType.MAX_PRECISION
                || arguments.stream().anyMatch(MixedScale::isPair)) {
            return null;
        }
        String template = "CAST({0} % {1} AS " + type.get().getDuckDbType() + ")";
        return IntegerFunctions.createDivision(
                "%",
                template,
                arguments.stream().map(value -> cast(value, type.get())).toList(),
                type.get());
    }

    private static @Nullable Expression specializeRounding(String name, Expression operand, int scale) {
        if (name.equals("floor") && scale == 0 && operand.isCall("/")) {
            return specializeFloorDivision(
                    operand.getChildren().getFirst(), operand.getChildren().getLast());
        }
        if (!MixedScale.hasExactValue(operand) || scale < 0 || scale > MAX_CHECKED_SCALE) {
            return null;
        }
        Expression value = MixedScale.getValue(operand);
        int integerDigits = value.type().getIntegerDigits();
        if (scale >= value.type().scale()) {
            return cast(value, Types.ofDigits(integerDigits, scale));
        }
        SqlType type = Types.ofDigits(integerDigits + 1, scale);
        if (name.equals("round")) {
            return cast(value, type);
        }
        String function = scale == 0 ? name + "({0})" : name + "({0}, " + scale + ")";
        return new Call(name, "CAST(" + function + " AS " + type.getDuckDbType() + ")", List.of(value), type, false);
    }

    /**
     * Buckets such as {@code floor(extract(epoch from t) / 300)} become integer divisions. A quotient has at least 17
     * significant digits, so rounding it cannot reach the next integer if the dividend has at most 16.
     */
    private static @Nullable Expression specializeFloorDivision(Expression dividend, Expression divisor) {
        SqlType type = dividend.type();
        BigDecimal constant = Literals.findNumber(divisor);
        boolean isEpoch = dividend.isCall("extract_epoch");
        if (constant == null
                || !type.isExactNumber()
                || (type.precision() > 16 && !isEpoch)
                || constant.signum() <= 0
                || constant.stripTrailingZeros().scale() > 0
                || !Magnitudes.fits(constant.doubleValue(), SqlType.INTEGER)) {
            return null;
        }
        // The offset makes the dividend positive, since DuckDB's integer division truncates.
        long offset = 1_000_000_000_000_000_000L / constant.longValue();
        SqlType resultType = Types.ofDigits(type.getIntegerDigits() + 1, 0);
        String template = "CAST((CAST(floor({0}) AS BIGINT) + %d) // {1} - %d AS %s)"
                .formatted(offset * constant.longValue(), offset, resultType.getDuckDbType());
        return new Call("floor_divide", template, List.of(dividend, literal(constant.longValue())), resultType, false);
    }

    private static BigDecimal computeFactorial(long number) {
        if (number < 0 || number > MAX_FACTORIAL_ARGUMENT) {
            throw fail(NUMERIC_VALUE_OUT_OF_RANGE, "factorial of %d is out of range", number);
        }
        return IntStream.rangeClosed(1, (int) number)
                .mapToObj(BigDecimal::valueOf)
                .reduce(BigDecimal.ONE, BigDecimal::multiply);
    }

    private static long computeBucket(Arguments call) {
        BigDecimal width = call.getNumeric(2).subtract(call.getNumeric(1));
        checkBucketArguments(width.signum(), call.getLong(3));
        BigDecimal count = BigDecimal.valueOf(call.getLong(3));
        BigDecimal bucket =
                call.getNumeric(0).subtract(call.getNumeric(1)).multiply(count).divide(width, 0, RoundingMode.FLOOR);
        return bucket.max(BigDecimal.valueOf(-1)).min(count).longValue() + 1;
    }

    static void checkBucketArguments(double width, long count) {
        if (count <= 0 || width == 0 || !Double.isFinite(width)) {
            throw fail(
                    INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
                    "width_bucket needs distinct finite bounds and a positive count");
        }
    }

    private static BigDecimal computeGcd(Arguments call) {
        int scale = Math.max(call.getNumeric(0).scale(), call.getNumeric(1).scale());
        return new BigDecimal(
                call.getNumeric(0)
                        .movePointRight(scale)
                        .toBigIntegerExact()
                        .gcd(call.getNumeric(1).movePointRight(scale).toBigIntegerExact()),
                scale);
    }
}
