package dev.carpool.protocol;

import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Calls hubs by name. A timeout or a lost connection fails the future with CONNECTION_FAILURE. */
public interface HubCaller {
    /** Cancelling the returned future cancels the call at the hub. */
    <Q, R> CompletableFuture<R> call(String hub, RpcMethod<Q, R> method, Q request, Duration timeout);

    /** Returns the hubs that are known to be disconnected from this node. */
    default List<String> getUnreachableHubs() {
        return List.of();
    }

    /** Returns whether a hub has announced an orderly stop since it last connected. */
    default boolean hasAnnouncedStop(String hub) {
        return false;
    }
}
