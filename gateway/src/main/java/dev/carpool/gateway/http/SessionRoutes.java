package dev.carpool.gateway.http;

import dev.carpool.coordinator.access.ConsoleSessions;
import dev.carpool.coordinator.access.LoginService;
import dev.carpool.coordinator.audit.AuditLog;
import dev.carpool.coordinator.roles.Role;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.syntax.Token;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpRequest;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import dev.carpool.transport.security.Credentials;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@code /v1/sessions} and {@code /v1/logins} resources, with which the console and roles sign in and out. */
public final class SessionRoutes {
    private final ConsoleSessions sessions;
    private final LoginService logins;
    private final AuditLog audit;

    /** The body repeats the user's token, which a session lacks: otherwise it could renew itself for ever. */
    record SignIn(@Nullable String token) {}

    public SessionRoutes(ConsoleSessions sessions, LoginService logins, AuditLog audit) {
        this.logins = logins;
        this.sessions = sessions;
        this.audit = audit;
    }

    public void addTo(Routes routes) {
        routes.add("POST", "/v1/sessions", Access.QUERY, this::startSession)
                .add("DELETE", "/v1/sessions", Access.QUERY, this::endSessions)
                .add("POST", "/v1/logins", Access.PUBLIC, this::startRoleSession)
                .setTokenResolver(sessions::resolveToken);
        routes.setRoleResolver(logins::findUser);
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

    /** A role has no token, so it sends its own or its LDAP password with Basic authentication. */
    private HttpResponse startRoleSession(HttpRequest request) {
        List<String> credentials = request.findBasicCredentials()
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "The Authorization header is not \"Basic\" with a user name and a password"));
        AuditLog.Actor actor =
                new AuditLog.Actor(Token.truncateIdentifier(credentials.getFirst()), request.getAddress());
        Role role;
        try {
            role = logins.authenticate(credentials.getFirst(), credentials.getLast());
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.INVALID_PASSWORD) {
                return HttpResponse.error(503, e);
            }
            audit.recordRefusal(actor, "authentication_failed", "wrong password");
            return HttpResponse.error(401, e);
        }
        ConsoleSessions.Token session =
                sessions.startReplicatedSession(role.name(), LoginService.formatCredential(role));
        audit.recordEvent(actor, "signed_in", "expires_at_ms=" + session.expiresAtMs());
        return HttpResponse.json(200, session);
    }

    private HttpResponse endSessions(HttpRequest request) {
        sessions.endSessions(request.getUser());
        audit.recordEvent(HistoryRoutes.getActor(request), "signed_out", "");
        return HttpResponse.json(200, Map.of());
    }
}
