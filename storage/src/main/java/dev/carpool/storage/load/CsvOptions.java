package dev.carpool.storage.load;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Settings;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What an operator has declared about a site's CSV files. A null convention is taken from each file's values. */
public record CsvOptions(
        Charset encoding,
        @Nullable DecimalSeparator decimalSeparator,
        @Nullable DateOrder dateOrder) {
    public static final CsvOptions DEFAULT = of(Settings.EMPTY, 0);

    /** The character between a number's integer and fractional digits. The other one separates thousands. */
    public enum DecimalSeparator {
        POINT,
        COMMA
    }

    /** The order of day, month and year in a date that does not start with a four-digit year. */
    public enum DateOrder {
        DMY,
        MDY,
        YMD
    }

    public static CsvOptions of(Settings settings, int siteId) {
        return new CsvOptions(
                findValue(settings, "import.encoding", siteId, Charset::forName, "an encoding such as windows-1252")
                        .orElse(StandardCharsets.UTF_8),
                findValue(settings, "import.decimal_separator", siteId, DecimalSeparator::valueOf, "point or comma")
                        .orElse(null),
                findValue(settings, "import.date_order", siteId, DateOrder::valueOf, "dmy, mdy or ymd")
                        .orElse(null));
    }

    /** The key with the site id as a suffix overrides the plain key. */
    private static <T> Optional<T> findValue(
            Settings settings, String baseKey, int siteId, Function<String, T> parser, String expected) {
        String key = settings.find(baseKey + "." + siteId).isPresent() ? baseKey + "." + siteId : baseKey;
        try {
            return settings.find(key).map(value -> parser.apply(value.toUpperCase(Locale.ROOT)));
        } catch (IllegalArgumentException e) {
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR,
                    "Setting %s=%s is not %s".formatted(key, settings.values().get(key), expected),
                    e);
        }
    }
}
