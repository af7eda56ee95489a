package dev.carpool.bench.shard;

import dev.carpool.bench.Arguments;
import dev.carpool.bench.workload.QueryTemplate;
import dev.carpool.bench.workload.WorkloadSpec;
import java.util.Set;

/**
 * The traffic of the shard benchmark.
 *
 * @param otherTemplates the templates of the phases other-dashboards and high-load
 * @param gapSeconds the length of the ordinary traffic before a later or repeated burst
 * @param periodSeconds the length of the ordinary traffic in the phase period
 */
public record ScheduleSpec(
        Set<Phase> phases,
        WorkloadSpec.Kind workload,
        QueryTemplate.Group templates,
        QueryTemplate.Group otherTemplates,
        int queriesPerHour,
        int gapSeconds,
        int periodSeconds,
        int oneStoreQueryCount,
        long seed) {
    /** The time between two bursts of a workload. */
    public static final int FULL_PERIOD_SECONDS = 900;

    public ScheduleSpec {
        Arguments.checkRange("--rate", queriesPerHour, 100, 250_000);
        Arguments.checkRange("--gap", gapSeconds, 1, FULL_PERIOD_SECONDS);
        Arguments.checkRange("--period", periodSeconds, 1, FULL_PERIOD_SECONDS);
        Arguments.checkRange("--one-store-queries", oneStoreQueryCount, 1, 1_000_000);
        if (workload == WorkloadSpec.Kind.COLD_BURST || workload == WorkloadSpec.Kind.LOW_OVERLAP) {
            throw Arguments.createError("--workload=" + workload + " has no recurring bursts");
        }
    }
}
