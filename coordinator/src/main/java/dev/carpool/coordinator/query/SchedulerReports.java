package dev.carpool.coordinator.query;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.schedule.QueryScheduler;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/** Reads the state of the leader's scheduler from any coordinator. */
public final class SchedulerReports {
    private static final RpcMethod<Request, Report> GET_REPORT =
            new RpcMethod<>(72, "get_scheduler_report", Request.class, Report.class, Priority.DELTA);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final String nodeName;
    private final QueryLog log;
    private final QueryRunner runner;
    private final CoordinatorPeers peers;

    /** The available reports. */
    public enum Topic {
        BACKLOG_MS,
        STATUS,
        WINDOWS,
        /** A JSON null if the window is unknown. */
        WINDOW_PLAN
    }

    record Request(Topic topic, long windowId) {}

    record Report(JsonNode value) {}

    SchedulerReports(String nodeName, QueryLog log, QueryRunner runner, CoordinatorPeers peers) {
        this.nodeName = nodeName;
        this.log = log;
        this.runner = runner;
        this.peers = peers;
        peers.getHandlers().register(GET_REPORT, (request, call) -> createReport(request));
    }

    /** Returns a report as JSON, or throws CANNOT_CONNECT_NOW. windowId applies to WINDOW_PLAN only. */
    public JsonNode getReport(Topic topic, long windowId) {
        String leader = log.findLeader()
                .orElseThrow(() -> new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "No leader is known"));
        Request request = new Request(topic, windowId);
        if (leader.equals(nodeName)) {
            return createReport(request).value();
        }
        try {
            return peers.call(leader, GET_REPORT, request, TIMEOUT).join().value();
        } catch (CompletionException e) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "Leader %s did not answer: %s"
                            .formatted(leader, CarpoolException.from(e).getMessage()),
                    e);
        }
    }

    private Report createReport(Request request) {
        QueryScheduler scheduler = runner.findScheduler()
                .orElseThrow(() -> new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, nodeName + " is not leading"));
        Optional<?> value = switch (request.topic()) {
            case BACKLOG_MS -> Optional.of(scheduler.getBacklog().toMillis());
            case STATUS -> Optional.of(scheduler.getStatus());
            case WINDOWS -> Optional.of(scheduler.getWindows());
            case WINDOW_PLAN -> scheduler.findWindowPlan(request.windowId());
        };
        return new Report(value.<JsonNode>map(Json.MAPPER::valueToTree).orElse(Json.MAPPER.nullNode()));
    }
}
