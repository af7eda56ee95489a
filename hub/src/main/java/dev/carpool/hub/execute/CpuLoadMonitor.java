package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a process has lately used over half of its cores. One sample is not enough: while a virtual machine's host takes
 * its cores, the CPU time stands still, and that is just when a heartbeat is late. It is thread-safe.
 */
final class CpuLoadMonitor {
    private static final Duration BUSY_DURATION = Duration.ofSeconds(3);

    private final int coreCount;

    @GuardedBy("this")
    private @Nullable Sample previous;

    private record Sample(long nanos, long cpuNanos, long busyUntilNanos) {}

    CpuLoadMonitor(int coreCount) {
        this.coreCount = coreCount;
    }

    /** Adds the process's CPU time at {@code nowNanos}, and returns whether it counts as busy. */
    synchronized boolean addSample(long nowNanos, long cpuNanos) {
        long busyUntilNanos = previous == null
                ? nowNanos
                : 2 * (cpuNanos - previous.cpuNanos()) > coreCount * (nowNanos - previous.nanos())
                        ? nowNanos + BUSY_DURATION.toNanos()
                        : previous.busyUntilNanos();
        previous = new Sample(nowNanos, cpuNanos, busyUntilNanos);
        return busyUntilNanos - nowNanos > 0;
    }
}
