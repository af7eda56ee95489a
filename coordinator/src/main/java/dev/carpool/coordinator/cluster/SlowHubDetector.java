package dev.carpool.coordinator.cluster;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the hubs that are live but much slower than their peers, from the round trips of the heartbeats. A congested
 * link and repeated pauses both delay those. A single pause does not count, nor does a delay of most hubs, nor the time
 * that a heartbeat queues inside a busy hub: moving that hub's work would only make its standbys busier.
 */
final class SlowHubDetector {
    static final Duration SLOW_ROUND_TRIP = Duration.ofMillis(300);

    private static final int SAMPLE_COUNT = 3;
    private static final int MIN_RATIO_TO_PEERS = 8;
    /** The duration of a first exclusion. Each further one doubles it, since a congested link looks healthy when idle. */
    private static final Duration MIN_EXCLUSION = Duration.ofSeconds(10);

    private static final Duration MAX_EXCLUSION = Duration.ofSeconds(320);

    private final Map<String, History> historiesByHub = new HashMap<>();

    /** {@code transitNanos} is the part of the round trip that the hub did not spend on handling the request. */
    private record Sample(long roundTripNanos, long transitNanos) {
        boolean isSlow() {
            return transitNanos >= SLOW_ROUND_TRIP.toNanos();
        }
    }

    private static final class History {
        final Deque<Sample> samples = new ArrayDeque<>();
        long exclusionNanos;
        long detectedAtNanos;

        long getTotalNanos() {
            return samples.stream().mapToLong(Sample::roundTripNanos).sum();
        }

        boolean isExcluded(long nowNanos) {
            return exclusionNanos > 0 && nowNanos - detectedAtNanos < exclusionNanos;
        }
    }

    void addRoundTrip(String hub, long roundTripNanos, long handlingNanos, long nowNanos) {
        updateExclusion(hub, roundTripNanos - handlingNanos, nowNanos);
        Deque<Sample> samples = getHistory(hub).samples;
        samples.addLast(new Sample(roundTripNanos, roundTripNanos - handlingNanos));
        if (samples.size() > SAMPLE_COUNT) {
            samples.removeFirst();
        }
    }

    /**
     * Judges a hub by a heartbeat that has taken elapsedNanos so far. Only its reply will tell whether the hub was busy,
     * so it counts only directly after a slow one.
     */
    void observePending(String hub, long elapsedNanos, long nowNanos) {
        Sample previous = getHistory(hub).samples.peekLast();
        if (previous != null && previous.isSlow()) {
            updateExclusion(hub, elapsedNanos, nowNanos);
        }
    }

    private void updateExclusion(String hub, long elapsedNanos, long nowNanos) {
        History history = getHistory(hub);
        if (elapsedNanos >= SLOW_ROUND_TRIP.toNanos() && isOutlier(hub, history, elapsedNanos)) {
            if (!history.isExcluded(nowNanos)) {
                boolean isRepeated = nowNanos - history.detectedAtNanos < 2 * MAX_EXCLUSION.toNanos();
                history.exclusionNanos = Math.clamp(
                        isRepeated ? 2 * history.exclusionNanos : 0, MIN_EXCLUSION.toNanos(), MAX_EXCLUSION.toNanos());
            }
            history.detectedAtNanos = nowNanos;
        }
    }

    /** Forgets a hub that has failed: its next process starts without an exclusion. */
    void removeHub(String hub) {
        historiesByHub.remove(hub);
    }

    boolean isSlow(String hub, long nowNanos) {
        History history = historiesByHub.get(hub);
        return history != null && history.isExcluded(nowNanos);
    }

    private History getHistory(String hub) {
        return historiesByHub.computeIfAbsent(hub, _ -> new History());
    }

    private boolean isOutlier(String hub, History history, long latestNanos) {
        long[] peerTotalsNanos = historiesByHub.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(hub))
                .mapToLong(entry -> entry.getValue().getTotalNanos())
                .sorted()
                .toArray();
        return history.samples.stream().anyMatch(Sample::isSlow)
                && peerTotalsNanos.length > 0
                && history.getTotalNanos() + latestNanos
                        > MIN_RATIO_TO_PEERS * peerTotalsNanos[peerTotalsNanos.length / 2];
    }
}
