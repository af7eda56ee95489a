package dev.carpool.storage.load;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.storage.load.CsvOptions.DateOrder;
import dev.carpool.storage.value.ValueParser;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the dates of one CSV file to a form that starts with a four-digit year. A time of day stays as it is. */
final class RegionalDates {
    private static final String FIELD = "(\\d{1,2}+|[a-z]{3,9}+)(?:st|nd|rd|th)?";
    private static final Pattern DATE = Pattern.compile(
            "(?i)(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*+,? )?%1$s([-/., ]{1,2})%1$s[-/., ]{1,2}(\\d{4}|\\d{2})(?![\\d:])"
                    .formatted(FIELD));
    private static final int MONTH_COUNT = 12;

    private final @Nullable DateOrder declaredOrder;
    private final Convention<DateOrder> convention;
    private boolean hasDottedDates;

    RegionalDates(CsvOptions options, Runnable scanFile) {
        declaredOrder = options.dateOrder();
        convention = new Convention<>("import.date_order", declaredOrder, scanFile);
    }

    /** Dates such as 02.03.2026 come from locales in which a point may separate thousands. */
    boolean hasDottedDates() {
        return hasDottedDates;
    }

    void observe(String text, ColumnSchema column, long line) {
        Matcher date = DATE.matcher(text);
        if (date.lookingAt()) {
            observe(date, column, line);
        }
    }

    /** Returns text of any other form unchanged. */
    String convert(String text, ColumnSchema column, long line) {
        Matcher date = DATE.matcher(text);
        if (!date.lookingAt()) {
            return text;
        }
        String yearFirst = switch (getOrder(date, column, line)) {
            case DMY -> formatDate(date.group(4), date.group(3), date.group(1));
            case MDY -> formatDate(date.group(4), date.group(1), date.group(3));
            case YMD -> formatDate(date.group(1), date.group(3), date.group(4));
        };
        // After the name of a month, PostgreSQL reads a "T" as a part of the date.
        boolean hasTimeLabel = text.regionMatches(true, date.end(), "t", 0, 1) && date.end() + 1 < text.length();
        return yearFirst + (hasTimeLabel ? " " + text.substring(date.end() + 1) : text.substring(date.end()));
    }

    private @Nullable DateOrder observe(Matcher date, ColumnSchema column, long line) {
        hasDottedDates |= isDotted(date);
        if (isMonthName(date.group(1))
                || isMonthName(date.group(3))
                || date.group(4).length() < 4) {
            return null;
        }
        boolean isFirstMonth = Integer.parseInt(date.group(1)) <= MONTH_COUNT;
        boolean isSecondMonth = Integer.parseInt(date.group(3)) <= MONTH_COUNT;
        if (isFirstMonth == isSecondMonth) {
            return null;
        }
        DateOrder order = isFirstMonth ? DateOrder.MDY : DateOrder.DMY;
        convention.observe(order, date.group(), column, line);
        return order;
    }

    private DateOrder getOrder(Matcher date, ColumnSchema column, long line) {
        DateOrder provenOrder = observe(date, column, line);
        if (provenOrder != null) {
            convention.checkConsistent(provenOrder, date.group());
            return provenOrder;
        }
        if (date.group(4).length() < 4) {
            if (declaredOrder == null) {
                throw createAmbiguityError(date, "its year has two digits", "dmy, mdy or ymd");
            }
            return declaredOrder;
        }
        if (isMonthName(date.group(1))) {
            return DateOrder.MDY;
        }
        if (isMonthName(date.group(3)) || Integer.parseInt(date.group(1)) == Integer.parseInt(date.group(3))) {
            return DateOrder.DMY;
        }
        return convention
                .findValue()
                .orElseThrow(() -> createAmbiguityError(
                        date,
                        "it may start with the day or the month, and no other date in the file decides that",
                        "dmy or mdy"));
    }

    /** As in PostgreSQL, a two-digit year lies from 1970 to 2069. */
    private static String formatDate(String year, String month, String day) {
        String century = year.length() == 4 ? "" : year.compareTo("70") < 0 ? "20" : "19";
        return century + year + "-" + (month.equalsIgnoreCase("sept") ? "sep" : month) + "-" + day;
    }

    private static boolean isDotted(Matcher date) {
        return date.group(2).startsWith(".") && !isMonthName(date.group(1));
    }

    private static boolean isMonthName(String field) {
        return !Character.isDigit(field.charAt(0));
    }

    private static CarpoolException createAmbiguityError(Matcher date, String reason, String orders) {
        return new CarpoolException(
                ErrorCode.INVALID_DATETIME_FORMAT,
                "%s is ambiguous: %s; set import.date_order to %s"
                        .formatted(ValueParser.quote(date.group()), reason, orders));
    }
}
