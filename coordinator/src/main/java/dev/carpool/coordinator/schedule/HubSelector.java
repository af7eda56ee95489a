package dev.carpool.coordinator.schedule;

import dev.carpool.core.IntRanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Decides which of the responsive hubs the leader prefers, and which it avoids. */
final class HubSelector {
    private static final int RESULT_COPY_COUNT = 2;
    private static final Duration MAX_RETURN_DELAY = Duration.ofSeconds(60);

    private final EventLoop loop;
    private final SlowHubDetector slowHubs;
    private final BooleanSupplier isBurstRunning;

    HubSelector(EventLoop loop, SlowHubDetector slowHubs, BooleanSupplier isBurstRunning) {
        this.loop = loop;
        this.slowHubs = slowHubs;
        this.isBurstRunning = isBurstRunning;
    }

    /** Hubs with fewer broken links come first, then those that are live already, then those that their peers reach. */
    static List<HubState> sortByPreference(List<HubState> responsive) {
        Comparator<HubState> preference = Comparator.<HubState>comparingLong(
                        hub -> responsive.stream().filter(hub::isCutOffFrom).count())
                .thenComparing(hub -> !hub.isLive)
                .thenComparing(hub -> responsive.stream().anyMatch(peer -> peer.unreachableHubs.contains(hub.name)));
        return responsive.stream().sorted(preference).toList();
    }

    /**
     * Removes and returns the slow and the returning hubs whose work can move: other hubs reach all their sites, and enough remain to
     * store each result twice.
     */
    List<HubState> removeAvoidedHubs(List<HubState> candidates) {
        List<HubState> removed = new ArrayList<>();
        for (HubState hub : List.copyOf(candidates)) {
            if ((slowHubs.isSlow(hub.name, loop.getNanos()) || isReturningInBurst(hub))
                    && candidates.size() > RESULT_COPY_COUNT
                    && candidates.stream()
                            .filter(other -> !other.equals(hub))
                            .map(other -> other.reportedSites)
                            .reduce(IntRanges.EMPTY, IntRanges::union)
                            .containsAll(hub.reportedSites)) {
                candidates.remove(hub);
                removed.add(hub);
            }
        }
        return removed;
    }

    /** Such a hub would fetch again what is in flight to its sites' standbys, and its caches are cold. */
    private boolean isReturningInBurst(HubState hub) {
        return hub.hasFailed
                && !hub.isLive
                && loop.getNanos() - hub.responsiveSinceNanos < MAX_RETURN_DELAY.toNanos()
                && isBurstRunning.getAsBoolean();
    }
}
