package dev.carpool.hub.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan.FragmentPlan;
import dev.carpool.core.query.WindowPlan.SharedAggregate;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.SitesUnavailableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Reads fragments over the sites that a hub serves. It is thread-safe.
 *
 * <ul>
 *   <li>A read has each of its fragment's sites exactly once, at the lease's version, or it fails. It is never partial.
 *   <li>All rows of one site in a read come from one incarnation of that site.
 *   <li>What the hub retains affects a read's cost and whether it needs a site, but not the aggregate's values.
 *   <li>Closing a lease cancels only the transfers that have no other consumer.
 * </ul>
 */
public interface ShardReader {
    /**
     * Returns a lease for each shared aggregate at a version, at once. With sharing=full a read fetches only what is neither
     * retained nor in flight, and the hub keeps it. In the other modes every shared aggregate is fetched anew, and
     * dropped when its lease closes.
     */
    List<SharedAggregateLease> acquire(List<SharedAggregateDemand> sharedAggregates, long version);

    /**
     * A shared aggregate and the fragments that will read it, at the sites of all hubs.
     *
     * @param queryIdsBySite the queries that a site's transfers are charged to
     * @param isPast whether it is transferred anew and dropped with its lease, in any mode. It is equal for all of one call.
     */
    record SharedAggregateDemand(
            SharedAggregate sharedAggregate,
            List<Slice> fragments,
            IntFunction<List<Long>> queryIdsBySite,
            boolean isPast) {
        public SharedAggregateDemand(SharedAggregate sharedAggregate, List<Slice> fragments) {
            this(sharedAggregate, fragments, _ -> sharedAggregate.queryIds(), false);
        }
    }

    /** Pins a shared aggregate at a version. */
    interface SharedAggregateLease extends AutoCloseable {
        /**
         * Computes a fragment as soon as the fragment's own sites and dates are readable. It fails with
         * {@link SitesUnavailableException} if one of those sites is unreachable and its data is not held at the
         * version, and with CHECK_VIOLATION if a site's rows contradict the shared aggregate's determinedKeys.
         *
         * @param fragment restricted to the sites that this hub reads; it has at least one
         */
        CompletableFuture<FragmentAggregateRows> read(FragmentPlan fragment);

        /** Returns the bytes that have crossed site links for this lease so far. */
        long getTransferredBytes();

        /** Returns the share of those bytes for one query that reads some sites. */
        default long getChargedBytes(IntRanges sites) {
            return 0;
        }

        @Override
        void close();
    }

    /**
     * A fragment's encoded aggregate rows, with the columns of {@link AggregateRows}. A key may repeat, and row counts
     * are positive.
     *
     * @param siteWaitNanos the longest wait for the replies of one site
     */
    record FragmentAggregateRows(
            List<byte[]> chunks, long aggregateRowCount, Freshness freshness, long siteWaitNanos) {}
}
