package dev.carpool.gateway.http;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.coordinator.access.UserService;
import dev.carpool.coordinator.audit.AuditLog;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.gateway.session.Session;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import dev.carpool.transport.security.ScramVerifier;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The {@code /v1/users} resource. */
public final class UserRoutes {
    private final UserService service;
    private final AuditLog audit;

    /** The body of {@code PUT /v1/users}. */
    public record Change(
            @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
            List<User> users) {}

    /** The names of the users, and the nodes that may still have older ones. */
    public record UserListStatus(long version, List<String> userNames, List<String> pendingNodes) {}

    public UserRoutes(UserService service, AuditLog audit) {
        this.audit = audit;
        this.service = service;
    }

    public void addTo(Routes routes) {
        routes.add("GET", "/v1/users", Access.OPERATOR, _ -> getStatus())
                .add(
                        "GET",
                        "/v1/users/me",
                        Access.QUERY,
                        request -> HttpResponse.json(200, describeUser(request.getUser())))
                .add("PUT", "/v1/users", Access.OPERATOR, request -> {
                    List<User> users = request.readJson(Change.class).users();
                    checkUsers(users);
                    List<User> previous = service.getUsers().users();
                    service.replaceUsers(users);
                    recordChanges(HistoryRoutes.getActor(request), previous, users);
                    return getStatus();
                });
    }

    private HttpResponse getStatus() {
        UserList current = service.getUsers();
        return HttpResponse.json(
                200,
                new UserListStatus(
                        current.version(),
                        current.users().stream().map(User::name).toList(),
                        service.findPendingNodes(current.version())));
    }

    private void recordChanges(AuditLog.Actor actor, List<User> previous, List<User> current) {
        Map<String, User> remaining = new TreeMap<>();
        previous.forEach(user -> remaining.put(user.name(), user));
        for (User user : current) {
            User old = remaining.remove(user.name());
            if (old == null || !describeUser(old).equals(describeUser(user))) {
                audit.recordEvent(
                        actor,
                        old == null ? "user_added" : "user_changed",
                        describeUser(user).toString());
            }
            if (old != null && !old.listVerifiers().equals(user.listVerifiers())) {
                audit.recordEvent(actor, "secrets_changed", user.name());
            }
        }
        remaining.keySet().forEach(name -> audit.recordEvent(actor, "user_removed", name));
    }

    /** Returns a user without its verifiers. */
    private static JsonNode describeUser(User user) {
        return Json.MAPPER
                .<ObjectNode>valueToTree(user)
                .retain("name", "role", "site_id", "settings")
                .<ObjectNode>set(
                        "sites",
                        Json.MAPPER.valueToTree(
                                Optional.ofNullable(user.privileges().sites())
                                        .map(sites -> sites.stream().toArray())
                                        .orElse(null)))
                .set("tables", Json.MAPPER.valueToTree(user.privileges().tables()));
    }

    private static void checkUsers(List<User> users) {
        Set<String> names = new HashSet<>();
        Set<String> digests = new HashSet<>();
        for (User user : users) {
            require(
                    user.name() != null && !user.name().isEmpty() && user.role() != null,
                    "A user lacks its name or role");
            require(names.add(user.name()), "User %s occurs twice".formatted(user.name()));
            for (User.Verifiers verifiers : user.listVerifiers()) {
                require(
                        String.valueOf(verifiers.tokenSha256()).matches("[0-9a-f]{64}")
                                && digests.add(verifiers.tokenSha256()),
                        "token_sha256 of user %s is not a unique SHA-256 digest".formatted(user.name()));
                require(
                        ScramVerifier.isWellFormed(String.valueOf(verifiers.scramVerifier())),
                        "scram_verifier of user %s is not a SCRAM-SHA-256 verifier".formatted(user.name()));
            }
            Session.checkSettings(user.settings());
        }
        require(users.stream().anyMatch(user -> user.role() == User.UserRole.OPERATOR), "users has no operator");
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new CarpoolException(ErrorCode.INVALID_PARAMETER_VALUE, message);
        }
    }
}
