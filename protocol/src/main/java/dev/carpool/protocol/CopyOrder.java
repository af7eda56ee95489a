package dev.carpool.protocol;

import dev.carpool.core.IntRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The versions at which a site must not be read because some site has copied its source. It is immutable, and part of
 * the query log's state. Each hub stores it too, so that it outlasts a loss of that log.
 *
 * <p>Copied rows have lost their min_version, which can name any earlier commit of any site. So a copy gets a barrier
 * before a hub reads it. Below the barrier's version, the copy is unreadable. From that version on, each site is
 * unreadable up to the latest commit that it reports after the barrier.
 *
 * @param barrierCount the number of the latest barrier
 * @param barriers those with a pending site, in order of their numbers
 * @param maxGapEnd no gap contains this version or a higher one
 * @param barrierIds of the latest barriers and merges, newest first. Unlike numbers, they are unique across query logs.
 */
public record CopyOrder(
        long barrierCount, List<Barrier> barriers, Map<Integer, Site> sites, long maxGapEnd, List<Long> barrierIds) {
    public static final CopyOrder INITIAL = new CopyOrder(0, List.of(), Map.of(), 0, List.of());

    /** A hub that has lost its connection to a site may still report one of the site's earlier copies. */
    private static final int MAX_COPY_IDS = 4;

    private static final int MAX_GAPS = 32;

    /** An order that is older than this many barriers is merged as an unknown one, so its pending sites must reply again. */
    private static final int MAX_BARRIER_IDS = 1024;

    public CopyOrder {
        // A snapshot of the query log in format 2 has no ids.
        barrierIds =
                Objects.requireNonNullElseGet(barrierIds, () -> barrierCount == 0 ? List.of() : List.of(maxGapEnd));
    }

    /** Identifies an order by its newest barrier id, and by the number of replies that its barriers lack. */
    public record Revision(long barrierId, long pendingCount) {
        public static final Revision INITIAL = new Revision(0, 0);
    }

    /** {@code pendingSites} have not reported their latest commit since the barrier. */
    public record Barrier(long number, long version, IntRanges pendingSites) {}

    /** The unreadable versions from {@code start} up to, but excluding, {@code end}. */
    public record Gap(long start, long end) {}

    /** A site's reply to a request that was sent after barrier {@code barrierNumber} had committed. */
    public record LatestCommit(int siteId, long barrierNumber, long version) {}

    /** A site's latest copies, and its disjoint gaps in ascending order. */
    public record Site(List<Long> copyIds, List<Gap> gaps) {
        private static final Site EMPTY = new Site(List.of(), List.of());

        private Site addCopyId(long copyId) {
            return new Site(
                    Stream.concat(Stream.of(copyId), copyIds.stream())
                            .limit(MAX_COPY_IDS)
                            .toList(),
                    gaps);
        }

        /** Beyond MAX_GAPS, the versions between the two oldest gaps become unreadable too. */
        private Site addGap(Gap added) {
            List<Gap> merged = new ArrayList<>();
            Stream.concat(gaps.stream(), Stream.of(added))
                    .sorted(Comparator.comparingLong(Gap::start))
                    .forEachOrdered(gap -> merged.add(
                            merged.isEmpty() || merged.getLast().end() < gap.start()
                                    ? gap
                                    : mergeGaps(merged.removeLast(), gap)));
            if (merged.size() > MAX_GAPS) {
                merged.addFirst(mergeGaps(merged.removeFirst(), merged.removeFirst()));
            }
            return new Site(copyIds, merged);
        }

        private Site mergeSite(Site other) {
            Site merged = new Site(
                    Stream.concat(copyIds.stream(), other.copyIds.stream())
                            .distinct()
                            .limit(MAX_COPY_IDS)
                            .toList(),
                    gaps);
            for (Gap gap : other.gaps) {
                merged = merged.addGap(gap);
            }
            return merged;
        }

        private static Gap mergeGaps(Gap first, Gap second) {
            return new Gap(first.start(), Math.max(first.end(), second.end()));
        }
    }

    /** Adds one barrier for the copies that have none, at which all of {@code siteIds} are pending. */
    public CopyOrder addBarrier(Map<Integer, Long> copyIdsBySite, long version, IntRanges siteIds) {
        Map<Integer, Site> updatedSites = new TreeMap<>(sites);
        copyIdsBySite.forEach((siteId, copyId) -> {
            if (!hasBarrier(siteId, copyId)) {
                updatedSites.put(siteId, getSite(siteId).addCopyId(copyId).addGap(new Gap(0, version)));
            }
        });
        if (updatedSites.equals(sites)) {
            return this;
        }
        List<Barrier> updatedBarriers = new ArrayList<>();
        barriers.forEach(barrier ->
                appendBarrier(updatedBarriers, barrier, barrier.pendingSites().intersect(siteIds)));
        updatedBarriers.add(new Barrier(barrierCount + 1, version, siteIds));
        // Copy ids are random, and so is their sum.
        long barrierId =
                copyIdsBySite.values().stream().reduce(deriveId(getRevision().barrierId(), version), Long::sum);
        return new CopyOrder(
                barrierCount + 1,
                updatedBarriers,
                updatedSites,
                Math.max(maxGapEnd, version),
                joinIds(List.of(barrierId), barrierIds));
    }

    /** Replaces each replying site's pending barriers with a gap that ends at its latest commit. */
    public CopyOrder addLatestCommits(List<LatestCommit> commits) {
        Map<Integer, Site> updatedSites = new TreeMap<>(sites);
        List<Barrier> updatedBarriers = new ArrayList<>();
        long updatedGapEnd = maxGapEnd;
        for (Barrier barrier : barriers) {
            List<LatestCommit> replies = commits.stream()
                    .filter(commit -> commit.barrierNumber() >= barrier.number()
                            && barrier.pendingSites().contains(commit.siteId()))
                    .toList();
            for (LatestCommit commit : replies) {
                if (commit.version() > barrier.version()) {
                    Site site = updatedSites.getOrDefault(commit.siteId(), Site.EMPTY);
                    updatedSites.put(commit.siteId(), site.addGap(new Gap(barrier.version(), commit.version())));
                    updatedGapEnd = Math.max(updatedGapEnd, commit.version());
                }
            }
            IntRanges repliedSites = IntRanges.from(replies.stream().mapToInt(LatestCommit::siteId));
            appendBarrier(updatedBarriers, barrier, barrier.pendingSites().subtract(repliedSites));
        }
        return new CopyOrder(barrierCount, updatedBarriers, updatedSites, updatedGapEnd, barrierIds);
    }

    /**
     * Returns an order that {@linkplain #covers covers} this one and {@code other}, which may be from a lost query log. Its
     * barriers get a new number, since a request that was sent before this merge may precede them.
     */
    public CopyOrder mergeOrder(CopyOrder other) {
        if (covers(other.getRevision())) {
            return this;
        }
        CopyOrder merged = other.covers(getRevision()) ? other : createUnion(other);
        long number = Math.max(barrierCount, other.barrierCount) + 1;
        List<Barrier> renumbered = new ArrayList<>();
        merged.barriers.forEach(barrier -> appendBarrier(
                renumbered, new Barrier(number, barrier.version(), barrier.pendingSites()), barrier.pendingSites()));
        return new CopyOrder(number, renumbered, merged.sites, merged.maxGapEnd, merged.barrierIds);
    }

    public Revision getRevision() {
        return new Revision(
                barrierIds.isEmpty() ? 0 : barrierIds.getFirst(),
                barriers.stream()
                        .mapToLong(barrier -> barrier.pendingSites().getSize())
                        .sum());
    }

    /** Returns whether this order can replace the one with {@code revision}: it has all its barriers, and is no older. */
    public boolean covers(Revision revision) {
        Revision own = getRevision();
        return revision.barrierId() == own.barrierId()
                ? own.pendingCount() <= revision.pendingCount()
                : revision.equals(Revision.INITIAL) || barrierIds.contains(revision.barrierId());
    }

    public boolean hasBarrier(int siteId, long copyId) {
        return getSite(siteId).copyIds().contains(copyId);
    }

    /** Returns a version at or above the barriers of all copies of a site that has one. */
    public long getBarrierVersion(int siteId) {
        return getSite(siteId).gaps().getFirst().end();
    }

    /** Returns the sites that must report their latest commit before they are read at {@code version}. */
    public IntRanges getPendingSites(long version) {
        return barriers.stream()
                .filter(barrier -> barrier.version() <= version)
                .map(Barrier::pendingSites)
                .reduce(IntRanges.EMPTY, IntRanges::union);
    }

    /** Returns those of {@code siteIds} that have a gap at {@code version}. */
    public IntRanges selectSitesInGap(IntRanges siteIds, long version) {
        return version >= maxGapEnd
                ? IntRanges.EMPTY
                : IntRanges.from(siteIds.stream()
                        .filter(siteId -> getSite(siteId).gaps().stream()
                                .anyMatch(gap -> gap.start() <= version && version < gap.end())));
    }

    /** Returns an order in which a site is unreadable wherever it is so in this order or in {@code other}. */
    private CopyOrder createUnion(CopyOrder other) {
        Map<Integer, Site> mergedSites = new TreeMap<>(sites);
        other.sites.forEach((siteId, site) -> mergedSites.merge(siteId, site, Site::mergeSite));
        long ownId = barrierIds.getFirst();
        long otherId = other.barrierIds.getFirst();
        return new CopyOrder(
                barrierCount,
                Stream.concat(barriers.stream(), other.barriers.stream()).toList(),
                mergedSites,
                Math.max(maxGapEnd, other.maxGapEnd),
                joinIds(joinIds(List.of(deriveId(ownId, otherId), otherId), barrierIds), other.barrierIds));
    }

    private static long deriveId(long previousId, long value) {
        return previousId * 0x9E3779B97F4A7C15L + value;
    }

    private static List<Long> joinIds(List<Long> newerIds, List<Long> olderIds) {
        return Stream.concat(newerIds.stream(), olderIds.stream())
                .distinct()
                .limit(MAX_BARRIER_IDS)
                .toList();
    }

    private Site getSite(int siteId) {
        return sites.getOrDefault(siteId, Site.EMPTY);
    }

    /** Merges consecutive barriers with the same pending sites, so that a long outage does not grow the list. */
    private static void appendBarrier(List<Barrier> target, Barrier barrier, IntRanges pendingSites) {
        if (pendingSites.isEmpty()) {
            return;
        }
        long version = !target.isEmpty() && target.getLast().pendingSites().equals(pendingSites)
                ? Math.min(target.removeLast().version(), barrier.version())
                : barrier.version();
        target.add(new Barrier(barrier.number(), version, pendingSites));
    }
}
