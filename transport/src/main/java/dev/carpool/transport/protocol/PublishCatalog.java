package dev.carpool.transport.protocol;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.LiveCatalog;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Precedes the requests on a connection to a hub or a site, and is repeated after a schema change. So the callee knows
 * every name that the caller can use, with the same meaning.
 *
 * @param catalog null unless the callee has replied with an older version
 */
public record PublishCatalog(
        CatalogSnapshot.Id id, @Nullable CatalogSnapshot catalog) {
    private static final RpcMethod<PublishCatalog, Reply> METHOD =
            new RpcMethod<>(MethodId.PUBLISH_CATALOG, PublishCatalog.class, Reply.class, Priority.CONTROL);

    /** The callee's catalog version. */
    public record Reply(long version) {}

    /** Completes once the peer has {@code catalog} or a descendant. Fails if the peer's catalog is unrelated. */
    public static CompletableFuture<Reply> send(RpcCaller peer, CatalogSnapshot catalog, Duration timeout) {
        return send(peer, catalog, timeout, _ -> CompletableFuture.completedFuture(true));
    }

    /** checkUpdate gets the version of a peer that lacks catalog, and must complete before that is sent. */
    public static CompletableFuture<Reply> send(
            RpcCaller peer, CatalogSnapshot catalog, Duration timeout, LongFunction<CompletableFuture<?>> checkUpdate) {
        CatalogSnapshot.Id id = catalog.computeId();
        return peer.call(METHOD, new PublishCatalog(id, null), timeout)
                .thenCompose(reply -> reply.version() >= id.version()
                        ? CompletableFuture.completedFuture(reply)
                        : checkUpdate
                                .apply(reply.version())
                                .thenCompose(_ -> peer.call(METHOD, new PublishCatalog(id, catalog), timeout)));
    }

    /** Makes a node check the catalogs that it receives, and switch to a newer one. */
    public static void register(RpcHandlers handlers, Catalog nodeCatalog) {
        LiveCatalog live = LiveCatalog.from(nodeCatalog);
        handlers.register(METHOD, (request, call) -> {
            CatalogSnapshot own = live.getSnapshot();
            long version = request.id().version();
            if (own.version() >= version) {
                live.checkRelated(own.descendsFrom(request.id()), call.getPeerName(), version);
            } else if (request.catalog() != null) {
                live.checkRelated(request.catalog().descendsFrom(own.computeId()), call.getPeerName(), version);
                live.update(request.catalog());
                return new Reply(version);
            }
            return new Reply(own.version());
        });
    }
}
