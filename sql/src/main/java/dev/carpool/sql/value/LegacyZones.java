package dev.carpool.sql.value;

import dev.carpool.core.CarpoolException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the TimeZone setting of stored views and users. Releases up to 77df4f52 accepted abbreviations there, and read
 * {@code +0100} as one hour. Such a setting keeps the offset that it had.
 */
public final class LegacyZones {
    private static final Pattern OFFSET =
            Pattern.compile("([a-z]*+|<[^>]*+>)([-+]?)(\\d\\d?)(?::?(\\d\\d))?(?::(\\d\\d))?");

    private LegacyZones() {}

    /** Returns name, or its hours east of Greenwich if only those releases accepted it. */
    public static String rewriteSessionZone(String name) {
        try {
            TimeZones.parseSessionZone(name);
            return name;
        } catch (CarpoolException _) {
            String lowerCaseName = name.toLowerCase(Locale.ROOT);
            return TimeZones.findAbbreviation(lowerCaseName)
                    .map(ZoneOffset::getTotalSeconds)
                    .or(() -> findOffsetSeconds(lowerCaseName))
                    // The setting truncates its hours to seconds.
                    .map(seconds -> BigDecimal.valueOf(seconds)
                            .divide(BigDecimal.valueOf(3600), 6, RoundingMode.UP)
                            .stripTrailingZeros()
                            .toPlainString())
                    .orElse(name);
        }
    }

    private static Optional<Integer> findOffsetSeconds(String lowerCaseName) {
        Matcher offset = OFFSET.matcher(lowerCaseName);
        if (!offset.matches()) {
            return Optional.empty();
        }
        int seconds = 0;
        for (int group = 3; group <= 5; group++) {
            seconds = seconds * 60 + (offset.group(group) == null ? 0 : Integer.parseInt(offset.group(group)));
        }
        boolean isPosix = !offset.group(1).isEmpty() || lowerCaseName.contains(":");
        return Optional.of(offset.group(2).equals("-") == isPosix ? seconds : -seconds);
    }
}
