package dev.carpool.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.coordinator.CoordinatorNode;
import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.access.RoleService;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.query.SchedulerReports;
import dev.carpool.coordinator.query.SchedulerReports.Topic;
import dev.carpool.coordinator.roles.RoleDirectory;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.User;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import java.util.List;
import java.util.stream.Stream;

/** The {@code /v1/status}, {@code /v1/savings} and {@code /v1/windows} resources. */
public final class StatusRoutes {
    private final String nodeName;
    private final QueryLog log;
    private final RoleService roles;
    private final SchedulerReports reports;
    private final CoordinatorPeers peers;

    record CoordinatorStatus(String name, boolean reachable) {}

    public StatusRoutes(CoordinatorNode.Services services) {
        nodeName = services.config().name();
        log = services.log();
        reports = services.queries().getReports();
        peers = services.peers();
        roles = services.queries().getRoles();
    }

    public void addTo(Routes routes) {
        routes.add(
                        "GET",
                        "/v1/status",
                        Access.QUERY,
                        request -> HttpResponse.json(200, getStatus(getPrivileges(request.getUser()))))
                .add(
                        "GET",
                        "/v1/windows",
                        Access.QUERY,
                        request -> HttpResponse.json(
                                200, reports.getReport(Topic.WINDOWS, request.getLongParameter("query_id", 0))))
                .add(
                        "GET",
                        "/v1/savings",
                        Access.QUERY,
                        _ -> HttpResponse.json(200, reports.getReport(Topic.SAVINGS, 0)))
                // A window's plan shows the predicates of every user's queries.
                .add(
                        "GET",
                        "/v1/windows/{window_id}",
                        Access.OPERATOR,
                        request -> QueryRoutes.respond(() -> getWindowPlan(request.getPathParameter("window_id"))));
    }

    /** A login role has its sites from its grants, and none from a definition. */
    private Privileges getPrivileges(User user) {
        RoleDirectory directory = roles.getDirectory();
        return directory.getState().findLoginRole(user.name()).isPresent()
                ? directory.getRights(user.name()).getPrivileges()
                : user.privileges();
    }

    /** Answers during an election too, without the scheduler's fields. */
    private ObjectNode getStatus(Privileges privileges) {
        ObjectNode status = Json.MAPPER
                .createObjectNode()
                .put("leader", log.findLeader().orElse(null))
                .put("node", nodeName)
                .put("time_ms", System.currentTimeMillis())
                .putPOJO("coordinators", describeCoordinators())
                .put("active_query_count", log.getTable().getActiveCount())
                .put("finished_query_count", log.getTable().getFinishedCount());
        try {
            log.checkNotRestored();
            status.setAll((ObjectNode) reports.getReport(Topic.STATUS, 0));
            status.withArrayProperty("sites")
                    .removeIf(
                            site -> !privileges.allowsSite(site.path("site_id").asInt()));
        } catch (CarpoolException e) {
            status.put("unavailable_reason", e.getMessage());
        }
        return status;
    }

    private List<CoordinatorStatus> describeCoordinators() {
        return Stream.concat(Stream.of(nodeName), peers.getPeerNames().stream())
                .sorted()
                .map(name -> new CoordinatorStatus(
                        name, !peers.getDisconnectedNames().contains(name)))
                .toList();
    }

    private JsonNode getWindowPlan(String windowId) {
        JsonNode plan = windowId.matches("[0-9]{1,18}")
                ? reports.getReport(Topic.WINDOW_PLAN, Long.parseLong(windowId))
                : Json.MAPPER.nullNode();
        if (plan.isNull()) {
            throw new CarpoolException(
                    ErrorCode.UNDEFINED_OBJECT, "Window \"%s\" is not among the recent windows".formatted(windowId));
        }
        return plan;
    }
}
