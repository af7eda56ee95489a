package dev.carpool.protocol;

import dev.carpool.core.IntRanges;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a hub holds, and where the other copies of its result pages are.
 *
 * @param filledSites see {@link Heartbeat.StoreReport}
 * @param skippedSites those of which it has not copied everything, since its disk budget is used up
 * @param refillReason null once the hub has copied its data from the reachable hubs
 */
public record HubCopies(
        Results results,
        IntRanges filledSites,
        IntRanges skippedSites,
        @Nullable String refillReason) {
    public static final RpcMethod<Empty, HubCopies> METHOD =
            new RpcMethod<>(MethodId.GET_HUB_COPIES, Empty.class, HubCopies.class, Priority.CONTROL);

    /**
     * A hub's result pages.
     *
     * @param epoch see {@link MissingPages}
     * @param unverifiedPageCount the pages whose other copy has not been found or verified
     */
    public record Results(long epoch, int unverifiedPageCount, List<PeerPages> peers) {}

    /** Another hub holds pageCount of the pages for as long as it has this epoch. Pages with one copy are under their own hub's name. */
    public record PeerPages(String hubName, long epoch, int pageCount) {}
}
