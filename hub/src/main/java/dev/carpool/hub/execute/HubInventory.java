package dev.carpool.hub.execute;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.hub.store.AggregateStore;
import dev.carpool.protocol.ExitCause;
import dev.carpool.protocol.GetInventory;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Reports the hub's statistics and retained slices, each only when it has changed. */
final class HubInventory {
    private final ObservedSiteGateway gateway;
    private final AggregateStore store;
    private final SiteTrafficCounter traffic;
    private Map<Integer, Map<String, TableStatistics>> statistics = Map.of();
    private Set<Slice> retained = Set.of();
    private long listedAtNanos = System.nanoTime();
    // A random start keeps the tags of a restarted hub apart from those that a coordinator remembers.
    private long statisticsTag = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE / 2);
    private long retainedTag = statisticsTag;

    HubInventory(ObservedSiteGateway gateway, AggregateStore store, SiteTrafficCounter traffic) {
        this.traffic = traffic;
        this.gateway = gateway;
        this.store = store;
    }

    synchronized GetInventory.Reply getInventory(GetInventory request, ExitCause previousExit) {
        Map<Integer, Map<String, TableStatistics>> currentStatistics = gateway.getStatistics();
        if (!currentStatistics.equals(statistics)) {
            statistics = Map.copyOf(currentStatistics);
            statisticsTag++;
        }
        GetInventory.Retained retainedReport = listRetained(request.retainedTag() != retainedTag);
        return new GetInventory.Reply(
                statisticsTag,
                request.statisticsTag() == statisticsTag ? null : statistics,
                retainedTag,
                retainedReport,
                store.getHeldColumns(),
                gateway.getConfirmationAgesMs(),
                gateway.getSourceHealth(),
                traffic.getTraffic(),
                previousExit);
    }

    /** Returns null if the caller has the current slices, or a recent enough listing. */
    private GetInventory.@Nullable Retained listRetained(boolean isComplete) {
        if (!isComplete && System.nanoTime() - listedAtNanos < GetInventory.RETAINED_INTERVAL.toNanos()) {
            return null;
        }
        Set<Slice> previous = isComplete ? Set.of() : retained;
        Set<Slice> current = new LinkedHashSet<>(store.getRetained());
        listedAtNanos = System.nanoTime();
        if (!current.equals(retained)) {
            retained = current;
            retainedTag++;
        } else if (!isComplete) {
            return null;
        }
        List<Slice> changes = new ArrayList<>();
        previous.stream()
                .filter(slice -> !current.contains(slice))
                .forEach(slice -> changes.add(new Slice(slice.definition(), IntRanges.EMPTY, slice.dates())));
        current.stream().filter(slice -> !previous.contains(slice)).forEach(changes::add);
        return new GetInventory.Retained(isComplete, changes);
    }
}
