package dev.carpool.transport.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Calls methods on one peer. Concurrent calls are unordered. */
public interface RpcCaller {
    String getPeerName();

    /**
     * Returns a future that never completes on an event loop. It fails with the handler's {@link CarpoolException},
     * or with CONNECTION_FAILURE if the outcome is unknown. Cancelling it, or its timeout, cancels the handler.
     */
    <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request, CallOptions options);

    /**
     * Sends a request without a response; the handler's result or error is dropped. The future completes when the last
     * frame leaves the queue for the socket, which does not prove delivery.
     */
    <Q> CompletableFuture<Void> send(RpcMethod<Q, ?> method, Q request, CallOptions options);

    default <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request, Duration timeout) {
        return call(method, request, CallOptions.of(timeout));
    }
}
