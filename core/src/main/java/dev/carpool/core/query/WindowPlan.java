package dev.carpool.core.query;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import java.util.List;
import java.util.Map;

/**
 * The placed global plan of one window. Sites scan, filter and aggregate the shared aggregates. Each site's hub rolls
 * the shared aggregates up into fragments. A query's merge hub gathers the fragments' aggregate rows and runs the
 * residual.
 *
 * @param siteAssignment the sites that each hub reads, by hub name
 */
public record WindowPlan(
        List<SharedAggregate> sharedAggregates,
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
    public record SharedAggregate(Slice slice, List<Long> queryIds, long estimatedBytes) {}

    /**
     * A distinct fragment, or those of its sites and dates that one shared aggregate serves. Lookups that are not keys
     * of the shared aggregate are joined at the hubs.
     *
     * @param queryCount the number of queries that read it
     * @param unsharedBytesPerSite the estimated bytes that one of them would transfer from a site without sharing
     */
    public record FragmentPlan(
            Slice slice, int sharedAggregateIndex, int queryCount, long unsharedBytesPerSite, FragmentUse use) {
        public FragmentPlan(Slice slice, int sharedAggregateIndex, int queryCount, long unsharedBytesPerSite) {
            this(slice, sharedAggregateIndex, queryCount, unsharedBytesPerSite, FragmentUse.ALL_ROWS);
        }

        public FragmentPlan(Slice slice, int sharedAggregateIndex) {
            this(slice, sharedAggregateIndex, 1, 0);
        }

        /** Returns this fragment on other sites or dates. */
        public FragmentPlan withSlice(Slice newSlice) {
            return new FragmentPlan(
                    newSlice,
                    sharedAggregateIndex,
                    queryCount,
                    unsharedBytesPerSite,
                    newSlice.equals(slice) ? use : use.toPartial());
        }

        public FragmentPlan withUse(FragmentUse newUse) {
            return new FragmentPlan(slice, sharedAggregateIndex, queryCount, unsharedBytesPerSite, newUse);
        }
    }

    /**
     * A query's fragments, and the hub that runs its residual.
     *
     * @param inputs for each fragment of the query, the indexes of the plan's fragments that partition its sites and
     *     dates
     * @param unsharedBytes the estimated bytes that the query would transfer if it were planned alone
     */
    public record QueryPlan(long queryId, List<List<Integer>> inputs, String mergeHub, long unsharedBytes) {
        public List<Integer> getFragmentIndexes() {
            return inputs.stream().flatMap(List::stream).toList();
        }
    }
}
