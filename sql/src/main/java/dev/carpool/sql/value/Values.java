package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.DATETIME_FIELD_OVERFLOW;
import static dev.carpool.core.ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.storage.value.ArrayText;
import dev.carpool.storage.value.ScalarText;
import dev.carpool.storage.value.TimeUnit;
import dev.carpool.storage.value.ValueParser;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;

/**
 * Converts between text and the Java values of SQL types: Boolean, Long, BigDecimal, Double, String, LocalDate,
 * LocalTime, LocalDateTime, {@link Interval}, and List for arrays.
 *
 * <p>Input and output text are PostgreSQL's. Stored text is what DuckDB casts from and to the type's representation.
 */
public final class Values {
    private Values() {}

    /** Parses and validates a user's text. Type modifiers are not applied. */
    public static Object parseInput(String text, SqlType type, ZoneId zone) {
        if (type.isArray()) {
            SqlType elementType = Types.getElementType(type);
            return ArrayText.parse(
                    text,
                    element -> elementType.isBlankPadded()
                            ? new TypedText(element, elementType)
                            : parseInput(element, elementType, zone));
        }
        if (type.encodedType() != null) {
            return parseStored(SystemTypes.isObjectId(type) ? text : ValueParser.parse(text, type), type);
        }
        return switch (type.kind()) {
            case TEXT, VARCHAR -> text;
            case BOOLEAN -> ScalarText.parseBoolean(text);
            case SMALLINT, INTEGER, BIGINT -> ScalarText.parseInteger(text, type);
            case NUMERIC -> Numerics.normalize(ScalarText.parseNumeric(text, type));
            case REAL, DOUBLE -> ScalarText.parseFloat(text, type);
            case DATE -> DateTimeParser.parse(text, type, zone).toLocalDate();
            case TIME -> DateTimeParser.parseTime(text);
            case TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parse(text, type, zone);
            case INTERVAL -> Interval.parse(text, TimeUnit.SECOND);
            case UUID -> ScalarText.parseUuid(text, type);
        };
    }

    public static Object parseStored(String text, SqlType type) {
        if (SystemTypes.isObjectId(type)) {
            return SystemTypes.parseObjectId(text, type);
        }
        if (type.encodedType() != null && !type.isArray()) {
            return type.equals(SqlType.JSONB) || Types.isEnum(type) ? new TypedText(text, type) : text;
        }
        return switch (type.kind()) {
            case SMALLINT, INTEGER, BIGINT -> Long.parseLong(text);
            case NUMERIC -> new BigDecimal(text);
            case DATE -> DateTimeParser.parseStored(text).toLocalDate();
            case TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parseStored(text);
            default -> parseInput(text, type, ZoneOffset.UTC);
        };
    }

    public static String formatOutput(Object value, SqlType type, ZoneId zone) {
        return switch (value) {
            case Boolean flag -> flag ? "t" : "f";
            case BigDecimal number -> number.toPlainString();
            case Double number -> FloatText.format(number, type.kind() == Kind.REAL);
            case LocalDate date -> DateTimes.formatDate(date);
            case LocalTime time -> DateTimes.formatTime(DateTimes.toMicros(time));
            case LocalDateTime utc when type.kind() == Kind.TIMESTAMPTZ -> DateTimes.formatInstant(utc, zone);
            case LocalDateTime timestamp -> DateTimes.formatTimestamp(timestamp);
            case Interval interval -> interval.toText();
            case SystemTypes.ObjectId object -> object.name();
            case List<?> elements ->
                ArrayText.format(elements, element -> formatOutput(element, Types.getElementType(type), zone));
            default -> value.toString();
        };
    }

    /** Also checks that the value is in the range of the type. */
    public static String formatStored(Object value, SqlType type) {
        return switch (value) {
            case Boolean flag -> flag.toString();
            case Long number -> Long.toString(checkRange(number, type));
            case BigDecimal number -> Numerics.normalize(number).toPlainString();
            case LocalDateTime utc when type.kind() == Kind.TIMESTAMPTZ -> DateTimes.formatStoredInstant(utc);
            case Interval(int months, int days, long micros) ->
                // DuckDB reads the sign and the digits separately, so the least long needs two fields.
                months + " months " + days + " days "
                        + (micros == Long.MIN_VALUE ? micros / 1000 + " ms " + micros % 1000 : Long.toString(micros))
                        + " us";
            case SystemTypes.ObjectId object -> object.toString();
            case List<?> objects
            when SystemTypes.isObjectId(type.toElementType()) -> ArrayText.format(objects, Object::toString);
            default -> formatOutput(value, type, ZoneOffset.UTC);
        };
    }

    /** Rounds half away from zero. */
    public static long toInteger(BigDecimal value, SqlType type) {
        BigInteger integer = value.setScale(0, RoundingMode.HALF_UP).toBigInteger();
        if (integer.bitLength() >= Long.SIZE) {
            throw createRangeError(type);
        }
        return checkRange(integer.longValue(), type);
    }

    private static long checkRange(long value, SqlType type) {
        if ((type.kind() == Kind.SMALLINT && value != (short) value)
                || (type.kind() == Kind.INTEGER && value != (int) value)) {
            throw createRangeError(type);
        }
        return value;
    }

    public static CarpoolException createRangeError(SqlType type) {
        boolean isNumber = Types.getCategory(type) == Types.Category.NUMBER;
        return fail(
                isNumber ? NUMERIC_VALUE_OUT_OF_RANGE : DATETIME_FIELD_OVERFLOW,
                "%s out of range",
                type.getPostgresName());
    }

    /** Compares two values of one type in SQL order. Strings compare by code point, and NULL elements sort last. */
    public static int compare(Object left, Object right) {
        return switch (left) {
            case TypedText typed ->
                typed.getSortKey().compareTo(new TypedText(right.toString(), typed.type()).getSortKey());
            case String _ when right instanceof TypedText -> -compare(right, left);
            case String text ->
                Arrays.compare(
                        text.codePoints().toArray(),
                        ((String) right).codePoints().toArray());
            // Adding zero turns negative zero into zero.
            case Double number -> Double.compare(number + 0.0, (Double) right + 0.0);
            case Boolean flag -> flag.compareTo((Boolean) right);
            case Long number -> number.compareTo((Long) right);
            case BigDecimal number -> number.compareTo((BigDecimal) right);
            case LocalDate date -> date.compareTo((LocalDate) right);
            case LocalTime time -> time.compareTo((LocalTime) right);
            case LocalDateTime timestamp -> timestamp.compareTo((LocalDateTime) right);
            case Interval interval -> interval.compareTo((Interval) right);
            default ->
                Arrays.compare(
                        ((List<?>) left).toArray(), ((List<?>) right).toArray(), Comparator.nullsLast(Values::compare));
        };
    }
}
