package dev.carpool.hub.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.engine.compute.WorkerPool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The version at which one lease reads, and the bytes that it has transferred and saved. It is thread-safe. */
public final class ReadContext {
    private final long version;
    private final IntFunction<List<Long>> queryIdsBySite;
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    @GuardedBy("this")
    private final Map<Integer, SiteBytes> bytesBySite = new HashMap<>();

    @GuardedBy("this")
    private long transferredBytes;

    private static final class SiteBytes {
        /** The size of the aggregate rows that were fetched whole. */
        private long fetchedBytes;

        /** The transferred bytes that no read's savings have been reduced by yet. */
        private long undeductedBytes;

        /** One query's share of the transferred bytes. */
        private long chargedBytes;
    }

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
        return bytesBySite.entrySet().stream()
                .filter(entry -> sites.contains(entry.getKey()))
                .mapToLong(entry -> entry.getValue().chargedBytes)
                .sum();
    }

    /** Records a transfer of all of a read's aggregate rows or columns, or else of a diff. */
    public synchronized void recordTransfer(int siteId, long byteCount, boolean isWhole) {
        transferredBytes += byteCount;
        SiteBytes bytes = bytesBySite.computeIfAbsent(siteId, _ -> new SiteBytes());
        bytes.chargedBytes +=
                Math.ceilDiv(byteCount, Math.max(1, getQueryIds(siteId).size()));
        bytes.undeductedBytes += byteCount + Materializer.REQUEST_BYTES;
        bytes.fetchedBytes += isWhole ? byteCount + Materializer.REQUEST_BYTES : 0;
    }

    /**
     * Returns the bytes that a fragment has saved at a site. Its own transfer is at most as large as its cover, so a
     * fragment that shared nothing has saved nothing, however wrong the estimate is.
     */
    public synchronized long computeSavings(int siteId, long estimatedBytes, int queryCount) {
        SiteBytes bytes = bytesBySite.get(siteId);
        if (bytes == null) {
            return estimatedBytes * queryCount;
        }
        long unsharedBytes =
                (bytes.fetchedBytes > 0 ? Math.min(estimatedBytes, bytes.fetchedBytes) : estimatedBytes) * queryCount;
        long deductedBytes = Math.min(unsharedBytes, bytes.undeductedBytes);
        bytes.undeductedBytes -= deductedBytes;
        return unsharedBytes - deductedBytes;
    }
}
