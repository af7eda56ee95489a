package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.SourceBarrier;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The state that the heartbeat writer, the stream reader and the callers of the barrier share. A heartbeat carries the
 * System.nanoTime from before it was written. Once the stream returns it, so has it returned every earlier commit.
 */
final class Heartbeats implements SourceBarrier {
    static final String PREFIX = "carpool.heartbeat";

    /** Keeps the slot advancing while the tables are idle, and bounds the error of a commit's measured age. */
    static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long BARRIER_TIMEOUT_SECONDS = 10;
    /** A caller that has waited this long makes the site report a stall, so that a short query timeout has the cause. */
    private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final String OVERDUE_REASON =
            "heartbeats do not return through the replication stream: the walsender is paused, or the site is behind";

    /** Tells this process's heartbeats from those of others, whose clocks differ. */
    private final String contentPrefix = UUID.randomUUID() + " ";

    private OptionalLong completeAtNanos = OptionalLong.empty();
    private boolean isRequested;
    private OptionalLong awaitedSinceNanos = OptionalLong.empty();
    private @Nullable String outageReason = "connecting";

    @Override
    public void awaitCommits() {
        awaitCommits(() -> false);
    }

    /** Throws once {@code isCancelled} holds, which it checks at each {@link #requestHeartbeat}. */
    void awaitCommits(BooleanSupplier isCancelled) {
        awaitCommits(isCancelled, BARRIER_TIMEOUT_SECONDS);
    }

    synchronized void awaitCommits(BooleanSupplier isCancelled, long timeoutSeconds) {
        long startNanos = System.nanoTime();
        awaitedSinceNanos = OptionalLong.of(awaitedSinceNanos.orElse(startNanos));
        requestHeartbeat();
        long deadlineNanos = startNanos + TimeUnit.SECONDS.toNanos(timeoutSeconds);
        while (completeAtNanos.isEmpty() || completeAtNanos.getAsLong() - startNanos < 0) {
            if (isCancelled.getAsBoolean()) {
                throw new CarpoolException(ErrorCode.QUERY_CANCELED, "The wait for a heartbeat was cancelled");
            }
            if (outageReason != null || !waitUntil(deadlineNanos)) {
                throw new CarpoolException(
                        ErrorCode.CONNECTION_FAILURE,
                        "The site is not up to date with PostgreSQL: "
                                + Objects.requireNonNullElse(outageReason, OVERDUE_REASON));
            }
        }
    }

    @Override
    public synchronized OptionalLong getCompleteAtNanos() {
        return completeAtNanos;
    }

    /** Returns why the site does not keep up with its database. */
    synchronized Optional<String> findOutageReason() {
        boolean isOverdue = completeAtNanos.isPresent()
                && System.nanoTime() - completeAtNanos.getAsLong()
                        > IDLE_INTERVAL_NANOS + TimeUnit.SECONDS.toNanos(BARRIER_TIMEOUT_SECONDS);
        isOverdue |= awaitedSinceNanos.isPresent() && System.nanoTime() - awaitedSinceNanos.getAsLong() > OVERDUE_NANOS;
        return Optional.ofNullable(outageReason == null && isOverdue ? OVERDUE_REASON : outageReason);
    }

    /** Sets why the site does not keep up. The next heartbeat that returns ends the outage. */
    synchronized void setOutageReason(String reason) {
        outageReason = reason;
        notifyAll();
    }

    synchronized void requestHeartbeat() {
        isRequested = true;
        notifyAll();
    }

    /**
     * Waits until a heartbeat is due, and returns its time. No request from before that time causes a second heartbeat. An
     * interrupt makes it throw.
     */
    synchronized long awaitDueTime() {
        long deadlineNanos = System.nanoTime() + IDLE_INTERVAL_NANOS;
        boolean hasTimeLeft = true;
        while (!isRequested && hasTimeLeft) {
            hasTimeLeft = waitUntil(deadlineNanos);
        }
        isRequested = false;
        return System.nanoTime();
    }

    /** Commits a heartbeat, and returns its time. */
    long writeHeartbeat(Connection connection) throws SQLException {
        long nanos = System.nanoTime();
        writeHeartbeat(connection, nanos);
        return nanos;
    }

    void writeHeartbeat(Connection connection, long nanos) throws SQLException {
        Database.query(
                connection,
                "SELECT pg_logical_emit_message(true, ?::text, ?::text)",
                _ -> true,
                PREFIX,
                contentPrefix + nanos);
    }

    /** Returns the time of a heartbeat, unless another process wrote it. */
    OptionalLong parseNanos(String content) {
        return content.startsWith(contentPrefix)
                ? OptionalLong.of(Long.parseLong(content.substring(contentPrefix.length())))
                : OptionalLong.empty();
    }

    synchronized void receive(long nanos) {
        if (completeAtNanos.isEmpty() || nanos - completeAtNanos.getAsLong() > 0) {
            completeAtNanos = OptionalLong.of(nanos);
            outageReason = null;
            awaitedSinceNanos = OptionalLong.empty();
            notifyAll();
        }
    }

    /** Waits for a notification. Returns false if the deadline had already passed. */
    private boolean waitUntil(long deadlineNanos) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        try {
            TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CarpoolException(ErrorCode.QUERY_CANCELED, "Interrupted while waiting for a heartbeat", e);
        }
        return remainingNanos > 0;
    }
}
