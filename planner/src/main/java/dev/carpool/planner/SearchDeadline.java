package dev.carpool.planner;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Ends a search once its thread has used a budget of CPU time. A burst also occupies the leader's cores, and a search that
 * ends early for that reason multiplies the scans of every site. It is thread-safe.
 */
final class SearchDeadline {
    /** A search lasts at most this multiple of its budget, however little CPU time it gets. */
    private static final int MAX_ELAPSED_FACTOR = 16;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final long budgetNanos;
    private final LongSupplier nanoClock;
    private final LongSupplier cpuClock;
    private final long startNanos;
    private final long startCpuNanos;

    SearchDeadline(Duration budget, LongSupplier nanoClock, LongSupplier cpuClock) {
        this.budgetNanos = budget.toNanos();
        this.nanoClock = nanoClock;
        this.cpuClock = cpuClock;
        startNanos = nanoClock.getAsLong();
        startCpuNanos = cpuClock.getAsLong();
    }

    /** Starts the budget of the calling thread. */
    static SearchDeadline start(Duration budget) {
        long threadId = Thread.currentThread().threadId();
        return new SearchDeadline(budget, System::nanoTime, () -> THREADS.getThreadCpuTime(threadId));
    }

    /** The CPU clock is a system call, so it is read only after the budget has elapsed. */
    boolean isExpired() {
        long elapsedNanos = nanoClock.getAsLong() - startNanos;
        return elapsedNanos >= budgetNanos
                && (elapsedNanos / MAX_ELAPSED_FACTOR >= budgetNanos
                        || cpuClock.getAsLong() - startCpuNanos >= budgetNanos);
    }
}
