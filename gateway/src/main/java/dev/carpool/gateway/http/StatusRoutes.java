package dev.carpool.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.coordinator.CoordinatorNode;
import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.cluster.ZoneStatus;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.membership.ClusterCopies;
import dev.carpool.coordinator.membership.MembershipService;
import dev.carpool.coordinator.query.SchedulerReports;
import dev.carpool.coordinator.query.SchedulerReports.Topic;
import dev.carpool.coordinator.table.TableFileService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.config.User;
import dev.carpool.gateway.activity.ActivityService;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The {@code /v1/status}, {@code /v1/peers}, {@code /v1/savings} and {@code /v1/windows} resources. */
public final class StatusRoutes {
    private static final RpcMethod<Empty, CoordinatorAddress> GET_HTTP_ADDRESS =
            new RpcMethod<>(MethodId.GET_HTTP_ADDRESS, Empty.class, CoordinatorAddress.class, Priority.CONTROL);
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(2);

    private final String nodeName;
    private final QueryLog log;
    private final ActivityService activity;
    private final SchedulerReports reports;
    private final CoordinatorPeers peers;
    private final MembershipService membership;
    private final TableFileService tableFiles;

    record CoordinatorStatus(String name, boolean reachable) {}

    record CoordinatorAddress(String name, String host, int httpPort) {}

    public StatusRoutes(CoordinatorNode.Services services, ActivityService activity) {
        nodeName = services.config().name();
        log = services.log();
        reports = services.queries().getReports();
        peers = services.peers();
        membership = services.membership();
        tableFiles = services.tableFiles();
        this.activity = activity;
        peers.getHandlers()
                .register(
                        GET_HTTP_ADDRESS,
                        (_, _) -> new CoordinatorAddress(
                                nodeName, peers.getOwnHost(), services.config().httpPort()));
    }

    public void addTo(Routes routes) {
        routes.add("GET", "/v1/status", Access.QUERY, request -> HttpResponse.json(200, getStatus(request.getUser())))
                .add("GET", "/v1/peers", Access.QUERY, _ -> HttpResponse.json(200, findPeerAddresses()))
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

    /** Answers during an election too, without the scheduler's fields. */
    private ObjectNode getStatus(User user) {
        ObjectNode status = Json.MAPPER
                .createObjectNode()
                .put("leader", log.findLeader().orElse(null))
                .put("node", nodeName)
                .put("time_ms", System.currentTimeMillis())
                .putPOJO("coordinators", describeCoordinators())
                .put("lost_table_count", tableFiles.getLostTableCount())
                .put("active_query_count", log.getTable().getActiveCount())
                .put("finished_query_count", log.getTable().getFinishedCount());
        try {
            log.checkNotRestored();
            status.setAll(activity.getClusterStatus(user, user.name()));
            addCopyEffects(status);
        } catch (CarpoolException e) {
            status.put("unavailable_reason", e.getMessage());
        }
        return status;
    }

    /** The scheduler knows only of reachable nodes and of shards. */
    private void addCopyEffects(ObjectNode status) {
        ClusterCopies copies = membership.getCopies();
        List<ZoneStatus> zones = status.path("zones")
                .valueStream()
                .map(zone -> Json.MAPPER.convertValue(zone, ZoneStatus.class))
                .map(zone -> zone.survivesLoss()
                        ? ZoneStatus.fromEffects(zone.name(), copies.describeLoss(zone.name()))
                        : zone)
                .toList();
        status.putPOJO("zones", zones);
    }

    private List<CoordinatorStatus> describeCoordinators() {
        return Stream.concat(Stream.of(nodeName), peers.getPeerNames().stream())
                .sorted()
                .map(name -> new CoordinatorStatus(
                        name, !peers.getDisconnectedNames().contains(name)))
                .toList();
    }

    /** Returns the other coordinators that answer. The topology has no HTTP ports. */
    private List<CoordinatorAddress> findPeerAddresses() {
        List<CompletableFuture<Optional<CoordinatorAddress>>> calls = peers.getPeerNames().stream()
                .sorted()
                .map(name -> peers.call(name, GET_HTTP_ADDRESS, Empty.INSTANCE, PEER_TIMEOUT)
                        .handle((address, _) -> Optional.ofNullable(address)))
                .toList();
        return calls.stream().flatMap(call -> call.join().stream()).toList();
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
