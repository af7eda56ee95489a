package dev.carpool.protocol;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a coordinator's current topology to a hub or another coordinator.
 *
 * @param update null unless it supersedes the topology of the node's last reply
 */
public record PublishTopology(LiveTopology.@Nullable Versioned update) {
    public static final RpcMethod<PublishTopology, Reply> METHOD =
            new RpcMethod<>(MethodId.PUBLISH_TOPOLOGY, PublishTopology.class, Reply.class, Priority.DELTA);

    /** The node's topology version with its joining sites, the sites that are connected to it, and those whose source {@link SourceHealth#blocksReads}. */
    public record Reply(long version, IntRanges joiningSites, IntRanges connectedSites, IntRanges impairedSites) {}

    /** Makes a node follow the topologies that its coordinators publish. */
    public static void register(
            RpcHandlers handlers,
            LiveTopology topology,
            Supplier<IntRanges> connectedSites,
            Supplier<Map<Integer, SourceHealth>> sourceHealth) {
        handlers.restrictTo(topology::isCoordinator).register(METHOD, (request, _) -> {
            Optional.ofNullable(request.update()).ifPresent(topology::update);
            topology.retryWrite();
            LiveTopology.Versioned current = topology.getVersioned();
            IntRanges impairedSites = IntRanges.from(sourceHealth.get().entrySet().stream()
                    .filter(entry -> entry.getValue().blocksReads())
                    .mapToInt(Map.Entry::getKey));
            return new Reply(current.version(), current.joiningSites(), connectedSites.get(), impairedSites);
        });
    }
}
