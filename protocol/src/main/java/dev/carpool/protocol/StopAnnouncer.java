package dev.carpool.protocol;

import dev.carpool.core.config.LiveTopology;
import dev.carpool.transport.rpc.ConnectionListener;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcConnection;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Tells the coordinators that a hub stops on request, so that they suspect no query of having ended it. */
public final class StopAnnouncer implements ConnectionListener {
    static final RpcMethod<Empty, Empty> METHOD =
            new RpcMethod<>(MethodId.ANNOUNCE_STOP, Empty.class, Empty.class, Priority.CONTROL);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Set<RpcConnection> connections = ConcurrentHashMap.newKeySet();
    private final LiveTopology topology;

    public StopAnnouncer(LiveTopology topology) {
        this.topology = topology;
    }

    @Override
    public void onConnected(RpcConnection connection) {
        connections.add(connection);
    }

    @Override
    public void onDisconnected(RpcConnection connection) {
        connections.remove(connection);
    }

    /** Returns once every connected coordinator has replied or timed out. */
    public void announceStop() {
        connections.stream()
                .filter(connection -> topology.isCoordinator(connection.getPeerName()))
                .map(connection ->
                        connection.call(METHOD, Empty.INSTANCE, TIMEOUT).exceptionally(_ -> Empty.INSTANCE))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
