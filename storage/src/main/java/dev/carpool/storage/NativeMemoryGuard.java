package dev.carpool.storage;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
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
 * <p>The process's memory does not tell which statement has used it. So of the statements during which it grew past the limit,
 * the newest is interrupted and repeated. The others are interrupted only if it grows further. It is thread-safe.
 */
public final class NativeMemoryGuard {
    private static final Logger LOG = LoggerFactory.getLogger(NativeMemoryGuard.class);
    private static final Path STATUS_FILE = Path.of("/proc/self/status");
    private static final String RESIDENT_FIELD = "RssAnon:";

    /** For the JVM itself, network buffers, and ordinary vectors. */
    private static final long OVERHEAD_BYTES = 512 << 20;

    /** Memory that stays above the limit for another reason must not stop every statement. */
    private static final long MIN_GROWTH_BYTES = 256 << 20;

    /** This far above the limit, which exceeds one statement's usual overshoot, no older statement is exempt. */
    private static final long MAX_EXCESS_BYTES = 2L << 30;

    /** An endless repetition delays the others by at most this. */
    private static final long MAX_TURN_WAIT_SECONDS = 10;

    /** For this long, further growth is attributed to an interrupted statement that has not ended yet. */
    private static final long MAX_STOP_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Growth that goes on during this pause before a repetition is attributed to an older statement. */
    private static final Duration REPETITION_DELAY = Duration.ofMillis(500);

    private static final int MAX_ATTEMPT_COUNT = 3;

    /** How often newer statements are interrupted in place of an older one, unless one of them is refused. */
    private static final int MAX_EXEMPTION_COUNT = 2 * MAX_ATTEMPT_COUNT;

    private static final Statements PROCESS_STATEMENTS = new Statements();

    private final long limitBytes;
    private final LongSupplier nativeBytes;
    private final Runnable releaseFreedMemory;
    private final Statements statements;

    /** The watched statements of all guards that read the same memory. Its monitor also guards their attempts. */
    private static final class Statements {
        final Lock repetitionLock = new ReentrantLock(true);

        /** Oldest first. */
        final List<Attempt> running = new ArrayList<>();

        /** The latest reading, or Long.MAX_VALUE if no running statement has seen one. */
        long latestBytes = Long.MAX_VALUE;
    }

    /** One run of a statement. */
    private static final class Attempt {
        long minBytes;
        int exemptionCount;
        long exceededAtNanos;
        volatile boolean isExceeded;
        volatile boolean hasOverlapped;
    }

    NativeMemoryGuard(long limitBytes, LongSupplier nativeBytes) {
        this(limitBytes, nativeBytes, () -> {});
    }

    NativeMemoryGuard(long limitBytes, LongSupplier nativeBytes, Runnable releaseFreedMemory) {
        this(limitBytes, nativeBytes, releaseFreedMemory, new Statements());
    }

    private NativeMemoryGuard(
            long limitBytes, LongSupplier nativeBytes, Runnable releaseFreedMemory, Statements statements) {
        this.releaseFreedMemory = releaseFreedMemory;
        this.limitBytes = limitBytes;
        this.nativeBytes = nativeBytes;
        this.statements = statements;
    }

    /** {@code databaseMib} is the sum of the memory limits of the process's databases. */
    public static NativeMemoryGuard create(long databaseMib) {
        return create(databaseMib, () -> {});
    }

    /** {@code releaseFreedMemory} returns what an interrupted statement has freed to the operating system. */
    public static NativeMemoryGuard create(long databaseMib, Runnable releaseFreedMemory) {
        return new NativeMemoryGuard(
                (databaseMib << 20) + OVERHEAD_BYTES,
                NativeMemoryGuard::readNativeBytes,
                releaseFreedMemory,
                PROCESS_STATEMENTS);
    }

    /**
     * Calls {@code work}, which must run its statements through {@link CancellationScope#callDatabase}. Throws
     * PROGRAM_LIMIT_EXCEEDED if it is interrupted twice, or three times if other statements ran beside the second.
     */
    public <T> T call(Supplier<T> work) {
        for (int attemptCount = 1; ; attemptCount++) {
            Attempt attempt = new Attempt();
            boolean isLocked = attemptCount > 1 && awaitTurn();
            try {
                return callWatched(work, attempt);
            } catch (CarpoolException e) {
                if (!attempt.isExceeded) {
                    throw e;
                }
                if (attemptCount == MAX_ATTEMPT_COUNT || (attemptCount > 1 && !attempt.hasOverlapped)) {
                    synchronized (statements) {
                        statements.running.forEach(other -> other.exemptionCount = 0);
                    }
                    throw new CarpoolException(
                            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                            "The query's intermediate values exceed the node's limit of %d MiB outside the heap"
                                    .formatted(limitBytes >> 20),
                            e);
                }
                LOG.warn(
                        "Repeating a statement during which memory outside the heap exceeded limit_mib={}",
                        limitBytes >> 20);
            } finally {
                if (isLocked) {
                    statements.repetitionLock.unlock();
                }
            }
        }
    }

    /** The memory is first read at the first poll, which short statements never reach. */
    private <T> T callWatched(Supplier<T> work, Attempt attempt) {
        synchronized (statements) {
            attempt.minBytes = statements.latestBytes;
            statements.running.add(attempt);
        }
        try {
            return CancellationScope.call(() -> pollMemory(attempt), work);
        } catch (CarpoolException e) {
            if (attempt.isExceeded) {
                releaseFreedMemory.run();
            }
            throw e;
        } finally {
            synchronized (statements) {
                if (attempt.isExceeded) {
                    // The others start again from what the statement has left behind.
                    statements.latestBytes = nativeBytes.getAsLong();
                    statements.running.forEach(other -> other.minBytes = statements.latestBytes);
                }
                statements.running.remove(attempt);
                if (statements.running.isEmpty()) {
                    statements.latestBytes = Long.MAX_VALUE;
                }
            }
        }
    }

    /** Marks the statements that are to be interrupted, and returns whether {@code polled} is one of them. */
    private boolean pollMemory(Attempt polled) {
        synchronized (statements) {
            if (!statements.running.contains(polled)) {
                return false;
            }
            long byteCount = nativeBytes.getAsLong();
            long nowNanos = System.nanoTime();
            statements.latestBytes = byteCount;
            statements.running.forEach(attempt -> attempt.minBytes = Math.min(attempt.minBytes, byteCount));
            boolean isStopping = statements.running.stream()
                    .anyMatch(attempt -> attempt.isExceeded && nowNanos - attempt.exceededAtNanos < MAX_STOP_NANOS);
            boolean exceedsHardLimit = byteCount - limitBytes > MAX_EXCESS_BYTES;
            if (exceedsHardLimit || (byteCount > limitBytes && !isStopping)) {
                List<Attempt> suspects = statements.running.stream()
                        .filter(attempt -> byteCount - attempt.minBytes > MIN_GROWTH_BYTES)
                        .toList();
                for (Attempt attempt : suspects) {
                    if (!attempt.isExceeded
                            && (exceedsHardLimit
                                    || attempt.equals(suspects.getLast())
                                    || attempt.exemptionCount >= MAX_EXEMPTION_COUNT)) {
                        attempt.hasOverlapped = statements.running.size() > 1;
                        attempt.exceededAtNanos = nowNanos;
                        attempt.isExceeded = true;
                    } else if (!attempt.isExceeded) {
                        attempt.minBytes = byteCount;
                        attempt.exemptionCount++;
                    }
                }
            }
            return polled.isExceeded;
        }
    }

    private boolean awaitTurn() {
        try {
            Thread.sleep(REPETITION_DELAY);
            return statements.repetitionLock.tryLock(MAX_TURN_WAIT_SECONDS, TimeUnit.SECONDS);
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
