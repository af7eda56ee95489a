package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan.FragmentPlan;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.hub.aggregate.ShardReader;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.FragmentGroup;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.RunQuery;
import dev.carpool.protocol.RunTasks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes a window's partial results from this hub's store, on whose shared aggregates it holds the leases. It is
 * thread-safe.
 */
final class PartialResultReader {
    private static final Logger LOG = LoggerFactory.getLogger(PartialResultReader.class);

    /** Converts the planner's estimate of a transfer to the aggregate rows that the hub must merge. */
    private static final int TRANSFER_BYTES_PER_AGGREGATE_ROW = 4;

    private final RunTasks window;
    private final WindowFragments fragments;
    private final HubWindow.Services services;
    private final PartialResultCache cache;

    private final PartialResultPartitioner partitioner;

    private final long arrivalNanos = System.nanoTime();

    @GuardedBy("this")
    private final Map<Integer, ShardReader.SharedAggregateLease> leases = new HashMap<>();

    @GuardedBy("this")
    private final BitSet releasedSharedAggregates = new BitSet();

    @GuardedBy("this")
    private boolean isClosed;

    PartialResultReader(
            RunTasks window,
            WindowFragments fragments,
            HubWindow.Services services,
            PartialResultCache cache,
            Function<PartialResult.KeySource, CompletableFuture<List<byte[]>>> keyHashFetcher) {
        this.window = window;
        this.fragments = fragments;
        this.services = services;
        this.cache = cache;

        partitioner = new PartialResultPartitioner(
                fragments,
                services.resources().workers(),
                services.resources().memory(),
                getPriority(0),
                keyHashFetcher);
    }

    WorkerPool.Priority getPriority(long baseRowCount) {
        return new WorkerPool.Priority(!window.isBurst(), arrivalNanos, baseRowCount);
    }

    CompletableFuture<PartialResultData> readPartialResult(PartialResult partialResult) {
        PartialResult.Partition partition = partialResult.partition();
        if (partition == null) {
            return cache.getAggregateRows(
                            partialResult, () -> readWhole(partialResult).thenApply(List::of))
                    .thenApply(List::getFirst);
        }
        // The aggregate rows are divided once, and all partitions are cached under the first.
        PartialResult first = partialResult.withPartition(partition.withIndex(0));
        return cache.getAggregateRows(
                        first,
                        () -> readPartitionInput(partialResult.withPartition(null), partition)
                                .thenCompose(whole -> partitioner.partitionAggregateRows(whole, partition)))
                .thenApply(partitions -> partitions.get(partition.index()));
    }

    /** Returns the bytes that crossed site links for each released shared aggregate. */
    Map<Integer, Long> releaseSharedAggregates(Collection<Integer> sharedAggregateIndexes) {
        Map<Integer, ShardReader.SharedAggregateLease> released = new HashMap<>();
        synchronized (this) {
            for (int index : sharedAggregateIndexes) {
                releasedSharedAggregates.set(index);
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

    void close() {
        List<Integer> sharedAggregateIndexes;
        synchronized (this) {
            isClosed = true;
            sharedAggregateIndexes = List.copyOf(leases.keySet());
        }
        releaseSharedAggregates(sharedAggregateIndexes);
    }

    /** Leases the shared aggregates that are read at some of {@code sites}, unless they have a lease or are released. */
    synchronized void acquireLeases(IntRanges sites) {
        List<FragmentGroup> groups = new ArrayList<>();
        for (FragmentGroup group : fragments.getGroups()) {
            if (!leases.containsKey(group.sharedAggregateIndex())
                    && !isReleased(group.sharedAggregateIndex())
                    && group.tasks().stream()
                            .anyMatch(task -> task.fragment().slice().sites().intersects(sites))) {
                groups.add(group);
            }
        }
        if (groups.isEmpty()) {
            return;
        }
        List<ShardReader.SharedAggregateDemand> demands = groups.stream()
                .map(group -> new ShardReader.SharedAggregateDemand(
                        group.sharedAggregate(),
                        group.tasks().stream()
                                .map(task -> task.fragment().slice())
                                .toList(),
                        siteId -> TransferAccounting.getQueryIds(group, siteId),
                        window.isPast()))
                .toList();
        Iterator<ShardReader.SharedAggregateLease> acquired =
                services.store().acquire(demands, window.version()).iterator();
        for (FragmentGroup group : groups) {
            leases.put(group.sharedAggregateIndex(), acquired.next());
        }
    }

    /** A shared aggregate has no lease yet if this hub reads it only at sites that it has taken over. */
    private synchronized ShardReader.SharedAggregateLease getLease(int sharedAggregateIndex, IntRanges sites) {
        if (isReleased(sharedAggregateIndex)) {
            throw Replies.createReleasedError();
        }
        if (!leases.containsKey(sharedAggregateIndex)) {
            acquireLeases(sites);
        }
        return Objects.requireNonNull(leases.get(sharedAggregateIndex));
    }

    @GuardedBy("this")
    private boolean isReleased(int sharedAggregateIndex) {
        return isClosed || releasedSharedAggregates.get(sharedAggregateIndex);
    }

    /** A deferred fragment has no rows here. It is read all the same, since its reader needs its sites' data and freshness. */
    private CompletableFuture<PartialResultData> readWhole(PartialResult whole) {
        FragmentPlan fragment = fragments.getFragment(whole.fragmentIndex());
        if (!fragment.use().isDeferred()) {
            return evaluateFragment(whole, fragment);
        }
        AggregateDefinition definition = fragment.slice().definition();
        AggregateDefinition empty = KeyFilter.restrictKeys(
                definition,
                List.of(),
                IntStream.range(0, definition.keys().size()).boxed().toList());
        return evaluateFragment(
                        whole,
                        fragment.withSlice(new Slice(
                                empty,
                                fragment.slice().sites(),
                                fragment.slice().dates())))
                .thenApply(PartialResultData::withUniqueDigest);
    }

    private CompletableFuture<PartialResultData> readPartitionInput(
            PartialResult whole, PartialResult.Partition partition) {
        FragmentPlan fragment = fragments.getFragment(whole.fragmentIndex());
        if (!fragment.use().isDeferred()) {
            return readPartialResult(whole);
        }
        Slice slice = fragment.slice();
        return partitioner
                .keyHashFetcher()
                .apply(Objects.requireNonNull(partition.filter(), "A deferred fragment is pulled without a filter"))
                .thenCompose(hashes -> partitioner.submitTask(
                        0, () -> KeyFilter.restrictKeys(slice.definition(), hashes, partition.keyIndexes())))
                // The whole read has counted the fragment's queries.
                .thenCompose(restricted -> evaluateFragment(
                        whole,
                        new FragmentPlan(
                                new Slice(restricted, slice.sites(), slice.dates()),
                                fragment.sharedAggregateIndex(),
                                0,
                                0)));
    }

    private CompletableFuture<PartialResultData> evaluateFragment(PartialResult partialResult, FragmentPlan fragment) {

        ShardReader.SharedAggregateLease lease = getLease(fragment.sharedAggregateIndex(), partialResult.sites());
        return WorkerPool.callWithPriority(
                        new WorkerPool.Priority(
                                !window.isBurst(),
                                arrivalNanos,
                                fragment.unsharedBytesPerSite()
                                        / TRANSFER_BYTES_PER_AGGREGATE_ROW
                                        * partialResult.sites().getSize(),
                                fragment.queryCount()),
                        () -> lease.read(fragment.withSlice(restrictSites(fragment.slice(), partialResult.sites()))))
                .handle((aggregateRows, error) -> {
                    if (error != null) {
                        throw toSharedError(error, partialResult.fragmentIndex());
                    }

                    long siteLinkBytes = lease.getTransferredBytes();
                    return PartialResultData.create(
                            partialResult,
                            aggregateRows.chunks(),
                            aggregateRows.freshness(),
                            new RunQuery.InputProfile(
                                    aggregateRows.aggregateRowCount(),
                                    0,
                                    siteLinkBytes,
                                    lease.getChargedBytes(partialResult.sites()),
                                    0,
                                    0,
                                    aggregateRows.siteWaitNanos() / 1000));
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
        if (!slice.sites().containsAll(sites)) {
            throw new IllegalArgumentException(
                    "A partial result names sites outside its fragment: sites=%s, fragment_sites=%s"
                            .formatted(sites, slice.sites()));
        }
        return new Slice(slice.definition(), sites, slice.dates());
    }
}
