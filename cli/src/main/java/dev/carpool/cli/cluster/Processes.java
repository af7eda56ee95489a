package dev.carpool.cli.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts and stops detached {@code carpool} processes. */
final class Processes {
    private static final Duration GRACE_PERIOD = Duration.ofSeconds(10);

    private Processes() {}

    /** The wrapper, setsid and the launcher each exec the next, so the process id is the JVM's. */
    static Process start(List<String> wrapper, List<String> arguments, Path logFile) throws IOException {
        List<String> command = new ArrayList<>(List.of("setsid"));
        command.addAll(wrapper);
        command.add(
                Path.of(System.getProperty("carpool.home"), "bin", "carpool").toString());
        command.addAll(arguments);
        Path logDirectory = Files.createDirectories(Objects.requireNonNull(logFile.getParent()));
        // A log can quote rows and queries.
        Files.setPosixFilePermissions(logDirectory, PosixFilePermissions.fromString("rwx------"));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(logDirectory.toFile())
                .redirectInput(Path.of("/dev/null").toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile.toFile()));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        return builder.start();
    }

    /** Finds a process only if its arguments name the file, since process ids are reused. */
    static Optional<ProcessHandle> find(@Nullable Long pid, Path argumentFile) {
        return Optional.ofNullable(pid)
                .flatMap(ProcessHandle::of)
                .filter(process -> Stream.of(process.info().arguments().orElse(new String[0]))
                        .anyMatch(argument -> isSameFile(argument, argumentFile)));
    }

    /** Returns the node processes whose configuration file is in a subdirectory of nodesDirectory. */
    static Stream<ProcessHandle> findNodes(Path nodesDirectory) {
        return ProcessHandle.allProcesses().filter(process -> {
            List<String> arguments = List.of(process.info().arguments().orElse(new String[0]));
            return Collections.indexOfSubList(arguments, List.of("dev.carpool.cli.Main", "node", "--config")) >= 0
                    && isSameFile(arguments.getLast().replaceFirst("/[^/]+/node\\.json$", ""), nodesDirectory);
        });
    }

    /** The cluster may have been started through another path to its directory, such as a symbolic link. */
    private static boolean isSameFile(String argument, Path file) {
        try {
            return argument.startsWith("/") && Files.isSameFile(Path.of(argument), file);
        } catch (IOException _) {
            return false;
        }
    }

    static void stop(List<ProcessHandle> processes) throws InterruptedException {
        processes.forEach(ProcessHandle::destroy);
        long deadlineNanos = System.nanoTime() + GRACE_PERIOD.toNanos();
        for (ProcessHandle process : processes) {
            while (isRunning(process)) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    process.destroyForcibly();
                }
                Thread.sleep(20);
            }
        }
    }

    /** A zombie counts as alive for ProcessHandle. It has released its files and ports once only one thread is left. */
    private static boolean isRunning(ProcessHandle process) {
        try {
            String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
            return process.isAlive() && !(status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns the end of a log, for an error message. */
    static String readLogTail(Path logFile) throws IOException {
        List<String> lines = Files.readAllLines(logFile);
        return logFile + " ends with:\n"
                + String.join("\n", lines.subList(Math.max(0, lines.size() - 5), lines.size()));
    }
}
