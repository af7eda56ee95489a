package dev.carpool.gateway.http;

import dev.carpool.coordinator.access.RoleService;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.membership.CatalogService;
import dev.carpool.coordinator.membership.MembershipService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Topology;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@code /v1/membership}, {@code /v1/catalog} and {@code /v1/recovery} resources. */
public final class MembershipRoutes {
    private MembershipRoutes() {}

    /** The body of {@code PUT /v1/membership}. */
    public record Change(long expectedVersion, @Nullable Topology topology) {}

    /** The body of {@code PUT /v1/catalog}: the tables of a schema file. */
    public record CatalogChange(
            long expectedVersion, @Nullable List<TableSchema> tables, boolean allowDrop, boolean allowRequiredColumns) {
        public CatalogChange(long expectedVersion, List<TableSchema> tables, boolean allowDrop) {
            this(expectedVersion, tables, allowDrop, false);
        }
    }

    /** The body of {@code POST /v1/recovery}. */
    record Recovery(@Nullable String mode) {}

    public static void addTo(Routes routes, MembershipService service, QueryLog log, RoleService roles) {
        routes.add(
                "POST",
                "/v1/recovery",
                Access.OPERATOR,
                request -> applyChange(request.readJson(Recovery.class).mode(), "mode", mode -> {
                    if (!mode.equals("accept")) {
                        throw new CarpoolException(
                                ErrorCode.INVALID_PARAMETER_VALUE, "mode=%s is not accept".formatted(mode));
                    }
                    service.getRestoreService().acceptHubConfiguration();
                    return new Recovery(mode);
                }));
        CatalogService catalog = service.getCatalogService();
        routes.add("GET", "/v1/catalog", Access.OPERATOR, _ -> HttpResponse.json(200, catalog.getCatalog()));
        routes.add(
                "GET", "/v1/catalog/latest", Access.OPERATOR, _ -> HttpResponse.json(200, catalog.getLatestCatalog()));
        routes.add("PUT", "/v1/catalog", Access.OPERATOR, request -> {
            log.checkNotRestored();
            CatalogChange change = request.readJson(CatalogChange.class);
            return applyChange(change.tables(), "tables", tables -> {
                // An earlier release, or a crash after the last change, may have left such grants.
                roles.revokeGrantsOnDroppedNames();
                CatalogSnapshot changed = catalog.changeCatalog(
                        change.expectedVersion(), tables, change.allowDrop(), change.allowRequiredColumns());
                roles.revokeGrantsOnDroppedNames();
                return changed;
            });
        });
        routes.add("GET", "/v1/membership", Access.OPERATOR, _ -> HttpResponse.json(200, service.getStatus()));
        routes.add("PUT", "/v1/membership", Access.OPERATOR, request -> {
            log.checkNotRestored();
            Change change = request.readJson(Change.class);
            return applyChange(
                    change.topology(),
                    "topology",
                    topology -> service.changeTopology(change.expectedVersion(), topology));
        });
    }

    private static <T> HttpResponse applyChange(@Nullable T value, String fieldName, Function<T, Object> change) {
        if (value == null) {
            throw new CarpoolException(ErrorCode.INVALID_PARAMETER_VALUE, fieldName + " is missing");
        }
        try {
            return HttpResponse.json(200, change.apply(value));
        } catch (CarpoolException e) {
            return e.getCode() == ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE
                    ? HttpResponse.error(409, e)
                    : HttpResponse.error(e);
        }
    }
}
