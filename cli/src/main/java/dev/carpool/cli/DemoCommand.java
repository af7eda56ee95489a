package dev.carpool.cli;

import dev.carpool.bench.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;

/** Runs the demo in a temporary directory, and removes the directory and the nodes however the run ends. */
@Command(
        name = "demo",
        description = "Replays one workload against a small cluster without and with sharing, and checks every answer.")
final class DemoCommand implements Callable<Integer> {
    private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(30);
    private static final int INTERRUPTED_EXIT_CODE = 130;

    private final CountDownLatch cleanupDone = new CountDownLatch(1);
    private volatile boolean isShuttingDown;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("carpool-demo");
        Thread demoThread = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> interruptDemo(demoThread)));
        try {
            return new Demo(directory, System.out::println).runComparison() ? 0 : 1;
        } catch (IOException | InterruptedException | RuntimeException e) {
            if (isShuttingDown) {
                return INTERRUPTED_EXIT_CODE;
            }
            throw e;
        } finally {
            try {
                // This also ends a node whose start was interrupted before cluster.json had its pid.
                for (ProcessHandle node : ProcessHandle.current().children().toList()) {
                    node.destroyForcibly();
                    node.onExit().join();
                }
                Directories.deleteRecursively(directory);
            } finally {
                cleanupDone.countDown();
            }
        }
    }

    private void interruptDemo(Thread demoThread) {
        if (cleanupDone.getCount() == 0) {
            return;
        }
        isShuttingDown = true;
        System.err.println("Stopping the cluster and removing its files...");
        demoThread.interrupt();
        try {
            if (!cleanupDone.await(CLEANUP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
                System.err.println("The cleanup did not finish within " + CLEANUP_TIMEOUT.toSeconds() + " s");
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
