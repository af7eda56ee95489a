package dev.carpool.engine.memory;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the rows that threads hold decoded at one time. Work beyond the capacity waits in
 * arrival order, and work that exceeds it by itself runs alone. It is thread-safe.
 */
public final class DecodingLimiter {
    /** For change logs and segments. Sorting and encoding them takes about four times their size, or an eighth of the heap. */
    public static final DecodingLimiter PROCESS =
            new DecodingLimiter(Runtime.getRuntime().maxMemory() / 32);

    private final int capacityKib;
    private final Semaphore freeKib;

    public DecodingLimiter(long capacityBytes) {
        capacityKib = Math.toIntExact(capacityBytes >> 10);
        freeKib = new Semaphore(capacityKib, true);
    }

    /** The work must not call this method, nor wait for a thread that may be waiting here. */
    public <T> T call(long decodedBytes, Supplier<T> work) {
        int requiredKib = Math.clamp(decodedBytes >> 10, 1, capacityKib);
        freeKib.acquireUninterruptibly(requiredKib);
        try {
            return work.get();
        } finally {
            freeKib.release(requiredKib);
        }
    }
}
