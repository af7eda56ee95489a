package dev.carpool.cli;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Metrics;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;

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
        for (File device :
                Objects.requireNonNullElse(new File("/sys/class/net").listFiles(File::isDirectory), new File[0])) {
            Map.of("sent", "tx_bytes", "received", "rx_bytes")
                    .forEach((direction, fileName) -> FunctionCounter.builder(
                                    "carpool.interface." + direction + ".bytes",
                                    runtime,
                                    _ -> readCounter(device.toPath().resolve("statistics", fileName)))
                            .tag("interface", device.getName())
                            .register(Metrics.globalRegistry));
        }
    }

    /** Returns 0 once the interface has been removed. */
    private static double readCounter(Path file) {
        try {
            return Double.parseDouble(Files.readString(file));
        } catch (IOException _) {
            return 0;
        }
    }

    static Duration getCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    }
}
