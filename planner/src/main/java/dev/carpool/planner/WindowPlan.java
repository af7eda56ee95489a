package dev.carpool.planner;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import java.util.List;
import java.util.Map;

/**
 * The placed global plan of one window. Sites scan, filter and aggregate the covers. Each site's hub rolls the covers
 * up into fragments. A query's merge hub gathers the fragments' cells and runs the residual.
 *
 * @param siteAssignment the sites that each hub reads, by hub name
 */
public record WindowPlan(
        List<Cover> covers,
        List<FragmentPlan> fragments,
        List<QueryPlan> queries,
        Map<String, IntRanges> siteAssignment) {

    /**
     * An aggregate that crosses the site links once. Its lookups are joined at the sites. If its definition has the
     * date column as a key, it serves any subset of its dates; otherwise its fragments have exactly its dates.
     *
     * @param queryIds the queries that it serves
     * @param estimatedBytes the compressed bytes, over all sites, that the hubs do not hold yet
     */
    public record Cover(Slice slice, List<Long> queryIds, long estimatedBytes) {}

    /** A distinct fragment. Lookups that are not keys of its cover are joined at the hubs. */
    public record FragmentPlan(Slice slice, int coverIndex) {}

    /**
     * A query's fragments, in the order of its compiled form, and the hub that runs its residual.
     *
     * @param unsharedBytes the estimated bytes that the query would transfer if it were planned alone
     */
    public record QueryPlan(long queryId, List<Integer> fragmentIndexes, String mergeHub, long unsharedBytes) {}
}
