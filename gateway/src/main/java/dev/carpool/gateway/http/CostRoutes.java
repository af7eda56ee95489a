package dev.carpool.gateway.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.coordinator.access.VisibleSchema;
import dev.carpool.coordinator.audit.RecordFilter;
import dev.carpool.coordinator.query.QueryService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.Lists;
import dev.carpool.core.config.User;
import dev.carpool.core.query.QueryContext;
import dev.carpool.gateway.activity.ActivityService;
import dev.carpool.gateway.catalog.CatalogDatabase;
import dev.carpool.gateway.catalog.CatalogQuery;
import dev.carpool.gateway.catalog.CatalogRoles;
import dev.carpool.gateway.session.Session;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpRequest;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The {@code /v1/costs} resource: totals of carpool.queries, which need no hub and add nothing to the history. */
public final class CostRoutes {
    private static final List<String> KEY_NAMES =
            List.of("user_name", "role_name", "application_name", "comment", "normalized_sql");
    private static final List<String> TOTAL_NAMES =
            List.of("cpu_ms", "bytes", "wait_ms", "query_count", "unanswered_count");

    private final QueryService service;
    private final CatalogDatabase catalog;
    private final ActivityService activity;

    public CostRoutes(QueryService service, CatalogDatabase catalog, ActivityService activity) {
        this.service = service;
        this.catalog = catalog;
        this.activity = activity;
    }

    public void addTo(Routes routes) {
        routes.add("GET", "/v1/costs", Access.QUERY, this::sumCosts);
    }

    private HttpResponse sumCosts(HttpRequest request) {
        User user = request.getUser();
        RecordFilter filter = HistoryRoutes.parseFilter(request, Map.of(), 0);
        String sql = """
            SELECT %s, coalesce(sum(hub_cpu_ms + site_cpu_ms), 0) AS cpu_ms, coalesce(sum(bytes), 0) AS bytes, sum(wait_ms) AS wait_ms,
                count(*) AS query_count, count(error_code) + count(*) FILTER (WHERE state = 'cancelled') AS unanswered_count
            FROM carpool.queries WHERE finished_at BETWEEN '%s' AND '%s' GROUP BY 1 ORDER BY %d DESC, 1 LIMIT %d""".formatted(
                        getChoice(request, "by", KEY_NAMES),
                        Instant.ofEpochMilli(filter.fromMs()),
                        Instant.ofEpochMilli(filter.toMs()),
                        TOTAL_NAMES.indexOf(getChoice(request, "order", TOTAL_NAMES)) + 2,
                        filter.limit());
        CatalogDatabase.Answer answer = catalog.executeQuery(new CatalogQuery(
                sql,
                List.of(),
                user.name(),
                0,
                Session.getDefaultSettings(user),
                new QueryContext(service.getNowMicros(), "UTC", List.of()),
                new VisibleSchema(List.of(), List.of()),
                CatalogRoles.EMPTY_TABLES,
                activity.getActivity(user, user.name(), request.getAddress())));
        return HttpResponse.json(200, Lists.map(answer.rows(), CostRoutes::createTotals));
    }

    private static ObjectNode createTotals(List<@Nullable String> row) {
        ObjectNode totals = Json.MAPPER.createObjectNode().put("key", row.getFirst());
        for (int index = 0; index < TOTAL_NAMES.size(); index++) {
            totals.put(TOTAL_NAMES.get(index), new BigDecimal(Objects.requireNonNull(row.get(index + 1))));
        }
        return totals;
    }

    /** The first choice is the default. */
    private static String getChoice(HttpRequest request, String name, List<String> choices) {
        String value = request.getQueryParameter(name).orElse(choices.getFirst());
        if (!choices.contains(value)) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "%s=%s is not one of %s".formatted(name, value, choices));
        }
        return value;
    }
}
