package dev.carpool.protocol;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.transport.protocol.PublishCatalog;
import dev.carpool.transport.rpc.ConnectionListener;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcClient;
import dev.carpool.transport.rpc.RpcClients;
import dev.carpool.transport.rpc.RpcConnection;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import dev.carpool.transport.rpc.RpcOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A node's reconnecting clients of every other hub. A coordinator's call waits until the hub has accepted its catalog. */
public final class HubConnections implements HubCaller, AutoCloseable {
    private static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(2);

    private final RpcHandlers handlers = new RpcHandlers();
    private final RpcClients clients;
    private final Catalog catalog;
    private final boolean isCoordinator;
    private final Set<String> stoppedHubs = ConcurrentHashMap.newKeySet();
    private final Map<String, Publication> publicationsByHub = new ConcurrentHashMap<>();

    /** An acceptance holds for one connection, since the hub may have restarted on another configuration before the next. */
    private record Publication(
            Optional<RpcConnection> connection, CatalogSnapshot catalog, CompletableFuture<?> reply) {}

    public HubConnections(NodeConfig config, LiveTopology topology) {
        catalog = config.catalog();
        isCoordinator = config.role() == Role.COORDINATOR;
        clients = new RpcClients(
                RpcOptions.of(config),
                handlers.register(StopAnnouncer.METHOD, (_, call) -> {
                            stoppedHubs.add(call.getPeerName());
                            return Empty.INSTANCE;
                        })
                        .addListener(new ConnectionListener() {
                            @Override
                            public void onConnected(RpcConnection connection) {
                                stoppedHubs.remove(connection.getPeerName());
                            }

                            @Override
                            public void onDisconnected(RpcConnection connection) {}
                        }));
        topology.subscribe(current -> clients.setPeers(current.hubs().stream()
                .filter(hub -> !hub.name().equals(config.name()))
                .toList()));
    }

    /** Returns the methods that the hubs can call over these connections. */
    public RpcHandlers getHandlers() {
        return handlers;
    }

    /** Throws CONNECTION_FAILURE if the topology has no such hub. */
    public RpcCaller getClient(String hub) {
        return clients.getClient(hub);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String hub, RpcMethod<Q, R> method, Q request, Duration timeout) {
        if (!isCoordinator) {
            return clients.call(hub, method, request, timeout);
        }
        CompletableFuture<?> acceptance;
        try {
            acceptance = publishCatalog(clients.getClient(hub));
        } catch (CarpoolException e) {
            return CompletableFuture.failedFuture(e);
        }
        return RpcClient.callAfter(acceptance, method, hub, timeout, () -> clients.call(hub, method, request, timeout));
    }

    private CompletableFuture<?> publishCatalog(RpcClient client) {
        Optional<RpcConnection> connection = client.findConnection();
        return publicationsByHub
                .compute(client.getPeerName(), (_, last) -> {
                    CatalogSnapshot current = catalog.getSnapshot();
                    return last != null
                                    && last.connection.equals(connection)
                                    && last.catalog.equals(current)
                                    && !last.reply.isCompletedExceptionally()
                            ? last
                            : new Publication(
                                    connection, current, PublishCatalog.send(client, current, PUBLICATION_TIMEOUT));
                })
                .reply();
    }

    @Override
    public List<String> getUnreachableHubs() {
        return clients.getDisconnectedNames();
    }

    @Override
    public boolean hasAnnouncedStop(String hub) {
        return stoppedHubs.contains(hub);
    }

    @Override
    public void close() {
        clients.close();
    }
}
