package dev.carpool.transport.security;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.Catalog;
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
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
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

    /** The sites that snapshots cover. A site has no other copy of it, so the hub sends the value with its signature. */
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

    /** The site's signed version, or 0, and its document if that version is above the request's. */
    record ReadReply(long version, @Nullable Document document) {}

    /** {@code json} is null if the signature is for the site's current value. */
    record SignRequest(
            String kind, NodeSignature signature, @Nullable String json) {}

    private SignedState(String kind, Class<T> type, ToLongFunction<T> versionFunction) {
        this.kind = kind;
        this.type = type;
        this.versionFunction = versionFunction;
    }

    /** Makes a site store and return the signed versions of its configuration. */
    public static void register(
            RpcHandlers handlers, NodeConfig config, LiveTopology topology, LiveUsers users, Catalog catalog) {
        Map<String, SignedState<?>.SiteCopy> copiesByKind = new HashMap<>();
        copiesByKind.put(TOPOLOGY.kind, TOPOLOGY.new SiteCopy(config, topology::getVersioned));
        copiesByKind.put(USERS.kind, USERS.new SiteCopy(config, users::get));
        copiesByKind.put(CATALOG.kind, CATALOG.new SiteCopy(config, catalog::getSnapshot));
        copiesByKind.put(SITES.kind, SITES.new SiteCopy(config, null));
        handlers.register(
                        READ,
                        (request, _) -> Objects.requireNonNull(copiesByKind.get(request.kind()))
                                .readDocument(request.version()))
                .register(SIGN, (request, _) -> {
                    Objects.requireNonNull(copiesByKind.get(request.kind())).storeSignature(request);
                    return Empty.INSTANCE;
                });
    }

    /** Returns the site's value if it is above version, and a hub has signed it for that site. */
    public CompletableFuture<Optional<T>> findNewerValue(RpcCaller site, TlsFiles tls, long version) {
        return site.call(READ, new ReadRequest(kind, version), TIMEOUT)
                .thenApply(reply -> decodeReply(site, tls, reply, version));
    }

    /** Signs a value that the site has received, unless it has a signature, and returns as {@link #findNewerValue} does. */
    public CompletableFuture<Optional<T>> exchangeValue(RpcCaller site, TlsFiles tls, T value) {
        long version = versionFunction.applyAsLong(value);
        return site.call(READ, new ReadRequest(kind, version), TIMEOUT)
                .thenComposeAsync(
                        reply -> reply.version() >= version
                                ? CompletableFuture.completedFuture(decodeReply(site, tls, reply, version))
                                : site.call(SIGN, createSignRequest(site.getPeerName(), tls, value), TIMEOUT)
                                        .thenApply(_ -> Optional.<T>empty()),
                        EventLoops.VIRTUAL_THREADS);
    }

    private SignRequest createSignRequest(String siteName, TlsFiles tls, T value) {
        String json = encodeValue(value);
        try {
            return new SignRequest(
                    kind, NodeSignature.signContent(tls, createContent(siteName, json)), equals(SITES) ? json : null);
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

    /** The hub and the site encode the value separately, so the order of map entries must not depend on the process. */
    private String encodeValue(T value) {
        try {
            return Json.MAPPER
                    .writer(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
                    .writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class SiteCopy {
        private final NodeConfig config;
        private final @Nullable Supplier<T> currentValue;
        private final NodeStateFile<Document> file;

        SiteCopy(NodeConfig config, @Nullable Supplier<T> currentValue) {
            this.config = config;
            this.currentValue = currentValue;
            file = new NodeStateFile<>(config, "signed-" + kind, Document.class);
        }

        /** A damaged file or a retired authority gives version 0, for which the hub signs again. */
        synchronized ReadReply readDocument(long callerVersion) {
            Optional<Document> stored = file.readIfIntact();
            long version = stored.flatMap(document -> verifyDocument(config.name(), config.tls(), document))
                    .map(versionFunction::applyAsLong)
                    .orElse(0L);
            return new ReadReply(
                    version, stored.filter(_ -> version > callerVersion).orElse(null));
        }

        /** Ignores the signature of a value that another hub has replaced meanwhile. */
        synchronized void storeSignature(SignRequest request) {
            Document document = new Document(
                    currentValue == null ? Objects.requireNonNull(request.json()) : encodeValue(currentValue.get()),
                    request.signature());
            try {
                if (verifyDocument(config.name(), config.tls(), document)
                        .filter(value -> versionFunction.applyAsLong(value)
                                > readDocument(0).version())
                        .isPresent()) {
                    file.write(document);
                }
            } catch (IOException e) {
                throw new CarpoolException(ErrorCode.IO_ERROR, "Cannot write %s: %s".formatted(file, e), e);
            }
        }
    }
}
