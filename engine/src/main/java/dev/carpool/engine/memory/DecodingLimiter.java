package dev.carpool.engine.memory;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the rows of change logs and segments that threads hold decoded at one time. Work beyond the capacity waits in
 * arrival order, and work that exceeds it by itself runs alone. It is thread-safe.
 */
public final class DecodingLimiter {
    /** Sorting and encoding rows takes about four times their decoded size, so this is an eighth of the heap. */
    public static final DecodingLimiter PROCESS =
            new DecodingLimiter(Runtime.getRuntime().maxMemory() / 32);

    private final int capacityKib;
    private final Semaphore freeKib;

    DecodingLimiter(long capacityBytes) {
        capacityKib = Math.toIntExact(capacityBytes >> 10);
        freeKib = new Semaphore(capacityKib, true);
    }

    /** The work must wait for no other thread, and must not call this method. A CPU worker may then wait here. */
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
