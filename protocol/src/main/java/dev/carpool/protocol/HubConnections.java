package dev.carpool.protocol;

import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcClients;
import dev.carpool.transport.rpc.RpcMethod;
import dev.carpool.transport.rpc.RpcOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A node's reconnecting clients of every other hub. */
public final class HubConnections implements HubCaller, AutoCloseable {
    private final RpcClients clients;

    public HubConnections(NodeConfig config, LiveTopology topology) {
        clients = new RpcClients(RpcOptions.of(config));
        topology.subscribe(current -> clients.setPeers(current.hubs().stream()
                .filter(hub -> !hub.name().equals(config.name()))
                .toList()));
    }

    /** Throws CONNECTION_FAILURE if the topology has no such hub. */
    public RpcCaller getClient(String hub) {
        return clients.getClient(hub);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String hub, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return clients.call(hub, method, request, timeout);
    }

    @Override
    public List<String> getUnreachableHubs() {
        return clients.getDisconnectedNames();
    }

    @Override
    public void close() {
        clients.close();
    }
}
