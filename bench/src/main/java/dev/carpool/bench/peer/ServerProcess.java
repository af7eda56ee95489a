package dev.carpool.bench.peer;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;

/** A child process that logs to a file, and ends with this JVM at the latest. */
final class ServerProcess implements AutoCloseable {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private static final int LOG_TAIL_BYTES = 1000;

    private final Process process;
    private final Path logFile;

    ServerProcess(Path directory, List<String> command) throws IOException {
        logFile = directory.resolve("server.log");
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
    }

    static int findFreePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    void waitForSuccess() throws InterruptedException {
        if (process.waitFor() != 0) {
            throw new CarpoolException(
                    ErrorCode.CONNECTION_FAILURE,
                    "A peer's setup exited with status %d; its log ends: %s"
                            .formatted(process.exitValue(), readLogTail()));
        }
    }

    /** Calls connector until it succeeds. If the server exits or times out first, it is stopped. */
    <T> T waitForConnection(Callable<T> connector) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        while (true) {
            try {
                return connector.call();
            } catch (InterruptedException e) {
                throw e;
            } catch (Exception e) {
                if (!process.isAlive() || System.nanoTime() - deadlineNanos > 0) {
                    close();
                    throw new CarpoolException(
                            ErrorCode.CONNECTION_FAILURE,
                            "A peer did not start (%s); its log ends: %s".formatted(e, readLogTail()),
                            e);
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** The log is deleted with the peer's directory, so an error must quote it. */
    private String readLogTail() {
        try {
            byte[] log = Files.readAllBytes(logFile);
            int length = Math.min(log.length, LOG_TAIL_BYTES);
            return new String(log, log.length - length, length, StandardCharsets.UTF_8);
        } catch (IOException e) {
            return e.toString();
        }
    }

    @Override
    public void close() {
        process.destroy();
        process.onExit().join();
    }
}
