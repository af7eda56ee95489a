package dev.carpool.site.transfer;

import dev.carpool.core.config.NodeAddress;
import dev.carpool.transport.rpc.RpcClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Keeps a site connected to the first two reachable hubs of its preference list, and to one that a leader uses. It is not thread-safe. */
final class HubDialer implements AutoCloseable {
    private static final int CONNECTION_COUNT = 2;

    /** How long a hub may be unreachable before the next one is dialed. */
    private static final Duration FAILOVER_DELAY = Duration.ofSeconds(3);

    private final Supplier<List<NodeAddress>> getHubs;
    private final Function<NodeAddress, RpcClient> clientFactory;
    private final Predicate<String> isHubIdle;
    private final Map<NodeAddress, RpcClient> clients = new HashMap<>();
    private final Map<NodeAddress, Long> lastReachableNanos = new HashMap<>();

    HubDialer(
            Supplier<List<NodeAddress>> getHubs,
            Function<NodeAddress, RpcClient> clientFactory,
            Predicate<String> isHubIdle) {
        this.getHubs = getHubs;
        this.clientFactory = clientFactory;
        this.isHubIdle = isHubIdle;
    }

    /** Dials further hubs while preferred ones are unreachable or all in unusedHubs, and disconnects from surplus hubs that are idle. */
    void updateConnections(Set<String> unusedHubs) {
        List<NodeAddress> hubs = getHubs.get();
        lastReachableNanos.keySet().retainAll(hubs);
        for (NodeAddress hub : List.copyOf(clients.keySet())) {
            if (!hubs.contains(hub)) {
                Objects.requireNonNull(clients.remove(hub)).close();
            }
        }
        long now = System.nanoTime();
        int reachableCount = 0;
        boolean hasUsedHub = false;
        for (NodeAddress hub : hubs) {
            RpcClient client = clients.get(hub);
            if (reachableCount >= CONNECTION_COUNT && hasUsedHub) {
                if (client != null && isHubIdle.test(hub.name())) {
                    clients.remove(hub);
                    client.close();
                }
                continue;
            }
            if (client == null || client.isConnected()) {
                clients.computeIfAbsent(hub, clientFactory);
                lastReachableNanos.put(hub, now);
            }
            if (now - lastReachableNanos.getOrDefault(hub, now) < FAILOVER_DELAY.toNanos()) {
                reachableCount++;
                hasUsedHub |= !unusedHubs.contains(hub.name());
            }
        }
    }

    @Override
    public void close() {
        clients.values().forEach(RpcClient::close);
    }
}
