package dev.carpool.hub.aggregate;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan.FragmentPlan;
import dev.carpool.core.query.WindowPlan.SharedAggregate;
import dev.carpool.hub.aggregate.ReadGroups.SharedAggregateReads;
import dev.carpool.hub.aggregate.ShardReader.FragmentAggregateRows;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateDemand;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateLease;
import dev.carpool.hub.store.HeldVersions;
import dev.carpool.hub.store.SiteRegistry;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Moves the aggregates that queries read at an offline site's version to the current checkpoint, at the connected sites. If
 * outages overlap, those queries would otherwise stay at the version of the first one. It is thread-safe.
 */
public final class CheckpointReader {
    private final ReaderFactory readerFactory;
    private final SiteRegistry sites;
    private final HeldVersions held;

    @GuardedBy("this")
    private final Set<List<Object>> startedReads = new HashSet<>();

    @GuardedBy("this")
    private long startedVersion;

    private final Map<List<Object>, CompletableFuture<?>> runningReads = new ConcurrentHashMap<>();

    public CheckpointReader(ReaderFactory readerFactory, SiteRegistry sites, HeldVersions held) {
        this.held = held;
        this.readerFactory = readerFactory;
        this.sites = sites;
    }

    /** Returns a future of the end of the reads that have started. */
    public CompletableFuture<?> getRunningReads() {
        return CompletableFuture.allOf(runningReads.values().toArray(CompletableFuture<?>[]::new));
    }

    /** Returns a lease that repeats the reads of {@code lease} at the checkpoint, if {@code version} is that of an outage. */
    public SharedAggregateLease observeLease(SharedAggregateDemand demand, long version, SharedAggregateLease lease) {
        if (!readerFactory.isRetaining() || !held.hasVersionFrom(version) || held.getCheckpointVersion() <= version) {
            return lease;
        }
        return new SharedAggregateLease() {
            @Override
            public CompletableFuture<FragmentAggregateRows> read(FragmentPlan fragment) {
                return lease.read(fragment).thenApply(rows -> {
                    repeatRead(demand.sharedAggregate(), fragment.slice());
                    return rows;
                });
            }

            @Override
            public long getTransferredBytes() {
                return lease.getTransferredBytes();
            }

            @Override
            public long getChargedBytes(IntRanges siteIds) {
                return lease.getChargedBytes(siteIds);
            }

            @Override
            public void close() {
                lease.close();
            }
        };
    }

    /** Starts a fragment's read in the background, at most once for each checkpoint. */
    private void repeatRead(SharedAggregate sharedAggregate, Slice fragment) {
        long version = held.getCheckpointVersion();
        List<Object> key = List.of(sharedAggregate.slice().definition(), fragment);
        if (addRead(key, version)) {
            CompletableFuture<?> read = readerFactory.startBackgroundRead(
                    sites,
                    sharedAggregate.slice().definition(),
                    fragment,
                    SharedAggregateReads.createForCheckpoint(version));
            runningReads.put(key, read);
            var _ = read.thenRun(() -> runningReads.remove(key, read));
        }
    }

    private synchronized boolean addRead(List<Object> key, long version) {
        if (startedVersion != version) {
            startedVersion = version;
            startedReads.clear();
        }
        return startedReads.add(key);
    }
}
