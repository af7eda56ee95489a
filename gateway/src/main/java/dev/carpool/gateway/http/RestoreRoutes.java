package dev.carpool.gateway.http;

import dev.carpool.coordinator.CoordinatorNode;
import dev.carpool.coordinator.audit.AuditLog;
import dev.carpool.coordinator.membership.RestoreService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.config.Topology;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpRequest;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import dev.carpool.transport.security.AuthoritySignature;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The {@code /v1/restore} resources, which {@code cluster confirm-restore} calls. A restored cluster may accept revoked
 * tokens and lack the current ones, so the requests are signed with the certificate authority's key instead.
 */
public final class RestoreRoutes {
    public static final String CHALLENGE_PATH = "/v1/restore/challenge";
    public static final String PREVIEW_PATH = "/v1/restore/preview";
    public static final String CONFIRMATION_PATH = "/v1/restore/confirmation";

    private final CoordinatorNode.Services services;
    private final RestoreService restores;
    private Challenge challenge = createChallenge();

    /** A random value that is valid for one signed request to this process, so that no request can be replayed. */
    public record Challenge(String nonce) {
        /** Returns the text that the signature of a request covers. */
        public String formatRequest(String path, String json) {
            return String.join("\n", "carpool", nonce, path, json);
        }
    }

    /** The body of a signed request. */
    public record SignedRequest(
            @Nullable String json, @Nullable String signature) {}

    /** The cluster's state before the confirmation. */
    public record Preview(RestoreService.Status status, UserList users) {}

    /** The nodes and users with which the cluster continues. */
    public record Confirmation(Topology topology, List<User> users) {}

    /** The reply to a {@link Confirmation}. */
    public record ConfirmationReply(long usersVersion) {}

    public RestoreRoutes(CoordinatorNode.Services services) {
        this.services = services;
        restores = services.membership().getRestoreService();
    }

    public void addTo(Routes routes) {
        routes.add("GET", CHALLENGE_PATH, Access.PUBLIC, _ -> HttpResponse.json(200, getChallenge()))
                .add("POST", PREVIEW_PATH, Access.PUBLIC, this::previewRestore)
                .add("POST", CONFIRMATION_PATH, Access.PUBLIC, this::confirmRestore);
    }

    private HttpResponse previewRestore(HttpRequest request) {
        var _ = verifyRequest(PREVIEW_PATH, request);
        return HttpResponse.json(
                200,
                new Preview(
                        restores.getStatus(),
                        services.log().isLost()
                                ? services.users().getLiveUsers().get()
                                : services.users().getUsers()));
    }

    private HttpResponse confirmRestore(HttpRequest request) {
        Confirmation confirmation = Json.fromText(verifyRequest(CONFIRMATION_PATH, request), Confirmation.class);
        AtomicLong usersVersion = new AtomicLong();
        restores.confirmRestore(
                confirmation.topology(), () -> usersVersion.set(services.users().confirmUsers(confirmation.users())));
        services.audit()
                .recordEvent(
                        getActor(request),
                        "confirm_restore",
                        "site_ids=" + confirmation.topology().getSiteIds());
        return HttpResponse.json(200, new ConfirmationReply(usersVersion.get()));
    }

    private synchronized Challenge getChallenge() {
        return challenge;
    }

    /** Returns the signed JSON and replaces the challenge, or throws INSUFFICIENT_PRIVILEGE. */
    private synchronized String verifyRequest(String path, HttpRequest request) {
        SignedRequest signed = request.readJson(SignedRequest.class);
        if (signed.json() == null
                || signed.signature() == null
                || !AuthoritySignature.isValid(
                        services.config().tls().caFile(),
                        challenge.formatRequest(path, signed.json()),
                        signed.signature())) {
            throw new CarpoolException(
                    ErrorCode.INSUFFICIENT_PRIVILEGE,
                    "signature does not cover the current challenge with the key of an authority that %s trusts"
                            .formatted(services.config().name()));
        }
        challenge = createChallenge();
        return signed.json();
    }

    private static AuditLog.Actor getActor(HttpRequest request) {
        return new AuditLog.Actor(null, request.getAddress());
    }

    private static Challenge createChallenge() {
        return new Challenge(UUID.randomUUID().toString());
    }
}
