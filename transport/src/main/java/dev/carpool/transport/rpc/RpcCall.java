package dev.carpool.transport.rpc;

import dev.carpool.transport.EventLoops;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A handler's view of the call that it serves. */
public final class RpcCall {
    private final RpcConnection connection;
    private final long receivedAtNanos = System.nanoTime();
    private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
    private volatile @Nullable LongConsumer responseMeter;

    RpcCall(RpcConnection connection) {
        this.connection = connection;
    }

    public RpcConnection getConnection() {
        return connection;
    }

    /** Returns the time since the request was read from the socket, which includes its wait for a thread. */
    public long getElapsedNanos() {
        return System.nanoTime() - receivedAtNanos;
    }

    public String getPeerName() {
        return connection.getPeerName();
    }

    /** Returns whether the caller has cancelled, timed out or disconnected. */
    public boolean isCancelled() {
        return cancellation.isDone();
    }

    /** Runs action on a virtual thread when the call is cancelled, even if it already is. */
    public void onCancel(Runnable action) {
        var _ = cancellation.thenRunAsync(action, EventLoops.VIRTUAL_THREADS);
    }

    /** Tells meter the socket bytes of the response as they are written, on the event loop; it must not block. */
    public void setResponseMeter(LongConsumer meter) {
        responseMeter = meter;
    }

    @Nullable
    LongConsumer getResponseMeter() {
        return responseMeter;
    }

    void cancel() {
        cancellation.complete(true);
    }
}
