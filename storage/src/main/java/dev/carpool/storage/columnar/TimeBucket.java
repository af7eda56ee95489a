package dev.carpool.storage.columnar;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Literal;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A reduction of timestamps to the few values that some function can tell apart. The function has the same result for
 * a timestamp and for its bucket, so DuckDB evaluates it once for each bucket, and the timestamps need no dictionary.
 */
enum TimeBucket {
    HOUR(TimeUnit.HOURS, false),
    MINUTE(TimeUnit.MINUTES, false),
    MINUTE_OF_DAY(TimeUnit.MINUTES, true),
    TIME_OF_DAY(TimeUnit.MICROSECONDS, true);

    private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
    private static final Pattern HOURLY_FUNCTION = Pattern.compile(
            "date_trunc_hour|(extract|date_trunc)_(day|dow|isodow|doy|week|month|quarter|year|isoyear)");
    private static final Pattern TIME_FORMAT = Pattern.compile("(?:[^%]|%[HIMp])*+");
    private static final Pattern HOURLY_FORMAT = Pattern.compile("(?:[^%]|%[YymdHIpaAbB])*+");

    private final long unitMicros;
    private final boolean ignoresDate;

    TimeBucket(TimeUnit unit, boolean ignoresDate) {
        this.unitMicros = unit.toMicros(1);
        this.ignoresDate = ignoresDate;
    }

    /** Returns the bucket that can replace the first argument of a call, or null. */
    static @Nullable TimeBucket find(Call call) {
        SqlType.Kind kind = call.arguments().isEmpty()
                ? null
                : call.arguments().getFirst().type().kind();
        // A native cast reads a timestamptz in UTC. Its other functions can depend on the session's time zone.
        if (kind != SqlType.Kind.TIMESTAMP
                && !(kind == SqlType.Kind.TIMESTAMPTZ && call.name().equals("cast"))) {
            return null;
        }
        return switch (call.name()) {
            case "extract_hour", "extract_minute" -> MINUTE_OF_DAY;
            case "cast" ->
                call.template().equals("CAST({0} AS DATE)")
                        ? HOUR
                        : call.template().equals("CAST({0} AS TIME)") ? TIME_OF_DAY : null;
            case "strftime" ->
                (call.arguments().getLast() instanceof Literal(String format, SqlType _) && format != null)
                        ? findForFormat(format)
                        : null;
            default ->
                HOURLY_FUNCTION.matcher(call.name()).matches()
                        ? HOUR
                        : call.name().equals("date_trunc_minute") ? MINUTE : null;
        };
    }

    /** Replaces epoch microseconds by their buckets. NULL and the infinities stay. */
    void apply(long[] timestamps) {
        for (int index = 0; index < timestamps.length; index++) {
            long micros = timestamps[index];
            if (micros > -Long.MAX_VALUE && micros < Long.MAX_VALUE) {
                long reduced = ignoresDate ? Math.floorMod(micros, MICROS_PER_DAY) : micros;
                timestamps[index] = reduced - Math.floorMod(reduced, unitMicros);
            }
        }
    }

    private static @Nullable TimeBucket findForFormat(String format) {
        return TIME_FORMAT.matcher(format).matches()
                ? MINUTE_OF_DAY
                : HOURLY_FORMAT.matcher(format).matches() ? HOUR : null;
    }
}
