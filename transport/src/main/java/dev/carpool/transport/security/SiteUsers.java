package dev.carpool.transport.security;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.NodeStateFile;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.UserList;
import dev.carpool.transport.EventLoops;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's view of the users, which it stores with a hub's signature. It returns that document to a hub that lacks part
 * of it, as after a restore. So a site can withhold a revocation from the cluster, but cannot invent one.
 */
public final class SiteUsers {
    static final String KIND = "users";
    static final RpcMethod<Request, Reply> METHOD =
            new RpcMethod<>(MethodId.PUBLISH_USERS, Request.class, Reply.class, Priority.DELTA);

    private static final Logger LOG = LoggerFactory.getLogger(SiteUsers.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final UserList NO_VIEW = new UserList(0, List.of());

    private final NodeConfig config;
    private final LiveUsers users;
    private final NodeStateFile<SignedDocument> file;

    /**
     * A hub's view for the site.
     *
     * @param fingerprint that of the view's revocations
     * @param issuer the authority of the hub's certificate. A signature of another one is renewed, as it may be retired.
     * @param document null to ask whether the site needs it
     */
    record Request(
            long version,
            UUID fingerprint,
            String issuer,
            @Nullable SignedDocument document) {}

    /**
     * A site's state.
     *
     * @param version the version that the site has stored
     * @param newerDocument set if it has a higher version than the request's document, or a revocation that this lacks
     */
    record Reply(
            long version, boolean needsDocument, @Nullable SignedDocument newerDocument) {}

    /**
     * The result of a publication.
     *
     * @param isConfirmed whether the site has stored exactly the published version
     * @param newerView a view that a hub has signed for the site, with a higher version or further revocations
     */
    public record Result(boolean isConfirmed, Optional<UserList> newerView) {}

    private SiteUsers(NodeConfig config, LiveUsers users) {
        this.config = config;
        this.users = users;
        file = new NodeStateFile<>(config, "signed-" + KIND, SignedDocument.class);
    }

    /** Makes a site follow the users that its hubs publish. */
    public static void register(RpcHandlers handlers, NodeConfig config, LiveUsers users) {
        SiteUsers siteUsers = new SiteUsers(config, users);
        handlers.register(METHOD, (request, _) -> siteUsers.handleRequest(request));
    }

    /** Sends a site its view, unless it has exactly that one. */
    public static CompletableFuture<Result> publishView(RpcCaller site, TlsFiles tls, UserList view) {
        return CompletableFuture.supplyAsync(() -> exchangeViews(site, tls, view), EventLoops.VIRTUAL_THREADS);
    }

    private static Result exchangeViews(RpcCaller site, TlsFiles tls, UserList view) {
        UUID fingerprint = view.revocations().getFingerprint();
        String issuer = NodeKey.read(tls)
                .map(key -> NodeSignature.getIssuer(key.certificates()))
                .orElse("");
        Reply reply = site.call(METHOD, new Request(view.version(), fingerprint, issuer, null), TIMEOUT)
                .join();
        if (reply.needsDocument()) {
            SignedDocument document = SignedDocument.signValue(tls, KIND, site.getPeerName(), view);
            reply = site.call(METHOD, new Request(view.version(), fingerprint, issuer, document), TIMEOUT)
                    .join();
        }
        Optional<UserList> newerView = Optional.ofNullable(reply.newerDocument())
                .flatMap(document -> document.verifyValue(tls, KIND, site.getPeerName(), UserList.class));
        if (reply.newerDocument() != null && newerView.isEmpty()) {
            LOG.warn("Ignoring the users that {} reports: no hub has signed them", site.getPeerName());
        }
        return new Result(reply.version() == view.version(), newerView);
    }

    private synchronized Reply handleRequest(Request request) throws IOException {
        Optional<SignedDocument> ownDocument = file.readIfIntact();
        UserList ownView = ownDocument.flatMap(this::verifyView).orElse(NO_VIEW);
        SignedDocument document = request.document();
        if (document == null) {
            UserList stored = users.getStored();
            boolean isCurrent = ownView.version() == request.version()
                    && ownView.revocations().getFingerprint().equals(request.fingerprint())
                    && includesView(stored, ownView)
                    && (ownView.version() == 0
                            || ownDocument.orElseThrow().signature().getIssuer().equals(request.issuer()));
            return new Reply(stored.version(), !isCurrent, null);
        }
        // The connection authenticates the hub. The signature is only evidence for later hubs.
        UserList view = Json.fromText(document.json(), UserList.class);
        users.update(view.addRevocations(ownView.revocations()));
        if (!includesView(users.getStored(), view)) {
            throw new CarpoolException(
                    ErrorCode.IO_ERROR,
                    "%s has not stored version=%d of the users".formatted(config.name(), view.version()));
        }
        if (!includesView(view, ownView)) {
            return new Reply(users.getStored().version(), false, ownDocument.orElseThrow());
        }
        if (verifyView(document).isPresent()) {
            file.write(document);
        }
        return new Reply(users.getStored().version(), false, null);
    }

    private Optional<UserList> verifyView(SignedDocument document) {
        return document.verifyValue(config.tls(), KIND, config.name(), UserList.class);
    }

    /** Returns whether view has at least the version and the revocations of other. */
    private static boolean includesView(UserList view, UserList other) {
        return view.version() >= other.version() && view.revocations().containsAll(other.revocations());
    }
}
