package dev.carpool.hub.store;

import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The bytes that a hub may retain: retention.budget_mib, or less if its disk has less. It is thread-safe. */
final class DiskBudget {
    private static final Logger LOG = LoggerFactory.getLogger(DiskBudget.class);

    /** New columns and standby copies stop at this share of the limit, so that they do not evict what is in use. */
    static final double TARGET_SHARE = 0.8;

    /** Results and spilling statements share the disk. They keep this much, and a tenth of the rest. */
    private static final long RESERVED_BYTES = 512 << 20;

    /** Without any disk space, a hub still retains this much on its heap. */
    private static final long MIN_LIMIT_BYTES = 64 << 20;

    /** A segment is scanned in place, so it is larger than its transfer. */
    private static final int STORED_BYTES_PER_TRANSFERRED_BYTE = 3;

    private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(30);

    private final StoreSettings settings;
    private final StoreClock clock;
    private final LongSupplier getUsableBytes;
    private final AtomicLong deletedBytes = new AtomicLong();
    private volatile long heldBytes;
    private volatile long limitBytes;
    private volatile OptionalLong failureNanos = OptionalLong.empty();

    DiskBudget(StoreSettings settings, StoreClock clock, LongSupplier getUsableBytes) {
        this.settings = settings;
        this.clock = clock;
        this.getUsableBytes = getUsableBytes;
        setHeldBytes(0);
    }

    long getHeldBytes() {
        return heldBytes;
    }

    long getLimitBytes() {
        return limitBytes;
    }

    /** Records the size of the retained data, and measures the disk again. */
    void setHeldBytes(long byteCount) {
        heldBytes = byteCount;
        long availableBytes = byteCount + deletedBytes.get() + getUsableBytes.getAsLong() - RESERVED_BYTES;
        limitBytes = Math.min(settings.budgetBytes(), Math.max(MIN_LIMIT_BYTES, availableBytes / 10 * 9));
    }

    boolean isDiskFull() {
        return getUsableBytes.getAsLong() < RESERVED_BYTES / 2;
    }

    boolean hasSpaceForWrites() {
        return !hasRecentFailure() && !isDiskFull();
    }

    boolean hasSpaceForColumns(long transferBytes) {
        return hasSpace(STORED_BYTES_PER_TRANSFERRED_BYTE * transferBytes);
    }

    /** While writes fail, new segments would stay on the heap, so there is no space. */
    boolean hasSpace(long byteCount) {
        return !hasRecentFailure() && (double) (heldBytes + byteCount) <= TARGET_SHARE * (double) limitBytes;
    }

    /** Returns the bytes that are left below the target, and none while writes fail. */
    long getSpareBytes() {
        return hasSpaceForWrites() ? (long) (TARGET_SHARE * (double) limitBytes) - heldBytes : 0;
    }

    void recordWriteFailure(IOException error) {
        if (!hasRecentFailure()) {
            LOG.warn(
                    "Cannot write retained data, so it stays on the heap and no columns are added: {}",
                    error.toString());
        }
        failureNanos = OptionalLong.of(clock.getNanos());
    }

    /** A deleted file occupies the disk until a garbage collection has ended its mapping. */
    void recordDeletion(long byteCount) {
        if (deletedBytes.addAndGet(byteCount) > RESERVED_BYTES / 2) {
            deletedBytes.set(0);
            System.gc();
        }
    }

    private boolean hasRecentFailure() {
        OptionalLong nanos = failureNanos;
        return nanos.isPresent() && !clock.hasElapsed(nanos.getAsLong(), FAILURE_TIMEOUT);
    }
}
