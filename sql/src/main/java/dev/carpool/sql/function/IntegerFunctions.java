package dev.carpool.sql.function;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.sql.value.Numerics;
import java.math.BigInteger;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/** The operators and functions of smallint, integer and bigint. */
public final class IntegerFunctions {
    /** DuckDB's division and remainder give NULL or infinity for a zero divisor. */
    private static final String CHECKED_DIVISOR =
            "(CASE WHEN {1} = 0 AND {0} IS NOT NULL THEN error('22012: division by zero') ELSE {1} END)";

    private IntegerFunctions() {}

    static void register(FunctionRegistry registry) {
        for (String type : List.of("int2", "int4", "int8")) {
            String binary = "(%1$s, %1$s) %1$s".formatted(type);
            String unary = "(%1$s) %1$s".formatted(type);
            defineChecked(registry, "+", binary, Math::addExact, Double::sum);
            defineChecked(registry, "-", binary, Math::subtractExact, Double::sum);
            defineChecked(registry, "*", binary, Math::multiplyExact, (left, right) -> left * right);
            registry.define("/" + binary, call -> Math.divideExact(call.getLong(0), getDivisor(call)))
                    .withSpecialization(arguments -> createDivision(
                            "/", "({0} // {1})", arguments, arguments.getFirst().type()));
            registry.define("%" + binary, call -> call.getLong(0) % getDivisor(call))
                    .withSpecialization(arguments -> createRemainder(arguments));
            registry.define("&" + binary, call -> call.getLong(0) & call.getLong(1))
                    .withSql("({0} & {1})");
            registry.define("|" + binary, call -> call.getLong(0) | call.getLong(1))
                    .withSql("({0} | {1})");
            registry.define("#" + binary, call -> call.getLong(0) ^ call.getLong(1))
                    .withSql("xor({0}, {1})");
            registry.define("~" + unary, call -> ~call.getLong(0)).withSql("(~ {0})");
            registry.define("+" + unary, call -> call.get(0)).withSpecialization(List::getFirst);
            registry.define("-" + unary, call -> Math.negateExact(call.getLong(0)))
                    .withSpecialization(arguments -> new Call(
                            "negate",
                            "(- {0})",
                            arguments,
                            arguments.getFirst().type(),
                            !Magnitudes.fits(
                                    Magnitudes.estimate(arguments.getFirst()),
                                    arguments.getFirst().type())));
            registry.define("abs" + unary, call -> Math.absExact(call.getLong(0)))
                    .withFailingSql("abs({0})");
            if (!type.equals("int2")) {
                registry.define("gcd" + binary, call -> computeGcd(call));
                registry.define(
                        "lcm" + binary,
                        call -> call.getLong(0) == 0
                                ? 0
                                : Math.absExact(
                                        Math.multiplyExact(call.getLong(0) / computeGcd(call), call.getLong(1))));
            }
        }
        registry.define("<<(int2, int4) int2", call -> (long) (short) (call.getInt(0) << call.getInt(1)))
                .neverFails();
        registry.define(">>(int2, int4) int2", call -> (long) (call.getInt(0) >> call.getInt(1)))
                .neverFails();
        registry.define("<<(int4, int4) int4", call -> (long) (call.getInt(0) << call.getInt(1)))
                .neverFails();
        registry.define(">>(int4, int4) int4", call -> (long) (call.getInt(0) >> call.getInt(1)))
                .neverFails();
        registry.define("<<(int8, int4) int8", call -> call.getLong(0) << call.getInt(1))
                .neverFails();
        registry.define(">>(int8, int4) int8", call -> call.getLong(0) >> call.getInt(1))
                .neverFails();
        registry.define("to_hex(int4) text", call -> Integer.toHexString(call.getInt(0)))
                .neverFails();
        registry.define("to_hex(int8) text", call -> Long.toHexString(call.getLong(0)))
                .neverFails();
        registry.define(
                        "$ntile(int4, int8, int8) int4",
                        call -> computeBucket(call.getLong(0), call.getLong(1), call.getLong(2)))
                .neverFails();
        registry.define("$row_count(int8, text) int8", call -> checkRowCount(call.getLong(0), call.getText(1)));
        registry.defineAlias("mod", "%");
        registry.defineAlias("@", "abs");
    }

    /** Returns the value of the clause LIMIT or OFFSET. DuckDB rejects counts from 2^62, which no result reaches. */
    public static long checkRowCount(long rowCount, String clause) {
        if (rowCount < 0) {
            throw fail(
                    clause.equals("LIMIT")
                            ? ErrorCode.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE
                            : ErrorCode.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE,
                    "%s must not be negative",
                    clause);
        }
        return Math.min(rowCount, 1L << 60);
    }

    private static void defineChecked(
            FunctionRegistry registry,
            String operator,
            String signature,
            LongBinaryOperator operation,
            DoubleBinaryOperator bound) {
        registry.define(operator + signature, call -> operation.applyAsLong(call.getLong(0), call.getLong(1)))
                .withFailingSql("({0} " + operator + " {1})")
                .neverFailsIf(arguments -> Magnitudes.fits(
                        bound.applyAsDouble(
                                Magnitudes.estimate(arguments.getFirst()), Magnitudes.estimate(arguments.getLast())),
                        arguments.getFirst().type()));
    }

    /** Builds a native division or remainder, with a check for zero unless the divisor is a non-zero constant. */
    static Expression createDivision(String name, String template, List<Expression> arguments, SqlType type) {
        if (Literals.isNonZeroNumber(arguments.getLast())) {
            boolean canOverflow = Literals.findValue(arguments.getLast()) instanceof Long divisor && divisor == -1;
            return new Call(name, template, arguments, type, canOverflow);
        }
        return new Call(name, template.replace("{1}", CHECKED_DIVISOR), arguments, type, true);
    }

    /** DuckDB reports an overflow for the minimum value modulo -1, so a divisor that can be -1 needs a wider type. */
    private static Expression createRemainder(List<Expression> arguments) {
        SqlType type = arguments.getFirst().type();
        boolean isPositive = Literals.findValue(arguments.getLast()) instanceof Long divisor && divisor > 0;
        return createDivision(
                "%",
                isPositive ? "({0} % {1})" : "CAST(CAST({0} AS HUGEINT) % {1} AS " + type.getDuckDbType() + ")",
                arguments,
                type);
    }

    private static long getDivisor(Arguments call) {
        if (call.getLong(1) == 0) {
            throw Numerics.createDivisionByZeroError();
        }
        return call.getLong(1);
    }

    private static long computeGcd(Arguments call) {
        return BigInteger.valueOf(call.getLong(0))
                .gcd(BigInteger.valueOf(call.getLong(1)))
                .longValueExact();
    }

    /** The first buckets get one more row than the others. A negative rowIndex has no bucket. */
    private static @Nullable Long computeBucket(long bucketCount, long rowIndex, long rowCount) {
        if (rowIndex < 0) {
            return null;
        }
        long size = rowCount / bucketCount;
        long largeBucketCount = rowCount % bucketCount;
        return rowIndex < largeBucketCount * (size + 1)
                ? rowIndex / (size + 1) + 1
                : (rowIndex - largeBucketCount) / size + 1;
    }
}
