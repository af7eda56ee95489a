package dev.carpool.core.fairness;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.List;
import java.util.Map;

/**
 * The priority and the limits that an operator has given a user. They are stored with the user's settings, but a session cannot
 * change them. A limit of 0 is none, except that {@code maxResultMib} is then the cluster's.
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record UserLimits(
        int priority,
        long maxActiveQueries,
        long maxQueryCpuMs,
        long maxQueryBytes,
        long maxTimeoutMs,
        long maxResultMib) {
    public static final UserLimits DEFAULT = new UserLimits(Share.DEFAULT_WEIGHT, 0, 0, 0, 0, 0);

    public static final String PRIORITY = "carpool.priority";
    public static final String MAX_ACTIVE_QUERIES = "carpool.max_active_queries";
    public static final String MAX_QUERY_CPU_MS = "carpool.max_query_cpu_ms";
    public static final String MAX_QUERY_BYTES = "carpool.max_query_bytes";
    public static final String MAX_TIMEOUT_MS = "carpool.max_timeout_ms";
    public static final String MAX_RESULT_MIB = "carpool.max_result_mib";
    public static final List<String> SETTING_NAMES =
            List.of(PRIORITY, MAX_ACTIVE_QUERIES, MAX_QUERY_CPU_MS, MAX_QUERY_BYTES, MAX_TIMEOUT_MS, MAX_RESULT_MIB);

    private static final int MAX_PRIORITY = 100;
    private static final long MAX_MIB = 1_000_000_000;
    private static final long MAX_LIMIT = 1_000_000_000_000_000L;

    /** Throws INVALID_PARAMETER_VALUE if one of {@link #SETTING_NAMES} has an invalid value. */
    public static UserLimits parse(Map<String, String> userSettings) {
        return userSettings.isEmpty()
                ? DEFAULT
                : new UserLimits(
                        (int) parseValue(userSettings, PRIORITY, Share.DEFAULT_WEIGHT, 1, MAX_PRIORITY),
                        parseValue(userSettings, MAX_ACTIVE_QUERIES, 0, 0, MAX_LIMIT),
                        parseValue(userSettings, MAX_QUERY_CPU_MS, 0, 0, MAX_LIMIT),
                        parseValue(userSettings, MAX_QUERY_BYTES, 0, 0, MAX_LIMIT),
                        parseValue(userSettings, MAX_TIMEOUT_MS, 0, 0, MAX_LIMIT),
                        parseValue(userSettings, MAX_RESULT_MIB, 0, 0, MAX_MIB));
    }

    /** Returns the timeout of a query that asks for {@code requestedMs}. */
    public long limitTimeoutMs(long requestedMs) {
        return maxTimeoutMs == 0 ? requestedMs : Math.min(requestedMs, maxTimeoutMs);
    }

    /** Throws PROGRAM_LIMIT_EXCEEDED if a query has cost more than a limit allows. */
    public void checkCost(Cost cost) {
        checkLimit(cost.sumCpuMicros() / 1000, "ms of CPU time", MAX_QUERY_CPU_MS, maxQueryCpuMs);
        checkLimit(cost.linkBytes(), "bytes on site links", MAX_QUERY_BYTES, maxQueryBytes);
    }

    private static void checkLimit(long value, String unit, String name, long limit) {
        if (limit != 0 && value > limit) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "The query has used %d %s, and its user has %s=%d".formatted(value, unit, name, limit));
        }
    }

    private static long parseValue(Map<String, String> settings, String name, long defaultValue, long min, long max) {
        String text = settings.get(name);
        if (text == null) {
            return defaultValue;
        }
        long value = text.matches("\\d{1,18}") ? Long.parseLong(text) : -1;
        if (value < min || value > max) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "invalid value for parameter \"%s\": \"%s\"; expected an integer from %d to %d"
                            .formatted(name, text, min, max));
        }
        return value;
    }
}
