package dev.carpool.hub.execute;

import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.hub.store.AggregateStore;
import dev.carpool.planner.protocol.GetInventory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Reports the hub's statistics and retained slices, each only when it has changed. */
final class HubInventory {
    private final ObservedSiteGateway gateway;
    private final AggregateStore store;
    private final SiteTrafficCounter traffic;
    private Map<Integer, Map<String, TableStatistics>> statistics = Map.of();
    private List<Slice> retained = List.of();
    // A random start keeps the tags of a restarted hub apart from those that a coordinator remembers.
    private long statisticsTag = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE / 2);
    private long retainedTag = statisticsTag;

    HubInventory(ObservedSiteGateway gateway, AggregateStore store, SiteTrafficCounter traffic) {
        this.traffic = traffic;
        this.gateway = gateway;
        this.store = store;
    }

    synchronized GetInventory.Reply getInventory(GetInventory request) {
        Map<Integer, Map<String, TableStatistics>> currentStatistics = gateway.getStatistics();
        if (!currentStatistics.equals(statistics)) {
            statistics = Map.copyOf(currentStatistics);
            statisticsTag++;
        }
        List<Slice> currentRetained = store.getRetained();
        if (!currentRetained.equals(retained)) {
            retained = List.copyOf(currentRetained);
            retainedTag++;
        }
        return new GetInventory.Reply(
                statisticsTag,
                request.statisticsTag() == statisticsTag ? null : statistics,
                retainedTag,
                request.retainedTag() == retainedTag ? null : retained,
                gateway.getConfirmationAgesMs(),
                traffic.getTraffic());
    }
}
