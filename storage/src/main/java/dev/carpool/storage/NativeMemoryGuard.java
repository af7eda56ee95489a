package dev.carpool.storage;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops statements whose values outgrow the process. DuckDB's memory_limit does not count the text in the vectors that pass
 * between its operators, and a vector has 2,048 values of any size.
 *
 * <p>The process's memory does not tell which statement has used it. So each statement during which it grew past the limit is
 * interrupted, and they are repeated one at a time. New statements still start meanwhile, so one that is interrupted again
 * beside another runs a third time, while the others wait. It is thread-safe.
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

    private static final Statements PROCESS_STATEMENTS = new Statements();

    private final long limitBytes;
    private final LongSupplier nativeBytes;
    private final Statements statements;

    /** The watched statements of all guards that read the same memory. */
    private static final class Statements {
        final Semaphore repetitionPermits = new Semaphore(1, true);
        final Semaphore runPermits = new Semaphore(Integer.MAX_VALUE, true);
        final AtomicInteger runningCount = new AtomicInteger();
    }

    private record Permits(Semaphore semaphore, int count) {}

    /** One run of a statement. */
    private static final class Attempt {
        volatile boolean isExceeded;
        volatile boolean hasOverlapped;
    }

    NativeMemoryGuard(long limitBytes, LongSupplier nativeBytes) {
        this(limitBytes, nativeBytes, new Statements());
    }

    private NativeMemoryGuard(long limitBytes, LongSupplier nativeBytes, Statements statements) {
        this.limitBytes = limitBytes;
        this.nativeBytes = nativeBytes;
        this.statements = statements;
    }

    /** {@code databaseMib} is the sum of the memory limits of the process's databases. */
    public static NativeMemoryGuard create(long databaseMib) {
        return new NativeMemoryGuard(
                (databaseMib << 20) + OVERHEAD_BYTES, NativeMemoryGuard::readNativeBytes, PROCESS_STATEMENTS);
    }

    /**
     * Calls {@code work}, at most three times. It must run its statements through {@link CancellationScope#callDatabase}.
     * Throws PROGRAM_LIMIT_EXCEEDED if the memory passes the limit during a repetition beside no other statement, and
     * OUT_OF_MEMORY, which callers retry, if no repetition ran by itself.
     */
    public <T> T call(Supplier<T> work) {
        Permits shared = new Permits(statements.runPermits, 1);
        List<List<Permits>> permitsByAttempt = List.of(
                List.of(shared),
                List.of(new Permits(statements.repetitionPermits, 1), shared),
                List.of(new Permits(statements.runPermits, Integer.MAX_VALUE)));
        for (int index = 0; ; index++) {
            Attempt attempt = new Attempt();
            try {
                return callWithPermits(permitsByAttempt.get(index), () -> callWatched(work, attempt));
            } catch (CarpoolException e) {
                if (!attempt.isExceeded) {
                    throw e;
                }
                if (index > 0 && !attempt.hasOverlapped) {
                    throw new CarpoolException(
                            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                            "The query's intermediate values exceed the node's limit of %d MiB outside the heap"
                                    .formatted(limitBytes >> 20),
                            e);
                }
                if (index == permitsByAttempt.size() - 1) {
                    throw new CarpoolException(
                            ErrorCode.OUT_OF_MEMORY,
                            "The running queries exceed the node's limit of %d MiB outside the heap"
                                    .formatted(limitBytes >> 20),
                            e);
                }
                LOG.warn(
                        "Repeating a statement during which memory outside the heap exceeded limit_mib={}",
                        limitBytes >> 20);
            }
        }
    }

    /** The memory is first read at the first poll, which short statements never reach. */
    private <T> T callWatched(Supplier<T> work, Attempt attempt) {
        AtomicLong minBytes = new AtomicLong(Long.MAX_VALUE);
        statements.runningCount.incrementAndGet();
        try {
            return CancellationScope.call(
                    () -> {
                        if (statements.runningCount.get() > 1) {
                            attempt.hasOverlapped = true;
                        }
                        long byteCount = nativeBytes.getAsLong();
                        long growthBytes = byteCount - minBytes.accumulateAndGet(byteCount, Math::min);
                        if (byteCount > limitBytes && growthBytes > MIN_GROWTH_BYTES) {
                            attempt.isExceeded = true;
                        }
                        return attempt.isExceeded;
                    },
                    work);
        } finally {
            statements.runningCount.decrementAndGet();
        }
    }

    /** Goes on without the permits that are not free in time. Those that exclude all other statements expire. */
    private static <T> T callWithPermits(List<Permits> required, Supplier<T> body) {
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        try {
            for (Permits permits : required) {
                if (permits.semaphore().tryAcquire(permits.count(), MAX_TURN_WAIT_SECONDS, TimeUnit.SECONDS)) {
                    var _ = end.thenRun(() -> permits.semaphore().release(permits.count()));
                    if (permits.count() > 1) {
                        var _ = end.completeOnTimeout(true, MAX_TURN_WAIT_SECONDS, TimeUnit.SECONDS);
                    }
                }
            }
            return body.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The node is stopping", e);
        } finally {
            end.complete(true);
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
