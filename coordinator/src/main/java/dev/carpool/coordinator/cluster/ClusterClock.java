package dev.carpool.coordinator.cluster;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.IntRanges;
import dev.carpool.protocol.Heartbeat;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The time from which the leader takes versions. A version can never be lowered, and every site that closes it numbers its
 * commits above it, so one node's wrong clock must not move the versions far ahead of the other clocks.
 */
public final class ClusterClock {
    /** The number of hubs needed to overrule the leader's clock. With one, either of the two clocks may be wrong. */
    private static final int MIN_WITNESS_COUNT = 2;

    /** The smallest lead over the leader's clock at which a hub's clock is checked against its sites' confirmations. */
    private static final long MIN_HUB_LEAD_MICROS = TimeUnit.SECONDS.toMicros(1);

    private final EventLoop loop;
    private final long maxSkewMicros;
    private final long maxSiteSkewMicros;
    private final Map<String, Report> reportsByHub = new HashMap<>();
    private final ClockLeads leads = new ClockLeads();
    private long siteCount;
    /** The leader's clock less its monotonic clock, when a hub last agreed with it. */
    private long agreedOffsetMicros;

    /** {@link #getVersionMicros} less the monotonic clock, at the latest report. */
    private volatile @Nullable Long versionOffsetMicros;

    private volatile long leadMicros;

    /** A hub is contradicted if its clock is far ahead of at least half of its connected sites. */
    private record Report(
            boolean isContradicted,
            long epochMicros,
            long siteEpochMicros,
            IntRanges connectedSites,
            IntRanges confirmingSites,
            long receivedAtNanos,
            Map<Integer, Long> futureCommitVersions) {}

    ClusterClock(EventLoop loop, Duration maxSkew, Duration maxSiteSkew) {
        this.loop = loop;
        maxSkewMicros = TimeUnit.MICROSECONDS.convert(maxSkew);
        maxSiteSkewMicros = TimeUnit.MICROSECONDS.convert(maxSiteSkew);
        agreedOffsetMicros = loop.getEpochMicros() - getMonotonicMicros();
    }

    void addReport(String hub, Heartbeat.Reply reply, long newSiteCount) {
        siteCount = newSiteCount;
        long dissentingCount =
                reply.connectedSites().subtract(reply.sitesConfirmingClock()).getSize();
        boolean isContradicted = dissentingCount > 0
                && 2 * dissentingCount >= reply.connectedSites().getSize();
        reportsByHub.put(
                hub,
                new Report(
                        isContradicted,
                        reply.epochMicros(),
                        reply.siteEpochMicros(),
                        reply.connectedSites(),
                        reply.sitesConfirmingClock(),
                        loop.getNanos(),
                        reply.futureCommitVersions()));
        if (reply.links() != null) {
            leads.addReport(reply.links().clocks(), getMonotonicMicros());
        }
        long ownMicros = loop.getEpochMicros();
        if (!isContradicted && ownMicros - reply.epochMicros() <= maxSkewMicros) {
            agreedOffsetMicros = ownMicros - getMonotonicMicros();
        }
        versionOffsetMicros = getVersionMicros() - getMonotonicMicros();
        leadMicros = ownMicros - Math.min(ownMicros, getEarliestMicros());
    }

    void removeHub(String hub) {
        reportsByHub.remove(hub);
    }

    /**
     * Returns the leader's clock, unless it is far ahead of all hubs that their sites do not contradict. It is then the time of those
     * hubs or, if there are too few, the leader's clock without any jump since a hub last agreed with it.
     */
    public long getEpochMicros() {
        long ownMicros = loop.getEpochMicros();
        long hubMicros = getLatestCredibleHubMicros();
        if (ownMicros - hubMicros <= maxSkewMicros) {
            return ownMicros;
        }
        if (reportsByHub.size() >= MIN_WITNESS_COUNT && hubMicros != 0) {
            return hubMicros;
        }
        long steadyMicros = agreedOffsetMicros + getMonotonicMicros();
        return ownMicros - steadyMicros > maxSkewMicros ? steadyMicros : ownMicros;
    }

    /**
     * Returns the time for a new version. A site numbers its commits by its own clock, so a version below that clock would
     * omit commits from before it was chosen.
     */
    public long getVersionMicros() {
        long ownMicros = limitToSiteClocks(getEpochMicros());
        // The hubs may share the wrong clock of a site, so they raise this bound only together with most sites.
        long maxMicros = Math.max(ownMicros, getConfirmedHubMicros(ownMicros + MIN_HUB_LEAD_MICROS)) + maxSkewMicros;
        return reportsByHub.values().stream()
                .mapToLong(report -> report.siteEpochMicros() + getAgeMicros(report))
                .filter(micros -> micros <= maxMicros)
                .reduce(ownMicros, Math::max);
    }

    /** Returns how old a site clock that was set back can make a commit above {@code version}; Long.MAX_VALUE if that is unknown. */
    public long getLeadAgeNanos(long version) {
        return TimeUnit.MICROSECONDS.toNanos(leads.getAgeMicros(version, getMonotonicMicros()));
    }

    /** Returns {@link #getVersionMicros} once a hub has reported. Any thread may call it. */
    public OptionalLong findVersionMicros() {
        Long offset = versionOffsetMicros;
        return offset == null ? OptionalLong.empty() : OptionalLong.of(offset + getMonotonicMicros());
    }

    /** Returns how far the leader's clock was ahead of the slowest hub's at the latest report. Any thread may call it. */
    public Duration getLead() {
        return Duration.of(leadMicros, ChronoUnit.MICROS);
    }

    /** Returns a time that is behind neither the leader's clock nor a hub's, unless that hub's sites contradict it. */
    public long getHubEpochMicros() {
        return Math.max(loop.getEpochMicros(), getLatestCredibleHubMicros());
    }

    public Duration getMaxSkew() {
        return Duration.of(maxSkewMicros, ChronoUnit.MICROS);
    }

    /** Returns the slowest clock among the leader's and the hubs'. */
    public long getEarliestMicros() {
        return reportsByHub.values().stream().mapToLong(this::getHubMicros).reduce(loop.getEpochMicros(), Math::min);
    }

    /** Returns whether versions may follow a commit. It may be a little ahead of the leader, of a hub that its sites do not contradict, or of most sites. */
    public boolean isPlausible(long commitVersion) {
        return commitVersion - maxSkewMicros <= Math.max(getEpochMicros(), getLatestCredibleHubMicros())
                || getFutureCommitVersions().values().stream()
                        .sorted(Comparator.reverseOrder())
                        .skip(siteCount / 2)
                        .anyMatch(version -> commitVersion - maxSkewMicros <= version);
    }

    /** Returns a version above which sites close none, unless they are ahead of all known clocks and of {@code siteMicros}. */
    public long getMaxClosableVersion(long siteMicros) {
        return Math.max(siteMicros, Math.max(getVersionMicros(), getLatestHubMicros()))
                + Math.max(maxSkewMicros, maxSiteSkewMicros);
    }

    /** Returns the sites whose latest commit is too far in the future for any snapshot. */
    public IntRanges getSitesAhead() {
        return IntRanges.from(getImplausibleCommits().keySet().stream().mapToInt(Integer::intValue));
    }

    /** Returns by site id the commit versions that are not {@linkplain #isPlausible plausible}. */
    private Map<Integer, Long> getImplausibleCommits() {
        Map<Integer, Long> versions = getFutureCommitVersions();
        versions.values().removeIf(this::isPlausible);
        return versions;
    }

    /** Returns by site id the commits that are far ahead of some hub's clock. */
    private Map<Integer, Long> getFutureCommitVersions() {
        Map<Integer, Long> versions = new HashMap<>();
        reportsByHub
                .values()
                .forEach(report -> report.futureCommitVersions()
                        .forEach((siteId, version) -> versions.merge(siteId, version, Math::max)));
        return versions;
    }

    /** Returns by site id why snapshots omit a commit that is not plausible. */
    Map<Integer, String> describeStalls() {
        Map<Integer, String> causes = new HashMap<>();
        getImplausibleCommits().forEach((siteId, version) -> causes.put(siteId, describeFutureCommit(version)));
        return causes;
    }

    private String describeFutureCommit(long commitVersion) {
        return "its clock was ahead, so snapshots omit its latest commits until %s"
                .formatted(Instant.EPOCH
                        .plus(commitVersion - maxSkewMicros, ChronoUnit.MICROS)
                        .truncatedTo(ChronoUnit.SECONDS));
    }

    /**
     * Returns the latest site clock instead of {@code micros} if most sites are connected, and none could close that version. Only
     * the answers that read no site would have it, and versions would go back after the correction of the clocks.
     */
    private long limitToSiteClocks(long micros) {
        long siteMicros = reportsByHub.values().stream()
                .filter(report -> report.siteEpochMicros() != 0)
                .mapToLong(report -> report.siteEpochMicros() + getAgeMicros(report))
                .max()
                .orElse(micros);
        if (micros - siteMicros <= maxSiteSkewMicros) {
            return micros;
        }
        IntRanges connectedSites = reportsByHub.values().stream()
                .filter(report -> report.siteEpochMicros() != 0)
                .map(Report::connectedSites)
                .reduce(IntRanges.EMPTY, IntRanges::union);
        return connectedSites.getSize() > siteCount / 2 ? siteMicros : micros;
    }

    /** Returns the latest hub clock from {@code minMicros} on that most sites confirm, or 0. */
    private long getConfirmedHubMicros(long minMicros) {
        List<Map.Entry<Long, IntRanges>> sitesByClock = reportsByHub.values().stream()
                .map(report -> Map.entry(getHubMicros(report), report.confirmingSites()))
                .filter(entry -> entry.getKey() >= minMicros)
                .sorted(Map.Entry.comparingByKey(Comparator.reverseOrder()))
                .toList();
        IntRanges confirmingSites = IntRanges.EMPTY;
        for (Map.Entry<Long, IntRanges> entry : sitesByClock) {
            confirmingSites = confirmingSites.union(entry.getValue());
            if (confirmingSites.getSize() > siteCount / 2) {
                return entry.getKey();
            }
        }
        return 0;
    }

    private long getHubMicros(Report report) {
        return report.epochMicros() + getAgeMicros(report);
    }

    private long getLatestHubMicros() {
        return reportsByHub.values().stream()
                .mapToLong(this::getHubMicros)
                .max()
                .orElse(0);
    }

    private long getLatestCredibleHubMicros() {
        return reportsByHub.values().stream()
                .filter(report -> !report.isContradicted())
                .mapToLong(this::getHubMicros)
                .max()
                .orElse(0);
    }

    private long getMonotonicMicros() {
        return TimeUnit.NANOSECONDS.toMicros(loop.getNanos());
    }

    private long getAgeMicros(Report report) {
        return TimeUnit.NANOSECONDS.toMicros(loop.getNanos() - report.receivedAtNanos());
    }
}
