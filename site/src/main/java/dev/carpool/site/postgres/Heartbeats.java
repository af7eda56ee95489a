package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.storage.version.SourceBarrier;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The state that the heartbeat writer, the stream reader and the callers of the barrier share. A heartbeat carries the
 * System.nanoTime from before it was written. Once the stream returns it, so has it returned every earlier commit.
 */
final class Heartbeats implements SourceBarrier {
    static final String PREFIX = "carpool.heartbeat";

    /** Keeps the slot advancing while the tables are idle, and bounds the error of a commit's measured age. */
    private static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long BARRIER_TIMEOUT_SECONDS = 10;

    /** Tells this process's heartbeats from those of others, whose clocks differ. */
    private final String contentPrefix = UUID.randomUUID() + " ";

    private OptionalLong completeAtNanos = OptionalLong.empty();
    private boolean isRequested;
    private @Nullable String outageReason = "connecting";

    @Override
    public synchronized void awaitCommits() {
        long startNanos = System.nanoTime();
        isRequested = true;
        notifyAll();
        long deadlineNanos = startNanos + TimeUnit.SECONDS.toNanos(BARRIER_TIMEOUT_SECONDS);
        while (completeAtNanos.isEmpty() || completeAtNanos.getAsLong() - startNanos < 0) {
            if (outageReason != null || !waitUntil(deadlineNanos)) {
                throw new CarpoolException(
                        ErrorCode.CONNECTION_FAILURE,
                        "The site is not up to date with PostgreSQL: "
                                + Objects.requireNonNullElse(
                                        outageReason,
                                        "no heartbeat returned within %d s".formatted(BARRIER_TIMEOUT_SECONDS)));
            }
        }
    }

    @Override
    public synchronized OptionalLong getCompleteAtNanos() {
        return completeAtNanos;
    }

    /** Returns why the site is not streaming. */
    synchronized Optional<String> findOutageReason() {
        return Optional.ofNullable(outageReason);
    }

    /** Sets why the site is not streaming, or null once it is. */
    synchronized void setOutageReason(@Nullable String reason) {
        outageReason = reason;
        isRequested = true;
        notifyAll();
    }

    /** Waits until a heartbeat is due and returns its content; empty once the stream has ended. */
    synchronized Optional<String> awaitNextContent() {
        long deadlineNanos = System.nanoTime() + IDLE_INTERVAL_NANOS;
        boolean hasTimeLeft = true;
        while (outageReason == null && !isRequested && hasTimeLeft) {
            hasTimeLeft = waitUntil(deadlineNanos);
        }
        isRequested = false;
        return outageReason == null ? Optional.of(contentPrefix + System.nanoTime()) : Optional.empty();
    }

    synchronized void receive(String content) {
        if (content.startsWith(contentPrefix)) {
            completeAtNanos = OptionalLong.of(Long.parseLong(content.substring(contentPrefix.length())));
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
