package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.storage.version.StoreState.Incarnation;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Stores the version from which every snapshot has the commits that the rows of the store's copy may have named as
 * min_version. The site must give its writers no lower version, since they may name it at another site. It is
 * thread-safe.
 */
public final class CopyBarrier {
    /** Covers a reconnect to a hub and the leader's admission. */
    private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(15);

    private final StoreTables tables;
    private final CommitQueue queue;
    private final StoreWriter writer;

    CopyBarrier(StoreTables tables, CommitQueue queue, StoreWriter writer) {
        this.tables = tables;
        this.queue = queue;
        this.writer = writer;
    }

    /** Durably raises the barrier to {@code version}, unless another copy has replaced {@code copyId}. */
    public void admitCopy(long copyId, long version) {
        writer.runLocked(() -> {
            Incarnation own = tables.getState().incarnation();
            if (own.copyId() == copyId && version > own.barrierVersion()) {
                StoreState state = tables.getState().withChangedIncarnation(own.withBarrierVersion(version));
                queue.applyBarrier(state);
                tables.saveState(state);
            }
        });
        synchronized (this) {
            notifyAll();
        }
    }

    /** Admits the copy on an operator's statement that none of its rows named a version above {@code minVersion}. */
    public void declareMinVersion(long minVersion) {
        queue.checkMinVersion(minVersion);
        admitCopy(tables.getState().incarnation().copyId(), minVersion + 1);
    }

    /** Blocks until the copy of an available store is admitted, for at most ADMISSION_TIMEOUT. */
    public synchronized void awaitAdmission() {
        long deadlineNanos = System.nanoTime() + ADMISSION_TIMEOUT.toNanos();
        try {
            while (isPending() && !writer.isFenced() && deadlineNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether the store has a copy that is not admitted yet. */
    public boolean isPending() {
        return isPending(tables.getState().incarnation());
    }

    /** Returns the barrier's version, or 0 without a copy. Throws CANNOT_CONNECT_NOW until the copy is admitted. */
    public long getVersion() {
        StoreState state = tables.getState();
        checkAdmitted(state);
        return state.incarnation().barrierVersion();
    }

    /** Throws CANNOT_CONNECT_NOW until the copy is admitted. */
    public void checkAdmitted() {
        checkAdmitted(tables.getState());
    }

    private static void checkAdmitted(StoreState state) {
        if (isPending(state.incarnation())) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    ("Site %d has copied rows without their min_version, and returns no commit_version until it has reached"
                                    + " a hub and the leader; see docs/recovery.md")
                            .formatted(state.identity().siteId()));
        }
    }

    private static boolean isPending(Incarnation incarnation) {
        return incarnation.copyId() != 0 && incarnation.barrierVersion() == 0;
    }
}
