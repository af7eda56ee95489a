package dev.carpool.hub.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.hub.aggregate.ReadGroups.SharedAggregateReads;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateDemand;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.standby.ReadHedger;
import dev.carpool.hub.store.ReadContext;
import dev.carpool.hub.store.SiteRegistry;
import dev.carpool.hub.store.StoreClock;

/** Creates the readers of each lease. Unless isRetaining, their aggregate rows are dropped with the lease. */
public record ReaderFactory(
        Catalog catalog,
        SiteGateway gateway,
        ReferenceStore referenceStore,
        WorkerPool workers,
        FragmentEvaluator evaluator,
        ReadHedger hedger,
        StoreClock clock,
        boolean isRetaining) {
    /** Creates a lease at version, for which deferredSites count as unavailable. */
    public ShardReader.SharedAggregateLease createLease(
            SiteRegistry sites,
            SharedAggregateDemand demand,
            long version,
            SharedAggregateReads reads,
            IntRanges deferredSites) {
        return new SharedAggregateReader(
                this, catalog, gateway, referenceStore, evaluator, sites, demand, version, reads, deferredSites);
    }

    /** Creates a lease for a demand that {@linkplain SharedAggregateDemand#isPast is past}. It belongs to no read group. */
    public ShardReader.SharedAggregateLease createPastLease(
            SiteRegistry sites, SharedAggregateDemand demand, long version) {
        return createLease(sites, demand, version, SharedAggregateReads.createForCheckpoint(version), IntRanges.EMPTY);
    }

    SiteInputReader createSiteReader(
            SharedAggregateDemand demand,
            ReadContext context,
            SharedAggregateReads reads,
            boolean sharesAggregateRows) {
        if (demand.isPast()) {
            return new PastSiteReader(
                    catalog, gateway, workers, demand.sharedAggregate().slice().definition(), context);
        }
        return new SiteReader(
                catalog,
                gateway,
                referenceStore,
                workers,
                evaluator,
                clock,
                demand,
                context,
                reads,
                sharesAggregateRows && isRetaining);
    }
}
