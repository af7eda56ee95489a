package dev.carpool.coordinator.schedule;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a query's time went under its last leader.
 *
 * @param queueMs waiting for a window or a slot
 * @param transferMs the waits of completed attempts for their sites' scans and transfers
 * @param executionMs the other time at the hubs
 * @param siteWaitMs in attempts that failed for lack of {@code awaitedSites}, and waiting for those
 * @param retryMs the delays after other failed attempts
 * @param awaitedSites the first of their ids; null if there are none
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record Waits(
        int queueMs,
        int planningMs,
        int transferMs,
        int executionMs,
        int siteWaitMs,
        int retryMs,
        @Nullable List<Integer> awaitedSites) {
    public long sumMillis() {
        return (long) queueMs + planningMs + transferMs + executionMs + siteWaitMs + retryMs;
    }
}
