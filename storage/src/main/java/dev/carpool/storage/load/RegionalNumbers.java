package dev.carpool.storage.load;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.storage.load.CsvOptions.DecimalSeparator;
import dev.carpool.storage.value.ValueParser;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the decimal commas and thousands separators of one CSV file to PostgreSQL's text format. */
final class RegionalNumbers {
    /** Groups of two digits before the last group are the Indian form. A number with an exponent has no groups. */
    private static final String FORMAT = "[+\\-−]?(?:\\d*+(?:[%2$s]\\d*+)?(?:[eE][+-]?\\d++)?"
            + "|[1-9]\\d{0,2}([%1$s\\h'’])(?:(?:\\d{3}\\1)*|(?:\\d{2}\\1)+)\\d{3}(?:[%2$s]\\d*+)?)";

    private static final Pattern WITH_POINT = Pattern.compile(FORMAT.formatted(",", "."));
    private static final Pattern WITH_COMMA = Pattern.compile(FORMAT.formatted(".", ","));
    private static final Pattern AMBIGUOUS = Pattern.compile("[+\\-−]?[1-9]\\d{0,2}[.,]\\d{3}");
    private static final Pattern GROUP_SEPARATOR = Pattern.compile("[,\\h'’]");
    private static final int MAX_LENGTH = 1400;

    private final Convention<DecimalSeparator> convention;
    private final Predicate<ColumnSchema> isPointDefault;

    /** {@code isPointDefault} tells whether 1.200 has a decimal point if the file has no evidence. */
    RegionalNumbers(CsvOptions options, Runnable scanFile, Predicate<ColumnSchema> isPointDefault) {
        this.convention = new Convention<>("import.decimal_separator", options.decimalSeparator(), scanFile);
        this.isPointDefault = isPointDefault;
    }

    /** Returns the decimal separator that the text proves, if any. */
    @Nullable
    DecimalSeparator observe(String text, ColumnSchema column, long line) {
        if ((text.indexOf('.') < 0 && text.indexOf(',') < 0) || matches(AMBIGUOUS, text)) {
            return null;
        }
        DecimalSeparator separator = matches(WITH_POINT, text)
                ? DecimalSeparator.POINT
                : matches(WITH_COMMA, text) ? DecimalSeparator.COMMA : null;
        if (separator != null) {
            convention.observe(separator, text, column, line);
        }
        return separator;
    }

    /** Returns text that is no number unchanged. */
    String convert(String text, ColumnSchema column, long line) {
        DecimalSeparator separator = observe(text, column, line);
        if (separator != null) {
            convention.checkConsistent(separator, text);
        } else if (matches(AMBIGUOUS, text)) {
            separator = convention.findValue().orElseGet(() -> getDefault(text, column));
        } else if (!matches(WITH_POINT, text)) {
            return text;
        }
        String withPoint =
                separator == DecimalSeparator.COMMA ? text.replace(".", "").replace(',', '.') : text;
        return GROUP_SEPARATOR.matcher(withPoint).replaceAll("").replace('−', '-');
    }

    private DecimalSeparator getDefault(String text, ColumnSchema column) {
        if (text.contains(".") && isPointDefault.test(column)) {
            return DecimalSeparator.POINT;
        }
        throw new CarpoolException(
                ErrorCode.BAD_COPY_FILE_FORMAT,
                ("%s is ambiguous: it may have a decimal separator or a thousands separator, and no other number in the file"
                                + " decides that; set import.decimal_separator to point or comma")
                        .formatted(ValueParser.quote(text)));
    }

    private static boolean matches(Pattern pattern, String text) {
        return text.length() <= MAX_LENGTH && pattern.matcher(text).matches();
    }
}
