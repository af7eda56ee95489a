package dev.carpool.gateway.http;

import dev.carpool.coordinator.CoordinatorNode;
import dev.carpool.coordinator.audit.AuditLog;
import dev.carpool.coordinator.audit.RecordFilter;
import dev.carpool.coordinator.audit.RecordLog;
import dev.carpool.coordinator.log.QueryTable;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.User;
import dev.carpool.core.config.User.UserRole;
import dev.carpool.gateway.activity.ActivityService;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpRequest;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code /v1/history} and {@code /v1/audit} resources, and the auditing of HTTP requests. */
public final class HistoryRoutes {
    private static final Duration DEFAULT_PERIOD = Duration.ofDays(1);
    private static final int DEFAULT_LIMIT = 100;

    private final ActivityService activity;
    private final CoordinatorNode.Services services;

    public HistoryRoutes(CoordinatorNode.Services services, ActivityService activity) {
        this.activity = activity;
        this.services = services;
    }

    public void addTo(Routes routes) {
        routes.add("GET", "/v1/history", Access.QUERY, this::findQueries)
                .add(
                        "GET",
                        "/v1/audit",
                        Access.OPERATOR,
                        request -> HttpResponse.json(
                                200,
                                services.audit()
                                        .findEvents(parseFilter(request, getFields(request, "user", "action"), 0))))
                .setObserver(this::auditRequest);
    }

    static AuditLog.Actor getActor(HttpRequest request) {
        return new AuditLog.Actor(request.getUser().name(), request.getAddress());
    }

    private HttpResponse findQueries(HttpRequest request) throws IOException, InterruptedException {
        User user = request.getUser();
        QueryTable table = services.log().getTable();
        Map<String, String> fields = getFields(request, "user", "state");
        long firstQueryId = 0;
        if (user.role() != UserRole.OPERATOR) {
            if (!user.name().equals(fields.computeIfAbsent("user", _ -> user.name()))) {
                throw new CarpoolException(
                        ErrorCode.INSUFFICIENT_PRIVILEGE, "Only an operator may read another user's history");
            }
            firstQueryId = activity.getFirstQueryId(user);
        }
        RecordLog.Page page = services.history()
                .findQueries(
                        parseFilter(request, fields, firstQueryId),
                        table.getActiveQueriesAfter(0),
                        System.currentTimeMillis());
        return HttpResponse.json(
                200,
                new RecordLog.Page(
                        page.records().stream()
                                .map(record -> activity.redactRecord(user, record))
                                .toList(),
                        page.unreachableCoordinators()));
    }

    private void auditRequest(@Nullable User user, String address, String target, Access access, int status) {
        AuditLog.Actor actor = new AuditLog.Actor(user == null ? null : user.name(), address);
        if (status == 401 || status == 403) {
            services.audit().recordRefusal(actor, status == 401 ? "authentication_failed" : "request_refused", target);
        } else if (access == Access.OPERATOR && !target.startsWith("GET ")) {
            // This runs on an event loop, so it must not wait for the disk.
            var _ = services.audit().queueEvent(actor, "operator_request", target + ": status " + status);
        }
    }

    private static Map<String, String> getFields(HttpRequest request, String... names) {
        Map<String, String> fields = new HashMap<>();
        Stream.of(names).forEach(name -> request.getQueryParameter(name).ifPresent(value -> fields.put(name, value)));
        return fields;
    }

    static RecordFilter parseFilter(HttpRequest request, Map<String, String> fields, long firstQueryId) {
        long toMs = request.getLongParameter(
                "to_ms", System.currentTimeMillis() + ActivityService.MAX_CLOCK_SKEW.toMillis());
        return new RecordFilter(
                request.getLongParameter("from_ms", Math.max(0, toMs - DEFAULT_PERIOD.toMillis())),
                toMs,
                Math.max(firstQueryId, request.getLongParameter("min_query_id", 0)),
                request.getLongParameter("max_query_id", Long.MAX_VALUE),
                fields,
                request.getLongParameter("limit", DEFAULT_LIMIT));
    }
}
