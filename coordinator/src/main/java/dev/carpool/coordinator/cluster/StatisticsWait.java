package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.IntRanges;
import java.time.Duration;
import java.util.function.Supplier;

/** Makes windows wait, once for each site, for its statistics. Without them a plan can transfer far too much. */
final class StatisticsWait {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final EventLoop loop;
    private final Supplier<ClusterSnapshot> getSnapshot;
    private boolean isTimerSet;
    private IntRanges awaitedSites = IntRanges.EMPTY;

    StatisticsWait(EventLoop loop, Supplier<ClusterSnapshot> getSnapshot) {
        this.loop = loop;
        this.getSnapshot = getSnapshot;
    }

    /** Returns whether the statistics of a connected site are still awaited, and starts the timeout of that wait. */
    boolean awaitStatistics() {
        ClusterSnapshot snapshot = getSnapshot.get();
        IntRanges missingSites = snapshot.connectedSites
                .subtract(snapshot.inputs.describedSites())
                .subtract(awaitedSites);
        if (!missingSites.isEmpty() && !isTimerSet) {
            isTimerSet = true;
            loop.schedule(TIMEOUT, () -> {
                isTimerSet = false;
                awaitedSites = awaitedSites.union(getSnapshot.get().connectedSites);
            });
        }
        return missingSites.intersects(snapshot.allSites);
    }
}
