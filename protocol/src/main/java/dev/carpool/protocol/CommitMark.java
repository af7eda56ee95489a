package dev.carpool.protocol;

import dev.carpool.core.config.LiveTopology;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A committed entry of the query log. The leader reports its latest one to the hubs, which keep it in memory, so that a
 * restarted coordinator can tell whether a log is old without trusting its own disk.
 */
public record CommitMark(long term, long index) {
    public static final CommitMark NONE = new CommitMark(0, -1);

    /** Replaces the hub's mark unless the request is {@link #NONE}, and returns the hub's mark. */
    public static final RpcMethod<CommitMark, CommitMark> EXCHANGE =
            new RpcMethod<>(MethodId.EXCHANGE_COMMIT_MARK, CommitMark.class, CommitMark.class, Priority.CONTROL);

    /** Registers a hub's end. A lower mark replaces a higher one, because the log may have been created anew. */
    public static void register(RpcHandlers handlers, LiveTopology topology) {
        AtomicReference<CommitMark> latest = new AtomicReference<>(NONE);
        handlers.restrictTo(topology::isCoordinator)
                .register(EXCHANGE, (mark, _) -> latest.updateAndGet(current -> mark.equals(NONE) ? current : mark));
    }
}
