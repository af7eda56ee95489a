package dev.carpool.gateway.http;

import dev.carpool.coordinator.access.ConsoleSessions;
import dev.carpool.coordinator.audit.AuditLog;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpRequest;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import dev.carpool.transport.security.Credentials;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@code /v1/sessions} resource, with which the console signs in and out. */
public final class SessionRoutes {
    private final ConsoleSessions sessions;
    private final AuditLog audit;

    /** The body repeats the user's token, which a session lacks: otherwise it could renew itself for ever. */
    record SignIn(@Nullable String token) {}

    public SessionRoutes(ConsoleSessions sessions, AuditLog audit) {
        this.sessions = sessions;
        this.audit = audit;
    }

    public void addTo(Routes routes) {
        routes.add("POST", "/v1/sessions", Access.QUERY, this::startSession)
                .add("DELETE", "/v1/sessions", Access.QUERY, this::endSessions)
                .setTokenResolver(sessions::resolveToken);
    }

    private HttpResponse startSession(HttpRequest request) {
        String token = request.readJson(SignIn.class).token();
        if (token == null || !Credentials.digestToken(token).equals(request.getTokenSha256())) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "token is not the user's token of the Authorization header");
        }
        ConsoleSessions.Token session = sessions.startSession(request.getUser().name(), request.getTokenSha256());
        audit.recordEvent(HistoryRoutes.getActor(request), "signed_in", "expires_at_ms=" + session.expiresAtMs());
        return HttpResponse.json(200, session);
    }

    private HttpResponse endSessions(HttpRequest request) {
        sessions.endSessions(request.getUser());
        audit.recordEvent(HistoryRoutes.getActor(request), "signed_out", "");
        return HttpResponse.json(200, Map.of());
    }
}
