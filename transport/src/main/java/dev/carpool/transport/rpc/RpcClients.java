package dev.carpool.transport.rpc;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Reconnecting clients of a changing set of nodes, by name. */
public final class RpcClients implements AutoCloseable {
    private final RpcOptions options;
    private final RpcHandlers handlers;
    private final Map<String, Entry> entries = new ConcurrentHashMap<>();
    private boolean isClosed;

    private record Entry(NodeAddress address, RpcClient client) {}

    /** {@code handlers} serves the peers' calls. */
    public RpcClients(RpcOptions options, RpcHandlers handlers) {
        this.options = options;
        this.handlers = handlers;
    }

    /** Dials the nodes that are new, and disconnects from those that are not listed. */
    public synchronized void setPeers(List<NodeAddress> peers) {
        if (isClosed) {
            return;
        }
        for (Entry entry : List.copyOf(entries.values())) {
            if (!peers.contains(entry.address())) {
                entries.remove(entry.address().name());
                entry.client().close();
            }
        }
        for (NodeAddress peer : peers) {
            entries.computeIfAbsent(peer.name(), _ -> new Entry(peer, RpcClient.start(peer, options, handlers)));
        }
    }

    public Set<String> getNames() {
        return Set.copyOf(entries.keySet());
    }

    public List<String> getDisconnectedNames() {
        return entries.values().stream()
                .filter(entry -> !entry.client().isConnected())
                .map(entry -> entry.address().name())
                .toList();
    }

    /** Returns {@link RpcConnection#getTimeoutFactor}, or 1 without a connection. */
    public int getTimeoutFactor(String name) {
        return Optional.ofNullable(entries.get(name))
                .flatMap(entry -> entry.client().findConnection())
                .map(RpcConnection::getTimeoutFactor)
                .orElse(1);
    }

    /** Throws CONNECTION_FAILURE if no such node is listed. */
    public RpcClient getClient(String name) {
        Entry entry = entries.get(name);
        if (entry == null) {
            throw new CarpoolException(ErrorCode.CONNECTION_FAILURE, "Node is not in the topology: name=" + name);
        }
        return entry.client();
    }

    public <Q, R> CompletableFuture<R> call(String name, RpcMethod<Q, R> method, Q request, Duration timeout) {
        try {
            return getClient(name).call(method, request, timeout);
        } catch (CarpoolException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public synchronized void close() {
        setPeers(List.of());
        isClosed = true;
    }
}
