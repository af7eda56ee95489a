package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.DATETIME_FIELD_OVERFLOW;
import static dev.carpool.core.ErrorCode.INVALID_DATETIME_FORMAT;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.CarpoolException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses interval input: PostgreSQL's verbose format, SQL's year-month and day-time formats, and ISO 8601. */
public final class IntervalParser {
    private static final String NUMBER = "[-+]?(?:\\d+\\.?\\d*|\\.\\d+)";
    private static final Pattern FIELD = Pattern.compile("\\G[\\s,@]*(?:"
            + "(?<clockSign>[-+]?)(?<first>\\d+):(?<second>\\d+(?:\\.\\d+)?)(?::(?<third>\\d+(?:\\.\\d*)?))?"
            + "|(?<yearSign>[-+]?)(?<years>\\d+)-(?<months>\\d++)(?!-)"
            + "|(?<amount>[-+]? *(?:\\d++\\.?\\d*+|\\.\\d++))(?!-)\\s*(?<unit>(?!ago)[a-z]+)?"
            + "|(?<ago>ago))\\s*");
    private static final Pattern ISO = Pattern.compile(
            "p(?=.)(?:(#)y)?(?:(#)m)?(?:(#)w)?(?:(#)d)?(?:t(?:(#)h)?(?:(#)m)?(?:(#)s)?)?".replace("#", NUMBER));
    private static final List<TimeUnit> ISO_UNITS = List.of(
            TimeUnit.YEAR,
            TimeUnit.MONTH,
            TimeUnit.WEEK,
            TimeUnit.DAY,
            TimeUnit.HOUR,
            TimeUnit.MINUTE,
            TimeUnit.SECOND);

    private final String text;
    private final Set<TimeUnit> seenUnits = new HashSet<>();
    private Interval sum = Interval.ZERO;
    private boolean hasClock;

    private IntervalParser(String text) {
        this.text = text;
    }

    /** Parses text, in which a number without a unit counts {@code defaultUnit}. */
    public static Interval parse(String text, TimeUnit defaultUnit) {
        try {
            return new IntervalParser(text).parseFields(defaultUnit);
        } catch (ArithmeticException exception) {
            throw new CarpoolException(
                    DATETIME_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"", exception);
        }
    }

    private Interval parseFields(TimeUnit defaultUnit) {
        String input = text.strip().toLowerCase(Locale.ROOT);
        Matcher iso = ISO.matcher(input);
        if (iso.matches()) {
            for (int index = 0; index < ISO_UNITS.size(); index++) {
                if (iso.group(index + 1) != null) {
                    add(new BigDecimal(iso.group(index + 1)), ISO_UNITS.get(index));
                }
            }
            return sum;
        }
        Matcher field = FIELD.matcher(input);
        boolean isAgo = false;
        boolean hasBareDays = false;
        int end = 0;
        while (field.find()) {
            end = field.end();
            if (field.group("first") != null) {
                addClock(field);
                hasBareDays = false;
            } else if (hasBareDays && field.group("amount") == null) {
                throw createSyntaxError();
            } else if (field.group("years") != null) {
                add(new BigDecimal(field.group("yearSign") + field.group("years")), TimeUnit.YEAR);
                add(checkBelow(field.group("yearSign") + field.group("months"), 12), TimeUnit.MONTH);
            } else if (field.group("ago") != null) {
                isAgo = true;
            } else {
                String unitName = field.group("unit");
                TimeUnit impliedUnit = end < input.length() ? TimeUnit.DAY : defaultUnit;
                TimeUnit unit =
                        unitName == null ? impliedUnit : TimeUnit.find(unitName).orElseThrow(this::createSyntaxError);
                // A number without a unit counts days only before hours or a clock time.
                if (hasBareDays && unit != TimeUnit.HOUR) {
                    throw createSyntaxError();
                }
                hasBareDays = unitName == null;
                add(new BigDecimal(field.group("amount").replace(" ", "")), unit);
            }
        }
        if (end != input.length() || seenUnits.isEmpty()) {
            throw createSyntaxError();
        }
        return isAgo ? sum.negate() : sum;
    }

    private void addClock(Matcher field) {
        String sign = field.group("clockSign");
        String second = field.group("second");
        boolean hasHours = !second.contains(".");
        add(new BigDecimal(sign + field.group("first")), hasHours ? TimeUnit.HOUR : TimeUnit.MINUTE);
        add(roundToMicros(checkBelow(sign + second, 60)), hasHours ? TimeUnit.MINUTE : TimeUnit.SECOND);
        if (field.group("third") != null) {
            add(roundToMicros(checkBelow(sign + field.group("third"), 61)), TimeUnit.SECOND);
        }
        hasClock = true;
    }

    private static BigDecimal roundToMicros(BigDecimal seconds) {
        BigDecimal fraction = seconds.remainder(BigDecimal.ONE);
        return seconds.subtract(fraction)
                .add(BigDecimal.valueOf((long) Math.rint(fraction.doubleValue() * Interval.MICROS_PER_SECOND), 6));
    }

    private static BigDecimal checkBelow(String number, int limit) {
        BigDecimal value = new BigDecimal(number);
        if (value.abs().compareTo(BigDecimal.valueOf(limit)) >= 0) {
            throw new ArithmeticException(number + " is not below " + limit);
        }
        return value;
    }

    private void add(BigDecimal amount, TimeUnit unit) {
        if (!seenUnits.add(unit) || (hasClock && unit.isTimeOfDay())) {
            throw createSyntaxError();
        }
        Interval addend = switch (unit) {
            case MICROSECOND -> Interval.of(0, 0, toMicros(amount, 1));
            case MILLISECOND -> Interval.of(0, 0, toMicros(amount, 1000));
            case SECOND -> Interval.of(0, 0, toMicros(amount, Interval.MICROS_PER_SECOND));
            case MINUTE -> Interval.of(0, 0, toMicros(amount, Interval.MICROS_PER_MINUTE));
            case HOUR -> Interval.of(0, 0, toMicros(amount, Interval.MICROS_PER_HOUR));
            case DAY -> ofDays(0, amount);
            case WEEK -> ofDays(0, amount.multiply(BigDecimal.valueOf(7)));
            case MONTH ->
                ofDays(
                        amount.toBigInteger().longValueExact(),
                        amount.remainder(BigDecimal.ONE).multiply(BigDecimal.valueOf(Interval.DAYS_PER_MONTH)));
            case YEAR -> Interval.of(multiply(amount, 12), 0, 0);
            case DECADE -> Interval.of(multiply(amount, 120), 0, 0);
            case CENTURY -> Interval.of(multiply(amount, 1200), 0, 0);
            case MILLENNIUM -> Interval.of(multiply(amount, 12000), 0, 0);
            default -> throw createSyntaxError();
        };
        // PostgreSQL reads from the right, and a clock time overwrites the microseconds of the fields after it.
        sum = sum.plus(hasClock ? new Interval(addend.months(), addend.days(), 0) : addend);
    }

    private static Interval ofDays(long months, BigDecimal days) {
        return Interval.of(
                months,
                days.toBigInteger().longValueExact(),
                toMicros(days.remainder(BigDecimal.ONE), Interval.MICROS_PER_DAY));
    }

    /** As in PostgreSQL, the fraction is scaled in floating point, and a half rounds towards zero. */
    private static long toMicros(BigDecimal amount, long unitMicros) {
        double fractionMicros = amount.remainder(BigDecimal.ONE).abs().doubleValue() * unitMicros;
        return Math.addExact(
                Math.multiplyExact(amount.toBigInteger().longValueExact(), unitMicros),
                amount.signum() * (long) Math.ceil(fractionMicros - 0.5));
    }

    private static long multiply(BigDecimal amount, long factor) {
        return amount.multiply(BigDecimal.valueOf(factor))
                .setScale(0, RoundingMode.HALF_EVEN)
                .longValueExact();
    }

    private CarpoolException createSyntaxError() {
        return fail(INVALID_DATETIME_FORMAT, "invalid input syntax for type interval: \"%s\"", text);
    }
}
