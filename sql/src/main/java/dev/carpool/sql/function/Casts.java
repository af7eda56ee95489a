package dev.carpool.sql.function;

import static dev.carpool.core.ErrorCode.CANNOT_COERCE;
import static dev.carpool.core.ErrorCode.DATATYPE_MISMATCH;
import static dev.carpool.core.ErrorCode.INVALID_PARAMETER_VALUE;
import static dev.carpool.sql.function.ExpressionFactory.call;
import static dev.carpool.sql.function.ExpressionFactory.cast;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.function.ExpressionFactory.nullOf;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.value.DateTimes;
import dev.carpool.sql.value.EvaluationBudget;
import dev.carpool.sql.value.Interval;
import dev.carpool.sql.value.Numerics;
import dev.carpool.sql.value.ObjectNames;
import dev.carpool.sql.value.SystemTypes;
import dev.carpool.sql.value.TypedText;
import dev.carpool.sql.value.Types;
import dev.carpool.sql.value.Values;
import dev.carpool.storage.value.InputText;
import dev.carpool.storage.value.TimeUnit;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongUnaryOperator;

/** Explicit and implicit type conversions. */
public final class Casts {
    /** DuckDB converts decimals of at most this many digits to the nearest double. */
    private static final int MAX_EXACT_DOUBLE_DIGITS = 15;

    private static final Map<String, Integer> RELATIVE_DAYS = Map.of("yesterday", -1, "today", 0, "tomorrow", 1);

    public static final int MAX_TIME_PRECISION = 6;

    private Casts() {}

    static void register(FunctionRegistry registry) {
        // The call site supplies the result type.
        registry.define(
                "cast(any) text",
                call -> convertValue(call.get(0), call.types().getFirst(), call.resultType(), call.zone()));
        registry.define(
                        "$round_seconds(anyelement, int8) anyelement",
                        call -> roundSeconds(call.get(0), call.getLong(1)))
                .neverFails();
        registry.define("$fit_elements(anyarray, int4, int4) anyarray", call -> {
            EvaluationBudget.reserveText(
                    Types.getElementType(call.resultType()).isBlankPadded()
                            ? call.getArray(0).size() * call.getLong(1)
                            : 0);
            return call.getArray(0).stream()
                    .map(element -> element == null ? null : fitElement(element, call.getInt(1), call.getInt(2)))
                    .toList();
        });
        registry.define(
                        "$parse_object_name(text, text) text",
                        call -> ObjectNames.parseName(call.getText(0), call.getText(1)))
                .neverFails();
        registry.define("$raise_error(text, text) text", call -> {
            throw new CarpoolException(ErrorCode.valueOf(call.getText(0)), call.getText(1));
        });
        registry.define("$output(any) text", call -> call.getOutput(0)).neverFails();
        registry.define("$sort_key(any) text", call -> Comparisons.computeSortKey(call.get(0)))
                .neverFails();
    }

    static boolean isCast(Expression expression) {
        return expression.isCall("cast");
    }

    /** Gives an untyped literal the type text. */
    public static Expression resolveUnknown(Expression value) {
        return Types.isUnknown(value.type()) ? convert(value, SqlType.TEXT) : value;
    }

    /** Converts a value that the named construct requires to have the target type. */
    public static Expression convertImplicitly(Expression value, SqlType target, String construct) {
        if (!Types.convertsImplicitly(value.type(), target)) {
            throw fail(
                    DATATYPE_MISMATCH,
                    "argument of %s must be type %s, not type %s",
                    construct,
                    target.getPostgresName(),
                    value.type().getPostgresName());
        }
        return convert(value, target);
    }

    /**
     * Converts as CAST does. The result can have a more specific type than an unconstrained target: a fixed-scale
     * number stays fixed, and a varchar serves as text.
     */
    public static Expression convert(Expression value, SqlType target) {
        SqlType source = value.type();
        if (Types.isUnknown(source)) {
            return convert(parseLiteral((Literal) value, Types.removeModifiers(target)), target);
        }
        // A cast to bytea or json reads the output text, which has the padding.
        if (source.isBlankPadded() && target.encodedType() != null) {
            return convert(TextFormat.padCharacter(value), target);
        }
        if (source.equals(Types.CHARACTER) && !target.equals(source)) {
            return convert(call("rtrim", relabel(value, SqlType.TEXT)), target);
        }
        if (target.equals(Types.CHARACTER) && !target.equals(source)) {
            return relabel(
                    source.isBlankPadded() ? TextFormat.padCharacter(value) : convert(value, SqlType.TEXT), target);
        }
        if (Types.isSameType(source, target) || (source.isString() && target.isString())) {
            return applyModifiers(value, target);
        }
        if (!isCastable(source, target)) {
            throw fail(CANNOT_COERCE, "cannot cast type %s to %s", source.getPostgresName(), target.getPostgresName());
        }
        return applyModifiers(convertKind(value, Types.removeModifiers(target)), target);
    }

    /** Converts as a user's CAST does: a string gets exactly the target type. */
    public static Expression convertExplicitly(Expression value, SqlType target) {
        return target.isString() ? cast(value, target) : convert(value, target);
    }

    /** Applies the precision modifier of a time, timestamp or interval type. */
    public static Expression roundSeconds(Expression value, long fractionDigits) {
        if (fractionDigits < 0) {
            throw fail(INVALID_PARAMETER_VALUE, "precision %d must not be negative", fractionDigits);
        }
        return fractionDigits >= MAX_TIME_PRECISION
                ? value
                : call("$round_seconds", value, literal(getUnitMicros((int) fractionDigits)));
    }

    private static long getUnitMicros(int fractionDigits) {
        return Math.powExact(10L, Math.max(0, MAX_TIME_PRECISION - fractionDigits));
    }

    /** Applies type modifiers to an array element. precision is also the length of a string, or the fractional digits of a time. */
    private static Object fitElement(Object element, int precision, int scale) {
        return switch (element) {
            case BigDecimal number -> Numerics.fit(number, precision, scale);
            case String text -> StringFunctions.getSubstring(text, 1, precision);
            case TypedText(String text, SqlType type) ->
                new TypedText(StringFunctions.getSubstring(text + " ".repeat(precision), 1, precision), type);
            default -> roundSeconds(element, getUnitMicros(precision));
        };
    }

    private static Object roundSeconds(Object value, long unitMicros) {
        LongUnaryOperator round =
                micros -> Long.signum(micros) * ((Math.abs(micros) + unitMicros / 2) / unitMicros * unitMicros);
        return switch (value) {
            case Interval interval ->
                new Interval(interval.months(), interval.days(), round.applyAsLong(interval.micros()));
            case LocalTime time -> LocalTime.ofNanoOfDay(round.applyAsLong(DateTimes.toMicros(time)) * 1000);
            default ->
                DateTimes.POSTGRES_EPOCH.plus(
                        round.applyAsLong(ChronoUnit.MICROS.between(DateTimes.POSTGRES_EPOCH, (LocalDateTime) value)),
                        ChronoUnit.MICROS);
        };
    }

    private static Expression parseLiteral(Literal literal, SqlType target) {
        boolean isParameter = literal.type().scale() > 0;
        if (isParameter) {
            BindingSession.inferParameterType(literal.type().scale(), target);
        }
        String text = literal.text();
        if (text == null) {
            return nullOf(target);
        }
        ZoneId zone = isParameter ? BindingSession.getZone() : BindingSession.getLiteralZone();
        if (Types.getCategory(target) == Types.Category.DATETIME) {
            String word = InputText.toLowerCase(InputText.stripWhitespace(text));
            if (word.equals("now") || RELATIVE_DAYS.containsKey(word)) {
                LocalDateTime now = isParameter ? BindingSession.readNow() : BindingSession.readLiteralNow();
                LocalDateTime local = DateTimes.toLocal(now, zone);
                if (!RELATIVE_DAYS.containsKey(word)) {
                    return target.kind() == Kind.TIMESTAMPTZ
                            ? Literals.of(now, target)
                            : convert(Literals.of(local, SqlType.TIMESTAMP), target);
                }
                text = DateTimes.formatDate(local.toLocalDate().plusDays(RELATIVE_DAYS.get(word)));
            }
        }
        return Literals.of(
                BindingSession.parseLiteral(
                        text, target, TimeUnit.SECOND, spelling -> Values.parseInput(spelling, target, zone)),
                target);
    }

    private static boolean isCastable(SqlType source, SqlType target) {
        if (source.isString() || target.isString() || Types.convertsImplicitly(source, target)) {
            return true;
        }
        if (source.isArray() || target.isArray()) {
            return source.isArray()
                    && target.isArray()
                    && isCastable(Types.getElementType(source), Types.getElementType(target));
        }
        if (source.encodedType() != null) {
            return (Types.isJson(source) && Types.isJson(target))
                    || (source.equals(SqlType.JSONB)
                            && (target.equals(SqlType.BOOLEAN) || Types.getCategory(target) == Types.Category.NUMBER));
        }
        return switch (source.kind()) {
            case BOOLEAN -> target.kind() == Kind.INTEGER;
            case INTERVAL -> target.kind() == Kind.TIME;
            case DATE, TIME, UUID -> false;
            default ->
                Types.getCategory(source) == Types.getCategory(target)
                        || (source.kind() == Kind.INTEGER && target.kind() == Kind.BOOLEAN);
        };
    }

    private static Expression convertKind(Expression input, SqlType target) {
        Expression value = (target.isArray() ? target.toElementType() : target).isString()
                ? ByteaFunctions.applyOutputFormat(input)
                : MixedScale.getValue(input);
        SqlType source = value.type();
        if (value instanceof Literal) {
            return createJavaCast(value, target, true);
        }
        if (target.isString()) {
            Expression text = source.kind() == Kind.BOOLEAN
                    ? createNativeCast(value, SqlType.TEXT, false)
                    : TextFormat.toText(value);
            return cast(text, target);
        }
        if (source.isExactNumber() && Types.getCategory(target) == Types.Category.NUMBER) {
            return convertExactNumber(removeWidening(value), target);
        }
        if (Types.getCategory(source) == Types.Category.DATETIME
                && Types.getCategory(target) == Types.Category.DATETIME) {
            return convertDateTime(value, target);
        }
        if (source.kind() == Kind.BOOLEAN
                || (source.kind() == Kind.INTEGER && target.kind() == Kind.BOOLEAN)
                || (source.kind() == Kind.REAL && target.kind() == Kind.DOUBLE)) {
            return createNativeCast(value, target, false);
        }
        return createJavaCast(value, target, true);
    }

    private static Expression convertExactNumber(Expression value, SqlType target) {
        SqlType source = value.type();
        if (source.equals(target) || (source.kind() == Kind.NUMERIC && target.kind() == Kind.NUMERIC)) {
            return value;
        }
        if (target.kind() == Kind.NUMERIC) {
            return createNativeCast(value, Types.ofDigits(source.getIntegerDigits(), 0), false);
        }
        if (Types.isInteger(target)) {
            return createNativeCast(value, target, !Magnitudes.fits(Magnitudes.estimate(value), target));
        }
        if (Types.isInteger(source)
                || (target.kind() == Kind.DOUBLE && source.precision() <= MAX_EXACT_DOUBLE_DIGITS)) {
            return createNativeCast(value, target, false);
        }
        return new Call(
                "cast", "CAST(CAST({0} AS VARCHAR) AS " + target.getDuckDbType() + ")", List.of(value), target, false);
    }

    /** Converts through timestamp, so that only the step to or from timestamptz involves the time zone. */
    private static Expression convertDateTime(Expression value, SqlType target) {
        Kind source = value.type().kind();
        if (source != Kind.TIMESTAMP && target.kind() != Kind.TIMESTAMP) {
            return convert(convert(value, SqlType.TIMESTAMP), target);
        }
        boolean isZoned = source == Kind.TIMESTAMPTZ || target.kind() == Kind.TIMESTAMPTZ;
        if (isZoned && !BindingSession.isUtc()) {
            return createJavaCast(value, target, false);
        }
        if (isCast(value)
                && value.getChildren().getFirst().type().equals(target)
                && (isZoned || target.kind() == Kind.DATE)) {
            return value.getChildren().getFirst();
        }
        return createNativeCast(value, target, false);
    }

    private static Expression applyModifiers(Expression value, SqlType target) {
        SqlType source = value.type();
        if (target.precision() == 0 || source.equals(target)) {
            return value;
        }
        if (Literals.isNull(value)) {
            return nullOf(target);
        }
        if (target.isBlankPadded()) {
            return relabel(call("rtrim", call("left", value, literal(target.precision()))), target);
        }
        if (target.kind() == Kind.VARCHAR) {
            boolean fits = source.precision() > 0 && source.precision() <= target.precision();
            return fits ? value : call("left", value, literal(target.precision()));
        }
        if (target.kind() != Kind.NUMERIC) {
            return value;
        }
        if (value instanceof Literal || !MixedScale.hasExactValue(value)) {
            Expression fitted = call("$fit", value, literal(target.precision()), literal(target.scale()));
            return fitted instanceof Literal literal
                    ? new Literal(literal.text(), target)
                    : createNativeCast(fitted, target, false);
        }
        Expression exact = removeWidening(MixedScale.getValue(value));
        int carryDigits = target.scale() < exact.type().scale() ? 1 : 0;
        boolean fits = exact.type().getIntegerDigits() + carryDigits <= target.getIntegerDigits();
        return exact.type().equals(target) ? exact : createNativeCast(exact, target, !fits);
    }

    /** Gives a value another type that has the same representation. */
    static Expression relabel(Expression value, SqlType target) {
        return value instanceof Literal literal
                ? new Literal(literal.text(), target)
                : new Call("cast", "{0}", List.of(value), target, false);
    }

    /** Removes the casts between exact numbers that change no value. */
    public static Expression removeWidening(Expression value) {
        if (value instanceof Call call
                && isCast(call)
                && !call.canFail()
                && call.type().isExactNumber()) {
            Expression input = call.arguments().getFirst();
            if (input.type().isExactNumber()
                    && input.type().scale() <= call.type().scale()) {
                return removeWidening(input);
            }
        }
        return value;
    }

    /** Returns the number as a literal of an exact type, if the type can hold it. */
    static Optional<Literal> findExactLiteral(BigDecimal number, SqlType type) {
        if (number.stripTrailingZeros().scale() > type.scale()
                || !Magnitudes.fits(Math.abs(number.doubleValue()), type)) {
            return Optional.empty();
        }
        return Optional.of(new Literal(
                number.setScale(type.scale(), RoundingMode.UNNECESSARY).toPlainString(), type));
    }

    private static Expression createNativeCast(Expression value, SqlType target, boolean canFail) {
        return new Call("cast", "CAST({0} AS " + target.getDuckDbType() + ")", List.of(value), target, canFail);
    }

    private static Expression createJavaCast(Expression value, SqlType target, boolean canFail) {
        Expression result = FunctionRegistry.BUILT_IN.getByKey("cast(any)").createCall(List.of(value), target);
        return result instanceof Call call
                ? new Call(call.name(), call.template(), call.arguments(), target, canFail)
                : result;
    }

    private static Object convertValue(Object value, SqlType source, SqlType target, ZoneId zone) {
        if (target.isString()) {
            return switch (value) {
                case Boolean flag -> flag.toString();
                case TypedText typed -> typed.removePadding();
                default -> Values.formatOutput(value, source, zone);
            };
        }
        return switch (value) {
            case String text -> Values.parseInput(text, target, zone);
            case TypedText typed
            when !source.equals(SqlType.JSONB) || Types.isJson(target) -> Values.parseInput(typed.text(), target, zone);
            case TypedText jsonb -> {
                String text = JsonFunctions.getScalarText(jsonb.text(), target);
                yield target.equals(SqlType.BOOLEAN)
                        ? (Object) text.equals("true")
                        : convertNumber(new BigDecimal(text), target);
            }
            case Boolean flag -> flag ? 1L : 0L;
            case SystemTypes.ObjectId object -> object.id();
            case Long number -> convertNumber(BigDecimal.valueOf(number), target);
            case BigDecimal number -> convertNumber(number, target);
            case Double number -> convertFloat(number, source, target);
            case LocalDate date -> convertLocal(date.atStartOfDay(), target, zone);
            case LocalDateTime timestamp ->
                convertLocal(
                        source.kind() == Kind.TIMESTAMPTZ ? DateTimes.toLocal(timestamp, zone) : timestamp,
                        target,
                        zone);
            case LocalTime time -> new Interval(0, 0, DateTimes.toMicros(time));
            case Interval interval -> LocalTime.MIDNIGHT.plus(interval.micros(), ChronoUnit.MICROS);
            default ->
                ((List<?>) value)
                        .stream()
                                .map(element -> element == null
                                        ? null
                                        : convertValue(
                                                element,
                                                Types.getElementType(source),
                                                Types.getElementType(target),
                                                zone))
                                .toList();
        };
    }

    private static Object convertNumber(BigDecimal number, SqlType target) {
        return switch (target.kind()) {
            case BOOLEAN -> number.signum() != 0;
            case NUMERIC -> number;
            case REAL, DOUBLE -> Values.parseInput(number.toString(), target, ZoneOffset.UTC);
            default -> Values.toInteger(number, target);
        };
    }

    private static Object convertFloat(double number, SqlType source, SqlType target) {
        if (Types.isFloat(target)) {
            return FloatFunctions.checkResult(number, target, Double.isFinite(number), number != 0);
        }
        if (!Double.isFinite(number)) {
            throw target.kind() == Kind.NUMERIC
                    ? unsupported("the numeric value " + number)
                    : Values.createRangeError(target);
        }
        if (target.kind() == Kind.NUMERIC) {
            MathContext digits = new MathContext(source.kind() == Kind.REAL ? 6 : 15, RoundingMode.HALF_EVEN);
            return Numerics.trimScale(new BigDecimal(number).round(digits));
        }
        return Values.toInteger(new BigDecimal(Math.rint(number)), target);
    }

    private static Object convertLocal(LocalDateTime local, SqlType target, ZoneId zone) {
        return switch (target.kind()) {
            case DATE -> local.toLocalDate();
            case TIME -> local.toLocalTime();
            case TIMESTAMPTZ -> DateTimes.toUtc(local, zone);
            default -> local;
        };
    }
}
