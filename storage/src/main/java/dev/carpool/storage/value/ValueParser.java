package dev.carpool.storage.value;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Validates values in PostgreSQL's text format, and converts them to canonical text: a form that DuckDB casts to the
 * value that PostgreSQL would store.
 */
public final class ValueParser {
    public static final int MAX_TEXT_LENGTH = 16 << 20;

    static final int MAX_NUMERIC_DIGITS = 1000;
    /** No longer value fits in a row. */
    private static final long MAX_CANONICAL_LENGTH =
            Math.max(MAX_TEXT_LENGTH, Runtime.getRuntime().maxMemory() / 16);

    private static final int MAX_QUOTED_LENGTH = 80;
    private static final Pattern ZERO_FRACTION = Pattern.compile("(?<=\\d)\\.0*+\\z");

    private static final Pattern CANONICAL_MICROS = Pattern.compile("(?<=\\.)\\d{6}|\\d++(?= microseconds)");

    private ValueParser() {}

    /** Returns the step between two times with {@code digitCount} fractional digits. */
    public static long getUnitMicros(int digitCount) {
        return (long) Math.pow(10, 6 - digitCount);
    }

    /** Returns whether the canonical text of a time, timestamp, interval or their array needs at most {@code digitCount} fractional digits. */
    public static boolean fitsTimePrecision(String value, int digitCount) {
        return CANONICAL_MICROS
                .matcher(value)
                .results()
                .allMatch(micros -> Long.parseLong(micros.group()) % getUnitMicros(digitCount) == 0);
    }

    /** Returns the canonical text of a value. It throws PostgreSQL's error, or refuses what PostgreSQL would round. */
    public static String parse(String text, SqlType type) {
        if (text.length() > MAX_TEXT_LENGTH) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "value has %d characters, but the limit is %d".formatted(text.length(), MAX_TEXT_LENGTH));
        }
        if (type.isArray()) {
            return parseArray(text, type.toElementType());
        }
        if (type.encodedType() != null) {
            return parseEncoded(parseText(text, type), type);
        }
        return switch (type.kind()) {
            case TEXT, VARCHAR -> parseText(type.isBlankPadded() ? stripPadding(text) : text, type);
            case BOOLEAN -> Boolean.toString(ScalarText.parseBoolean(text));
            case SMALLINT, INTEGER, BIGINT -> parseInteger(InputText.stripWhitespace(text), type);
            case NUMERIC -> parseNumeric(InputText.stripWhitespace(text), type);
            case REAL, DOUBLE -> parseFloat(InputText.stripWhitespace(text), type);
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> TemporalValues.parseDateTime(text, type);
            case INTERVAL -> TemporalValues.parseInterval(text, type);
            case UUID -> ScalarText.parseUuid(text, type);
        };
    }

    /** Bounds an array or jsonb value while it is written, since an element such as {@code 1e999} expands. */
    static void checkCanonicalLength(int length) {
        if (length > MAX_CANONICAL_LENGTH) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "value has over %d characters in its normal form, the limit for this node's heap"
                            .formatted(MAX_CANONICAL_LENGTH));
        }
    }

    /** Returns a value in double quotes, shortened for a message. */
    public static String quote(String text) {
        return '"' + (text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text) + '"';
    }

    public static CarpoolException createLossError(String text, String typeName) {
        return new CarpoolException(
                ErrorCode.DATA_EXCEPTION, "type %s cannot hold the value %s exactly".formatted(typeName, quote(text)));
    }

    /** Unlike a column of type character(n), an element of that type is held with its padding. */
    private static String parseArray(String text, SqlType elementType) {
        return ArrayText.convertElements(text, element -> {
            String value = parse(element, elementType);
            return elementType.isBlankPadded()
                    ? value + " ".repeat(elementType.precision() - value.codePointCount(0, value.length()))
                    : value;
        });
    }

    private static String parseEncoded(String text, SqlType type) {
        if (type.equals(SqlType.BYTEA)) {
            return ByteaText.formatBytes(ByteaText.parseBytes(text));
        }
        if (type.equals(SqlType.JSON)) {
            return JsonText.checkSyntax(text);
        }
        if (type.equals(SqlType.JSONB)) {
            return JsonText.toJsonb(text);
        }
        if (!type.findEnumLabels().orElseThrow().contains(text)) {
            throw new CarpoolException(
                    ErrorCode.INVALID_TEXT_REPRESENTATION,
                    "invalid input value for enum %s: %s".formatted(type.getPostgresName(), quote(text)));
        }
        return text;
    }

    /** Removes the trailing spaces of a character(n) value. */
    public static String stripPadding(String text) {
        int end = text.length();
        while (end > 0 && text.charAt(end - 1) == ' ') {
            end--;
        }
        return text.substring(0, end);
    }

    private static String parseText(String text, SqlType type) {
        for (int index = 0; index < text.length(); index++) {
            int codePoint = text.codePointAt(index);
            if (codePoint == 0 || Character.getType(codePoint) == Character.SURROGATE) {
                throw new CarpoolException(
                        ErrorCode.DATA_EXCEPTION, "text cannot hold the character U+%04X".formatted(codePoint));
            }
            index += Character.charCount(codePoint) - 1;
        }
        int maxLength = type.precision();
        if (maxLength == 0 || text.codePointCount(0, text.length()) <= maxLength) {
            return text;
        }
        int end = text.offsetByCodePoints(0, maxLength);
        if (text.chars().skip(end).anyMatch(character -> character != ' ')) {
            throw new CarpoolException(
                    ErrorCode.STRING_DATA_RIGHT_TRUNCATION,
                    "value %s is too long for type %s(%d)".formatted(quote(text), type.getPostgresName(), maxLength));
        }
        throw createLossError(text, "%s(%d)".formatted(type.getPostgresName(), maxLength));
    }

    /** Data frame libraries write the integers of a column with missing values as 12.0, so that is accepted. */
    private static String parseInteger(String text, SqlType type) {
        String digits =
                text.indexOf('.') < 0 ? text : ZERO_FRACTION.matcher(text).replaceFirst("");
        return Long.toString(ScalarText.parseInteger(digits, type));
    }

    private static String parseNumeric(String text, SqlType type) {
        BigDecimal value = text.length() <= MAX_NUMERIC_DIGITS ? ScalarText.parseNumeric(text, type) : null;
        if (value == null || Math.abs(value.scale()) > MAX_NUMERIC_DIGITS) {
            throw ScalarText.createRangeError(
                    text, "numeric, which is limited to %d digits".formatted(MAX_NUMERIC_DIGITS));
        }
        if (type.scale() == SqlType.VARIABLE_SCALE) {
            return value.setScale(Math.max(0, value.scale()), RoundingMode.UNNECESSARY)
                    .toPlainString();
        }
        BigDecimal rounded = value.setScale(type.scale(), RoundingMode.HALF_UP);
        if (rounded.precision() > type.precision()) {
            throw ScalarText.createRangeError(text, "numeric(%d,%d)".formatted(type.precision(), type.scale()));
        }
        if (rounded.compareTo(value) != 0) {
            throw createLossError(text, "numeric(%d,%d)".formatted(type.precision(), type.scale()));
        }
        return rounded.toPlainString();
    }

    private static String parseFloat(String text, SqlType type) {
        double value = ScalarText.parseFloat(text, type);
        String shortest = type.kind() == SqlType.Kind.REAL ? Float.toString((float) value) : Double.toString(value);
        if (value != 0
                && Double.isFinite(value)
                && !shortest.equals(text)
                && !isRepresentation(text, value, shortest)) {
            throw createLossError(text, type.getPostgresName());
        }
        return shortest;
    }

    /**
     * Returns whether the binary value reproduces every significant digit of the text. That holds for 0.1 and for any
     * correctly printed float, and not for 16777217 as a real.
     */
    private static boolean isRepresentation(String text, double value, String shortest) {
        if (text.length() > MAX_NUMERIC_DIGITS) {
            return false;
        }
        BigDecimal written = new BigDecimal(text).stripTrailingZeros();
        return new BigDecimal(shortest).compareTo(written) == 0
                || BigDecimal.valueOf(value).compareTo(written) == 0
                || new BigDecimal(value)
                                .subtract(written)
                                .abs()
                                .multiply(BigDecimal.TWO)
                                .compareTo(written.ulp())
                        <= 0;
    }
}
