package dev.carpool.storage.load;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.storage.value.ValueParser;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts the decimal commas and day.month.year dates of one CSV file to PostgreSQL's text format. A number such as
 * 1,234 may also have a thousands separator, so it is accepted only if the file's other numbers decide that.
 */
final class RegionalFormats {
    private static final Pattern DECIMAL_COMMA = Pattern.compile("[+-]?\\d*+,\\d++(?:[eE][+-]?\\d++)?");
    private static final Pattern THOUSANDS = Pattern.compile("[+-]?[1-9]\\d{0,2},\\d{3}");
    private static final Pattern DOTTED_DATE = Pattern.compile("^(\\d{1,2})\\.(\\d{1,2})\\.(\\d{4})\\b");

    private @Nullable String firstDecimalComma;
    private @Nullable String firstDecimalPoint;
    private boolean isCommaConfirmed;

    String convert(String text, ColumnSchema column, long line) {
        return switch (column.type().kind()) {
            case NUMERIC, REAL, DOUBLE, SMALLINT, INTEGER, BIGINT -> convertNumber(text, column, line);
            case DATE, TIMESTAMP, TIMESTAMPTZ -> convertDate(text);
            default -> text;
        };
    }

    /** Call it after the last row. */
    void checkUnambiguous() {
        if (firstDecimalComma != null && firstDecimalPoint != null) {
            throw createError("%s has a comma, but %s has a point".formatted(firstDecimalComma, firstDecimalPoint));
        }
        if (firstDecimalComma != null && !isCommaConfirmed) {
            throw createError(firstDecimalComma + " may have a decimal comma or a thousands separator");
        }
    }

    private String convertNumber(String text, ColumnSchema column, long line) {
        if (text.indexOf(',') >= 0 && DECIMAL_COMMA.matcher(text).matches()) {
            if (firstDecimalComma == null) {
                firstDecimalComma = describeValue(text, column, line);
            }
            isCommaConfirmed |= !THOUSANDS.matcher(text).matches();
            return text.replace(',', '.');
        }
        if (firstDecimalPoint == null && text.indexOf('.') >= 0) {
            firstDecimalPoint = describeValue(text, column, line);
        }
        return text;
    }

    private static String convertDate(String text) {
        Matcher date = DOTTED_DATE.matcher(text);
        return date.lookingAt() ? date.replaceFirst("$3-$2-$1") : text;
    }

    private static String describeValue(String text, ColumnSchema column, long line) {
        return "line %d: column \"%s\": %s".formatted(line, column.name(), ValueParser.quote(text));
    }

    private static CarpoolException createError(String message) {
        return new CarpoolException(
                ErrorCode.BAD_COPY_FILE_FORMAT,
                message + "; write numbers with a decimal point and no thousands separator");
    }
}
