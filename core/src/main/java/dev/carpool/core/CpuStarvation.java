package dev.carpool.core;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Measures how much longer this process's work takes than it would on a core of its own. The timeouts that detect failed nodes
 * and disks grow by that factor, so that a slow node is not taken for a dead one. The evidence is the time for which the kernel
 * has kept the process's threads waiting for a core, so a pause, a partition and a stalled disk do not count as starvation.
 */
public final class CpuStarvation {
    public static final int MAX_FACTOR = 16;

    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

    /** The timeouts have this much slack. */
    private static final double TOLERATED_SLOWDOWN = 2.5;

    /** A process that asks for less than this share of a core waits briefly, whatever the load. */
    private static final double MIN_DEMAND = 0.5;

    /** After an episode, the slowdown falls to 37% in this time. */
    private static final double DECAY_NANOS = Duration.ofSeconds(8).toNanos();

    /** Reading every thread's counters takes about 1 ms, so a process that has used less than this since then skips it. */
    private static final long MIN_SAMPLED_CPU_NANOS = Duration.ofMillis(10).toNanos();

    private static final File THREAD_DIRECTORY = new File("/proc/self/task");
    private static final CpuStarvation PROCESS = startSampler();

    private volatile State state;
    private double slowdown = 1;

    /** {@code scaledNanos} is the reading of the scaled clock at {@code timeNanos}. */
    private record State(long timeNanos, long scaledNanos, int factor) {
        /** The sampler stops during a pause, and so does this clock. */
        long getScaledNanos(long nowNanos) {
            return scaledNanos + Math.clamp((nowNanos - timeNanos) / factor, 0, 2 * SAMPLE_INTERVAL_NANOS);
        }
    }

    record ThreadTimes(long runNanos, long waitNanos) {
        static final ThreadTimes ZERO = new ThreadTimes(0, 0);

        ThreadTimes subtract(ThreadTimes earlier) {
            return new ThreadTimes(runNanos - earlier.runNanos, waitNanos - earlier.waitNanos);
        }
    }

    CpuStarvation(long nowNanos) {
        state = new State(nowNanos, 0, 1);
    }

    /** Returns 1 unless the process is starved, and otherwise a power of two up to {@link #MAX_FACTOR}. */
    public static int getFactor() {
        return PROCESS.state.factor;
    }

    /** Returns a clock for timeouts. It runs slower by {@link #getFactor}, and stands still while the process is paused. */
    public static long getScaledNanos() {
        return PROCESS.readClock(System::nanoTime);
    }

    int readFactor() {
        return state.factor;
    }

    synchronized long readClock(LongSupplier nanoClock) {
        return state.getScaledNanos(nanoClock.getAsLong());
    }

    /** Records the cores on which the process's threads have recently run, and those for which they have waited, on average. */
    synchronized void addSample(LongSupplier nanoClock, double runningCoreCount, double waitingCoreCount) {
        long nowNanos = nanoClock.getAsLong();
        double demand = runningCoreCount + waitingCoreCount;
        double observed = demand < MIN_DEMAND ? 1 : Math.min(1, demand) / runningCoreCount;
        slowdown = Math.max(
                Math.min(observed, TOLERATED_SLOWDOWN * MAX_FACTOR),
                slowdown * Math.exp(-(nowNanos - state.timeNanos) / DECAY_NANOS));
        int factor = 1;
        while (factor * TOLERATED_SLOWDOWN < slowdown) {
            factor *= 2;
        }
        state = new State(nowNanos, state.getScaledNanos(nowNanos), factor);
    }

    /**
     * Returns the sums of one sample, without the waits that the process can have caused itself. On cores of its own, a thread
     * waits only while another of its threads runs, and so for at most the run time of all.
     */
    static ThreadTimes sumThreadTimes(List<ThreadTimes> threads) {
        long runNanos = threads.stream().mapToLong(ThreadTimes::runNanos).sum();
        return new ThreadTimes(
                runNanos,
                threads.stream()
                        .mapToLong(ThreadTimes::waitNanos)
                        .filter(waitNanos -> waitNanos > runNanos)
                        .sum());
    }

    private static CpuStarvation startSampler() {
        CpuStarvation starvation = new CpuStarvation(System.nanoTime());
        Thread.ofPlatform()
                .daemon()
                .inheritInheritableThreadLocals(false)
                .name("cpu-starvation")
                .start(starvation::runSampler);
        return starvation;
    }

    private void runSampler() {
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        Map<String, ThreadTimes> previous = readThreadTimes(THREAD_DIRECTORY, Map.of());
        long sampledAtNanos = System.nanoTime();
        long sampledCpuNanos = system.getProcessCpuTime();
        while (true) {
            LockSupport.parkNanos(SAMPLE_INTERVAL_NANOS);
            List<ThreadTimes> threads = new ArrayList<>();
            double elapsedNanos = (double) (System.nanoTime() - sampledAtNanos);
            if (system.getProcessCpuTime() - sampledCpuNanos > MIN_SAMPLED_CPU_NANOS) {
                Map<String, ThreadTimes> current = readThreadTimes(THREAD_DIRECTORY, previous);
                for (Map.Entry<String, ThreadTimes> thread : current.entrySet()) {
                    threads.add(thread.getValue().subtract(previous.getOrDefault(thread.getKey(), ThreadTimes.ZERO)));
                }
                previous = current;
                sampledAtNanos = System.nanoTime();
                sampledCpuNanos = system.getProcessCpuTime();
            }
            ThreadTimes total = sumThreadTimes(threads);
            addSample(System::nanoTime, total.runNanos / elapsedNanos, total.waitNanos / elapsedNanos);
        }
    }

    /** Keeps the {@code previous} times of what cannot be read, as at the limit on open files. */
    static Map<String, ThreadTimes> readThreadTimes(File threadDirectory, Map<String, ThreadTimes> previous) {
        String[] threadIds = threadDirectory.list();
        if (threadIds == null) {
            return previous;
        }
        Map<String, ThreadTimes> timesByThreadId = new HashMap<>();
        for (String threadId : threadIds) {
            try (FileInputStream input = new FileInputStream(threadDirectory + "/" + threadId + "/schedstat")) {
                String[] fields = new String(input.readNBytes(64), StandardCharsets.US_ASCII).split(" ", -1);
                timesByThreadId.put(threadId, new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
            } catch (IOException | NumberFormatException _) {
                timesByThreadId.put(threadId, previous.getOrDefault(threadId, ThreadTimes.ZERO));
            }
        }
        return timesByThreadId;
    }
}
