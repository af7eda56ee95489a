package dev.carpool.core;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Tracks a node's unfinished durable writes, so that a thread which does not touch the disk can tell that it has
 * stalled. Track only writes of a bounded size, which a slow disk still finishes within {@link #STALL_THRESHOLD}.
 */
public final class WriteTracker {
    public static final Duration STALL_THRESHOLD = Duration.ofSeconds(10);

    private final LongSupplier nanoClock;
    private final Set<Write> pendingWrites = ConcurrentHashMap.newKeySet();

    /** An unfinished write. Any thread may close it, also more than once. */
    public final class Write implements AutoCloseable {
        private final long startedAtNanos = nanoClock.getAsLong();

        private Write() {}

        @Override
        public void close() {
            pendingWrites.remove(this);
        }
    }

    /** Creates a tracker that does not count the time for which the process is paused or short of CPU time. */
    public WriteTracker() {
        this(CpuStarvation::getScaledNanos);
    }

    public WriteTracker(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Registers a write, which the caller closes when it has succeeded or failed. */
    public Write beginWrite() {
        Write write = new Write();
        pendingWrites.add(write);
        return write;
    }

    /** Returns zero if no write is unfinished. */
    public Duration getOldestWriteAge() {
        long nowNanos = nanoClock.getAsLong();
        return Duration.ofNanos(pendingWrites.stream()
                .mapToLong(write -> nowNanos - write.startedAtNanos)
                .reduce(0, Math::max));
    }

    /** Returns a description of the stall, which is the same for as long as it lasts. */
    public Optional<String> findStall() {
        return getOldestWriteAge().compareTo(STALL_THRESHOLD) < 0
                ? Optional.empty()
                : Optional.of("The disk has stalled: a write has not finished within %d s"
                        .formatted(STALL_THRESHOLD.toSeconds()));
    }
}
