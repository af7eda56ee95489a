package dev.carpool.storage.value;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the literals of stored defaults and views. Those hold their text as it was written, and earlier releases
 * accepted spellings that are now refused. Such text keeps the value that it had. New input must never get here.
 */
public final class LegacyLiterals {
    private static final Pattern DATE_TIME = Pattern.compile(
            "(?:(?<compact>\\d{8})|(?<first>\\d++|[a-z]++)[-/., ]++(?<second>\\d++|[a-z]++)[-/., ]++(?<third>\\d++))?"
                    + "[,\\s]*+(?:t?(?<hour>\\d\\d?):?(?<rest>\\d[\\d:.]*+)\\s*+(?<meridiem>[ap]m\\b|))?\\s*+(?<zone>\\S*+)");
    private static final Pattern OFFSET = Pattern.compile("([a-z]*+)([-+]?)(\\d\\d?)(?::?(\\d\\d))?(?::?(\\d\\d))?");

    /** In a view, but not in a default, "pm-8" was a POSIX zone. */
    private static final Pattern MERIDIEM_ZONE = Pattern.compile("(?<=[\\d\\s])[ap]m(?=-\\d\\d?(?::\\d\\d)?$)");

    private static final Pattern DEFAULT_INTERVAL_PART = Pattern.compile(
            "[-+]?\\d++:\\d\\d(?::\\d\\d(?:\\.\\d++)?)?|(?<sign>[-+]?)(?<amount>\\d++)\\s*+(?<unit>[a-z]++)");
    private static final Pattern VIEW_INTERVAL_PART = Pattern.compile(
            "[-+]?\\d++(?::\\d++(?::\\d++(?:\\.\\d*+)?|\\.\\d++)?|-\\d++)|(?! )(?<sign>[-+]?) *+(?<amount>\\d++\\.?\\d*+|\\.\\d++)\\s*+(?<unit>(?!ago)[a-z]++)?");

    private final boolean isDefault;
    private final TimeUnit defaultUnit;

    private LegacyLiterals(boolean isDefault, TimeUnit defaultUnit) {
        this.isDefault = isDefault;
        this.defaultUnit = defaultUnit;
    }

    /** Returns a spelling of a column's stored default that {@link ValueParser} accepts, or text if there is none. */
    public static String rewriteDefault(String text, SqlType type) {
        try {
            return new LegacyLiterals(true, TimeUnit.SECOND).parseStored(text, type, spelling -> {
                ValueParser.parse(spelling, type);
                return spelling;
            });
        } catch (CarpoolException _) {
            return text;
        }
    }

    /** Applies parser to a literal of a stored view. An interval's last number without a unit counts {@code defaultUnit}. */
    public static <T> T parseViewLiteral(String text, SqlType type, TimeUnit defaultUnit, Function<String, T> parser) {
        return new LegacyLiterals(false, defaultUnit).parseStored(text, type, parser);
    }

    private <T> T parseStored(String text, SqlType type, Function<String, T> parser) {
        try {
            return parser.apply(text);
        } catch (CarpoolException refusal) {
            try {
                return parser.apply(rewriteLiteral(text, type));
            } catch (CarpoolException _) {
                throw refusal;
            }
        }
    }

    private String rewriteLiteral(String text, SqlType type) {
        if (type.isArray()) {
            return ArrayText.format(
                    ArrayText.parse(text.strip(), element -> rewriteLiteral(element, type.toElementType())),
                    Object::toString);
        }
        String input = text.trim().strip().toLowerCase(Locale.ROOT);
        return switch (type.kind()) {
            case TEXT, VARCHAR -> text;
            case UUID -> input.replace("-", "");
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> rewriteDateTime(input, type);
            case INTERVAL ->
                input.startsWith("p") ? input.toUpperCase(Locale.ROOT).replace("+", "") : rewriteInterval(input);
            default -> input;
        };
    }

    /** Separates the fields. An offset is applied here, since it may be out of range. */
    private String rewriteDateTime(String input, SqlType type) {
        Matcher fields = DATE_TIME.matcher(
                isDefault ? input : MERIDIEM_ZONE.matcher(input).replaceFirst("utc"));
        if (!fields.matches()) {
            return input;
        }
        String zone = fields.group("zone");
        String date = fields.group("first") == null ? "${compact}" : "${first}-${second}-${third}";
        String local = fields.replaceFirst((type.kind() == Kind.TIME ? "" : date)
                + (fields.group("hour") == null ? "" : " ${hour}:${rest} ${meridiem}"));
        if (type.kind() != Kind.TIMESTAMPTZ) {
            return local;
        }
        Matcher offset = OFFSET.matcher(zone);
        if (!offset.matches()) {
            return local + " " + zone;
        }
        int seconds = 0;
        for (int group = 3; group <= 5; group++) {
            seconds = seconds * 60 + (offset.group(group) == null ? 0 : Integer.parseInt(offset.group(group)));
        }
        // An offset after a name is POSIX's, which counts west of Greenwich.
        boolean isWest = offset.group(2).equals("-") == offset.group(1).isEmpty();
        DateTimeLiteral literal = DateTimeLiteral.parse(local, type);
        return literal.date()
                        .atStartOfDay()
                        .plus(literal.micros(), ChronoUnit.MICROS)
                        .plusSeconds(isWest ? seconds : -seconds)
                + "Z";
    }

    /** Up to 4b4bc3cf, a default could have a number without a unit, with the meaning that PostgreSQL gives it. */
    private String rewriteInterval(String input) {
        if (!isDefault || TemporalValues.LONG_CLOCK_FIELD.matcher(input).find()) {
            return sumIntervalParts(input);
        }
        try {
            return TemporalValues.formatInterval(IntervalLiteral.parse(input, defaultUnit));
        } catch (CarpoolException _) {
            return sumIntervalParts(input);
        }
    }

    /** Sums the parts of an interval, in which a unit could repeat and separators could be missing. */
    private String sumIntervalParts(String input) {
        Matcher part = (isDefault ? DEFAULT_INTERVAL_PART : VIEW_INTERVAL_PART).matcher(input);
        long months = 0;
        long days = 0;
        long micros = 0;
        while (part.find()) {
            IntervalLiteral addend = IntervalLiteral.parse(
                    part.group("amount") == null
                            ? part.group()
                            : part.group("sign") + "0" + part.group("amount") + " "
                                    + Objects.toString(part.group("unit"), ""),
                    part.end() < input.length() ? TimeUnit.DAY : defaultUnit);
            months += addend.months();
            days += addend.days();
            micros += addend.micros();
        }
        // The rest is separators and "ago".
        return months + " months " + days + " days " + micros + " microseconds " + part.replaceAll(" ");
    }
}
