package dev.carpool.gateway.activity;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.carpool.coordinator.audit.QueryHistory;
import dev.carpool.coordinator.audit.RecordScan;
import dev.carpool.core.Json;
import dev.carpool.core.Lists;
import dev.carpool.gateway.catalog.ClusterActivity.Partition;
import dev.carpool.gateway.catalog.ClusterActivity.Row;
import dev.carpool.storage.value.ArrayText;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Maps the JSON of the history, the status and the sessions to the columns of their tables. */
final class ActivityRows {
    private static final long HOUR_MS = Duration.ofHours(1).toMillis();

    /** Dashboards repeat their texts, and a summary costs more than the rest of a record. */
    private static final int MAX_SUMMARY_COUNT = 2000;

    private ActivityRows() {}

    /** Returns one partition for each hour of finished queries, and one for the running ones. */
    static List<Partition> mapQueries(QueryHistory.Scan scan, UnaryOperator<JsonNode> redactor) {
        LoadingCache<String, SqlSummary> summaries = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(MAX_SUMMARY_COUNT)
                .build(SqlSummary::of);
        List<Partition> partitions = new ArrayList<>();
        scan.finished().getParts().stream()
                .collect(Collectors.groupingBy(RecordScan.Part::getHourMs, TreeMap::new, Collectors.toList()))
                .forEach((hourMs, parts) -> partitions.add(new Partition(
                        "finished_at >= '%s' AND finished_at < '%s' AND submitted_at < '%2$s' AND state <> 'running'"
                                .formatted(Instant.ofEpochMilli(hourMs), Instant.ofEpochMilli(hourMs + HOUR_MS)),
                        Lists.map(
                                parts,
                                part -> consumer -> part.readRecords(
                                        record -> consumer.accept(mapQuery(redactor.apply(record), summaries)))))));
        partitions.addAll(mapRecords(scan.running(), record -> mapQuery(record, summaries)));
        return partitions;
    }

    static List<Partition> mapSites(JsonNode sites) {
        return mapRecords(sites.valueStream().toList(), site -> name -> switch (name) {
            case "state" ->
                site.hasNonNull("stall_cause")
                        ? "stalled"
                        : site.path("connected").asBoolean() ? "connected" : "disconnected";
            case "unavailable_since", "bytes_counted_since" -> getTime(site, name + "_ms");
            default -> getText(site, name);
        });
    }

    static List<Partition> mapSessions(List<SessionRegistry.Description> sessions) {
        return mapRecords(Lists.map(sessions, Json.MAPPER::valueToTree), session -> name -> switch (name) {
            case "datname" -> "carpool";
            case "backend_type" -> "client backend";
            case "backend_start" -> getTime(session, "backend_start_ms");
            case "xact_start", "query_start", "state_change" -> getTime(session.path("activity"), name + "_ms");
            default -> getText(session.has(name) ? session : session.path("activity"), name);
        });
    }

    private static List<Partition> mapRecords(List<JsonNode> records, Function<JsonNode, Row> mapper) {
        return List.of(new Partition(
                "true", List.of(consumer -> records.stream().map(mapper).forEach(consumer))));
    }

    private static Row mapQuery(JsonNode record, LoadingCache<String, SqlSummary> summaries) {
        return name -> switch (name) {
            case "submitted_at" ->
                Instant.ofEpochMilli(record.path("time_ms").asLong()
                                - record.path("wait_ms").asLong())
                        .toString();
            case "finished_at" -> record.path("state").asText().equals("running") ? null : getTime(record, "time_ms");
            case "user_name" -> getText(record, "user");
            case "role_name" -> getText(record, record.hasNonNull("role") ? "role" : "user");
            case "comment" -> summaries.get(record.path("sql").asText()).comment();
            case "normalized_sql" -> summaries.get(record.path("sql").asText()).normalizedSql();
            case "queue_ms", "planning_ms", "transfer_ms", "execution_ms", "site_wait_ms", "retry_ms" ->
                record.hasNonNull("waits") ? record.path("waits").path(name).asText("0") : null;
            case "awaited_sites" -> getText(record.path("waits"), name);
            default -> getText(record, name);
        };
    }

    private static @Nullable String getText(JsonNode record, String name) {
        JsonNode value = record.path(name);
        return value.isArray()
                ? ArrayText.format(value.valueStream().map(JsonNode::asText).toList(), Object::toString)
                : value.asText(null);
    }

    private static @Nullable String getTime(JsonNode record, String name) {
        return record.hasNonNull(name)
                ? Instant.ofEpochMilli(record.path(name).asLong()).toString()
                : null;
    }
}
