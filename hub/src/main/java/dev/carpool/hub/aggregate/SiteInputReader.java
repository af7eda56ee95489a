package dev.carpool.hub.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.ColumnDemand;
import dev.carpool.hub.store.RetainedSite;
import dev.carpool.hub.store.SiteState;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Collects each site's input to the fragments of one shared aggregate. It is thread-safe. */
interface SiteInputReader {
    CompletableFuture<SiteReader.SiteInput> readSite(
            RetainedSite site, ColumnDemand demand, IntRanges dates, boolean isConnected);

    /** Returns the newest version before the reader's at which a fragment needs none of some sites, or 0. */
    long findReadableVersion(List<SiteState> states, ColumnDemand demand, IntRanges dates);
}
