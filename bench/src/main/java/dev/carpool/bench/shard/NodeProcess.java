package dev.carpool.bench.shard;

import dev.carpool.core.config.Role;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** A running node on this machine. */
public record NodeProcess(String name, Role role, long pid, URI httpUrl, Path dataDirectory) {
    double readCpuSeconds() throws IOException {
        return readCpuSeconds(name, pid);
    }

    static double readCpuSeconds(String name, long pid) throws IOException {
        Duration time = ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .orElseThrow(() -> new IOException("%s with pid=%d has exited".formatted(name, pid)));
        return time.toMillis() / 1e3;
    }

    long readResidentBytes() throws IOException {
        return Long.parseLong(CpuAffinity.readStatusField(pid, "VmRSS")) * 1024;
    }

    long readDiskBytes() {
        return sumFileSizes(dataDirectory.toFile());
    }

    /** Unlike Files.walk, File tolerates the files that the node deletes meanwhile. */
    private static long sumFileSizes(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Stream.of(children).mapToLong(NodeProcess::sumFileSizes).sum();
    }
}
