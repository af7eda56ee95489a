package dev.carpool.gateway.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.gateway.copy.ParquetEncoder;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the Parquet exports that run at a time, since each holds about 10 MiB. While no slot is free, a new export takes
 * that of one whose client has stalled. Thread-safe.
 */
final class ParquetSlots {
    /** An export is stalled once it has waited this long for its client to read {@link #PROGRESS_BYTES}. */
    static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

    static final int PROGRESS_BYTES = 1 << 20;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final Semaphore freeSlots;
    private final Duration acquireTimeout;
    private final LongSupplier nanoClock;
    private final Set<Slot> usedSlots = ConcurrentHashMap.newKeySet();

    ParquetSlots(int slotCount, Duration acquireTimeout, LongSupplier nanoClock) {
        freeSlots = new Semaphore(slotCount, true);
        this.acquireTimeout = acquireTimeout;
        this.nanoClock = nanoClock;
    }

    /**
     * Returns a slot that writes to output. Throws INSUFFICIENT_RESOURCES if none is free within acquireTimeout.
     *
     * @param disconnect makes a blocked write of output fail
     */
    Slot acquireSlot(ParquetEncoder.Output output, Runnable disconnect) {
        long startNanos = nanoClock.getAsLong();
        try {
            while (!freeSlots.tryAcquire(POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
                if (!disconnectStalledExport() && nanoClock.getAsLong() - startNanos >= acquireTimeout.toNanos()) {
                    throw new CarpoolException(
                            ErrorCode.INSUFFICIENT_RESOURCES,
                            "Too many exports are running at this coordinator; repeat the COPY later");
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The coordinator is stopping", e);
        }
        Slot slot = new Slot(output, disconnect);
        usedSlots.add(slot);
        return slot;
    }

    /** Returns false if no export is stalled. */
    private boolean disconnectStalledExport() {
        for (Slot slot : List.copyOf(usedSlots)) {
            if (slot.isStalled() && usedSlots.remove(slot)) {
                Metrics.counter("carpool.postgres.stalled_exports").increment();
                slot.disconnect.run();
                return true;
            }
        }
        return false;
    }

    /** The output of one export, which measures its waits for the client. */
    final class Slot implements ParquetEncoder.Output, AutoCloseable {
        private final ParquetEncoder.Output output;
        private final Runnable disconnect;

        /** The start of the current write minus waitNanos; null between writes. */
        private volatile @Nullable Long waitStartNanos;

        private long waitNanos;
        private long byteCount;

        private Slot(ParquetEncoder.Output output, Runnable disconnect) {
            this.output = output;
            this.disconnect = disconnect;
        }

        @Override
        public void writeBytes(byte[] bytes) throws IOException {
            long startNanos = nanoClock.getAsLong() - waitNanos;
            waitStartNanos = startNanos;
            output.writeBytes(bytes);
            waitStartNanos = null;
            waitNanos = nanoClock.getAsLong() - startNanos;
            byteCount += bytes.length;
            if (byteCount >= PROGRESS_BYTES) {
                byteCount = 0;
                waitNanos = 0;
            }
        }

        @Override
        public void close() {
            usedSlots.remove(this);
            freeSlots.release();
        }

        private boolean isStalled() {
            Long startNanos = waitStartNanos;
            return startNanos != null && nanoClock.getAsLong() - startNanos >= STALL_TIMEOUT.toNanos();
        }
    }
}
