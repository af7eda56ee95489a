package dev.carpool.hub;

import dev.carpool.core.DurableFiles;
import dev.carpool.protocol.ExitCause;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a hub why its previous process ended. A running hub's file holds the kernel's boot id and its count of
 * out-of-memory kills. {@code bin/carpool} makes the JVM overwrite it with {@link #FAULT_LINE} before a fatal error.
 */
final class ProcessFile implements AutoCloseable {
    static final String FAULT_LINE = "fault";
    private static final Logger LOG = LoggerFactory.getLogger(ProcessFile.class);

    private final @Nullable Path file;
    private ExitCause previousExit = ExitCause.UNKNOWN;

    ProcessFile(@Nullable Path file, Path procDirectory) {
        this.file = file;
        if (file == null) {
            return;
        }
        try {
            List<String> kernelState = readKernelState(procDirectory);
            if (Files.exists(file)) {
                previousExit = findCause(Files.readAllLines(file, StandardCharsets.ISO_8859_1), kernelState);
            }
            DurableFiles.replacePrivateFile(file, String.join("\n", kernelState).getBytes(StandardCharsets.ISO_8859_1));
        } catch (IOException e) {
            LOG.warn(
                    "Cannot record the start in {}, so the next process will not know why this one ended: {}",
                    file,
                    e.toString());
            deleteFile();
        }
    }

    /** Uses the file that the launcher has named, if any. */
    static ProcessFile open() {
        String path = System.getenv("CARPOOL_PROCESS_FILE");
        return new ProcessFile(path == null ? null : Path.of(path), Path.of("/proc"));
    }

    ExitCause getPreviousExit() {
        return previousExit;
    }

    /** A stop on request is announced. After a storage failure, the cause stays unknown. */
    @Override
    public void close() {
        deleteFile();
    }

    private void deleteFile() {
        try {
            if (file != null) {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            LOG.warn("Cannot delete {}: {}", file, e.toString());
        }
    }

    /** The kernel counts the kills of all processes, so a higher count neither shows nor excludes a fault. */
    private static ExitCause findCause(List<String> lines, List<String> kernelState) {
        if (lines.equals(List.of(FAULT_LINE))) {
            return ExitCause.FAULT;
        }
        boolean hasRebooted =
                lines.size() == kernelState.size() && !lines.getFirst().equals(kernelState.getFirst());
        return hasRebooted || lines.equals(kernelState) ? ExitCause.EXTERNAL : ExitCause.UNKNOWN;
    }

    private static List<String> readKernelState(Path procDirectory) throws IOException {
        return List.of(
                Files.readString(procDirectory.resolve("sys/kernel/random/boot_id"))
                        .strip(),
                Files.readAllLines(procDirectory.resolve("vmstat")).stream()
                        .filter(line -> line.startsWith("oom_kill "))
                        .findFirst()
                        .orElseThrow(() -> new IOException("vmstat has no oom_kill")));
    }
}
