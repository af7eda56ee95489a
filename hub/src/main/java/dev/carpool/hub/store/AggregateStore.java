package dev.carpool.hub.store;

import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan.Cover;
import dev.carpool.hub.link.Freshness;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The aggregates that a hub has received from its sites. */
public interface AggregateStore {
    /**
     * Starts to make covers readable at a version, and returns one lease for each, at once. With sharing=full it
     * fetches only what is neither retained nor in flight, and keeps it. In the other modes every cover is fetched
     * anew, and dropped when its lease closes.
     *
     * @param covers restricted to the sites that this hub reads
     */
    List<CoverLease> acquire(List<Cover> covers, long version);

    /** Returns what is retained, for the planner. Slices of one definition may overlap. */
    List<Slice> getRetained();

    /** Pins a cover at a version. */
    interface CoverLease extends AutoCloseable {
        /**
         * Rolls the cover up into a fragment as soon as the fragment's own sites and dates are readable. It fails with
         * {@link SitesUnavailableException} if one of those sites is unreachable and its data is not held at the
         * version, and with CHECK_VIOLATION if a site's rows contradict the cover's determinedKeys.
         *
         * @param fragment restricted to the sites that this hub reads; it has at least one
         */
        CompletableFuture<FragmentCells> read(Slice fragment);

        /** Returns the bytes that have crossed site links for this lease so far. */
        long getTransferredBytes();

        @Override
        void close();
    }

    /** A fragment's encoded cells, with the columns of {@link Cells}. A key may repeat, and row counts are positive. */
    record FragmentCells(List<byte[]> chunks, long cellCount, Freshness freshness) {}
}
