package dev.carpool.hub.link;

/**
 * Bounds the heap that a hub's bulk downloads hold, over all sites. A download that does not fit stays in its site's
 * spool until others finish. Background downloads have a further budget of half the size, so they never delay a query's.
 * One download of each kind is always admitted.
 */
final class DownloadBudget {
    private final long maxBytes;
    private long queryBytes;
    private long backgroundBytes;

    DownloadBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    synchronized boolean tryReserve(long byteCount, boolean isBackground) {
        long reservedBytes = isBackground ? backgroundBytes : queryBytes;
        boolean isAdmitted =
                reservedBytes == 0 || reservedBytes + byteCount <= (isBackground ? maxBytes / 2 : maxBytes);
        addReservedBytes(isAdmitted ? byteCount : 0, isBackground);
        return isAdmitted;
    }

    synchronized void release(long byteCount, boolean isBackground) {
        addReservedBytes(-byteCount, isBackground);
    }

    private void addReservedBytes(long byteCount, boolean isBackground) {
        if (isBackground) {
            backgroundBytes += byteCount;
        } else {
            queryBytes += byteCount;
        }
    }
}
