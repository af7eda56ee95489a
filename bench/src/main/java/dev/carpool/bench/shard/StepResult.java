package dev.carpool.bench.shard;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.carpool.bench.replay.QueryOutcome;
import dev.carpool.bench.workload.QueryClass;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one step measured on Carpool. Only the figures are written as JSON. */
public record StepResult(
        Step step, List<QueryOutcome> outcomes, @JsonValue Figures figures) {
    /** CPU seconds by role. The client is not a node. */
    public record CpuSeconds(double hubs, double coordinators, double sites, double client) {
        double getAllNodes() {
            return hubs + coordinators + sites;
        }

        CpuSeconds minus(CpuSeconds earlier) {
            return new CpuSeconds(
                    hubs - earlier.hubs,
                    coordinators - earlier.coordinators,
                    sites - earlier.sites,
                    client - earlier.client);
        }
    }

    /**
     * The step's figures. One is null if the nodes lack its metric.
     *
     * @param startSeconds the time since the start of the first step
     * @param planningSeconds the sum over the step's windows
     * @param hubDiskBytes at the end of the step, like hubResidentBytes
     * @param counters the increase of every counter
     */
    public record Figures(
            String name,
            Phase phase,
            double startSeconds,
            double elapsedSeconds,
            Waits waits,
            Map<QueryClass, Waits> waitsByClass,
            Map<String, Waits> waitsByKind,
            Map<String, Long> missCountsByCause,
            @Nullable Double snapshotAgeP99Seconds,
            CpuSeconds cpuSeconds,
            @Nullable Double hubRowsRead,
            @Nullable Double siteRowsRead,
            @Nullable Double siteRowsStreamed,
            @Nullable Double linkBytes,
            @Nullable Double planningSeconds,
            PlanningTime planning,
            long hubDiskBytes,
            long hubResidentBytes,
            Counters counters) {
        long getMissCount() {
            return missCountsByCause.values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
        }
    }
}
