package dev.carpool.transport.rpc;

import dev.carpool.core.config.LiveTopology;

/** A hub asks a site that it does not list for the last topology that the site has received. */
public final class GetSiteTopology {
    public static final RpcMethod<Empty, LiveTopology.Versioned> METHOD =
            new RpcMethod<>(MethodId.GET_SITE_TOPOLOGY, Empty.class, LiveTopology.Versioned.class, Priority.CONTROL);

    private GetSiteTopology() {}

    public static void register(RpcHandlers handlers, LiveTopology topology) {
        handlers.register(METHOD, (_, _) -> topology.getVersioned());
    }
}
