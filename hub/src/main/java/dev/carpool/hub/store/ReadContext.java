package dev.carpool.hub.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.engine.compute.WorkerPool;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The version at which one lease reads, and the bytes that it has transferred and saved. It is thread-safe. */
public final class ReadContext {
    private final long version;
    private final IntFunction<List<Long>> queryIdsBySite;
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    /** One query's share of the transferred bytes. */
    @GuardedBy("this")
    private final Map<Integer, Long> chargedBytesBySite = new HashMap<>();

    @GuardedBy("this")
    private long transferredBytes;

    /** The sites whose aggregate rows were fetched whole, and the size of those. */
    @GuardedBy("this")
    private final Set<Integer> fetchedSites = new HashSet<>();

    @GuardedBy("this")
    private long fetchedBytes;

    /** The bytes of aggregate rows that no read's savings have been reduced by yet. */
    @GuardedBy("this")
    private long undeductedBytes;

    public ReadContext(long version, List<Long> queryIds) {
        this(version, _ -> queryIds);
    }

    public ReadContext(long version, IntFunction<List<Long>> queryIdsBySite) {
        this.version = version;
        this.queryIdsBySite = queryIdsBySite;
    }

    public long version() {
        return version;
    }

    /** Returns the queries that a site's transfers are charged to; none for background work. */
    public List<Long> getQueryIds(int siteId) {
        return queryIdsBySite.apply(siteId);
    }

    public void close() {
        closed.complete(true);
    }

    public boolean isClosed() {
        return closed.isDone();
    }

    public CarpoolException createClosedException() {
        return new CarpoolException(ErrorCode.QUERY_CANCELED, "The lease on the cover is closed: version=" + version);
    }

    /** Waits for a future that others share, or until the lease closes. */
    public <T> T await(CompletableFuture<T> future) {
        if (!future.isDone()) {
            CompletableFuture.anyOf(future, closed).exceptionally(_ -> false).join();
        }
        if (isClosed()) {
            throw createClosedException();
        }
        return WorkerPool.await(future);
    }

    public synchronized long getTransferredBytes() {
        return transferredBytes;
    }

    public synchronized long getChargedBytes(IntRanges sites) {
        return chargedBytesBySite.entrySet().stream()
                .filter(entry -> sites.contains(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    /** Records a transfer of a read's aggregate rows. plainBytes is their size without a dictionary, or -1 for a diff. */
    public synchronized void recordAggregateRows(int siteId, long byteCount, long plainBytes) {
        recordTransfer(siteId, byteCount);
        undeductedBytes += byteCount + Materializer.REQUEST_BYTES;
        if (plainBytes >= 0) {
            fetchedSites.add(siteId);
            fetchedBytes += plainBytes + Materializer.REQUEST_BYTES;
        }
    }

    synchronized void recordTransfer(int siteId, long byteCount) {
        transferredBytes += byteCount;
        chargedBytesBySite.merge(
                siteId, Math.ceilDiv(byteCount, Math.max(1, getQueryIds(siteId).size())), Long::sum);
    }

    /**
     * Returns the bytes that some reads of a fragment have saved, where each is one query at one site. A fragment's own
     * transfer is at most as large as its cover, so one that shared nothing has saved nothing, however wrong the estimate
     * is.
     *
     * @param readsColumns whether columns supplied some dates, which the cover's transfer then lacks
     */
    public synchronized long computeSavings(long estimatedBytes, long readCount, boolean readsColumns) {
        long unsharedBytes = fetchedSites.isEmpty() || readsColumns
                ? estimatedBytes * readCount
                : Math.min(estimatedBytes * readCount, fetchedBytes * readCount / fetchedSites.size());
        long deductedBytes = Math.min(unsharedBytes, undeductedBytes);
        undeductedBytes -= deductedBytes;
        return unsharedBytes - deductedBytes;
    }
}
