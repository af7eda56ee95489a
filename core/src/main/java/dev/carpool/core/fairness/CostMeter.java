package dev.carpool.core.fairness;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Adds up the cost of some work, including that of the threads that still run it. It is thread-safe. */
public final class CostMeter {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final List<Measurement> running = new ArrayList<>(0);
    private long cpuNanos;
    private long siteCpuMicros;
    private long linkBytes;
    private Cost taken = Cost.ZERO;

    private record Measurement(long threadId, long startNanos) {}

    /** Runs work on the calling thread, and adds its CPU time. A virtual thread has no CPU clock, and adds nothing. */
    public <T> T measure(Supplier<T> work) {
        if (Thread.currentThread().isVirtual()) {
            return work.get();
        }
        Measurement measurement = new Measurement(Thread.currentThread().threadId(), THREADS.getCurrentThreadCpuTime());
        synchronized (this) {
            running.add(measurement);
        }
        try {
            return work.get();
        } finally {
            long elapsedNanos = THREADS.getCurrentThreadCpuTime() - measurement.startNanos;
            synchronized (this) {
                running.remove(measurement);
                cpuNanos += elapsedNanos;
            }
        }
    }

    public synchronized void addCpuNanos(long nanos) {
        cpuNanos += nanos;
    }

    public synchronized void addSiteCpuMicros(long micros) {
        siteCpuMicros += micros;
    }

    public synchronized void addLinkBytes(long byteCount) {
        linkBytes += byteCount;
    }

    /** Returns the CPU time that this node has spent. */
    public synchronized long getCpuNanos() {
        long totalNanos = cpuNanos;
        for (Measurement measurement : running) {
            totalNanos += THREADS.getThreadCpuTime(measurement.threadId) - measurement.startNanos;
        }
        return totalNanos;
    }

    /** Returns the total of a hub's meter. */
    public synchronized Cost getCost() {
        return new Cost(getCpuNanos() / 1000, siteCpuMicros, linkBytes);
    }

    /** Returns the growth of {@link #getCost} that no earlier call has returned, or zero if it is below {@code minMicros}. */
    public synchronized Cost takeGrowth(long minMicros) {
        Cost total = getCost();
        Cost growth = total.subtract(taken);
        if (growth.estimateMicros() < minMicros) {
            return Cost.ZERO;
        }
        taken = total;
        return growth;
    }
}
