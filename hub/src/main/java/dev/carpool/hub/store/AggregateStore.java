package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan.FragmentPlan;
import dev.carpool.core.query.WindowPlan.SharedAggregate;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.SitesUnavailableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The aggregates and columns that a hub has received from its sites. */
public interface AggregateStore {
    /**
     * Returns a lease for each shared aggregate at a version, at once. With sharing=full a read fetches only what is neither
     * retained nor in flight, and the hub keeps it. In the other modes every shared aggregate is fetched anew, and
     * dropped when its lease closes.
     */
    List<SharedAggregateLease> acquire(List<SharedAggregateDemand> sharedAggregates, long version);

    /** Stops the background transfers of these sites, which the hubs that read them would repeat. */
    default void setSitesOfOtherHubs(IntRanges siteIds) {}

    /** Defers new background transfers during a burst, since coding columns takes the cores of both sites and hub. */
    default void setBurstRunning(boolean isRunning) {}

    /** Closes a version at those sites of which the hub holds data, and copies their changes. It never fails. */
    CompletableFuture<?> advanceSites(IntRanges sites, long version);

    /** Returns the retained columns, for the planner. */
    List<HeldColumns> getHeldColumns();

    /** Returns the sites that this hub should not read yet after its start, since another hub has their data. */
    IntRanges getUnfilledSites();

    /**
     * A shared aggregate and the fragments that will read it, at the sites of all hubs.
     *
     * @param queryIdsBySite the queries that a site's transfers are charged to
     */
    record SharedAggregateDemand(
            SharedAggregate sharedAggregate, List<Slice> fragments, IntFunction<List<Long>> queryIdsBySite) {
        public SharedAggregateDemand(SharedAggregate sharedAggregate, List<Slice> fragments) {
            this(sharedAggregate, fragments, _ -> sharedAggregate.queryIds());
        }
    }

    /** Returns what is retained, for the planner. Slices of one definition may overlap. */
    List<Slice> getRetained();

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
     */
    record FragmentAggregateRows(List<byte[]> chunks, long aggregateRowCount, Freshness freshness) {}
}
