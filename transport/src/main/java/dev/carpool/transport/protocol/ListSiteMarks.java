package dev.carpool.transport.protocol;

import dev.carpool.core.IntRanges;
import dev.carpool.transport.protocol.LinkProtocol.HighWaterMark;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.util.Map;

/** A coordinator's request for a hub's high-water marks of some sites. */
public record ListSiteMarks(IntRanges siteIds) {
    public static final RpcMethod<ListSiteMarks, Reply> METHOD =
            new RpcMethod<>(MethodId.LIST_SITE_MARKS, ListSiteMarks.class, Reply.class, Priority.DELTA);

    /** The hub's own marks and its copies of other hubs' marks, by hub name and site id. */
    public record Reply(Map<String, Map<Integer, HighWaterMark>> marksByHub) {}
}
