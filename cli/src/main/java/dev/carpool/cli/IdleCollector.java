package dev.carpool.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Runs a full garbage collection when the process becomes idle. The serial collector returns memory to the operating
 * system only then, and by itself runs none until the heap reaches its limit.
 */
final class IdleCollector {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MAX_IDLE_CPU_TIME = Duration.ofMillis(30);
    /** The work between two collections is at least this multiple of the previous collection's CPU time. */
    private static final int MIN_WORK_RATIO = 20;

    private final Supplier<Duration> cpuClock;
    private final Runnable collection;
    private long sampledAtNanos;
    private Duration sampledCpuTime = Duration.ZERO;
    private Duration dueCpuTime = Duration.ZERO;

    IdleCollector(Supplier<Duration> cpuClock, Runnable collection, long nowNanos) {
        this.cpuClock = cpuClock;
        this.collection = collection;
        sampledAtNanos = nowNanos;
    }

    /**
     * Collects with little free space allowed. A busy site keeps the launcher's larger share, since each growth of its heap
     * takes a full collection. The JVM requires that the minimum never exceeds the maximum.
     */
    static void shrinkHeap() {
        HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        String minimum = options.getVMOption("MinHeapFreeRatio").getValue();
        String maximum = options.getVMOption("MaxHeapFreeRatio").getValue();
        options.setVMOption("MinHeapFreeRatio", "0");
        options.setVMOption("MaxHeapFreeRatio", "20");
        System.gc();
        options.setVMOption("MaxHeapFreeRatio", maximum);
        options.setVMOption("MinHeapFreeRatio", minimum);
    }

    /** The owner calls this periodically. */
    void collectIfIdle(long nowNanos) {
        if (nowNanos - sampledAtNanos < SAMPLE_INTERVAL.toNanos()) {
            return;
        }
        Duration cpuTime = cpuClock.get();
        if (cpuTime.minus(sampledCpuTime).compareTo(MAX_IDLE_CPU_TIME) <= 0 && cpuTime.compareTo(dueCpuTime) > 0) {
            collection.run();
            Duration cost = cpuClock.get().minus(cpuTime).plus(MAX_IDLE_CPU_TIME);
            dueCpuTime = cpuTime.plus(cost.multipliedBy(MIN_WORK_RATIO));
        }
        sampledAtNanos = nowNanos;
        sampledCpuTime = cpuTime;
    }
}
