package dev.carpool.coordinator.membership;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubCopies;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Polls every hub and coordinator for the copies that it holds. A node whose last call failed has no report. */
final class CopyMonitor {
    private static final RpcMethod<Empty, ClusterCopies.Coordinator> GET_COORDINATOR_COPIES = new RpcMethod<>(
            MethodId.GET_COORDINATOR_COPIES, Empty.class, ClusterCopies.Coordinator.class, Priority.CONTROL);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Map<String, HubCopies> reportsByHub = new ConcurrentHashMap<>();
    private final Map<String, ClusterCopies.Coordinator> reportsByCoordinator = new ConcurrentHashMap<>();
    private final Set<String> pendingNames = ConcurrentHashMap.newKeySet();
    private final String nodeName;
    private final HubCaller hubs;
    private final CoordinatorPeers peers;
    private final Supplier<Optional<String>> refillReason;

    /** {@code refillReason} tells what this coordinator still lacks. */
    CopyMonitor(String nodeName, HubCaller hubs, CoordinatorPeers peers, Supplier<Optional<String>> refillReason) {
        this.nodeName = nodeName;
        this.hubs = hubs;
        this.peers = peers;
        this.refillReason = refillReason;
        peers.getHandlers().register(GET_COORDINATOR_COPIES, (_, _) -> createOwnReport());
    }

    /** Calls every node that has no outstanding call, and returns at once. */
    void pollNodes(Topology topology) {
        reportsByHub.keySet().retainAll(Topology.getNames(topology.hubs()));
        reportsByCoordinator.keySet().retainAll(peers.getPeerNames());
        for (NodeAddress hub : topology.hubs()) {
            pollNode(hub.name(), reportsByHub, () -> hubs.call(hub.name(), HubCopies.METHOD, Empty.INSTANCE, TIMEOUT));
        }
        for (String name : peers.getPeerNames()) {
            pollNode(
                    name,
                    reportsByCoordinator,
                    () -> peers.call(name, GET_COORDINATOR_COPIES, Empty.INSTANCE, TIMEOUT));
        }
    }

    ClusterCopies getCopies(Topology topology) {
        Map<String, ClusterCopies.Coordinator> coordinators = new HashMap<>(reportsByCoordinator);
        coordinators.put(nodeName, createOwnReport());
        Map<String, HubCopies> hubReports = new HashMap<>(reportsByHub);
        hubReports.keySet().retainAll(Topology.getNames(topology.hubs()));
        return new ClusterCopies(topology, hubReports, coordinators);
    }

    private ClusterCopies.Coordinator createOwnReport() {
        return new ClusterCopies.Coordinator(refillReason.get().orElse(null));
    }

    private <R> void pollNode(String name, Map<String, R> reports, Supplier<CompletableFuture<R>> call) {
        if (pendingNames.add(name)) {
            var _ = call.get().whenComplete((report, _) -> {
                reports.compute(name, (_, _) -> report);
                pendingNames.remove(name);
            });
        }
    }
}
