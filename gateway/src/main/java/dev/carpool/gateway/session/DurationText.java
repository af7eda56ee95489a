package dev.carpool.gateway.session;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The input and output of a PostgreSQL setting that counts milliseconds. */
final class DurationText {
    private static final Pattern DURATION = Pattern.compile(
            "\\s*+\\+?(?:(?<integer>0[xX]\\p{XDigit}{1,8}+|0[0-7]{1,11}+(?![\\d.eE]))"
                    + "|(?<decimal>(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][-+]?\\d++)?))\\s*+(?<unit>us|ms|s|min|h|d)?\\s*+");
    private static final List<String> UNITS = List.of("us", "ms", "s", "min", "h", "d");
    private static final List<Double> UNIT_MILLISECONDS = List.of(0.001, 1.0, 1e3, 60e3, 3600e3, 86_400e3);
    private static final double MAX_MILLISECONDS = 1e18;

    private DurationText() {}

    /** A number with a unit is first rounded to the next smaller unit. Returns empty for invalid text. */
    static Optional<Long> parseMilliseconds(String text) {
        Matcher duration = DURATION.matcher(text);
        if (!duration.matches()) {
            return Optional.empty();
        }
        String integer = duration.group("integer");
        double number = integer == null
                ? Double.parseDouble(duration.group("decimal"))
                : Long.decode(integer).doubleValue();
        int unitIndex = UNITS.indexOf(Objects.requireNonNullElse(duration.group("unit"), "ms"));
        double milliseconds = number * UNIT_MILLISECONDS.get(unitIndex);
        double step = unitIndex < 2 ? 1 : UNIT_MILLISECONDS.get(unitIndex - 1);
        return milliseconds <= MAX_MILLISECONDS
                ? Optional.of((long) (Math.rint(milliseconds / step) * step))
                : Optional.empty();
    }

    /** Uses the largest unit that divides milliseconds. */
    static String formatMilliseconds(long milliseconds) {
        int unitIndex = UNITS.size() - 1;
        while (milliseconds % UNIT_MILLISECONDS.get(unitIndex).longValue() != 0) {
            unitIndex--;
        }
        return milliseconds == 0
                ? "0"
                : milliseconds / UNIT_MILLISECONDS.get(unitIndex).longValue() + UNITS.get(unitIndex);
    }
}
