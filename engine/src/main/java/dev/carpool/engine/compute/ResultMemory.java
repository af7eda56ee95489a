package dev.carpool.engine.compute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.engine.memory.ChunkBudget;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.memory.MemoryPool.Purpose;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the chunks of one evaluation while they grow. A worker cannot wait for memory, so an evaluation that does not
 * fit discards its chunks, waits until the largest result would fit, and runs again. That reservation takes at most
 * half of the pool, which excludes other large results and leaves the rest to scans and downloads. It is thread-safe.
 */
final class ResultMemory {
    /** Chunks up to this fraction of the pool need no reservation. */
    private static final int UNRESERVED_DIVISOR = 256;

    private final MemoryPool memory;
    private final long grantedBytes;
    private final ChunkBudget.Account account = ChunkBudget.PROCESS.openAccount();

    @GuardedBy("this")
    private MemoryPool.@Nullable Reservation reservation;

    @GuardedBy("this")
    private long byteCount;

    private static final class PoolExhaustedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        PoolExhaustedException(long byteCount) {
            super("The memory pool has no space for a result of byteCount=" + byteCount);
        }
    }

    /** Blocks until grantedBytes are reserved. With 0, it is a first attempt. */
    ResultMemory(MemoryPool memory, long grantedBytes) {
        this.memory = memory;
        this.grantedBytes = grantedBytes;
        reservation = grantedBytes == 0 ? null : memory.reserve(Purpose.RESULT, grantedBytes);
    }

    /** Runs an evaluation once or twice. It blocks, so call it on a virtual thread. */
    static <T> T runEvaluation(MemoryPool memory, long maxResultBytes, Function<ResultMemory, T> evaluation) {
        try {
            return new ResultMemory(memory, 0).runAttempt(evaluation);
        } catch (PoolExhaustedException _) {
            return new ResultMemory(memory, Math.clamp(maxResultBytes, 1, memory.getCapacityBytes() / 2))
                    .runAttempt(evaluation);
        }
    }

    /** Counts a chunk, or stops a first attempt by throwing. */
    synchronized void addBytes(long addedBytes) {
        byteCount += addedBytes;
        growReservation();
        account.addBytes(addedBytes);
    }

    @GuardedBy("this")
    private void growReservation() {
        if (byteCount <= Math.max(grantedBytes, memory.getCapacityBytes() / UNRESERVED_DIVISOR)) {
            return;
        }
        if (reservation == null) {
            reservation = memory.tryReserve(Purpose.RESULT, byteCount)
                    .orElseThrow(() -> new PoolExhaustedException(byteCount));
        } else if (grantedBytes > 0) {
            reservation.resize(byteCount);
        } else if (!reservation.tryResize(byteCount)) {
            throw new PoolExhaustedException(byteCount);
        }
    }

    /** Forgets chunks that were discarded. The reservation follows at the next chunk. */
    synchronized void subtractBytes(long discardedBytes) {
        byteCount -= discardedBytes;
        account.addBytes(-discardedBytes);
    }

    private <T> T runAttempt(Function<ResultMemory, T> evaluation) {
        try (account) {
            return evaluation.apply(this);
        } finally {
            releaseReservation();
        }
    }

    private synchronized void releaseReservation() {
        if (reservation != null) {
            reservation.close();
        }
    }
}
