package dev.carpool.protocol;

import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;

/**
 * Asks a hub to keep disk space for the pages of a large result.
 *
 * @param shareId identifies the query's user
 * @param byteCount the size of all payloads
 */
public record ReserveResult(String resultId, int shareId, long byteCount) {
    public static final RpcMethod<ReserveResult, Empty> METHOD =
            new RpcMethod<>(MethodId.RESERVE_RESULT, ReserveResult.class, Empty.class, Priority.BULK);
}
