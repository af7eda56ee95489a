package dev.carpool.coordinator;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.transport.rpc.RpcClients;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import dev.carpool.transport.rpc.RpcOptions;
import dev.carpool.transport.rpc.RpcServer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;

/** Mutual TLS calls among the coordinators, on one port of each. Nodes of other roles are refused. */
public final class CoordinatorPeers implements AutoCloseable {
    private final RpcHandlers handlers;
    private final RpcServer server;
    private final RpcClients clients;
    private final String ownHost;

    /** Listens on this node's port, and keeps a connection to the same port of every other coordinator. */
    public CoordinatorPeers(NodeConfig config, LiveTopology topology, ToIntFunction<NodeAddress> port) {
        NodeAddress self = config.topology().coordinators().stream()
                .filter(address -> address.name().equals(config.name()))
                .findFirst()
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.CONFIG_FILE_ERROR,
                        "The topology does not list this coordinator: name=" + config.name()));
        ownHost = self.host();
        RpcOptions options = RpcOptions.of(config).withRevocations(topology::isRevoked);
        RpcHandlers unrestricted = new RpcHandlers();
        handlers = unrestricted.restrictTo(topology::isCoordinator);
        server = RpcServer.start(config.listenHost(), port.applyAsInt(self), options, unrestricted);
        clients = new RpcClients(options, new RpcHandlers());
        topology.subscribe(current -> clients.setPeers(current.coordinators().stream()
                .filter(peer -> !peer.name().equals(config.name()))
                .map(peer -> new NodeAddress(peer.name(), peer.host(), port.applyAsInt(peer), 0, peer.region()))
                .toList()));
    }

    public RpcHandlers getHandlers() {
        return handlers;
    }

    /** Returns the host under which the others reach this coordinator. */
    public String getOwnHost() {
        return ownHost;
    }

    /** Returns the names of the other coordinators. */
    public Set<String> getPeerNames() {
        return clients.getNames();
    }

    /** See {@link RpcClients#getTimeoutFactor}. */
    public int getTimeoutFactor(String peerName) {
        return clients.getTimeoutFactor(peerName);
    }

    public List<String> getDisconnectedNames() {
        return clients.getDisconnectedNames();
    }

    public <Q, R> CompletableFuture<R> call(String peerName, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return clients.call(peerName, method, request, timeout);
    }

    @Override
    public void close() {
        clients.close();
        server.close();
    }
}
