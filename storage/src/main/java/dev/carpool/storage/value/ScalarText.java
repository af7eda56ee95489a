package dev.carpool.storage.value;

import static dev.carpool.storage.value.InputText.stripWhitespace;
import static dev.carpool.storage.value.ValueParser.quote;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import java.math.BigDecimal;
import java.util.UUID;
import java.util.regex.Pattern;

/** Parses PostgreSQL's input syntax of booleans, numbers and UUIDs. */
public final class ScalarText {
    private static final int MAX_NUMBER_LENGTH = 150_000;
    private static final Pattern NUMBER =
            Pattern.compile("[+-]?+(?:[0-9]++\\.?+[0-9]*+|\\.[0-9]++)(?:[eE][+-]?[0-9]{1,9})?");
    private static final Pattern NON_FINITE = Pattern.compile("(?i)[+-]?(?:nan|inf(?:inity)?)");
    private static final Pattern NONZERO_MANTISSA = Pattern.compile("[+\\-.0]*+[1-9]");
    private static final Pattern UUID = Pattern.compile("(?:[0-9a-f]{4}-?){7}[0-9a-f]{4}");
    private static final Pattern UUID_GROUPS = Pattern.compile("(.{8})(.{4})(.{4})(.{4})");

    private ScalarText() {}

    public static boolean parseBoolean(String text) {
        return switch (InputText.toLowerCase(stripWhitespace(text))) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
            default -> throw createSyntaxError(text, SqlType.BOOLEAN);
        };
    }

    public static long parseInteger(String text, SqlType type) {
        String number = stripWhitespace(text);
        int start = number.startsWith("-") || number.startsWith("+") ? 1 : 0;
        int end = start;
        while (end < number.length() && InputText.isDigit(number.charAt(end))) {
            end++;
        }
        if (end == start || end < number.length()) {
            throw createSyntaxError(text, type);
        }
        try {
            return switch (type.kind()) {
                case SMALLINT -> Short.parseShort(number);
                case INTEGER -> Integer.parseInt(number);
                default -> Long.parseLong(number);
            };
        } catch (NumberFormatException _) {
            throw createRangeError(text, type.getPostgresName());
        }
    }

    /** Parses a numeric value. The caller must limit its scale, which an exponent can make huge or negative. */
    public static BigDecimal parseNumeric(String text, SqlType type) {
        String number = stripWhitespace(text);
        if (!isNumber(number)) {
            throw NON_FINITE.matcher(number).matches()
                    ? new CarpoolException(
                            ErrorCode.FEATURE_NOT_SUPPORTED, "numeric value %s is not supported".formatted(quote(text)))
                    : createSyntaxError(text, type);
        }
        if (number.length() > MAX_NUMBER_LENGTH) {
            throw createRangeError(text, type.getPostgresName());
        }
        return new BigDecimal(number);
    }

    /** Matches digits with at most one point without the pattern, which costs more than the conversion. */
    private static boolean isNumber(String text) {
        int digitCount = 0;
        for (int index = 0; index < text.length(); index++) {
            digitCount += InputText.isDigit(text.charAt(index)) ? 1 : 0;
        }
        int punctuationCount = (text.startsWith("-") ? 1 : 0) + (text.contains(".") ? 1 : 0);
        return (digitCount > 0 && digitCount + punctuationCount == text.length())
                || NUMBER.matcher(text).matches();
    }

    public static double parseFloat(String text, SqlType type) {
        String number = stripWhitespace(text);
        if (!isNumber(number)) {
            if (!NON_FINITE.matcher(number).matches()) {
                throw createSyntaxError(text, type);
            }
            double infinity = number.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
            return InputText.toLowerCase(number).endsWith("nan") ? Double.NaN : infinity;
        }
        double value = type.kind() == SqlType.Kind.REAL ? Float.parseFloat(number) : Double.parseDouble(number);
        if (Double.isInfinite(value)
                || (value == 0 && NONZERO_MANTISSA.matcher(number).lookingAt())) {
            throw createRangeError(text, type.getPostgresName());
        }
        return value;
    }

    /** Returns a UUID in its output format. */
    public static String parseUuid(String text, SqlType type) {
        String digits = InputText.toLowerCase(
                text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text);
        if (!UUID.matcher(digits).matches()) {
            throw createSyntaxError(text, type);
        }
        return UUID_GROUPS.matcher(digits.replace("-", "")).replaceFirst("$1-$2-$3-$4-");
    }

    static CarpoolException createRangeError(String text, String typeName) {
        return new CarpoolException(
                ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                "value %s is out of range for type %s".formatted(quote(text), typeName));
    }

    private static CarpoolException createSyntaxError(String text, SqlType type) {
        return new CarpoolException(
                ErrorCode.INVALID_TEXT_REPRESENTATION,
                "invalid input syntax for type %s: %s".formatted(type.getPostgresName(), quote(text)));
    }
}
