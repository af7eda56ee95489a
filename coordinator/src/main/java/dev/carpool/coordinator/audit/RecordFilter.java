package dev.carpool.coordinator.audit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Selects the newest records of the query history or the audit log. The bounds are inclusive.
 *
 * @param fields the required values of text fields, by name
 */
public record RecordFilter(
        long fromMs, long toMs, long minQueryId, long maxQueryId, Map<String, String> fields, long limit) {
    public static final long MAX_LIMIT = 10_000;
    public static final Duration MAX_PERIOD = Duration.ofDays(7);

    /** Only copies of one record are equal in this order. */
    static final Comparator<JsonNode> NEWEST_FIRST = Comparator.comparingLong(RecordFiles::getTimeMs)
            .thenComparingLong(RecordFilter::getQueryId)
            .thenComparing(JsonNode::toString)
            .reversed();

    public RecordFilter {
        if (fromMs < 0 || toMs < fromMs || toMs - fromMs > MAX_PERIOD.toMillis() || limit < 1 || limit > MAX_LIMIT) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "from_ms=%d and to_ms=%d must span 0 to %d days, and limit=%d must be 1 to %d"
                            .formatted(fromMs, toMs, MAX_PERIOD.toDays(), limit, MAX_LIMIT));
        }
    }

    boolean matches(JsonNode record) {
        long timeMs = RecordFiles.getTimeMs(record);
        long queryId = getQueryId(record);
        return timeMs >= fromMs
                && timeMs <= toMs
                && queryId >= minQueryId
                && queryId <= maxQueryId
                && fields.entrySet().stream()
                        .allMatch(field -> field.getValue()
                                .equals(record.path(field.getKey()).asText()));
    }

    /** Returns a test that rejects most lines of other records without parsing them. */
    Predicate<String> createLineFilter() {
        List<String> values = fields.values().stream()
                .map(value -> Json.MAPPER.getNodeFactory().textNode(value).toString())
                .toList();
        return line -> values.stream().allMatch(line::contains);
    }

    List<JsonNode> selectNewest(Stream<JsonNode> records) {
        NewestRecords newest = new NewestRecords(limit);
        records.filter(this::matches).forEach(newest::addRecord);
        return newest.toList();
    }

    private static long getQueryId(JsonNode record) {
        return record.path("query_id").asLong();
    }
}
