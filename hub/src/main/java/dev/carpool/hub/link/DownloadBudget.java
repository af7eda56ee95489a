package dev.carpool.hub.link;

/**
 * Bounds the heap that a hub's bulk downloads hold, over all sites. A download that does not fit stays in its site's
 * spool until others finish. One download is always admitted.
 */
final class DownloadBudget {
    private final long maxBytes;
    private long reservedBytes;

    DownloadBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    synchronized boolean tryReserve(long byteCount) {
        boolean isAdmitted = reservedBytes == 0 || reservedBytes + byteCount <= maxBytes;
        reservedBytes += isAdmitted ? byteCount : 0;
        return isAdmitted;
    }

    synchronized void release(long byteCount) {
        reservedBytes -= byteCount;
    }
}
