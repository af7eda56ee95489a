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

    /** The monotonic clocks of two machines differ by less than this fraction of the elapsed time. */
    private static final int DRIFT_DIVISOR = 1000;

    private final LongSupplier nanoClock;
    private final Map<Integer, Report> reportsBySite = new HashMap<>();

    private record Report(int clockId, long epochMicros, long receivedAtNanos, long usedAtNanos) {
        long extrapolateMicros(long nowNanos) {
            return epochMicros + TimeUnit.NANOSECONDS.toMicros(nowNanos - receivedAtNanos);
        }
    }

    SiteClocks(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** A report's delay makes its clock look behind, so the fastest recent report of a clock counts. */
    synchronized void addReport(int siteId, long epochMicros, int clockId) {
        long nowNanos = nanoClock.getAsLong();
        Report previous = reportsBySite.get(siteId);
        long minMicros = previous == null || previous.clockId != clockId
                ? 0
                : previous.extrapolateMicros(nowNanos)
                        - TimeUnit.NANOSECONDS.toMicros(nowNanos - previous.receivedAtNanos) / DRIFT_DIVISOR;
        reportsBySite.put(siteId, new Report(clockId, Math.max(epochMicros, minMicros), nowNanos, nowNanos));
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
                ? new Report(report.clockId(), report.epochMicros(), report.receivedAtNanos(), nowNanos)
                : report);
        return reportsBySite.values().stream()
                .filter(report -> nowNanos - report.usedAtNanos() < EXPIRY.toNanos())
                .mapToLong(report -> report.extrapolateMicros(nowNanos))
                .filter(micros -> micros <= maxMicros)
                .reduce(0, Math::max);
    }
}
