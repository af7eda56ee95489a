package dev.carpool.coordinator.cluster;

import dev.carpool.protocol.LinkBytes;
import dev.carpool.protocol.LinkTraffic;
import io.micrometer.core.instrument.Metrics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The bytes, rates and lags of the site links, from the hubs' reports. Thread-safe. */
public final class TrafficMonitor {
    /** A rate is averaged over at least this interval, and expires after twice as long without a report. */
    private static final long RATE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Map<String, HubReports> hubs = new HashMap<>();
    private final Map<Integer, LinkBytes> totalsBySite = new HashMap<>();
    private final Map<String, Map<Integer, Long>> confirmationAgesByHub = new HashMap<>();
    private long observedByteCount;
    private @Nullable Long countedSinceMs;

    /** A site's bytes since its hubs started, and its current bytes per second. */
    record SiteTraffic(LinkBytes total, LinkBytes perSecond) {}

    private static final class HubReports {
        LinkTraffic latest;
        LinkTraffic rateStart;
        long rateStartNanos;
        Map<Integer, LinkBytes> ratesBySite = Map.of();

        HubReports(LinkTraffic first, long nanos) {
            latest = first;
            rateStart = first;
            rateStartNanos = nanos;
        }
    }

    synchronized void addReport(String hubName, LinkTraffic report, long nanos) {
        HubReports hub = hubs.get(hubName);
        if (hub == null) {
            // These bytes precede this leader's term, so only the sites' totals include them.
            report.bytesBySite().forEach((siteId, bytes) -> totalsBySite.merge(siteId, bytes, LinkBytes::add));
            hubs.put(hubName, new HubReports(report, nanos));
            countedSinceMs = Math.max(Objects.requireNonNullElse(countedSinceMs, 0L), report.startedAtMs());
            return;
        }
        LinkBytes increase = LinkBytes.ZERO;
        for (var site : subtractReports(report, hub.latest).entrySet()) {
            totalsBySite.merge(site.getKey(), site.getValue(), LinkBytes::add);
            increase = increase.add(site.getValue());
        }
        observedByteCount += increase.fromSite() + increase.toSite();
        Metrics.counter("carpool.links.bytes", "direction", "from_site").increment((double) increase.fromSite());
        Metrics.counter("carpool.links.bytes", "direction", "to_site").increment((double) increase.toSite());
        hub.latest = report;
        if (nanos - hub.rateStartNanos >= RATE_INTERVAL_NANOS) {
            long elapsedMs = TimeUnit.NANOSECONDS.toMillis(nanos - hub.rateStartNanos);
            hub.ratesBySite = subtractReports(report, hub.rateStart);
            hub.ratesBySite.replaceAll((_, bytes) ->
                    new LinkBytes(bytes.fromSite() * 1000 / elapsedMs, bytes.toSite() * 1000 / elapsedMs));
            hub.rateStart = report;
            hub.rateStartNanos = nanos;
        }
    }

    synchronized void setConfirmationAges(String hubName, Map<Integer, Long> agesMs) {
        confirmationAgesByHub.put(hubName, agesMs);
    }

    /** Returns by site id the milliseconds since one of some hubs last had a version confirmed. */
    synchronized Map<Integer, Long> getConfirmationAgesMs(List<String> hubNames) {
        Map<Integer, Long> agesMs = new HashMap<>();
        hubNames.forEach(hub -> confirmationAgesByHub
                .getOrDefault(hub, Map.of())
                .forEach((siteId, ageMs) -> agesMs.merge(siteId, ageMs, Math::min)));
        return agesMs;
    }

    /** Returns the bytes in both directions over all site links, since each hub's first report. */
    public synchronized long getObservedByteCount() {
        return observedByteCount;
    }

    /** Returns the time from which the sites' totals miss no byte. A hub that restarted before this term lost its counts. */
    synchronized @Nullable Long getCountedSinceMs() {
        return countedSinceMs;
    }

    synchronized SiteTraffic getSiteTraffic(int siteId, long nanos) {
        return new SiteTraffic(
                totalsBySite.getOrDefault(siteId, LinkBytes.ZERO),
                hubs.values().stream()
                        .filter(hub -> nanos - hub.rateStartNanos <= 2 * RATE_INTERVAL_NANOS)
                        .map(hub -> hub.ratesBySite.getOrDefault(siteId, LinkBytes.ZERO))
                        .reduce(LinkBytes.ZERO, LinkBytes::add));
    }

    private static Map<Integer, LinkBytes> subtractReports(LinkTraffic later, LinkTraffic earlier) {
        Map<Integer, LinkBytes> difference = new HashMap<>(later.bytesBySite());
        if (later.counterId() == earlier.counterId()) {
            difference.replaceAll(
                    (siteId, bytes) -> bytes.subtract(earlier.bytesBySite().getOrDefault(siteId, LinkBytes.ZERO)));
        }
        return difference;
    }
}
