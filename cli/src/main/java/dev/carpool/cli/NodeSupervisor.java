package dev.carpool.cli;

import dev.carpool.core.Node;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a node out of the cluster after a disk error, and starts it again once the disk has space. The other nodes see
 * a crash and a restart, so disk errors need no recovery logic of their own.
 */
final class NodeSupervisor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeSupervisor.class);
    private static final Duration MIN_RESTART_DELAY = Duration.ofSeconds(1);
    private static final Duration MAX_RESTART_DELAY = Duration.ofSeconds(30);

    private final Supplier<Node> nodeFactory;
    private final Function<String, Runnable> failureServerFactory;
    private final BooleanSupplier hasDiskSpace;
    private State state;
    private Optional<String> backupFailure = Optional.empty();
    private Duration restartDelay = MIN_RESTART_DELAY;

    private sealed interface State {}

    private record Running(Node node, long startedAtNanos) implements State {}

    private record Failed(Runnable stopServer, long failedAtNanos) implements State {}

    private record Closed() implements State {}

    /**
     * Starts the node, and throws if it cannot start although its disk has space.
     *
     * @param failureServerFactory starts a server that reports the given reason, and returns what stops it
     */
    NodeSupervisor(
            Supplier<Node> nodeFactory,
            Function<String, Runnable> failureServerFactory,
            BooleanSupplier hasDiskSpace,
            long nowNanos) {
        this.nodeFactory = nodeFactory;
        this.failureServerFactory = failureServerFactory;
        this.hasDiskSpace = hasDiskSpace;
        try {
            state = new Running(nodeFactory.get(), nowNanos);
        } catch (RuntimeException e) {
            if (hasDiskSpace.getAsBoolean()) {
                throw e;
            }
            LOG.error("Cannot start on a full disk", e);
            state = new Failed(failureServerFactory.apply(String.valueOf(e.getMessage())), nowNanos);
        }
    }

    /** Stops a failed node, or restarts a stopped one. The owner calls it periodically. */
    synchronized void checkNode(long nowNanos) {
        if (state instanceof Running(Node node, long startedAtNanos)) {
            node.findStorageFailure().ifPresent(reason -> {
                if (nowNanos - startedAtNanos > 2 * MAX_RESTART_DELAY.toNanos()) {
                    restartDelay = MIN_RESTART_DELAY;
                }
                LOG.error("Stopping after a disk error: {}", reason);
                node.close();
                backupFailure = node.findBackupFailure();
                state = new Failed(failureServerFactory.apply(reason), nowNanos);
            });
        } else if (state instanceof Failed(Runnable stopServer, long failedAtNanos)
                && nowNanos - failedAtNanos >= restartDelay.toNanos()
                && hasDiskSpace.getAsBoolean()) {
            stopServer.run();
            restartNode(nowNanos);
        }
    }

    /** After {@link #close}, returns what a backup of the node's directory would lack. */
    synchronized Optional<String> findBackupFailure() {
        return backupFailure;
    }

    @Override
    public synchronized void close() {
        switch (state) {
            case Running running -> {
                running.node().close();
                backupFailure = running.node().findBackupFailure();
            }
            case Failed failed -> failed.stopServer().run();
            case Closed _ -> {}
        }
        state = new Closed();
        LOG.info("Stopped");
    }

    private void restartNode(long nowNanos) {
        restartDelay = Duration.ofNanos(Math.min(2 * restartDelay.toNanos(), MAX_RESTART_DELAY.toNanos()));
        try {
            state = new Running(nodeFactory.get(), nowNanos);
            LOG.info("Restarted after a disk error");
        } catch (RuntimeException e) {
            LOG.error("Cannot restart; retrying in {} s", restartDelay.toSeconds(), e);
            state = new Failed(failureServerFactory.apply(String.valueOf(e.getMessage())), nowNanos);
        }
    }
}
