package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.IntRanges;
import dev.carpool.core.statistics.TableStatistics;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** The table statistics of each site, merged from the hubs' reports. */
final class SiteStatistics {
    /** How long windows wait, once, for a site's statistics. Without them a plan can transfer far too much. */
    private static final Duration STATISTICS_WAIT = Duration.ofSeconds(2);

    private final EventLoop loop;
    private final Supplier<IntRanges> connectedSites;
    private Map<Integer, Map<String, TableStatistics>> statistics = Map.of();
    private boolean isStatisticsTimerSet;

    /** The sites that have statistics, or that have been waited for. */
    private IntRanges describedSites = IntRanges.EMPTY;

    SiteStatistics(EventLoop loop, Supplier<IntRanges> connectedSites) {
        this.loop = loop;
        this.connectedSites = connectedSites;
    }

    /** Returns the statistics by site id and table name. */
    Map<Integer, Map<String, TableStatistics>> getAll() {
        return statistics;
    }

    void addReport(Map<Integer, Map<String, TableStatistics>> report) {
        // An offline site keeps its last statistics. The planner caches estimates while the instance is the same.
        Map<Integer, Map<String, TableStatistics>> merged = new HashMap<>(statistics);
        merged.putAll(report);
        if (!merged.equals(statistics)) {
            statistics = merged;
            describedSites =
                    describedSites.union(IntRanges.from(merged.keySet().stream().mapToInt(Integer::intValue)));
        }
    }

    /** Returns the connected sites whose statistics are still awaited, and starts the timeout of that wait. */
    IntRanges awaitMissingSites() {
        IntRanges missingSites = connectedSites.get().subtract(describedSites);
        if (!missingSites.isEmpty() && !isStatisticsTimerSet) {
            isStatisticsTimerSet = true;
            loop.schedule(STATISTICS_WAIT, () -> {
                isStatisticsTimerSet = false;
                describedSites = describedSites.union(connectedSites.get());
            });
        }
        return missingSites;
    }
}
