package dev.carpool.sql.interpret;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.DateTimes;
import dev.carpool.sql.value.Interval;
import dev.carpool.sql.value.Values;
import dev.carpool.transport.codec.ColumnVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;

/**
 * The interpreted types, with DuckDB's order, text and casts. A value is a Boolean, a String, a BigDecimal of exactly its
 * type's scale, or a Long for an integer, a date in days and a timestamp in microseconds. So {@code equals} is SQL's.
 */
final class DuckDbValues {
    private DuckDbValues() {}

    /** Returns the type by which the interpreter knows the DuckDB representation of type, if it supports that. */
    static Optional<SqlType> findRepresentation(SqlType type) {
        return Optional.ofNullable(
                switch (type.kind()) {
                    case BOOLEAN, SMALLINT, INTEGER, BIGINT, DATE -> SqlType.of(type.kind());
                    case NUMERIC -> type.isExactNumber() ? type : SqlType.TEXT;
                    case TEXT, VARCHAR -> SqlType.TEXT;
                    case TIMESTAMP, TIMESTAMPTZ -> SqlType.TIMESTAMP;
                    case REAL, DOUBLE, TIME, INTERVAL, UUID -> null;
                });
    }

    static boolean isDecimal(SqlType type) {
        return type.kind() == SqlType.Kind.NUMERIC && type.isExactNumber();
    }

    static Object decodeValue(ColumnVector vector, int row, SqlType type) {
        if (vector instanceof ColumnVector.Longs longs) {
            long value = longs.get(row);
            if (type.kind() == SqlType.Kind.BOOLEAN) {
                return value != 0;
            }
            return isDecimal(type) ? BigDecimal.valueOf(value, type.scale()) : (Object) value;
        }
        String text = Objects.requireNonNull(((ColumnVector.Texts) vector).get(row));
        return isDecimal(type) ? new BigDecimal(new BigInteger(text), type.scale()) : text;
    }

    /** Compares two non-null values of one Java type. Texts are in the order of their UTF-8 bytes. */
    static int compareValues(Object left, Object right) {
        if (left instanceof Long number) {
            return number.compareTo((Long) right);
        }
        if (left instanceof BigDecimal number) {
            return number.compareTo((BigDecimal) right);
        }
        return left instanceof String text
                ? compareTexts(text, (String) right)
                : Boolean.compare((Boolean) left, (Boolean) right);
    }

    private static int compareTexts(String left, String right) {
        int length = Math.min(left.length(), right.length());
        for (int index = 0; index < length; index++) {
            if (left.charAt(index) != right.charAt(index)) {
                return Integer.compare(left.codePointAt(index), right.codePointAt(index));
            }
        }
        return Integer.compare(left.length(), right.length());
    }

    /** Returns the result of {@code CAST(value AS VARCHAR)}. */
    static String formatValue(Object value, SqlType type) {
        return switch (type.kind()) {
            case NUMERIC -> {
                String text = ((BigDecimal) value).toPlainString();
                yield type.scale() == type.precision() ? text.replace("0.", ".") : text;
            }
            case DATE -> formatDate((Long) value);
            case TIMESTAMP ->
                formatDate(Math.floorDiv((Long) value, Interval.MICROS_PER_DAY)) + " "
                        + DateTimes.formatTime(Math.floorMod((Long) value, Interval.MICROS_PER_DAY));
            default -> value.toString();
        };
    }

    private static String formatDate(long epochDay) {
        LocalDate date = LocalDate.ofEpochDay(epochDay);
        int year = date.getYear();
        return year >= 1 && year <= 9999
                ? date.toString()
                : String.format(
                        Locale.ROOT,
                        "%04d-%02d-%02d%s",
                        year < 1 ? 1 - year : year,
                        date.getMonthValue(),
                        date.getDayOfMonth(),
                        year < 1 ? " (BC)" : "");
    }

    /** Converts the stored text of a literal or of a Java function's result. */
    static Object parseValue(String text, SqlType type) {
        if (type.isExactNumber()) {
            return convertNumber(new BigDecimal(text), type);
        }
        return switch (Values.parseStored(text, type)) {
            case LocalDate date -> date.toEpochDay();
            case LocalDateTime timestamp -> DateTimes.toEpochMicros(timestamp);
            case Object value -> value;
        };
    }

    /** Converts an integer or a decimal to type, rounding half away from zero. Throws NUMERIC_VALUE_OUT_OF_RANGE. */
    static Object convertNumber(Object value, SqlType type) {
        if (isDecimal(type)) {
            BigDecimal number = toDecimal(value).setScale(type.scale(), RoundingMode.HALF_UP);
            if (number.precision() > type.precision()) {
                throw Values.createRangeError(type);
            }
            return number;
        }
        long number = value instanceof BigDecimal decimal ? toLong(decimal, type) : (Long) value;
        if (!fitsInteger(number, type)) {
            throw Values.createRangeError(type);
        }
        return number;
    }

    private static long toLong(BigDecimal number, SqlType type) {
        return number.scale() == 0 && number.precision() < SqlType.BIGINT.getIntegerDigits()
                ? number.longValue()
                : Values.toInteger(number, type);
    }

    static boolean fitsInteger(long value, SqlType type) {
        return switch (type.kind()) {
            case SMALLINT -> value == (short) value;
            case INTEGER -> value == (int) value;
            default -> true;
        };
    }

    static BigDecimal toDecimal(Object number) {
        return number instanceof BigDecimal decimal ? decimal : BigDecimal.valueOf((Long) number);
    }
}
