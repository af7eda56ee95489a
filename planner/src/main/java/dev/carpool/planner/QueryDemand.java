package dev.carpool.planner;

import dev.carpool.core.aggregate.Slice;
import java.util.List;

/**
 * A query of a window, with its fragments resolved at the window's snapshot version.
 *
 * @param isReducible whether it has a key query that it did not run
 */
public record QueryDemand(long queryId, List<Slice> fragments, boolean isReducible) {
    public QueryDemand(long queryId, List<Slice> fragments) {
        this(queryId, fragments, false);
    }
}
