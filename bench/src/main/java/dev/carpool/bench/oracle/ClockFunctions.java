package dev.carpool.bench.oracle;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Fixes the values of {@code now()} and {@code current_date} in a query, as in a session whose time zone is UTC. */
public final class ClockFunctions {
    /** Also matches quoted text, so that a call within it is skipped. */
    private static final Pattern CALL =
            Pattern.compile("'[^']*'|\"[^\"]*\"|\\bnow\\(\\)|\\bcurrent_date\\b", Pattern.CASE_INSENSITIVE);

    private ClockFunctions() {}

    /** Returns sql with a literal for each call. */
    public static String replaceCalls(String sql, Instant now) {
        LocalDateTime time = LocalDateTime.ofInstant(now, ZoneOffset.UTC);
        return CALL.matcher(sql).replaceAll(match -> switch (match.group().toLowerCase(Locale.ROOT)) {
            case "now()" -> "TIMESTAMP '%s'".formatted(DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time));
            case "current_date" -> "DATE '%s'".formatted(time.toLocalDate());
            default -> Matcher.quoteReplacement(match.group());
        });
    }
}
