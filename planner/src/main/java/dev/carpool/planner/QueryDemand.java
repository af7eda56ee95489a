package dev.carpool.planner;

import dev.carpool.core.aggregate.Slice;
import java.util.List;

/**
 * A query of a window, with its fragments resolved at the window's snapshot version.
 *
 * @param isReducible whether it is a top N that did not run its key query
 */
public record QueryDemand(long queryId, List<Slice> fragments, boolean isReducible) {
    public QueryDemand(long queryId, List<Slice> fragments) {
        this(queryId, fragments, false);
    }
}
