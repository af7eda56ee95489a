package dev.carpool.coordinator.schedule;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The time series of {@code GET /v1/savings}. Its values are cumulative, so a full series drops every other sample and
 * doubles its interval, and still spans the leader's whole term. Thread-safe.
 */
final class SavingsHistory {
    static final int MAX_SAMPLE_COUNT = 720;

    private final List<Sample> samples = new ArrayList<>();
    private long intervalNanos = TimeUnit.SECONDS.toNanos(1);
    private long sampledAtNanos;

    /**
     * Totals since the leader's term began.
     *
     * @param linkBytes the measured bytes on all site links, in both directions
     * @param estimatedUnsharedBytes the planner's estimate of the transfers if each answered query had run alone
     */
    record Sample(
            long timeMs, long answerCount, long linkBytes, long estimatedUnsharedBytes, long estimatedSharedBytes) {}

    synchronized void addIfDue(long nanos, Sample sample) {
        if (!samples.isEmpty() && nanos - sampledAtNanos < intervalNanos) {
            return;
        }
        if (samples.size() == MAX_SAMPLE_COUNT) {
            List<Sample> kept = IntStream.range(0, MAX_SAMPLE_COUNT / 2)
                    .mapToObj(index -> samples.get(2 * index))
                    .toList();
            samples.clear();
            samples.addAll(kept);
            intervalNanos *= 2;
        }
        samples.add(sample);
        sampledAtNanos = nanos;
    }

    /** Returns the samples, oldest first, followed by the current totals. */
    synchronized List<Sample> getSamples(Sample current) {
        return Stream.concat(samples.stream(), Stream.of(current)).toList();
    }
}
