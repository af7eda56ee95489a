package dev.carpool.protocol;

import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.util.Map;

/** The rows of all tables of each site that is connected to a hub and has sent its statistics. */
public record SiteRowCounts(Map<Integer, Long> rowCountsBySite) {
    public static final RpcMethod<Empty, SiteRowCounts> METHOD =
            new RpcMethod<>(MethodId.GET_SITE_ROW_COUNTS, Empty.class, SiteRowCounts.class, Priority.BULK);
}
