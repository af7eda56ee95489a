package dev.carpool.transport.security;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.NodeStateFile;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.UserList;
import dev.carpool.transport.EventLoops;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import dev.carpool.transport.rpc.RpcOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A part of the configuration that each site stores with a hub's signature. Restored hubs read it back, and so learn of
 * later changes without trusting the site: it can withhold a version, but cannot invent one.
 */
public final class SignedState<T> {
    public static final SignedState<LiveTopology.Versioned> TOPOLOGY =
            new SignedState<>("topology", LiveTopology.Versioned.class, LiveTopology.Versioned::version);
    public static final SignedState<UserList> USERS = new SignedState<>("users", UserList.class, UserList::version);
    public static final SignedState<CatalogSnapshot> CATALOG =
            new SignedState<>("catalog", CatalogSnapshot.class, CatalogSnapshot::version);

    /** The sites that snapshots cover. */
    public static final SignedState<LiveTopology.Versioned> SITES =
            new SignedState<>("sites", LiveTopology.Versioned.class, LiveTopology.Versioned::version);

    private static final Logger LOG = LoggerFactory.getLogger(SignedState.class);
    private static final RpcMethod<ReadRequest, ReadReply> READ =
            new RpcMethod<>(MethodId.READ_SIGNED_STATE, ReadRequest.class, ReadReply.class, Priority.DELTA);
    private static final RpcMethod<SignRequest, Empty> SIGN =
            new RpcMethod<>(MethodId.SIGN_STATE, SignRequest.class, Empty.class, Priority.DELTA);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final String kind;
    private final Class<T> type;
    private final ToLongFunction<T> versionFunction;

    record Document(String json, NodeSignature signature) {}

    record ReadRequest(String kind, long version) {}

    /**
     * The site's signed version, or 0, and its document if that version is above the request's.
     *
     * @param issuer the authority of the signer's certificate; empty for version 0
     */
    record ReadReply(long version, String issuer, @Nullable Document document) {}

    record SignRequest(String kind, Document document) {}

    private SignedState(String kind, Class<T> type, ToLongFunction<T> versionFunction) {
        this.kind = kind;
        this.type = type;
        this.versionFunction = versionFunction;
    }

    /** Makes a site store and return the signed versions of its configuration. */
    public static void register(RpcHandlers handlers, NodeConfig config) {
        Map<String, SignedState<?>.SiteCopy> copiesByKind = new HashMap<>();
        for (SignedState<?> state : List.of(TOPOLOGY, USERS, CATALOG, SITES)) {
            copiesByKind.put(state.kind, state.new SiteCopy(config));
        }
        handlers.register(
                        READ,
                        (request, _) -> Objects.requireNonNull(copiesByKind.get(request.kind()))
                                .readDocument(request.version()))
                .register(SIGN, (request, _) -> {
                    Objects.requireNonNull(copiesByKind.get(request.kind())).storeDocument(request.document());
                    return Empty.INSTANCE;
                });
    }

    /** Returns the site's value if it is above version, and a hub has signed it for that site. */
    public CompletableFuture<Optional<T>> findNewerValue(RpcCaller site, TlsFiles tls, long version) {
        return site.call(READ, new ReadRequest(kind, version), TIMEOUT)
                .thenApply(reply -> decodeReply(site, tls, reply, version));
    }

    /** Stores a signed value at a site that lacks it, and returns as {@link #findNewerValue} does. */
    public CompletableFuture<Optional<T>> exchangeValue(RpcCaller site, TlsFiles tls, T value) {
        long version = versionFunction.applyAsLong(value);
        return site.call(READ, new ReadRequest(kind, version), TIMEOUT)
                .thenComposeAsync(
                        reply -> needsSignature(reply, tls, version)
                                ? site.call(SIGN, createSignRequest(site.getPeerName(), tls, value), TIMEOUT)
                                        .thenApply(_ -> Optional.<T>empty())
                                : CompletableFuture.completedFuture(decodeReply(site, tls, reply, version)),
                        EventLoops.VIRTUAL_THREADS);
    }

    /** A signature of another authority is renewed, since no connection need close when that authority is retired. */
    private static boolean needsSignature(ReadReply reply, TlsFiles tls, long version) {
        return reply.version() < version
                || (reply.version() == version
                        && version > 0
                        && NodeKey.read(tls)
                                .filter(key -> !NodeSignature.getIssuer(key.certificates())
                                        .equals(reply.issuer()))
                                .isPresent());
    }

    private SignRequest createSignRequest(String siteName, TlsFiles tls, T value) {
        String json = Json.toText(value);
        try {
            return new SignRequest(
                    kind, new Document(json, NodeSignature.signContent(tls, createContent(siteName, json))));
        } catch (GeneralSecurityException e) {
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR, "Cannot sign with %s: %s".formatted(tls.keyFile(), e), e);
        }
    }

    private Optional<T> decodeReply(RpcCaller site, TlsFiles tls, ReadReply reply, long version) {
        Optional<T> value = Optional.ofNullable(reply.document())
                .flatMap(document -> verifyDocument(site.getPeerName(), tls, document));
        if (reply.document() != null && value.isEmpty()) {
            LOG.warn("Ignoring the {} that {} reports: no hub has signed that version", kind, site.getPeerName());
        }
        return value.filter(signed -> versionFunction.applyAsLong(signed) > version);
    }

    private Optional<T> verifyDocument(String siteName, TlsFiles tls, Document document) {
        return document.signature()
                .findSigner(tls, createContent(siteName, document.json()))
                .filter(signer -> !RpcOptions.isSiteName(signer))
                .map(_ -> Json.fromText(document.json(), type));
    }

    /** The signature covers the site's name, since each site gets its own view. */
    private byte[] createContent(String siteName, String json) {
        return String.join("\n", "carpool", kind, siteName, json).getBytes(StandardCharsets.UTF_8);
    }

    private final class SiteCopy {
        private final NodeConfig config;
        private final NodeStateFile<Document> file;

        SiteCopy(NodeConfig config) {
            this.config = config;
            file = new NodeStateFile<>(config, "signed-" + kind, Document.class);
        }

        /** A damaged file or a retired authority gives version 0, for which the hub signs again. */
        synchronized ReadReply readDocument(long callerVersion) {
            Document stored = file.readIfIntact().orElse(null);
            long version = stored == null ? 0 : getSignedVersion(stored);
            return stored == null || version == 0
                    ? new ReadReply(0, "", null)
                    : new ReadReply(version, stored.signature().getIssuer(), version > callerVersion ? stored : null);
        }

        /** Ignores a version that another hub has replaced meanwhile. */
        synchronized void storeDocument(Document document) {
            try {
                if (getSignedVersion(document) >= Math.max(1, readDocument(0).version())) {
                    file.write(document);
                }
            } catch (IOException e) {
                throw new CarpoolException(ErrorCode.IO_ERROR, "Cannot write %s: %s".formatted(file, e), e);
            }
        }

        private long getSignedVersion(Document document) {
            return verifyDocument(config.name(), config.tls(), document)
                    .map(versionFunction::applyAsLong)
                    .orElse(0L);
        }
    }
}
