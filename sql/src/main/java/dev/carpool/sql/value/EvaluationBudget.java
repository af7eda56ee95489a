package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.PROGRAM_LIMIT_EXCEEDED;
import static dev.carpool.core.ErrorCode.QUERY_CANCELED;
import static dev.carpool.core.ErrorCode.STATEMENT_TOO_COMPLEX;
import static dev.carpool.sql.value.SqlErrors.fail;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.carpool.core.CarpoolException;
import dev.carpool.storage.InterruptibleFunctions;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Bounds the time and the heap of function calls that run in Java, where no interrupt of DuckDB reaches them. Calls that
 * need much heap run one at a time in a process, so that their needs do not add up.
 */
public final class EvaluationBudget {
    private static final ScopedValue<EvaluationBudget> CURRENT = ScopedValue.newInstance();
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long MAX_CALL_BYTES = Runtime.getRuntime().maxMemory() / 3;
    private static final long MAX_CONCURRENT_CALL_BYTES = MAX_CALL_BYTES / 32;
    private static final ReentrantLock LARGE_CALL_LOCK = new ReentrantLock(true);

    /** A text exists as a String and as UTF-8, and often as a builder. */
    private static final int BYTES_PER_CHARACTER = 4;

    /** The objects of one parsed array element or JSON member. */
    private static final int BYTES_PER_ELEMENT = 128;

    /** Reading the CPU clock takes longer than most calls. */
    private static final long UNMEASURED_NANOS = Duration.ofMillis(10).toNanos();

    private static final long LOCK_POLL_MILLIS = 50;

    private final Duration timeout;

    /** Empty during the first {@link #UNMEASURED_NANOS} after the start or a restart. */
    private OptionalLong startCpuNanos = OptionalLong.empty();

    /** The earliest wall-clock time at which the CPU time can be used up. */
    private long deadlineNanos;

    private EvaluationBudget(Duration timeout) {
        this.timeout = timeout;
        this.deadlineNanos = System.nanoTime() + Math.min(UNMEASURED_NANOS, timeout.toNanos());
    }

    /** Calls {@code body}, in which {@link #checkDeadline} fails after {@code timeout} of CPU time, so that a busy machine fails nothing. */
    public static <T> T call(Duration timeout, Supplier<T> body) {
        try {
            return ScopedValue.where(CURRENT, new EvaluationBudget(timeout)).call(body::get);
        } finally {
            releaseMemory();
        }
    }

    /** Gives the next value of the enclosing {@link #call} the whole timeout. */
    public static void restartTimeout() {
        checkInterrupt();
        EvaluationBudget budget = CURRENT.get();
        budget.startCpuNanos = OptionalLong.empty();
        budget.deadlineNanos = System.nanoTime() + UNMEASURED_NANOS;
    }

    private static void checkInterrupt() {
        if (InterruptibleFunctions.isInterrupted()) {
            throw fail(QUERY_CANCELED, "the statement was interrupted");
        }
    }

    /** Each loop whose time is not linear in its input calls this. It also fails once the statement is interrupted. */
    public static void checkDeadline() {
        checkInterrupt();
        if (CURRENT.isBound() && System.nanoTime() - CURRENT.get().deadlineNanos > 0) {
            CURRENT.get().extendDeadline();
        }
    }

    private void extendDeadline() {
        long cpuNanos = readCpuNanos();
        startCpuNanos = OptionalLong.of(startCpuNanos.orElse(cpuNanos));
        long remainingNanos = timeout.toNanos() - (cpuNanos - startCpuNanos.orElseThrow());
        if (remainingNanos <= 0) {
            throw fail(STATEMENT_TOO_COMPLEX, "a function needs more than %d s for its arguments", timeout.toSeconds());
        }
        deadlineNanos = System.nanoTime() + remainingNanos;
    }

    /** Returns the CPU time of the calling thread. A virtual thread has no CPU clock, and uses the wall clock. */
    public static long readCpuNanos() {
        long cpuNanos = THREADS.getCurrentThreadCpuTime();
        return cpuNanos >= 0 ? cpuNanos : System.nanoTime();
    }

    /** Call this before allocating texts of {@code characterCount} characters in all. */
    public static void reserveText(long characterCount) {
        reserveBytes(characterCount * BYTES_PER_CHARACTER);
    }

    /** Returns the length of {@code text} in UTF-8, which is what a text outside ASCII must reserve. */
    public static long countBytes(String text) {
        long byteCount = 0;
        for (int index = 0; index < text.length(); index++) {
            char unit = text.charAt(index);
            byteCount += unit < 0x80 ? 1 : unit < 0x800 || Character.isSurrogate(unit) ? 2 : 3;
        }
        return byteCount;
    }

    /** Call this before a list grows to {@code elementCount} elements. */
    public static void reserveElements(long elementCount) {
        reserveBytes(elementCount * BYTES_PER_ELEMENT);
    }

    /** Throws PROGRAM_LIMIT_EXCEEDED if the heap is too small. */
    static void reserveBytes(long byteCount) {
        if (byteCount > MAX_CALL_BYTES) {
            throw fail(
                    PROGRAM_LIMIT_EXCEEDED,
                    "a function needs more than %d MiB, a third of the node's heap, for one value",
                    MAX_CALL_BYTES >> 20);
        }
        if (byteCount > MAX_CONCURRENT_CALL_BYTES && CURRENT.isBound() && !LARGE_CALL_LOCK.isHeldByCurrentThread()) {
            try {
                while (!LARGE_CALL_LOCK.tryLock(LOCK_POLL_MILLIS, MILLISECONDS)) {
                    checkInterrupt();
                }
            } catch (InterruptedException e) {
                throw CarpoolException.from(e);
            }
        }
    }

    /** Ends the reservations of the calling thread. */
    public static void releaseMemory() {
        if (LARGE_CALL_LOCK.isHeldByCurrentThread()) {
            LARGE_CALL_LOCK.unlock();
        }
    }
}
