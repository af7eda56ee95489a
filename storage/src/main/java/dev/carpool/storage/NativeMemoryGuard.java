package dev.carpool.storage;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops statements whose values outgrow the process. DuckDB's memory_limit does not count the text in the vectors that pass
 * between its operators, and a vector has 2,048 values of any size.
 *
 * <p>The process's memory does not tell which statement has used it. So each statement during which it grew past the limit is
 * interrupted, and they are repeated one at a time. It is thread-safe.
 */
public final class NativeMemoryGuard {
    private static final Logger LOG = LoggerFactory.getLogger(NativeMemoryGuard.class);
    private static final Path STATUS_FILE = Path.of("/proc/self/status");
    private static final String RESIDENT_FIELD = "RssAnon:";

    /** For the JVM itself, network buffers, and ordinary vectors. */
    private static final long OVERHEAD_BYTES = 512 << 20;

    /** Memory that stays above the limit for another reason must not stop every statement. */
    private static final long MIN_GROWTH_BYTES = 256 << 20;

    /** An endless repetition delays the others by at most this. */
    private static final long MAX_TURN_WAIT_SECONDS = 10;

    private static final Lock REPETITION_LOCK = new ReentrantLock(true);

    private final long limitBytes;
    private final LongSupplier nativeBytes;

    NativeMemoryGuard(long limitBytes, LongSupplier nativeBytes) {
        this.limitBytes = limitBytes;
        this.nativeBytes = nativeBytes;
    }

    /** {@code databaseMib} is the sum of the memory limits of the process's databases. */
    public static NativeMemoryGuard create(long databaseMib) {
        return new NativeMemoryGuard((databaseMib << 20) + OVERHEAD_BYTES, NativeMemoryGuard::readNativeBytes);
    }

    /**
     * Calls {@code work}, at most twice. It must run its statements through {@link CancellationScope#callDatabase}. Throws
     * PROGRAM_LIMIT_EXCEEDED if the memory passes the limit both times.
     */
    public <T> T call(Supplier<T> work) {
        AtomicBoolean isExceeded = new AtomicBoolean();
        try {
            return callWatched(work, isExceeded);
        } catch (CarpoolException e) {
            if (!isExceeded.getAndSet(false)) {
                throw e;
            }
            LOG.warn(
                    "Repeating a statement during which memory outside the heap exceeded limit_mib={}",
                    limitBytes >> 20);
        }
        boolean isLocked = awaitTurn();
        try {
            return callWatched(work, isExceeded);
        } catch (CarpoolException e) {
            throw isExceeded.get()
                    ? new CarpoolException(
                            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                            "The query's intermediate values exceed the node's limit of %d MiB outside the heap"
                                    .formatted(limitBytes >> 20),
                            e)
                    : e;
        } finally {
            if (isLocked) {
                REPETITION_LOCK.unlock();
            }
        }
    }

    /** The memory is first read at the first poll, which short statements never reach. */
    private <T> T callWatched(Supplier<T> work, AtomicBoolean isExceeded) {
        AtomicLong minBytes = new AtomicLong(Long.MAX_VALUE);
        return CancellationScope.call(
                () -> {
                    long byteCount = nativeBytes.getAsLong();
                    long growthBytes = byteCount - minBytes.accumulateAndGet(byteCount, Math::min);
                    if (byteCount > limitBytes && growthBytes > MIN_GROWTH_BYTES) {
                        isExceeded.set(true);
                    }
                    return isExceeded.get();
                },
                work);
    }

    private static boolean awaitTurn() {
        try {
            return REPETITION_LOCK.tryLock(MAX_TURN_WAIT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The node is stopping", e);
        }
    }

    /** Returns a lower bound on the resident memory outside the heap, or 0 on a system other than Linux. */
    private static long readNativeBytes() {
        try {
            long residentKib = Files.readAllLines(STATUS_FILE).stream()
                    .filter(line -> line.startsWith(RESIDENT_FIELD))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
            return Math.max(
                    0,
                    (residentKib << 10)
                            - ManagementFactory.getMemoryMXBean()
                                    .getHeapMemoryUsage()
                                    .getCommitted());
        } catch (IOException e) {
            return 0;
        }
    }
}
