package dev.carpool.bench.workload;

import dev.carpool.bench.data.ChainSpec;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.regex.Pattern;

/**
 * The literals that stand for the current date and time in a trace. A comment marks each, so the trace is valid SQL on
 * any day. A replay replaces them with {@code current_date} and {@code now()}, shifted from the wall clock to the data's.
 */
final class ClockLiterals {
    private static final Pattern DATE = Pattern.compile("/\\*today\\*/ DATE '([\\d-]+)'");
    private static final Pattern TIMESTAMP = Pattern.compile("/\\*now\\*/ TIMESTAMP '([\\dT:-]+)'");

    private ClockLiterals() {}

    static String formatToday(ChainSpec spec) {
        return "/*today*/ DATE '%s'".formatted(spec.getLiveDate());
    }

    static String formatNow(ChainSpec spec) {
        return "/*now*/ TIMESTAMP '%s'".formatted(DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(spec.getLiveStart()));
    }

    /** Replaces each marked date with an expression that has its value on the UTC date of dueAt. */
    static String bindDates(String sql, Instant dueAt) {
        LocalDate dueDate = LocalDate.ofInstant(dueAt, ZoneOffset.UTC);
        return DATE.matcher(sql).replaceAll(match -> {
            long dayCount = ChronoUnit.DAYS.between(dueDate, LocalDate.parse(match.group(1)));
            return "(current_date %s %d)".formatted(dayCount < 0 ? "-" : "+", Math.abs(dayCount));
        });
    }

    /** Replaces each marked timestamp with an expression that has its value in the second of origin, and advances. */
    static String bindTimestamps(String sql, Instant origin) {
        Instant wallStart = origin.truncatedTo(ChronoUnit.SECONDS);
        return TIMESTAMP.matcher(sql).replaceAll(match -> {
            Instant dataStart = LocalDateTime.parse(match.group(1)).toInstant(ZoneOffset.UTC);
            return "(now() - INTERVAL '%d seconds')".formatted(ChronoUnit.SECONDS.between(dataStart, wallStart));
        });
    }
}
