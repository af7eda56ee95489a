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
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.Revocations;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.gateway.session.Session;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import dev.carpool.transport.security.Authenticator;
import dev.carpool.transport.security.ScramVerifier;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The {@code /v1/users} resource. */
public final class UserRoutes {
    private final UserService service;
    private final AuditLog audit;

    /**
     * The body of {@code PUT /v1/users}. Without expectedVersion, it replaces any version.
     *
     * @param suspendedNames the suspended users that are not removed
     * @param dryRun whether to check the definitions without storing them
     */
    public record Change(
            @Nullable Long expectedVersion,

            @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
            List<UserDefinition> users,

            @JsonSetter(nulls = Nulls.AS_EMPTY, contentNulls = Nulls.FAIL)
            Set<String> suspendedNames,

            boolean dryRun) {
        public static Change of(@Nullable Long expectedVersion, List<User> users) {
            return of(expectedVersion, users, Set.of(), false);
        }

        public static Change of(
                @Nullable Long expectedVersion, List<User> users, Set<String> suspendedNames, boolean dryRun) {
            return new Change(
                    expectedVersion, users.stream().map(UserDefinition::of).toList(), suspendedNames, dryRun);
        }
    }

    /** The users, and the nodes that may still have other ones. */
    public record UserListStatus(
            long version,
            List<String> userNames,
            List<UserDefinition> users,
            Set<String> suspendedNames,
            Revocations revocations,
            List<String> pendingNodes) {}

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
                    Change change = request.readJson(Change.class);
                    List<User> users =
                            change.users().stream().map(UserDefinition::toUser).toList();
                    checkUsers(users);
                    List<User> previous = service.getUsers().users();
                    checkSiteIds(previous, users);
                    checkSettings(previous, users);
                    if (change.dryRun()) {
                        service.checkNewNames(users);
                    } else {
                        service.replaceUsers(change.expectedVersion(), users, change.suspendedNames());
                        recordChanges(HistoryRoutes.getActor(request), previous, users);
                    }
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
                        current.users().stream().map(UserDefinition::of).toList(),
                        current.suspendedNames(),
                        current.revocations(),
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
            require(
                    user.name().length() <= User.MAX_NAME_LENGTH,
                    "A user name has %d characters; the limit is %d"
                            .formatted(user.name().length(), User.MAX_NAME_LENGTH));
            require(
                    user.role() == User.UserRole.ANALYST || user.privileges().equals(Privileges.ALL),
                    "User %s has sites or tables, which only an analyst can have".formatted(user.name()));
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
        }
        require(users.stream().anyMatch(user -> user.role() == User.UserRole.OPERATOR), "users has no operator");
    }

    private static void checkSettings(List<User> previous, List<User> users) {
        Authenticator stored = new Authenticator(previous);
        for (User user : users) {
            Session.checkChangedSettings(
                    user.settings(),
                    stored.findUser(user.name()).map(User::settings).orElse(Map.of()));
        }
    }

    /** An earlier release accepted a site_id for any role, and such a user must not block the change of another. */
    private static void checkSiteIds(List<User> previous, List<User> users) {
        for (User user : users) {
            require(
                    user.role() == User.UserRole.SOURCE
                            || user.siteId() == 0
                            || previous.stream()
                                    .anyMatch(old -> old.name().equals(user.name())
                                            && old.role() == user.role()
                                            && old.siteId() == user.siteId()),
                    "User %s has a site_id, which only a source can have; sites limits an analyst"
                            .formatted(user.name()));
        }
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new CarpoolException(ErrorCode.INVALID_PARAMETER_VALUE, message);
        }
    }
}
