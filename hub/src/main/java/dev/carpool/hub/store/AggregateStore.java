package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.hub.aggregate.ShardReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The aggregates and columns that a hub has received from its sites. */
public interface AggregateStore extends ShardReader {

    /** Stops the background transfers of these sites, which the hubs that read them would repeat. */
    default void setSitesOfOtherHubs(IntRanges siteIds) {}

    /** Defers new background transfers during a burst, since coding columns takes the cores of both sites and hub. */
    default void setBurstRunning(boolean isRunning) {}

    /** Keeps all sites readable at the last versions of the cluster's offline sites. Each heartbeat calls it. */
    default void holdVersions(List<Long> versions, long announcedVersion) {}

    /** Closes a version at those sites of which the hub holds data, and copies their changes. It never fails. */
    CompletableFuture<?> advanceSites(IntRanges sites, long version);

    /** Returns the newest version up to which the hub has a site's changes, or 0. */
    default long getHeadVersion(int siteId) {
        return 0;
    }

    /** Returns the retained columns, for the planner. */
    List<HeldColumns> getHeldColumns();

    /** Returns the sites that this hub should not read yet after its start, since another hub has their data. */
    IntRanges getUnfilledSites();

    /** Returns the sites that this hub has finished copying as their replica, and the other sites of which it has data. */
    default IntRanges getFilledSites() {
        return IntRanges.ALL;
    }

    /** Returns what is retained, for the planner. Slices of one definition may overlap. */
    List<Slice> getRetained();
}
