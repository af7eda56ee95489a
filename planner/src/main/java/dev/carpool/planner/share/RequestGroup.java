package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import java.util.List;

/**
 * A shared aggregate and the requests that read it.
 *
 * @param bytes the estimated bytes that remain to be transferred
 */
public record RequestGroup(Slice sharedAggregate, List<Request> requests, double bytes) {
    static RequestGroup ofOwnSharedAggregate(Request request) {
        return new RequestGroup(request.ownSharedAggregate, List.of(request), request.ownBytes);
    }

    public boolean isReadAtAllSites() {
        return requests.stream()
                .map(request -> request.fragment.sites())
                .reduce(sharedAggregate.sites(), IntRanges::subtract)
                .isEmpty();
    }
}
