package dev.carpool.hub.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;

/**
 * Bounds the decoded size of the change logs of all of a hub's sites, since one read can hold the changes of each.
 * A site can always fill its share, which is the capacity divided by the number of sites. It is thread-safe.
 */
final class LogBudget {
    /** The capacity, as a multiple of maxChangeBytes. */
    private static final int CAPACITY_FACTOR = 4;

    /** An append below this fraction of a share may exceed the capacity, so that ordinary commits follow a bulk change. */
    private static final int SMALL_APPEND_DIVISOR = 8;

    private final long maxChangeBytes;
    private final long capacityBytes;

    @GuardedBy("this")
    private long totalBytes;

    @GuardedBy("this")
    private int siteCount;

    /** The logs of one site. */
    final class Account {
        private long byteCount;

        /** Counts bytes that are about to be downloaded or appended, until the next {@link #setBytes}, if they fit. */
        boolean tryAddBytes(long addedBytes) {
            synchronized (LogBudget.this) {
                long shareBytes = getShareBytes();
                long limitBytes = addedBytes <= shareBytes / SMALL_APPEND_DIVISOR ? 2 * capacityBytes : capacityBytes;
                if (addedBytes > 0 && totalBytes + addedBytes > limitBytes && byteCount + addedBytes > shareBytes) {
                    return false;
                }
                setBytes(byteCount + addedBytes);
                return true;
            }
        }

        void setBytes(long newByteCount) {
            synchronized (LogBudget.this) {
                totalBytes += newByteCount - byteCount;
                byteCount = newByteCount;
            }
        }
    }

    /** maxChangeBytes is the limit of one append. */
    LogBudget(long maxChangeBytes) {
        this.maxChangeBytes = maxChangeBytes;
        this.capacityBytes = CAPACITY_FACTOR * maxChangeBytes;
    }

    synchronized Account createAccount() {
        siteCount++;
        return new Account();
    }

    long getMaxChangeBytes() {
        return maxChangeBytes;
    }

    /** Returns the size above which maintenance shortens a log. It falls once the logs fill half of the capacity. */
    synchronized long getTrimBytes() {
        return totalBytes > capacityBytes / 2 ? getShareBytes() / CAPACITY_FACTOR : maxChangeBytes;
    }

    private synchronized long getShareBytes() {
        return capacityBytes / Math.max(1, siteCount);
    }
}
