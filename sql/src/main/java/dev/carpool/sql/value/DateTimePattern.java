package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.INVALID_DATETIME_FORMAT;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A date and time format of {@code to_char}, {@code to_date} and {@code to_timestamp}. */
public record DateTimePattern(List<Element> elements) {
    static final String NUMERIC_FIELDS =
            "HH24|HH12|HH|MI|SSSSS|SSSS|SS|MS|US|FF[1-6]|Y,YYY|YYYY|YYY|YY|Y|IYYY|IYY|IY|IW|IDDD|ID|I|MM|DDD|DD|D|WW|W|CC|J|Q";
    private static final String TEXT_FIELDS =
            "MONTH|MON|DAY|DY|AM|PM|A\\.M\\.|P\\.M\\.|AD|BC|A\\.D\\.|B\\.C\\.|RM|TZH|TZM|TZ|OF|FX";
    private static final Pattern ELEMENT = Pattern.compile(
            "(?<prefix>FM|fm|TM|tm)?(?:(?<field>Month|Mon|Day|Dy|%s|%s|%s|%s)(?<suffix>TH|th)?|\"(?<quoted>(?:[^\"\\\\]|\\\\.)*+)\"?|\\\\(?<escaped>\")|(?<other>.))?"
                    .formatted(
                            TEXT_FIELDS,
                            TEXT_FIELDS.toLowerCase(Locale.ROOT),
                            NUMERIC_FIELDS,
                            NUMERIC_FIELDS.toLowerCase(Locale.ROOT)),
            Pattern.DOTALL);
    private static final Map<String, String> STRFTIME_SPECIFIERS = Map.of(
            "YYYY", "%Y", "MM", "%m", "DD", "%d", "HH24", "%H", "MI", "%M", "SS", "%S", "Mon", "%b", "Dy", "%a", "IYYY",
            "%G", "IW", "%V");
    private static final Set<String> ZONE_FIELDS = Set.of("TZ", "TZH", "TZM", "OF");
    static final List<String> ROMAN_MONTHS =
            List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");
    private static final int MAX_CACHED_LENGTH = 1 << 16;
    private static final LoadingCache<String, DateTimePattern> CACHE = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHED_LENGTH)
            .<String, DateTimePattern>weigher((format, _) -> format.length() + 1)
            .executor(Runnable::run)
            .build(DateTimePattern::compile);

    /**
     * A field, or literal text.
     *
     * @param field the upper-case field name; empty for literal text
     * @param text the field as written, or the literal text
     * @param ordinalSuffix {@code TH}, {@code th} or empty
     */
    public record Element(String field, String text, boolean isPadded, String ordinalSuffix, boolean isQuoted) {}

    public static DateTimePattern parse(String format) {
        EvaluationBudget.reserveElements(format.length());
        return CACHE.get(format);
    }

    private static DateTimePattern compile(String format) {
        List<Element> elements = new ArrayList<>();
        Matcher element = ELEMENT.matcher(format);
        while (element.find()) {
            String field = element.group("field");
            if (field != null) {
                String prefix = Objects.requireNonNullElse(element.group("prefix"), "");
                boolean isPadded =
                        prefix.isEmpty() || (prefix.equalsIgnoreCase("TM") && !field.matches("(?i)month|day"));
                elements.add(new Element(
                        field.toUpperCase(Locale.ROOT),
                        field,
                        isPadded,
                        Objects.requireNonNullElse(element.group("suffix"), ""),
                        false));
            } else if (element.group("quoted") != null) {
                elements.add(new Element("", element.group("quoted").replaceAll("\\\\(.)", "$1"), false, "", true));
            } else if (element.group("other") != null || element.group("escaped") != null) {
                elements.add(
                        new Element("", Objects.requireNonNullElse(element.group("other"), "\""), false, "", false));
            }
        }
        if (elements.isEmpty() && !format.isEmpty()) {
            // A lone prefix gives empty text, unlike an empty format.
            elements.add(new Element("", "", false, "", true));
        }
        return new DateTimePattern(List.copyOf(elements));
    }

    public boolean hasOnlyDateFields() {
        return elements.stream()
                .noneMatch(element -> ZONE_FIELDS.contains(element.field())
                        || formatTimeField(element, 0).isPresent());
    }

    /** Returns the equivalent format of DuckDB's {@code strftime}, if there is one. */
    public Optional<String> findStrftimeFormat() {
        StringBuilder format = new StringBuilder();
        for (Element element : elements) {
            String specifier = element.isPadded() && element.ordinalSuffix().isEmpty()
                    ? STRFTIME_SPECIFIERS.get(element.text())
                    : null;
            if (specifier == null && !element.field().isEmpty()) {
                return Optional.empty();
            }
            format.append(specifier != null ? specifier : element.text().replace("%", "%%"));
        }
        return format.isEmpty() ? Optional.empty() : Optional.of(format.toString());
    }

    /** The offset is null for a timestamp without time zone. An empty format gives null. */
    public @Nullable String format(LocalDateTime local, @Nullable ZoneOffset offset) {
        return formatElements(element -> ZONE_FIELDS.contains(element.field())
                ? formatZone(element, offset)
                : formatTimeField(element, DateTimes.toMicros(local.toLocalTime()))
                        .orElseGet(() -> formatDateField(element, local.toLocalDate())));
    }

    public @Nullable String format(Interval interval) {
        if (interval.months() < 0 || interval.days() < 0 || interval.micros() < 0) {
            throw unsupported("to_char of a negative interval");
        }
        return formatElements(element -> formatTimeField(element, interval.micros())
                .orElseGet(() -> switch (element.field()) {
                    case "YYYY" -> formatNumber(element, interval.months() / 12, 4);
                    case "YY" -> formatNumber(element, interval.months() / 12 % 100, 2);
                    case "MM" -> formatNumber(element, interval.months() % 12, 2);
                    case "DD" -> formatNumber(element, interval.days(), 2);
                    default ->
                        throw fail(
                                INVALID_DATETIME_FORMAT,
                                "invalid format specification \"%s\" for an interval value",
                                element.text());
                }));
    }

    private @Nullable String formatElements(Function<Element, String> fieldFormatter) {
        if (elements.isEmpty()) {
            return null;
        }
        return elements.stream()
                .map(element -> element.field().isEmpty() ? element.text() : fieldFormatter.apply(element))
                .collect(Collectors.joining());
    }

    private static Optional<String> formatTimeField(Element element, long micros) {
        long hours = micros / Interval.MICROS_PER_HOUR;
        long seconds = micros / Interval.MICROS_PER_SECOND;
        String fraction = DateTimes.padNumber(micros % Interval.MICROS_PER_SECOND, 6);
        return Optional.ofNullable(
                switch (element.field()) {
                    case "HH24" -> formatNumber(element, hours, 2);
                    case "HH12", "HH" -> formatNumber(element, (hours + 11) % 12 + 1, 2);
                    case "MI" -> formatNumber(element, seconds / 60 % 60, 2);
                    case "SS" -> formatNumber(element, seconds % 60, 2);
                    case "SSSS", "SSSSS" -> formatNumber(element, seconds, 1);
                    case "MS" -> fraction.substring(0, 3);
                    case "US" -> fraction;
                    case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
                        fraction.substring(0, element.field().charAt(2) - '0');
                    case "AM", "PM" -> formatName(element, hours % 24 < 12 ? "AM" : "PM", 0);
                    case "A.M.", "P.M." -> formatName(element, hours % 24 < 12 ? "A.M." : "P.M.", 0);
                    case "FX" -> "";
                    default -> null;
                });
    }

    private static String formatDateField(Element element, LocalDate date) {
        int width = element.field().length();
        int weekday = date.getDayOfWeek().getValue();
        int year = Math.abs(DateTimes.skipYearZero(date.getYear()));
        int isoYear = Math.abs(DateTimes.skipYearZero(date.get(IsoFields.WEEK_BASED_YEAR)));
        int isoWeek = date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
        return switch (element.field()) {
            case "YYYY" -> formatNumber(element, year, width);
            case "IYYY" -> formatNumber(element, isoYear, width);
            case "YYY", "YY", "Y" -> formatNumber(element, year % Math.powExact(10, width), width);
            case "IYY", "IY", "I" -> formatNumber(element, isoYear % Math.powExact(10, width), width);
            case "Y,YYY" -> year / 1000 + "," + formatNumber(element, year % 1000, 3);
            case "MONTH" -> formatName(element, date.getMonth().name(), 9);
            case "MON" -> formatName(element, date.getMonth().name().substring(0, 3), 0);
            case "RM" -> formatName(element, ROMAN_MONTHS.get(date.getMonthValue() - 1), 4);
            case "DAY" -> formatName(element, date.getDayOfWeek().name(), 9);
            case "DY" -> formatName(element, date.getDayOfWeek().name().substring(0, 3), 0);
            case "AD", "BC" -> formatName(element, date.getYear() < 1 ? "BC" : "AD", 0);
            case "A.D.", "B.C." -> formatName(element, date.getYear() < 1 ? "B.C." : "A.D.", 0);
            case "MM" -> formatNumber(element, date.getMonthValue(), 2);
            case "DDD" -> formatNumber(element, date.getDayOfYear(), 3);
            case "IDDD" -> formatNumber(element, (isoWeek - 1) * 7L + weekday, 3);
            case "DD" -> formatNumber(element, date.getDayOfMonth(), 2);
            case "D" -> formatNumber(element, weekday % 7 + 1, 1);
            case "ID" -> formatNumber(element, weekday, 1);
            case "W" -> formatNumber(element, (date.getDayOfMonth() + 6) / 7, 1);
            case "WW" -> formatNumber(element, (date.getDayOfYear() + 6) / 7, 2);
            case "IW" -> formatNumber(element, isoWeek, 2);
            case "CC" -> formatNumber(element, DateTimes.skipYearZero(Math.ceilDiv(date.getYear(), 100)), 2);
            case "J" -> formatNumber(element, date.getLong(JulianFields.JULIAN_DAY), 1);
            case "Q" -> formatNumber(element, date.get(IsoFields.QUARTER_OF_YEAR), 1);
            default -> throw new IllegalArgumentException("Not a date field: " + element.field());
        };
    }

    private static String formatZone(Element element, @Nullable ZoneOffset offset) {
        String text = DateTimes.formatOffset(offset == null ? ZoneOffset.UTC : offset);
        return switch (element.field()) {
            case "TZH" -> text.substring(0, 3);
            case "TZM" -> text.length() > 3 ? text.substring(4, 6) : "00";
            case "OF" -> element.isPadded() ? text : text.replaceFirst("^([-+])0", "$1");
            default -> {
                if (offset != null) {
                    throw unsupported("the time zone abbreviation TZ in to_char");
                }
                yield "";
            }
        };
    }

    private static String formatNumber(Element element, long number, int width) {
        String digits = DateTimes.padNumber(number, element.isPadded() ? width : 0);
        return element.ordinalSuffix().isEmpty() ? digits : digits + getOrdinalSuffix(number, element.ordinalSuffix());
    }

    /** Returns the English ordinal suffix in the case of {@code modifier}. */
    static String getOrdinalSuffix(long number, String modifier) {
        int lastDigit = number / 10 % 10 == 1 ? 0 : (int) (number % 10);
        String suffix =
                lastDigit >= 1 && lastDigit <= 3 ? List.of("st", "nd", "rd").get(lastDigit - 1) : "th";
        return modifier.equals("TH") ? suffix.toUpperCase(Locale.ROOT) : suffix;
    }

    /** Gives an upper-case name the case in which its field is written. */
    private static String formatName(Element element, String name, int width) {
        String cased = name;
        if (!element.text().equals(element.field())) {
            String lowerCase = name.toLowerCase(Locale.ROOT);
            cased = Character.isUpperCase(element.text().charAt(0))
                    ? name.charAt(0) + lowerCase.substring(1)
                    : lowerCase;
        }
        return element.isPadded() ? cased + " ".repeat(Math.max(0, width - cased.length())) : cased;
    }
}
