package dev.carpool.coordinator.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.schedule.QueryScheduler;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Reads the state of the leader's scheduler from any coordinator. */
public final class SchedulerReports {
    private static final RpcMethod<Request, Report> GET_REPORT =
            new RpcMethod<>(MethodId.GET_SCHEDULER_REPORT, Request.class, Report.class, Priority.DELTA);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    /** The plan of a large window has several megabytes. */
    private static final Duration WINDOW_PLAN_TIMEOUT = Duration.ofSeconds(15);

    private final Cache<Topic, Map<Integer, String>> stallCauses =
            Caffeine.newBuilder().expireAfterWrite(Duration.ofSeconds(1)).build();
    private final String nodeName;
    private final QueryLog log;
    private final QueryRunner runner;
    private final CoordinatorPeers peers;
    private final Supplier<Duration> backlog;

    /** The available reports. */
    public enum Topic {
        LOAD,
        /** Takes a query id. Its cost and waits so far. */
        QUERY_USAGE,
        /** Takes a query id. The ids of the sites for which the query waits. */
        AWAITED_SITES,
        STATUS,
        /** Takes a query id, or 0 for all windows. */
        WINDOWS,
        SAVINGS,
        /** Takes a window id. A JSON null if the window is unknown. */
        WINDOW_PLAN
    }

    record Request(Topic topic, long id) {}

    record Report(JsonNode value) {}

    SchedulerReports(
            String nodeName, QueryLog log, QueryRunner runner, CoordinatorPeers peers, Supplier<Duration> backlog) {
        this.backlog = backlog;
        this.nodeName = nodeName;
        this.log = log;
        this.runner = runner;
        this.peers = peers;
        Metrics.gauge(
                "carpool.leader", runner, current -> current.findScheduler().isPresent() ? 1 : 0);
        peers.getHandlers().register(GET_REPORT, (request, call) -> createReport(request));
    }

    /** Returns a report as JSON, or throws CANNOT_CONNECT_NOW. id is 0 for a topic that takes none. */
    public JsonNode getReport(Topic topic, long id) {
        String leader = log.findLeader()
                .orElseThrow(() -> new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "No leader is known"));
        Request request = new Request(topic, id);
        if (leader.equals(nodeName)) {
            return createReport(request).value();
        }
        try {
            return peers.call(leader, GET_REPORT, request, topic == Topic.WINDOW_PLAN ? WINDOW_PLAN_TIMEOUT : TIMEOUT)
                    .join()
                    .value();
        } catch (CompletionException e) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "Leader %s did not answer: %s"
                            .formatted(leader, CarpoolException.from(e).getMessage()),
                    e);
        }
    }

    /**
     * Returns the cause of each stalled site, by site id, as of at most a second ago. Every stale answer names these, and the
     * status is as large as the cluster.
     */
    public Map<Integer, String> getStallCauses() {
        return stallCauses.get(Topic.STATUS, topic -> {
            Map<Integer, String> causes = new TreeMap<>();
            for (JsonNode site : getReport(topic, 0).path("sites")) {
                if (site.hasNonNull("stall_cause")) {
                    causes.put(
                            site.path("site_id").asInt(),
                            site.path("stall_cause").asText());
                }
            }
            return causes;
        });
    }

    /** Returns what an unfinished query has cost, or zero if no leader answers. */
    QueryScheduler.Usage getQueryUsage(long queryId) {
        try {
            return Json.MAPPER.convertValue(getReport(Topic.QUERY_USAGE, queryId), QueryScheduler.Usage.class);
        } catch (CarpoolException e) {
            return QueryScheduler.Usage.NONE;
        }
    }

    private Report createReport(Request request) {
        QueryScheduler scheduler = runner.findScheduler()
                .orElseThrow(() -> new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, nodeName + " is not leading"));
        Optional<?> value = switch (request.topic()) {
            case LOAD ->
                Optional.of(
                        new QueryScheduler.LoadReport(scheduler.getBlockedQueryCount(), scheduler.getRelativeCosts()));
            case QUERY_USAGE -> Optional.of(scheduler.getUsage(request.id()));
            case AWAITED_SITES ->
                Optional.of(
                        scheduler.getAwaitedSites(request.id()).stream().boxed().toList());
            case STATUS ->
                Optional.of(Json.MAPPER
                        .<ObjectNode>valueToTree(scheduler.getStatus())
                        .putPOJO("zones", scheduler.getZones(peers.getDisconnectedNames()))
                        .put("backlog_ms", backlog.get().toMillis()));
            case WINDOWS -> Optional.of(scheduler.getWindows(request.id()));
            case SAVINGS -> Optional.of(scheduler.getSavings());
            case WINDOW_PLAN -> scheduler.findWindowPlan(request.id());
        };
        return new Report(value.<JsonNode>map(Json.MAPPER::valueToTree).orElse(Json.MAPPER.nullNode()));
    }
}
