package dev.carpool.sql.value;

import dev.carpool.storage.value.IntervalLiteral;
import dev.carpool.storage.value.TimeUnit;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleUnaryOperator;

/** A PostgreSQL interval, whose three fields are independent. */
public record Interval(int months, int days, long micros) implements Comparable<Interval> {
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;
    public static final int DAYS_PER_MONTH = 30;
    public static final Interval ZERO = new Interval(0, 0, 0);

    /** Throws ArithmeticException if months or days exceed 32 bits. */
    public static Interval of(long months, long days, long micros) {
        return new Interval(Math.toIntExact(months), Math.toIntExact(days), micros);
    }

    /** Parses input, in which a last number without a unit counts {@code defaultUnit}. */
    public static Interval parse(String text, TimeUnit defaultUnit) {
        IntervalLiteral literal = IntervalLiteral.parse(text, defaultUnit);
        return new Interval(literal.months(), literal.days(), literal.micros());
    }

    public Interval plus(Interval other) {
        return of((long) months + other.months, (long) days + other.days, Math.addExact(micros, other.micros));
    }

    public Interval negate() {
        return of(-(long) months, -(long) days, Math.negateExact(micros));
    }

    /** Multiplies or divides each field; fractions of months spill into days, and fractions of days into time. */
    public Interval scale(DoubleUnaryOperator operation) {
        double scaledMonths = operation.applyAsDouble(months);
        double scaledDays = operation.applyAsDouble(days);
        double monthRemainderDays = roundToMicros((scaledMonths - (long) scaledMonths) * DAYS_PER_MONTH);
        double remainderSeconds =
                roundToMicros((scaledDays - (long) scaledDays + monthRemainderDays - (int) monthRemainderDays) * 86400);
        int extraDays = (int) (remainderSeconds / 86400);
        double scaledMicros = Math.rint(operation.applyAsDouble((double) micros)
                + (remainderSeconds - extraDays * 86400.0) * MICROS_PER_SECOND);
        if (!(Math.abs(scaledMicros) < 0x1p63)) {
            throw new ArithmeticException("interval overflow");
        }
        return of((long) scaledMonths, (long) scaledDays + extraDays + (int) monthRemainderDays, (long) scaledMicros);
    }

    private static double roundToMicros(double value) {
        return Math.rint(value * MICROS_PER_SECOND) / MICROS_PER_SECOND;
    }

    public Interval justifyHours() {
        long totalDays = days + micros / MICROS_PER_DAY;
        long remainder = micros % MICROS_PER_DAY;
        int borrow = getBorrow(totalDays, remainder);
        return of(months, totalDays - borrow, remainder + borrow * MICROS_PER_DAY);
    }

    public Interval justifyDays() {
        long totalMonths = (long) months + days / DAYS_PER_MONTH;
        long remainder = days % DAYS_PER_MONTH;
        long borrow = getBorrow(totalMonths, remainder);
        return of(totalMonths - borrow, remainder + borrow * DAYS_PER_MONTH, micros);
    }

    /** Moves whole days and months upward, and gives all fields one sign. */
    public Interval justify() {
        BigInteger[] totalDays = getSpanMicros().divideAndRemainder(BigInteger.valueOf(MICROS_PER_DAY));
        long dayCount = totalDays[0].longValue();
        return of(dayCount / DAYS_PER_MONTH, dayCount % DAYS_PER_MONTH, totalDays[1].longValue());
    }

    private static int getBorrow(long upper, long lower) {
        return Long.signum(upper) * Long.signum(lower) < 0 ? Long.signum(upper) : 0;
    }

    /** Returns the length for comparisons, with months of 30 days and days of 24 hours. */
    public BigInteger getSpanMicros() {
        return BigInteger.valueOf((long) months * DAYS_PER_MONTH + days)
                .multiply(BigInteger.valueOf(MICROS_PER_DAY))
                .add(BigInteger.valueOf(micros));
    }

    @Override
    public int compareTo(Interval other) {
        return getSpanMicros().compareTo(other.getSpanMicros());
    }

    /** Returns the text of {@code IntervalStyle = postgres}. */
    public String toText() {
        List<String> parts = new ArrayList<>();
        int[] counts = {months / 12, months % 12, days};
        String[] units = {" year", " mon", " day"};
        boolean followsNegative = false;
        for (int index = 0; index < counts.length; index++) {
            int count = counts[index];
            if (count != 0) {
                parts.add((followsNegative && count > 0 ? "+" : "") + count + units[index] + (count == 1 ? "" : "s"));
                followsNegative = count < 0;
            }
        }
        if (micros != 0 || parts.isEmpty()) {
            String positiveSign = followsNegative ? "+" : "";
            parts.add((micros < 0 ? "-" : positiveSign) + DateTimes.formatTime(micros));
        }
        return String.join(" ", parts);
    }
}
