package dev.carpool.gateway.http;

import dev.carpool.coordinator.membership.MembershipService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Topology;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import org.jspecify.annotations.Nullable;

/** The {@code /v1/membership} resource. */
public final class MembershipRoutes {
    private MembershipRoutes() {}

    /** The body of {@code PUT /v1/membership}. */
    public record Change(long expectedVersion, @Nullable Topology topology) {}

    public static void addTo(Routes routes, MembershipService service) {
        routes.add("GET", "/v1/membership", Access.OPERATOR, _ -> HttpResponse.json(200, service.getStatus()))
                .add(
                        "PUT",
                        "/v1/membership",
                        Access.OPERATOR,
                        request -> applyChange(service, request.readJson(Change.class)));
    }

    private static HttpResponse applyChange(MembershipService service, Change change) {
        Topology topology = change.topology();
        if (topology == null) {
            throw new CarpoolException(ErrorCode.INVALID_PARAMETER_VALUE, "topology is missing");
        }
        try {
            return HttpResponse.json(200, service.changeTopology(change.expectedVersion(), topology));
        } catch (CarpoolException e) {
            return e.getCode() == ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE
                    ? HttpResponse.error(409, e)
                    : HttpResponse.error(e);
        }
    }
}
