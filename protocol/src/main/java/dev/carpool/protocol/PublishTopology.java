package dev.carpool.protocol;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a coordinator's current topology to a hub or another coordinator.
 *
 * @param update null unless the node's last reply named an older version
 */
public record PublishTopology(LiveTopology.@Nullable Versioned update) {
    public static final RpcMethod<PublishTopology, Reply> METHOD =
            new RpcMethod<>(MethodId.PUBLISH_TOPOLOGY, PublishTopology.class, Reply.class, Priority.DELTA);

    /** The node's topology version, and the sites that are connected to it. */
    public record Reply(long version, IntRanges connectedSites) {}

    /** Makes a node follow the topologies that its coordinators publish. */
    public static void register(RpcHandlers handlers, LiveTopology topology, Supplier<IntRanges> connectedSites) {
        handlers.restrictTo(topology::isCoordinator).register(METHOD, (request, _) -> {
            Optional.ofNullable(request.update()).ifPresent(topology::update);
            topology.retryWrite();
            return new Reply(topology.getVersioned().version(), connectedSites.get());
        });
    }
}
