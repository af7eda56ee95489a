package dev.carpool.coordinator;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.transport.rpc.RpcClient;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import dev.carpool.transport.rpc.RpcOptions;
import dev.carpool.transport.rpc.RpcServer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** Mutual TLS calls among the coordinators, on one port of each. Nodes of other roles are refused. */
public final class CoordinatorPeers implements AutoCloseable {
    private final RpcHandlers handlers;
    private final RpcServer server;
    private final Map<String, RpcClient> clientsByName = new TreeMap<>();

    /** Listens on this node's port, and keeps a connection to the same port of every other coordinator. */
    public CoordinatorPeers(NodeConfig config, ToIntFunction<NodeAddress> port) {
        List<NodeAddress> coordinators = config.topology().coordinators();
        Set<String> names = coordinators.stream().map(NodeAddress::name).collect(Collectors.toSet());
        NodeAddress self = coordinators.stream()
                .filter(address -> address.name().equals(config.name()))
                .findFirst()
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.CONFIG_FILE_ERROR,
                        "Node %s is not among the topology's coordinators %s".formatted(config.name(), names)));
        RpcOptions options = RpcOptions.of(config);
        RpcHandlers unrestricted = new RpcHandlers();
        handlers = unrestricted.restrictTo(names::contains);
        server = RpcServer.start(config.listenHost(), port.applyAsInt(self), options, unrestricted);
        for (NodeAddress peer : coordinators) {
            if (!peer.equals(self)) {
                NodeAddress address =
                        new NodeAddress(peer.name(), peer.host(), port.applyAsInt(peer), 0, peer.region());
                clientsByName.put(peer.name(), RpcClient.start(address, options, new RpcHandlers()));
            }
        }
    }

    public RpcHandlers getHandlers() {
        return handlers;
    }

    /** Returns the names of the other coordinators. */
    public Set<String> getPeerNames() {
        return Collections.unmodifiableSet(clientsByName.keySet());
    }

    public <Q, R> CompletableFuture<R> call(String peerName, RpcMethod<Q, R> method, Q request, Duration timeout) {
        RpcClient client = clientsByName.get(peerName);
        if (client == null) {
            return CompletableFuture.failedFuture(
                    new CarpoolException(ErrorCode.CONNECTION_FAILURE, "Unknown coordinator " + peerName));
        }
        return client.call(method, request, timeout);
    }

    @Override
    public void close() {
        clientsByName.values().forEach(RpcClient::close);
        server.close();
    }
}
