package dev.carpool.gateway.activity;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.coordinator.CoordinatorNode;
import dev.carpool.coordinator.query.SchedulerReports;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.Lists;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.List;

/** The leader's gauges for each site. They are computed at a scrape, so a cluster without one pays nothing for them. */
public final class SiteMetrics {
    private final MultiGauge lags =
            MultiGauge.builder("carpool.site.lag.seconds").register(Metrics.globalRegistry);
    private final MultiGauge outages =
            MultiGauge.builder("carpool.site.unavailable.seconds").register(Metrics.globalRegistry);
    private final CoordinatorNode.Services services;

    public SiteMetrics(CoordinatorNode.Services services) {
        this.services = services;
    }

    public synchronized void updateGauges() {
        List<JsonNode> sites = readSites();
        long nowMs = System.currentTimeMillis();
        lags.register(
                sites.stream()
                        .filter(site -> site.hasNonNull("lag_ms"))
                        .map(site -> createRow(site, site.path("lag_ms").asLong()))
                        .toList(),
                true);
        outages.register(
                Lists.map(
                        sites,
                        site -> createRow(
                                site,
                                Math.max(
                                        0,
                                        nowMs
                                                - site.path("unavailable_since_ms")
                                                        .asLong(nowMs)))),
                true);
    }

    private List<JsonNode> readSites() {
        if (services.log().findLeader().filter(services.config().name()::equals).isEmpty()) {
            return List.of();
        }
        try {
            return services.queries()
                    .getReports()
                    .getReport(SchedulerReports.Topic.STATUS, 0)
                    .path("sites")
                    .valueStream()
                    .toList();
        } catch (CarpoolException _) {
            // The term has not started, or has just ended.
            return List.of();
        }
    }

    private static MultiGauge.Row<?> createRow(JsonNode site, long durationMs) {
        return MultiGauge.Row.of(Tags.of("site", site.path("site_id").asText()), durationMs / 1000.0);
    }
}
