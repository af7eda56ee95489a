package dev.carpool.protocol;

import dev.carpool.core.SourceHealth;
import java.util.Map;

/**
 * The state of a hub's own site links.
 *
 * @param confirmationAgesMs by site id, the time since the site last confirmed a version
 * @param sourceHealth by site id, the sources that are stalled or lack a table
 * @param previousExit why the hub's previous process ended
 * @param servingNanos the time since this process received its first heartbeat, from any leader
 */
public record LinkReport(
        Map<Integer, Long> confirmationAgesMs,
        Map<Integer, SourceHealth> sourceHealth,
        LinkTraffic traffic,
        ExitCause previousExit,
        long servingNanos,
        ClockHistory clocks) {
    /** Creates the report of a simulated hub, whose sites have right clocks. */
    public LinkReport(
            Map<Integer, Long> confirmationAgesMs,
            Map<Integer, SourceHealth> sourceHealth,
            LinkTraffic traffic,
            ExitCause previousExit,
            long servingNanos) {
        this(confirmationAgesMs, sourceHealth, traffic, previousExit, servingNanos, ClockHistory.EMPTY);
    }
}
