package dev.carpool.cli;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Metrics;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/** The process metrics of every role. They avoid JMX, which would add to a site's memory. */
final class NodeMetrics {
    private NodeMetrics() {}

    static void register(Path dataDirectory) {
        Runtime runtime = Runtime.getRuntime();
        long startSeconds = Instant.now().getEpochSecond();
        File directory = dataDirectory.toFile();
        Gauge.builder("process.start.time.seconds", () -> startSeconds).register(Metrics.globalRegistry);
        Gauge.builder("carpool.heap.used.bytes", () -> runtime.totalMemory() - runtime.freeMemory())
                .register(Metrics.globalRegistry);
        Gauge.builder("carpool.heap.max.bytes", runtime::maxMemory).register(Metrics.globalRegistry);
        Gauge.builder("carpool.disk.free.bytes", directory::getUsableSpace).register(Metrics.globalRegistry);
        FunctionCounter.builder(
                        "process.cpu.seconds",
                        ProcessHandle.current(),
                        _ -> (double) getCpuTime().toMillis() / 1000)
                .register(Metrics.globalRegistry);
    }

    static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
