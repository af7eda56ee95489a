package dev.carpool.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.coordinator.CoordinatorNode;
import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.audit.AuditLog;
import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.log.QueryLabel;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.query.OverloadException;
import dev.carpool.coordinator.query.PageReservation;
import dev.carpool.coordinator.query.QueryRequest;
import dev.carpool.coordinator.query.QueryService;
import dev.carpool.coordinator.query.SchedulerReports;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.SiteExclusion;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.SyntaxException;
import dev.carpool.gateway.activity.ActivityService;
import dev.carpool.gateway.catalog.CatalogDatabase;
import dev.carpool.gateway.session.StatementAudit;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpRequest;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The {@code /v1/queries} resources. */
public final class QueryRoutes {
    private static final long MAX_WAIT_MS = 300_000;
    private static final Pattern QUERY_ID = Pattern.compile("[1-9][0-9]{0,17}");

    private final QueryService service;
    private final QueryLog log;
    private final AuditLog auditLog;
    private final CatalogDatabase catalog;
    private final ActivityService activity;

    record SubmitRequest(
            @Nullable String sql,
            @Nullable String idempotencyKey,
            @Nullable Long timeoutMs,
            @Nullable Long minVersion,
            @Nullable Long asOfVersion,
            @Nullable String unavailableSites,
            @Nullable String role,
            @Nullable String applicationName) {}

    record SubmitResponse(String queryId) {}

    public QueryRoutes(CoordinatorNode.Services services, CatalogDatabase catalog, ActivityService activity) {
        this.activity = activity;
        service = services.queries();
        log = services.log();
        auditLog = services.audit();
        this.catalog = catalog;
    }

    public void addTo(Routes routes) {
        routes.add("POST", "/v1/queries", Access.QUERY, this::submitQuery)
                .add("GET", "/v1/queries/{query_id}", Access.QUERY, this::getQuery)
                .add(
                        "GET",
                        "/v1/queries/{query_id}/awaited_sites",
                        Access.QUERY,
                        request -> respond(() -> getAwaitedSites(request)))
                .add("DELETE", "/v1/queries/{query_id}", Access.QUERY, this::cancelQuery);
    }

    private HttpResponse submitQuery(HttpRequest request) {
        SubmitRequest body = request.readJson(SubmitRequest.class);
        if (body.sql() == null) {
            throw new CarpoolException(ErrorCode.INVALID_PARAMETER_VALUE, "The request has no \"sql\" field");
        }
        try {
            String roleName =
                    Objects.requireNonNullElse(body.role(), request.getUser().name());
            CatalogSubmission submission = CatalogSubmission.translate(
                    service,
                    catalog,
                    Requester.of(request.getUser()).withRole(roleName),
                    body.sql(),
                    activity.getActivity(request.getUser(), roleName, request.getAddress()));
            long asOfVersion = Objects.requireNonNullElse(body.asOfVersion(), 0L);
            QueryRequest query = new QueryRequest(
                    submission.sql(),
                    new QueryContext(asOfVersion == 0 ? service.getNowMicros() : asOfVersion, "UTC", List.of()),
                    body.idempotencyKey(),
                    Objects.requireNonNullElse(body.timeoutMs(), QueryRequest.DEFAULT_TIMEOUT_MS),
                    Objects.requireNonNullElse(body.minVersion(), 0L),
                    asOfVersion,
                    asOfVersion != 0,
                    parseExclusion(body.unavailableSites()),
                    QueryLabel.of(
                            Lexer.checkCharacters(Objects.requireNonNullElse(body.applicationName(), "")), "", ""));
            return HttpResponse.json(
                    202, new SubmitResponse(Long.toString(service.submitQuery(submission.requester(), query))));
        } catch (OverloadException e) {
            return HttpResponse.error(429, e).withHeader("Retry-After", Long.toString(e.getRetryAfterSeconds()));
        } catch (CarpoolException e) {
            new StatementAudit(auditLog, HistoryRoutes.getActor(request)).recordError(e);
            // The user is authorized, so even a privilege error from the compiler means that the SQL is invalid.
            int status = switch (e.getCode()) {
                case CANNOT_CONNECT_NOW -> 503;
                case UNIQUE_VIOLATION -> 409;
                case INTERNAL_ERROR -> throw e;
                default -> 400;
            };
            return HttpResponse.error(
                    status, e, SyntaxException.findPosition(e, body.sql()).orElse(null));
        }
    }

    private static SiteExclusion parseExclusion(@Nullable String unavailableSites) {
        return switch (Objects.requireNonNullElse(unavailableSites, "wait")) {
            case "wait" -> SiteExclusion.NONE;
            case "exclude" -> SiteExclusion.UNAVAILABLE;
            default ->
                throw new CarpoolException(
                        ErrorCode.INVALID_PARAMETER_VALUE, "unavailable_sites must be \"wait\" or \"exclude\"");
        };
    }

    private HttpResponse getQuery(HttpRequest request) {
        Duration maxWait = Duration.ofMillis(Math.clamp(request.getLongParameter("wait_ms", 0), 0, MAX_WAIT_MS));
        long pageIndex = request.getLongParameter("page", 0);
        return respondWithPage(
                () -> service.awaitLatestState(request.getUser(), parseQueryId(request), maxWait), pageIndex);
    }

    private JsonNode getAwaitedSites(HttpRequest request) {
        QueryRecord query = service.awaitQuery(request.getUser(), parseQueryId(request), Duration.ZERO);
        return service.getReports().getReport(SchedulerReports.Topic.AWAITED_SITES, query.queryId());
    }

    private HttpResponse cancelQuery(HttpRequest request) {
        return respondWithPage(() -> service.cancelQuery(request.getUser(), parseQueryId(request)), 0);
    }

    private HttpResponse respondWithPage(Supplier<QueryRecord> query, long pageIndex) {
        try (PageReservation reservation = new PageReservation()) {
            return respond(() -> createResponse(query.get(), pageIndex, reservation));
        }
    }

    private QueryResponse createResponse(QueryRecord query, long pageIndex, PageReservation reservation) {
        if (!(query instanceof QueryRecord.Finished finished)) {
            return QueryResponse.ofActive(query.queryId(), log.findLeader().isPresent());
        }
        return switch (finished.outcome()) {
            case Outcome.Failed failure -> QueryResponse.ofFailure(query.queryId(), failure);
            case Outcome.Cancelled cancellation -> QueryResponse.ofCancellation(query.queryId(), cancellation);
            case Outcome.Succeeded success -> {
                int pageCount = success.answer().result().pageCount();
                if (pageIndex < 0 || pageIndex >= pageCount) {
                    throw new CarpoolException(
                            ErrorCode.INVALID_PARAMETER_VALUE,
                            "page=%d is not 0 to %d".formatted(pageIndex, pageCount - 1));
                }
                int page = (int) pageIndex;
                yield QueryResponse.ofPage(
                        query.queryId(), success, page, service.readPage(success, page, reservation));
            }
        };
    }

    private static long parseQueryId(HttpRequest request) {
        String text = request.getPathParameter("query_id");
        if (!QUERY_ID.matcher(text).matches()) {
            throw new CarpoolException(ErrorCode.UNDEFINED_OBJECT, "Query \"%s\" does not exist".formatted(text));
        }
        return Long.parseLong(text);
    }

    /** Returns the body with status 200, or 404 if the resource does not exist, or 410 if its rows are gone. */
    static HttpResponse respond(Supplier<?> body) {
        try {
            return HttpResponse.json(200, body.get());
        } catch (CarpoolException e) {
            return switch (e.getCode()) {
                case UNDEFINED_OBJECT -> HttpResponse.error(404, e);
                case OBJECT_NOT_IN_PREREQUISITE_STATE -> HttpResponse.error(410, e);
                default -> throw e;
            };
        }
    }
}
