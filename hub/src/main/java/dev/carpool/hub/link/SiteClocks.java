package dev.carpool.hub.link;

import dev.carpool.core.IntRanges;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Extrapolates the wall clocks that the sites have reported, from which they number their commits. It is thread-safe. */
final class SiteClocks {
    /** A site that is neither connected nor offline for this long uses other hubs, which have its later reports. */
    static final Duration EXPIRY = Duration.ofMinutes(1);

    private final LongSupplier nanoClock;
    private final Map<Integer, Report> reportsBySite = new HashMap<>();

    private record Report(long epochMicros, long receivedAtNanos, long usedAtNanos) {
        long extrapolateMicros(long nowNanos) {
            return epochMicros + TimeUnit.NANOSECONDS.toMicros(nowNanos - receivedAtNanos);
        }
    }

    SiteClocks(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    synchronized void addReport(int siteId, long epochMicros) {
        long nowNanos = nanoClock.getAsLong();
        reportsBySite.put(siteId, new Report(epochMicros, nowNanos, nowNanos));
    }

    /** Returns those of {@code siteIds} whose clock has reached {@code minMicros}. */
    synchronized IntRanges selectSitesFrom(IntRanges siteIds, long minMicros) {
        long nowNanos = nanoClock.getAsLong();
        return IntRanges.from(reportsBySite.entrySet().stream()
                        .filter(entry -> entry.getValue().extrapolateMicros(nowNanos) >= minMicros)
                        .mapToInt(Map.Entry::getKey))
                .intersect(siteIds);
    }

    /** Returns the latest clock up to {@code maxMicros}, or 0. Reports of sites outside {@code activeSites} expire. */
    synchronized long getLatestMicros(IntRanges activeSites, long maxMicros) {
        long nowNanos = nanoClock.getAsLong();
        reportsBySite.replaceAll((siteId, report) -> activeSites.contains(siteId)
                ? new Report(report.epochMicros(), report.receivedAtNanos(), nowNanos)
                : report);
        return reportsBySite.values().stream()
                .filter(report -> nowNanos - report.usedAtNanos() < EXPIRY.toNanos())
                .mapToLong(report -> report.extrapolateMicros(nowNanos))
                .filter(micros -> micros <= maxMicros)
                .reduce(0, Math::max);
    }
}
