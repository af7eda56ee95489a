package dev.carpool.storage.value;

import static dev.carpool.storage.value.ValueParser.quote;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.storage.value.TemporalLexer.Field;
import dev.carpool.storage.value.TemporalLexer.Kind;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Sums the fields of one {@link IntervalLiteral}. As in PostgreSQL, fractions are scaled in floating point. */
final class IntervalDecoder {
    private static final int BUFFER_LENGTH = 256;
    private static final long SECOND_MICROS = 1_000_000;
    private static final long DAY_MICROS = 86_400 * SECOND_MICROS;
    private static final Pattern AMOUNT = Pattern.compile("[-+]?\\d++(?:\\.\\d*+)?|\\.\\d++");
    private static final Pattern YEARS_AND_MONTHS = Pattern.compile("([-+]?\\d++)-(\\d++)");

    /** Two numbers are hours and minutes, or minutes and seconds if they have a fraction. */
    private static final Pattern CLOCK = Pattern.compile("[-+]?(\\d++):(\\d++)(?::(\\d++))?(\\.\\d*+)?");

    private static final Pattern ISO =
            Pattern.compile("P(?=.)(?:(#)Y)?(?:(#)M)?(?:(#)W)?(?:(#)D)?(?:T(?:(#)H)?(?:(#)M)?(?:(#)S)?)?"
                    .replace("#", "-?(?:\\d{1,99}+(?:\\.\\d{0,99}+)?|\\.\\d{1,99}+)"));
    private static final List<TimeUnit> ISO_UNITS = List.of(
            TimeUnit.YEAR,
            TimeUnit.MONTH,
            TimeUnit.WEEK,
            TimeUnit.DAY,
            TimeUnit.HOUR,
            TimeUnit.MINUTE,
            TimeUnit.SECOND);

    private final String text;
    private final Set<TimeUnit> seenUnits = EnumSet.noneOf(TimeUnit.class);
    private int years;
    private int months;
    private int days;
    private long micros;
    private boolean isRounded;

    IntervalDecoder(String text) {
        this.text = text;
    }

    IntervalLiteral decodeInterval(TimeUnit defaultUnit) {
        try {
            if (text.startsWith("P")) {
                addIsoFields();
            } else {
                addFields(defaultUnit);
            }
            return new IntervalLiteral(Math.toIntExact(years * 12L + months), days, micros, isRounded);
        } catch (ArithmeticException | NumberFormatException e) {
            throw new CarpoolException(
                    ErrorCode.INTERVAL_FIELD_OVERFLOW, "interval field value out of range: " + quote(text), e);
        }
    }

    private void addIsoFields() {
        Matcher amounts = ISO.matcher(text);
        checkSyntax(amounts.matches());
        for (int index = 0; index < ISO_UNITS.size(); index++) {
            String amount = amounts.group(index + 1);
            if (amount != null) {
                // In this format, PostgreSQL reads the whole number in floating point.
                double value = Double.parseDouble(amount);
                BigDecimal exact = new BigDecimal(amount);
                addAmount(
                        (long) value,
                        value - (long) value,
                        exact.subtract(BigDecimal.valueOf((long) value)),
                        ISO_UNITS.get(index));
            }
        }
    }

    /** Adds the fields from right to left, since the unit of a number follows it. */
    private void addFields(TimeUnit defaultUnit) {
        TimeUnit unit = defaultUnit;
        boolean needsAmount = false;
        boolean isAgo = false;
        for (Field field : TemporalLexer.splitFields(text, BUFFER_LENGTH).reversed()) {
            String value = field.text();
            if (AMOUNT.matcher(value).matches()) {
                if (unit == null) {
                    throw createSyntaxError();
                }
                addAmount(new BigDecimal(value), unit);
                // A number without a unit counts days only before hours or a clock time.
                unit = unit == TimeUnit.HOUR ? TimeUnit.DAY : null;
                needsAmount = false;
                continue;
            }
            checkSyntax(!needsAmount);
            unit = null;
            if (value.equals("ago")) {
                isAgo = true;
            } else if (field.kind() == Kind.WORD) {
                unit = TimeUnit.find(value).orElseThrow(this::createSyntaxError);
                needsAmount = true;
            } else if (value.contains(":")) {
                addClock(value);
                unit = TimeUnit.DAY;
            } else {
                addYearsAndMonths(value);
            }
        }
        checkSyntax(!needsAmount && !seenUnits.isEmpty());
        if (isAgo) {
            years = Math.negateExact(years);
            months = Math.negateExact(months);
            days = Math.negateExact(days);
            micros = Math.negateExact(micros);
        }
    }

    private void addClock(String field) {
        Matcher parts = CLOCK.matcher(field);
        checkSyntax(parts.matches());
        String fraction = parts.group(4);
        boolean hasHours = parts.group(3) != null || fraction == null;
        long hours = hasHours ? Long.parseLong(parts.group(1)) : 0;
        int minutes = parseBelow(parts.group(hasHours ? 2 : 1), 60);
        String secondsText = parts.group(hasHours ? 3 : 2);
        int seconds = secondsText == null ? 0 : parseBelow(secondsText, 61);
        markUnits(EnumSet.range(TimeUnit.MICROSECOND, TimeUnit.HOUR));
        // In PostgreSQL, a clock time overwrites the fractions of days in the fields to its right.
        isRounded |= micros != 0 || DateTimeDecoder.exceedsMicros(fraction);
        int sign = field.startsWith("-") ? -1 : 1;
        micros = Math.addExact(
                Math.multiplyExact(hours, sign * 3600L * SECOND_MICROS),
                sign * ((minutes * 60L + seconds) * SECOND_MICROS + DateTimeDecoder.parseFractionMicros(fraction)));
    }

    private void addYearsAndMonths(String field) {
        Matcher parts = YEARS_AND_MONTHS.matcher(field);
        checkSyntax(parts.matches());
        int monthCount = (field.startsWith("-") ? -1 : 1) * parseBelow(parts.group(2), 12);
        months = Math.addExact(months, addProduct(monthCount, Long.parseLong(parts.group(1)), 12));
        markUnits(EnumSet.of(TimeUnit.MONTH));
    }

    private void addAmount(BigDecimal amount, TimeUnit unit) {
        long whole = amount.toBigInteger().longValueExact();
        BigDecimal fraction = amount.subtract(BigDecimal.valueOf(whole));
        addAmount(whole, fraction.doubleValue(), fraction, unit);
        markUnits(EnumSet.range(unit == TimeUnit.SECOND && fraction.signum() != 0 ? TimeUnit.MICROSECOND : unit, unit));
    }

    /** Adds {@code whole + fraction} units. {@code exactFraction} only decides {@link #isRounded}. */
    private void addAmount(long whole, double fraction, BigDecimal exactFraction, TimeUnit unit) {
        long factor = switch (unit) {
            case MICROSECOND, DAY, YEAR -> 1;
            case WEEK -> 7;
            case DECADE -> 10;
            case MONTH -> 30;
            case CENTURY -> 100;
            case MILLISECOND, MILLENNIUM -> 1000;
            case SECOND -> SECOND_MICROS;
            case MINUTE -> 60 * SECOND_MICROS;
            case HOUR -> 3600 * SECOND_MICROS;
            default -> throw createSyntaxError();
        };
        double scaled = fraction * factor;
        if (unit.isTimeOfDay()) {
            micros = Math.addExact(Math.addExact(micros, Math.multiplyExact(whole, factor)), roundMicros(scaled));
            recordRounding(exactFraction, factor, roundMicros(scaled));
        } else if (unit.compareTo(TimeUnit.YEAR) >= 0) {
            int fractionMonths = (int) Math.rint(scaled * 12);
            years = addProduct(years, whole, factor);
            months = Math.addExact(months, fractionMonths);
            recordRounding(exactFraction, factor * 12, fractionMonths);
        } else {
            if (unit == TimeUnit.MONTH) {
                months = addProduct(months, whole, 1);
            } else {
                days = addProduct(days, whole, factor);
            }
            int fractionDays = (int) scaled;
            long fractionMicros = roundMicros((scaled - fractionDays) * DAY_MICROS);
            days = Math.addExact(days, fractionDays);
            micros = Math.addExact(micros, fractionMicros);
            recordRounding(exactFraction, factor * DAY_MICROS, fractionDays * DAY_MICROS + fractionMicros);
        }
    }

    private void recordRounding(BigDecimal exactFraction, long factor, long product) {
        isRounded |= exactFraction.multiply(BigDecimal.valueOf(factor)).compareTo(BigDecimal.valueOf(product)) != 0;
    }

    private void markUnits(Set<TimeUnit> units) {
        for (TimeUnit unit : units) {
            checkSyntax(seenUnits.add(unit));
        }
    }

    /** Rounds a half towards zero. */
    private static long roundMicros(double value) {
        return (long) Math.copySign(Math.ceil(Math.abs(value) - 0.5), value);
    }

    private static int addProduct(int sum, long count, long factor) {
        return Math.addExact(sum, Math.toIntExact(Math.multiplyExact(count, factor)));
    }

    private static int parseBelow(String digits, int limit) {
        int value = Integer.parseInt(digits);
        if (value >= limit) {
            throw new ArithmeticException(value + " is not below " + limit);
        }
        return value;
    }

    private void checkSyntax(boolean isValid) {
        if (!isValid) {
            throw createSyntaxError();
        }
    }

    private CarpoolException createSyntaxError() {
        return new CarpoolException(
                ErrorCode.INVALID_DATETIME_FORMAT, "invalid input syntax for type interval: " + quote(text));
    }
}
