package dev.carpool.transport.security;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.ChangeId;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.NodeStateFile;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.transport.EventLoops;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A part of the configuration that each site stores with a hub's signature. Restored hubs read it back, and so learn of
 * later changes without trusting the site: it can withhold a version, but cannot invent one.
 */
public final class SignedState<T> {
    public static final SignedState<SiteChange> CHANGE = new SignedState<>(
            "change", SiteChange.class, value -> value.change().version());
    public static final SignedState<CatalogSnapshot> CATALOG =
            new SignedState<>("catalog", CatalogSnapshot.class, CatalogSnapshot::version);

    private static final Logger LOG = LoggerFactory.getLogger(SignedState.class);
    private static final RpcMethod<ReadRequest, ReadReply> READ =
            new RpcMethod<>(MethodId.READ_SIGNED_STATE, ReadRequest.class, ReadReply.class, Priority.DELTA);
    private static final RpcMethod<SignRequest, Empty> SIGN =
            new RpcMethod<>(MethodId.SIGN_STATE, SignRequest.class, Empty.class, Priority.DELTA);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final String kind;
    private final Class<T> type;
    private final ToLongFunction<T> versionFunction;

    /**
     * The log's latest change, and the id of the site's restore that an operator has confirmed, or 0.
     *
     * @param catalogId that of the log's catalog at this change; null if unknown
     */
    @JsonIgnoreProperties("confirms_restore")
    public record SiteChange(ChangeId change, long confirmedRestoreId, CatalogSnapshot.@Nullable Id catalogId) {}

    /** A site's signed change, and the id of its restore that awaits a confirmation, or 0. */
    public record SiteReport(Optional<SiteChange> signedChange, long restoreId) {}

    record ReadRequest(String kind, long version) {}

    /**
     * The site's signed version, or 0, and its document if that version is above the request's.
     *
     * @param issuer the authority of the signer's certificate; empty for version 0
     */
    record ReadReply(long version, String issuer, @Nullable SignedDocument document, long restoreId) {}

    record SignRequest(String kind, SignedDocument document) {}

    private SignedState(String kind, Class<T> type, ToLongFunction<T> versionFunction) {
        this.kind = kind;
        this.type = type;
        this.versionFunction = versionFunction;
    }

    /** Makes a site store and return the signed versions of its configuration. confirmRestore gets the confirmedRestoreId of a change before that is stored. */
    public static void register(
            RpcHandlers handlers, NodeConfig config, LongSupplier getRestoreId, LongConsumer confirmRestore) {
        Map<String, SignedState<?>.SiteCopy> copiesByKind = new HashMap<>();

        copiesByKind.put(CATALOG.kind, CATALOG.new SiteCopy(config, _ -> {}));
        copiesByKind.put(
                CHANGE.kind, CHANGE.new SiteCopy(config, value -> confirmRestore.accept(value.confirmedRestoreId())));
        handlers.register(
                        READ,
                        (request, _) -> Objects.requireNonNull(copiesByKind.get(request.kind()))
                                .readDocument(request.version(), getRestoreId.getAsLong()))
                .register(SIGN, (request, _) -> {
                    Objects.requireNonNull(copiesByKind.get(request.kind())).storeDocument(request.document());
                    return Empty.INSTANCE;
                });
    }

    public static CompletableFuture<SiteReport> readReport(RpcCaller site, TlsFiles tls) {
        return site.call(READ, new ReadRequest(CHANGE.kind, 0), TIMEOUT)
                .thenApply(reply -> new SiteReport(CHANGE.decodeReply(site, tls, reply, 0), reply.restoreId()));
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
                                ? site.call(
                                                SIGN,
                                                new SignRequest(
                                                        kind,
                                                        SignedDocument.signValue(tls, kind, site.getPeerName(), value)),
                                                TIMEOUT)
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

    private Optional<T> decodeReply(RpcCaller site, TlsFiles tls, ReadReply reply, long version) {
        Optional<T> value = Optional.ofNullable(reply.document())
                .flatMap(document -> document.verifyValue(tls, kind, site.getPeerName(), type));
        if (reply.document() != null && value.isEmpty()) {
            LOG.warn("Ignoring the {} that {} reports: no hub has signed that version", kind, site.getPeerName());
        }
        return value.filter(signed -> versionFunction.applyAsLong(signed) > version);
    }

    private final class SiteCopy {
        private final NodeConfig config;
        private final Consumer<T> preparer;
        private final NodeStateFile<SignedDocument> file;

        SiteCopy(NodeConfig config, Consumer<T> preparer) {
            this.preparer = preparer;
            this.config = config;
            file = new NodeStateFile<>(config, "signed-" + kind, SignedDocument.class);
        }

        /** A damaged file or a retired authority gives version 0, for which the hub signs again. */
        synchronized ReadReply readDocument(long callerVersion, long restoreId) {
            SignedDocument stored = file.readIfIntact().orElse(null);
            long version = stored == null ? 0 : getSignedVersion(stored);
            return stored == null || version == 0
                    ? new ReadReply(0, "", null, restoreId)
                    : new ReadReply(
                            version,
                            stored.signature().getIssuer(),
                            version > callerVersion ? stored : null,
                            restoreId);
        }

        /** Ignores a version that another hub has replaced meanwhile. */
        synchronized void storeDocument(SignedDocument document) {
            try {
                if (getSignedVersion(document) >= Math.max(1, readDocument(0, 0).version())) {
                    verifyDocument(document).ifPresent(preparer);
                    file.write(document);
                }
            } catch (IOException e) {
                throw new CarpoolException(ErrorCode.IO_ERROR, "Cannot write %s: %s".formatted(file, e), e);
            }
        }

        private Optional<T> verifyDocument(SignedDocument document) {
            return document.verifyValue(config.tls(), kind, config.name(), type);
        }

        private long getSignedVersion(SignedDocument document) {
            return verifyDocument(document).map(versionFunction::applyAsLong).orElse(0L);
        }
    }
}
