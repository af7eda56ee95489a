package dev.carpool.planner.share;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import java.util.List;

/**
 * A cover and the requests that read it.
 *
 * @param bytes the estimated bytes that remain to be transferred
 */
public record Group(Slice cover, List<Request> requests, double bytes) {
    static Group ofOwnCover(Request request) {
        return new Group(request.ownCover, List.of(request), request.ownBytes);
    }

    public boolean isReadAtAllSites() {
        return requests.stream()
                .map(request -> request.fragment.sites())
                .reduce(cover.sites(), IntRanges::subtract)
                .isEmpty();
    }
}
