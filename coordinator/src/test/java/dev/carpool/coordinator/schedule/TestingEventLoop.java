package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.loop.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Set;

/** An event loop on virtual time. Events of one instant run in the order in which they were scheduled. */
final class TestingEventLoop implements EventLoop {
    static final long START_EPOCH_MICROS = 1_800_000_000_000_000L;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::dueNanos).thenComparingLong(Event::sequence));
    private final Set<Long> cancelled = new HashSet<>();
    private long nanos;
    private long nextSequence;
    private long clockOffsetMicros;

    private record Event(long dueNanos, long sequence, Runnable task) {}

    @Override
    public long getNanos() {
        return nanos;
    }

    @Override
    public long getEpochMicros() {
        return getTrueEpochMicros() + clockOffsetMicros;
    }

    long getTrueEpochMicros() {
        return START_EPOCH_MICROS + nanos / 1000;
    }

    void setClockOffset(Duration offset) {
        clockOffsetMicros = offset.toNanos() / 1000;
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        long sequence = nextSequence++;
        events.add(new Event(nanos + delay.toNanos(), sequence, task));
        return () -> cancelled.add(sequence);
    }

    /** Runs the events of the next {@code duration}, and {@code checkInvariants} after each. */
    void runFor(Duration duration, Runnable checkInvariants) {
        long endNanos = nanos + duration.toNanos();
        while (!events.isEmpty() && events.peek().dueNanos <= endNanos) {
            Event event = events.poll();
            nanos = event.dueNanos;
            if (!cancelled.remove(event.sequence)) {
                event.task.run();
                checkInvariants.run();
            }
        }
        nanos = endNanos;
    }
}
