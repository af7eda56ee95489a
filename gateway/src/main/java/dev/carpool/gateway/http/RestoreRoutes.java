package dev.carpool.gateway.http;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.coordinator.CoordinatorNode;
import dev.carpool.coordinator.membership.RestoreService;
import dev.carpool.core.config.Topology;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpRequest;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import dev.carpool.transport.security.AuthoritySignature;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The {@code /v1/restore} resources, which {@code cluster confirm-restore} calls. A restored cluster may accept revoked
 * tokens and lack the current ones, so the bearer token is a challenge's signature with the certificate authority's key instead.
 */
public final class RestoreRoutes {
    public static final String CHALLENGE_PATH = "/v1/restore/challenge";
    public static final String PREVIEW_PATH = "/v1/restore/preview";
    public static final String CONFIRMATION_PATH = "/v1/restore/confirmation";

    private final CoordinatorNode.Services services;
    private final RestoreService restores;
    private volatile Challenge challenge = createChallenge();

    /** A random value that is valid for one signed request to this process, so that no request can be replayed. */
    public record Challenge(String nonce) {
        /** Returns the text to sign. Its prefix keeps the signature from being valid for anything else. */
        public String formatText() {
            return "carpool restore\n" + nonce;
        }
    }

    /** The cluster's state before the confirmation. */
    public record Preview(RestoreService.Status status, UserList users) {}

    /**
     * The nodes and users with which the cluster continues.
     *
     * @param laterNames the users that were added after the backup, so that a restored user of such a name is another one
     * @param declaredNames the tables and columns of the operator's schema file, which must not be dropped
     */
    public record Confirmation(
            Topology topology,
            List<User> users,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Set<String> laterNames,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Set<String> declaredNames) {
        public Confirmation(Topology topology, List<User> users) {
            this(topology, users, Set.of(), Set.of());
        }
    }

    /** The reply to a {@link Confirmation}. */
    public record ConfirmationReply(long usersVersion) {}

    public RestoreRoutes(CoordinatorNode.Services services) {
        this.services = services;
        restores = services.membership().getRestoreService();
    }

    public void addTo(Routes routes) {
        routes.setAuthorityCheck(
                token -> AuthoritySignature.isValid(services.config().tls().caFile(), challenge.formatText(), token));
        routes.add("GET", CHALLENGE_PATH, Access.PUBLIC, _ -> HttpResponse.json(200, challenge))
                .add("POST", PREVIEW_PATH, Access.AUTHORITY, _ -> previewRestore())
                .add("POST", CONFIRMATION_PATH, Access.AUTHORITY, this::confirmRestore);
    }

    private HttpResponse previewRestore() {
        challenge = createChallenge();
        return HttpResponse.json(
                200,
                new Preview(
                        restores.getStatus(),
                        services.log().isLost()
                                ? services.users().getLiveUsers().get()
                                : services.users().getUsers()));
    }

    private HttpResponse confirmRestore(HttpRequest request) {
        challenge = createChallenge();
        Confirmation confirmation = request.readJson(Confirmation.class);
        AtomicLong usersVersion = new AtomicLong();
        restores.confirmRestore(
                confirmation.topology(),
                confirmation.declaredNames(),
                () -> usersVersion.set(services.users().confirmUsers(confirmation.users(), confirmation.laterNames())));
        services.audit()
                .recordEvent(
                        HistoryRoutes.getActor(request),
                        "confirm_restore",
                        "site_ids=" + confirmation.topology().getSiteIds());
        return HttpResponse.json(200, new ConfirmationReply(usersVersion.get()));
    }

    private static Challenge createChallenge() {
        return new Challenge(UUID.randomUUID().toString());
    }
}
