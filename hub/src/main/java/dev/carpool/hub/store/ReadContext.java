package dev.carpool.hub.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.hub.compute.WorkerPool;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The version at which one lease reads, and the bytes that it has transferred and saved. It is thread-safe. */
final class ReadContext {
    private final long version;
    private final List<Long> queryIds;
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    @GuardedBy("this")
    private final Map<Integer, SiteBytes> bytesBySite = new HashMap<>();

    @GuardedBy("this")
    private long transferredBytes;

    private static final class SiteBytes {
        /** The size of the cells that were fetched whole. */
        private long fetchedBytes;

        /** The transferred bytes that no read's savings have been reduced by yet. */
        private long undeductedBytes;
    }

    ReadContext(long version, List<Long> queryIds) {
        this.version = version;
        this.queryIds = queryIds;
    }

    long version() {
        return version;
    }

    List<Long> queryIds() {
        return queryIds;
    }

    void close() {
        closed.complete(true);
    }

    boolean isClosed() {
        return closed.isDone();
    }

    CarpoolException createClosedException() {
        return new CarpoolException(ErrorCode.QUERY_CANCELED, "The lease on the cover is closed: version=" + version);
    }

    /** Waits for a future that others share, or until the lease closes. */
    <T> T await(CompletableFuture<T> future) {
        if (!future.isDone()) {
            CompletableFuture.anyOf(future, closed).exceptionally(_ -> false).join();
        }
        if (isClosed()) {
            throw createClosedException();
        }
        return WorkerPool.await(future);
    }

    synchronized long getTransferredBytes() {
        return transferredBytes;
    }

    /** Records a transfer of all of a read's cells or columns, or else of a diff. */
    synchronized void recordTransfer(int siteId, long byteCount, boolean isWhole) {
        transferredBytes += byteCount;
        SiteBytes bytes = bytesBySite.computeIfAbsent(siteId, _ -> new SiteBytes());
        bytes.undeductedBytes += byteCount + Materializer.REQUEST_BYTES;
        bytes.fetchedBytes += isWhole ? byteCount + Materializer.REQUEST_BYTES : 0;
    }

    /**
     * Returns the bytes that a fragment has saved at a site. Its own transfer is at most as large as its cover, so a
     * fragment that shared nothing has saved nothing, however wrong the estimate is.
     */
    synchronized long computeSavings(int siteId, long estimatedBytes, int queryCount) {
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
