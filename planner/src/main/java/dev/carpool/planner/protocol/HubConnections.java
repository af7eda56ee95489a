package dev.carpool.planner.protocol;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcClient;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import dev.carpool.transport.rpc.RpcOptions;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A node's reconnecting clients of every other hub. */
public final class HubConnections implements HubCaller, AutoCloseable {
    private final Map<String, RpcClient> clients = new HashMap<>();

    public HubConnections(NodeConfig config) {
        RpcOptions options = RpcOptions.of(config);
        for (NodeAddress hub : config.topology().hubs()) {
            if (!hub.name().equals(config.name())) {
                clients.put(hub.name(), RpcClient.start(hub, options, new RpcHandlers()));
            }
        }
    }

    /** Throws CONNECTION_FAILURE if the topology has no such hub. */
    public RpcCaller getClient(String hub) {
        RpcClient client = clients.get(hub);
        if (client == null) {
            throw new CarpoolException(ErrorCode.CONNECTION_FAILURE, "Hub is not in the topology: hub=" + hub);
        }
        return client;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String hub, RpcMethod<Q, R> method, Q request, Duration timeout) {
        try {
            return getClient(hub).call(method, request, timeout);
        } catch (CarpoolException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void close() {
        clients.values().forEach(RpcClient::close);
    }
}
