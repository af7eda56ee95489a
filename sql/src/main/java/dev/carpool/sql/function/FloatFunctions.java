package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.INVALID_ARGUMENT_FOR_POWER_FUNCTION;
import static dev.carpool.core.ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.sql.value.Numerics;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/** The operators and functions of real and double precision. */
final class FloatFunctions {
    /** DuckDB does not report overflow, so arithmetic is native only for operands below this bound. */
    private static final double MAX_NATIVE_MAGNITUDE = 1e100;

    private FloatFunctions() {}

    static void register(FunctionRegistry registry) {
        for (String signature : List.of(
                "(float8, float8) float8",
                "(float4, float4) float4",
                "(float4, float8) float8",
                "(float8, float4) float8")) {
            defineOperator(registry, "+", signature, Double::sum);
            defineOperator(registry, "-", signature, (left, right) -> left - right);
            defineOperator(registry, "*", signature, (left, right) -> left * right);
            defineOperator(registry, "/", signature, (left, right) -> {
                if (right == 0 && !Double.isNaN(left)) {
                    throw Numerics.createDivisionByZeroError();
                }
                return left / right;
            });
        }
        for (String unary : List.of("(float4) float4", "(float8) float8")) {
            registry.define("+" + unary, call -> call.get(0)).withSpecialization(List::getFirst);
            registry.define("-" + unary, call -> -call.getDouble(0))
                    .withSpecialization(arguments -> new Call(
                            "negate", "(- {0})", arguments, arguments.getFirst().type(), false));
            registry.define("abs" + unary, call -> Math.abs(call.getDouble(0))).withSql("abs({0})");
        }
        defineUnary(registry, "round", Math::rint).neverFails();
        defineUnary(registry, "floor", Math::floor).withSql("floor({0})");
        defineUnary(registry, "ceil", Math::ceil).withSql("ceil({0})");
        defineUnary(registry, "trunc", value -> value < 0 ? Math.ceil(value) : Math.floor(value))
                .withSql("trunc({0})");
        defineUnary(registry, "sign", value -> Double.isNaN(value) ? 0 : Math.signum(value) + 0.0)
                .neverFails();
        defineUnary(registry, "degrees", value -> value / (Math.PI / 180));
        defineUnary(registry, "radians", value -> value * (Math.PI / 180));
        defineUnary(registry, "sqrt", value -> {
            if (value < 0) {
                throw fail(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number");
            }
            return Math.sqrt(value);
        });
        registry.define("pi() float8", _ -> Math.PI);
        registry.define("width_bucket(float8, float8, float8, int4) int4", FloatFunctions::computeBucket)
                .neverFailsIf(arguments -> Magnitudes.estimate(arguments.getFirst()) < MAX_NATIVE_MAGNITUDE
                        && NumericFunctions.succeedsForZero("width_bucket", arguments));
        registerLibraryFunctions(registry);
    }

    /** Java's transcendental functions differ from the C library's in the last digit, so these call the C library. */
    private static void registerLibraryFunctions(FunctionRegistry registry) {
        for (String name : List.of(
                "sin", "cos", "tan", "asin", "acos", "atan", "sinh", "cosh", "tanh", "asinh", "acosh", "atanh",
                "cbrt")) {
            defineUnary(registry, name, value -> {
                double result = MathLibrary.invoke(name, value);
                if (Double.isNaN(result) && !Double.isNaN(value)) {
                    throw fail(NUMERIC_VALUE_OUT_OF_RANGE, "input %s is out of range for %s", value, name);
                }
                return result;
            });
        }
        defineUnary(registry, "cot", value -> 1 / MathLibrary.invoke("tan", value));
        defineUnary(
                registry,
                "exp",
                value -> checkResult(
                        MathLibrary.invoke("exp", value),
                        SqlType.DOUBLE,
                        Double.isFinite(value),
                        Double.isFinite(value)));
        Map.of("ln", "log", "log", "log10")
                .forEach((name, symbol) -> defineUnary(registry, name, value -> {
                    Numerics.checkLogarithmArgument(value);
                    return MathLibrary.invoke(symbol, value);
                }));
        registry.define(
                        "atan2(float8, float8) float8",
                        call -> MathLibrary.invoke("atan2", call.getDouble(0), call.getDouble(1)))
                .neverFails();
        registry.define("power(float8, float8) float8", call -> {
            double base = call.getDouble(0);
            double exponent = call.getDouble(1);
            Numerics.checkPowerArguments(base, exponent, Double.isNaN(exponent) || exponent == Math.rint(exponent));
            boolean isFinite = Double.isFinite(base) && Double.isFinite(exponent);
            return checkResult(
                    MathLibrary.invoke("pow", base, exponent), SqlType.DOUBLE, isFinite, isFinite && base != 0);
        });
        registry.defineAlias("||/", "cbrt");
        // Unlike the function, the operator has no overload for numeric.
        ScalarFunction sqrt = registry.getByKey("sqrt(float8)");
        registry.define("|/(float8) float8", sqrt::evaluate)
                .withSpecialization(arguments -> sqrt.createCall(arguments, SqlType.DOUBLE));
    }

    private static ScalarFunction defineUnary(FunctionRegistry registry, String name, DoubleUnaryOperator operation) {
        return registry.define(name + "(float8) float8", call -> operation.applyAsDouble(call.getDouble(0)));
    }

    private static void defineOperator(
            FunctionRegistry registry, String operator, String signature, DoubleBinaryOperator operation) {
        boolean isMultiplicative = operator.equals("*") || operator.equals("/");
        String template = "({0} " + operator + " {1})";
        registry.define(operator + signature, call -> {
                    double left = call.getDouble(0);
                    double right = call.getDouble(1);
                    boolean isFinite = Double.isFinite(left) && Double.isFinite(right);
                    return checkResult(
                            operation.applyAsDouble(left, right),
                            call.resultType(),
                            isFinite,
                            isMultiplicative && isFinite && left != 0 && right != 0);
                })
                .withSpecialization(arguments -> {
                    if (!arguments.stream().allMatch(FloatFunctions::isBounded)) {
                        return null;
                    }
                    return operator.equals("/")
                            ? IntegerFunctions.createDivision(operator, template, arguments, SqlType.DOUBLE)
                            : new Call(operator, template, arguments, SqlType.DOUBLE, false);
                });
    }

    private static boolean isBounded(Expression operand) {
        double magnitude = Magnitudes.estimate(operand);
        return operand.type().kind() == Kind.DOUBLE
                && magnitude < MAX_NATIVE_MAGNITUDE
                && (magnitude == 0 || magnitude > 1 / MAX_NATIVE_MAGNITUDE);
    }

    /** Rounds to the type, and reports an unexpected infinity as overflow and an unexpected zero as underflow. */
    static double checkResult(double value, SqlType type, boolean expectsFinite, boolean expectsNonZero) {
        double rounded = type.kind() == Kind.REAL ? (float) value : value;
        if ((expectsFinite && Double.isInfinite(rounded)) || (expectsNonZero && rounded == 0)) {
            throw fail(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: %s", rounded == 0 ? "underflow" : "overflow");
        }
        return rounded;
    }

    private static long computeBucket(Arguments call) {
        double value = call.getDouble(0);
        double width = call.getDouble(2) - call.getDouble(1);
        long count = call.getLong(3);
        NumericFunctions.checkBucketArguments(Double.isNaN(value) ? value : width, count);
        if (width > 0 ? value >= call.getDouble(2) : value <= call.getDouble(2)) {
            return count + 1;
        }
        double position = count * (value - call.getDouble(1)) / width;
        return position < 0 ? 0 : (long) (position + 1);
    }
}
