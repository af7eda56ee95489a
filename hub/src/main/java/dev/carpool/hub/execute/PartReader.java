package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan.FragmentPlan;
import dev.carpool.hub.compute.WorkerPool;
import dev.carpool.hub.store.AggregateStore;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.OpenWindow;
import dev.carpool.protocol.Part;
import dev.carpool.protocol.RunQuery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes a window's parts from this hub's store, on whose covers it holds the leases. It is thread-safe. */
final class PartReader {
    private static final Logger LOG = LoggerFactory.getLogger(PartReader.class);

    /** Converts the planner's estimate of a transfer to the cells that the hub must merge. */
    private static final int TRANSFER_BYTES_PER_CELL = 4;

    private final OpenWindow window;
    private final OpenWindow.Plan plan;
    private final HubWindow.Services services;
    private final PartCache cache;

    private final PartPartitioner partitioner;
    private final TransferCharges charges;
    private final long arrivalNanos = System.nanoTime();

    @GuardedBy("this")
    private final Map<Integer, AggregateStore.CoverLease> leases = new HashMap<>();

    @GuardedBy("this")
    private final BitSet releasedCovers = new BitSet();

    PartReader(
            OpenWindow window,
            OpenWindow.Plan plan,
            HubWindow.Services services,
            PartCache cache,
            Function<Part.KeySource, CompletableFuture<List<byte[]>>> keyHashFetcher) {
        this.window = window;
        this.plan = plan;
        this.services = services;
        this.cache = cache;
        charges = new TransferCharges(plan);
        partitioner = new PartPartitioner(plan, services.resources().workers(), getPriority(0), keyHashFetcher);
        acquireLeases(window.siteAssignment().getOrDefault(services.hubName(), IntRanges.EMPTY));
    }

    WorkerPool.Priority getPriority(long baseRowCount) {
        return new WorkerPool.Priority(!window.isBurst(), arrivalNanos, baseRowCount);
    }

    CompletableFuture<PartCells> readPart(Part part) {
        Part.Partition partition = part.partition();
        if (partition == null) {
            return cache.getCells(part, () -> evaluateFragment(part).thenApply(List::of))
                    .thenApply(List::getFirst);
        }
        // The cells are divided once, and all partitions are cached under the first.
        Part first = part.withPartition(partition.withIndex(0));
        return cache.getCells(
                        first,
                        () -> readPart(part.withPartition(null))
                                .thenCompose(whole -> partitioner.partitionCells(whole, partition)))
                .thenApply(partitions -> partitions.get(partition.index()));
    }

    /** Returns the bytes that crossed site links for each released cover. */
    Map<Integer, Long> releaseCovers(Collection<Integer> coverIndexes) {
        Map<Integer, AggregateStore.CoverLease> released = new HashMap<>();
        synchronized (this) {
            for (int index : coverIndexes) {
                releasedCovers.set(index);
                Optional.ofNullable(leases.remove(index)).ifPresent(lease -> released.put(index, lease));
            }
        }
        Map<Integer, Long> transferredBytes = new HashMap<>();
        released.forEach((index, lease) -> {
            transferredBytes.put(index, lease.getTransferredBytes());
            lease.close();
        });
        return transferredBytes;
    }

    /**
     * Leases the covers that are read at some sites, unless they have a lease or are released. A lease knows the fragments
     * of all sites, so after a failover it requests the same shared transfers as the failed hub, which the sites have spooled.
     */
    private synchronized void acquireLeases(IntRanges sites) {
        Map<Integer, List<Slice>> slicesByCover = new TreeMap<>();
        for (FragmentPlan fragment : plan.fragments()) {
            int index = fragment.coverIndex();
            if (!leases.containsKey(index) && !releasedCovers.get(index)) {
                slicesByCover.computeIfAbsent(index, _ -> new ArrayList<>()).add(fragment.slice());
            }
        }
        slicesByCover
                .values()
                .removeIf(slices ->
                        slices.stream().noneMatch(slice -> slice.sites().intersects(sites)));
        List<AggregateStore.CoverDemand> demands = new ArrayList<>();
        slicesByCover.forEach((index, slices) -> demands.add(new AggregateStore.CoverDemand(
                plan.covers().get(index), slices, siteId -> charges.getQueryIds(index, siteId))));
        Iterator<AggregateStore.CoverLease> acquired =
                services.store().acquire(demands, window.version()).iterator();
        for (int index : slicesByCover.keySet()) {
            leases.put(index, acquired.next());
        }
    }

    /** A cover has no lease yet if this hub reads it only at sites that it has taken over. */
    private synchronized AggregateStore.CoverLease getLease(int coverIndex, IntRanges sites) {
        if (releasedCovers.get(coverIndex)) {
            throw Replies.createReleasedError();
        }
        if (!leases.containsKey(coverIndex)) {
            acquireLeases(sites);
        }
        return Objects.requireNonNull(leases.get(coverIndex));
    }

    private CompletableFuture<PartCells> evaluateFragment(Part part) {
        FragmentPlan fragment = plan.fragments().get(part.fragmentIndex());

        AggregateStore.CoverLease lease = getLease(fragment.coverIndex(), part.sites());
        return WorkerPool.callWithPriority(
                        getPriority(fragment.unsharedBytesPerSite()
                                / TRANSFER_BYTES_PER_CELL
                                * part.sites().getSize()),
                        () -> lease.read(fragment.withSlice(restrictSites(fragment.slice(), part.sites()))))
                .handle((cells, error) -> {
                    if (error != null) {
                        throw toSharedError(error, part.fragmentIndex());
                    }

                    long siteLinkBytes = lease.getTransferredBytes();
                    return PartCells.create(
                            part,
                            cells.chunks(),
                            cells.freshness(),
                            new RunQuery.InputProfile(
                                    cells.cellCount(), 0, siteLinkBytes, lease.getChargedBytes(part.sites())));
                });
    }

    private static CarpoolException toSharedError(Throwable error, int fragmentIndex) {
        Failure cause = Replies.toFailure(error);
        Failure reported = cause.withFragmentIndex(fragmentIndex);
        if (!reported.message().equals(cause.message())) {
            LOG.info("A shared transfer failed: fragment_index={}, cause={}", fragmentIndex, cause.message());
        }
        return new Replies.FailureException(reported);
    }

    private static Slice restrictSites(Slice slice, IntRanges sites) {
        return new Slice(slice.definition(), slice.sites().intersect(sites), slice.dates());
    }
}
