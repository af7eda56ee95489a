package dev.carpool.hub.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.ColumnDemand;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.query.WindowPlan.SharedAggregate;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.hub.aggregate.ReadGroups.SharedAggregateReads;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateDemand;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.standby.ReadHedger;
import dev.carpool.hub.store.BlockingTasks;
import dev.carpool.hub.store.ReadContext;
import dev.carpool.hub.store.SiteRegistry;
import dev.carpool.hub.store.StoreClock;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Creates the readers of each lease. Unless isRetaining, their aggregate rows are dropped with the lease. */
public record ReaderFactory(
        Catalog catalog,
        SiteGateway gateway,
        ReferenceStore referenceStore,
        WorkerPool workers,
        FragmentEvaluator evaluator,
        ReadHedger hedger,
        AggregatePrefetcher prefetcher,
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

    /** Brings a fragment's connected sites to the version of {@code reads}, for no query. The future completes also after a failure. */
    CompletableFuture<?> startBackgroundRead(
            SiteRegistry sites, AggregateDefinition sharedAggregate, Slice fragment, SharedAggregateReads reads) {
        SiteInputReader reader = createSiteReader(
                new SharedAggregateDemand(
                        new SharedAggregate(
                                new Slice(sharedAggregate, fragment.sites(), fragment.dates()), List.of(), 0),
                        List.of(fragment)),
                new ReadContext(reads.getVersion(), List.of()),
                reads,
                true);
        return BlockingTasks.startTask(() -> {
                    ColumnDemand demand = ColumnDemand.of(fragment.definition(), catalog);
                    return CompletableFuture.allOf(fragment.sites().intersect(gateway.getConnectedSites()).stream()
                                    .mapToObj(siteId -> CompletableFuture.completedFuture(sites.getSite(siteId))
                                            .thenCompose(site -> reader.readSite(site, demand, fragment.dates(), true)))
                                    .toArray(CompletableFuture<?>[]::new))
                            .join();
                })
                .handle((_, _) -> true);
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
