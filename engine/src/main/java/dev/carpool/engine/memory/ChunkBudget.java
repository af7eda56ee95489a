package dev.carpool.engine.memory;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.sun.management.HotSpotDiagnosticMXBean;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.lang.management.ManagementFactory;

/**
 * Bounds the chunks that the running steps of all queries hold. They cannot spill, and the {@link MemoryPool} grants each
 * purpose one reservation of any size, so their sum could exceed the heap. It is thread-safe.
 */
public final class ChunkBudget {
    public static final ChunkBudget PROCESS =
            new ChunkBudget(Runtime.getRuntime().maxMemory() / 8 * 5);

    /** It is 0 unless the collector is G1. */
    private static final long REGION_BYTES =
            Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("G1HeapRegionSize")
                    .getValue());

    /** A step that holds at most this fraction of the capacity never fails for the others. */
    private static final int SMALL_STEP_DIVISOR = 16;

    private final long capacityBytes;

    @GuardedBy("this")
    private long totalBytes;

    /** The chunks of one step. Once it is closed, it counts nothing. */
    public final class Account implements AutoCloseable {
        private long byteCount;
        private boolean isClosed;

        private Account() {}

        /**
         * Counts chunks, or releases them if addedBytes is negative. Throws PROGRAM_LIMIT_EXCEEDED if this step exceeds the capacity, and
         * OUT_OF_MEMORY, after which the leader repeats the query, if it does so only with other steps.
         */
        public void addBytes(long addedBytes) {
            synchronized (ChunkBudget.this) {
                if (isClosed) {
                    return;
                }
                byteCount += addedBytes;
                totalBytes += addedBytes;
                if (addedBytes >= 0 && totalBytes > capacityBytes && byteCount > capacityBytes / SMALL_STEP_DIVISOR) {
                    throw new CarpoolException(
                            byteCount > capacityBytes ? ErrorCode.PROGRAM_LIMIT_EXCEEDED : ErrorCode.OUT_OF_MEMORY,
                            "Compressed intermediate rows exceed %d MiB of a hub's heap; add a filter or an aggregate"
                                    .formatted(capacityBytes >> 20));
                }
            }
        }

        @Override
        public void close() {
            synchronized (ChunkBudget.this) {
                totalBytes -= byteCount;
                byteCount = 0;
                isClosed = true;
            }
        }
    }

    ChunkBudget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Returns the heap that a chunk takes. G1 gives an array of over half a region whole regions of its own. */
    public static long measureChunk(byte[] chunk) {
        return REGION_BYTES == 0 || chunk.length <= REGION_BYTES / 2
                ? chunk.length
                : Math.ceilDiv(chunk.length, REGION_BYTES) * REGION_BYTES;
    }

    /** Estimates the heap that chunks take, of which only the total length is known. */
    public static long estimateChunks(long byteCount) {
        return byteCount + byteCount / 2;
    }

    public Account openAccount() {
        return new Account();
    }
}
