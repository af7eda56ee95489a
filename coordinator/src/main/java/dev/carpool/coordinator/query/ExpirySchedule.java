package dev.carpool.coordinator.query;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/** Works out how many finished queries are past their retention, from monotonic time alone. */
final class ExpirySchedule {
    private static final int SAMPLES_PER_RETENTION = 60;

    private final long retentionNanos;
    private final Deque<Sample> samples = new ArrayDeque<>();

    private record Sample(long timeNanos, long finishedCount) {}

    ExpirySchedule(Duration retention) {
        retentionNanos = retention.toNanos();
    }

    /** Records that finishedCount queries have finished by now. Returns a count that has just become old enough. */
    OptionalLong observe(long nowNanos, long finishedCount) {
        if (samples.isEmpty() || nowNanos - samples.getLast().timeNanos() >= retentionNanos / SAMPLES_PER_RETENTION) {
            samples.addLast(new Sample(nowNanos, finishedCount));
        }
        return nowNanos - samples.getFirst().timeNanos() >= retentionNanos
                ? OptionalLong.of(samples.removeFirst().finishedCount())
                : OptionalLong.empty();
    }
}
