package dev.carpool.core.config;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/**
 * The valid values of a setting.
 *
 * @param parser throws IllegalArgumentException for any other text
 */
record SettingType<T>(String description, Function<String, T> parser) {
    /** So many seconds in nanoseconds, or so many MiB in bytes, still fit a long. */
    private static final int MAX_VALUE = 1_000_000_000;

    static final SettingType<List<String>> NAMES = new SettingType<>(
            "names with commas between", text -> List.of(text.strip().split("\\s*,\\s*")));

    static SettingType<Integer> ofInteger(int minimum) {
        return ofInteger(minimum, MAX_VALUE);
    }

    static SettingType<Integer> ofInteger(int minimum, int maximum) {
        return ofLong(minimum, maximum).map(Long::intValue);
    }

    static SettingType<Long> ofCount(int minimum) {
        return ofLong(minimum, 1000L * MAX_VALUE);
    }

    static SettingType<Long> ofMebibytes(int minimum) {
        return ofMebibytes(minimum, MAX_VALUE);
    }

    static SettingType<Long> ofMebibytes(int minimum, int maximum) {
        return ofLong(minimum, maximum);
    }

    static SettingType<Duration> ofMillis(int minimum) {
        return ofLong(minimum, 1000L * MAX_VALUE).map(Duration::ofMillis);
    }

    static SettingType<Duration> ofSeconds(int minimum) {
        return ofInteger(minimum).map(Duration::ofSeconds);
    }

    /** A value is the name in upper case, like that of an enum constant. */
    static SettingType<String> ofChoice(String... names) {
        List<String> choices = List.of(names);
        return new SettingType<>(
                String.join(", ", choices.subList(0, names.length - 1)) + " or " + choices.getLast(), text -> {
                    checkValid(choices.contains(text.toLowerCase(Locale.ROOT)), text);
                    return text.toUpperCase(Locale.ROOT);
                });
    }

    <U> SettingType<U> map(Function<T, U> converter) {
        return new SettingType<>(description, parser.andThen(converter));
    }

    private static SettingType<Long> ofLong(long minimum, long maximum) {
        String maximumText =
                maximum % MAX_VALUE == 0 ? "10^" + Math.round(Math.log10((double) maximum)) : Long.toString(maximum);
        return new SettingType<>("an integer from %d to %s".formatted(minimum, maximumText), text -> {
            long value = Long.parseLong(text);
            checkValid(value >= minimum && value <= maximum, text);
            return value;
        });
    }

    private static void checkValid(boolean isValid, String text) {
        if (!isValid) {
            throw new IllegalArgumentException("Invalid value: text=" + text);
        }
    }
}
