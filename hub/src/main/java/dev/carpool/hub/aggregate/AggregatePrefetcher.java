package dev.carpool.hub.aggregate;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.hub.aggregate.ReadGroups.SharedAggregateReads;
import dev.carpool.hub.store.SiteRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Moves the retained aggregates that queries read at nearly every version to each announced one. Their diffs would be fetched
 * anyway. Their queries then need no site, and do not wait for one that has just become silent. It is thread-safe.
 */
public final class AggregatePrefetcher {
    /** A site's aggregate is due if it was read in all but one of this many intervals between announcements. */
    private static final int INTERVAL_COUNT = 4;

    private static final int MAX_READS_PER_INTERVAL = 1000;

    /** From the oldest to the current one. */
    @GuardedBy("this")
    private final Deque<Interval> intervals = new ArrayDeque<>();

    /** A fragment's read from the aggregate rows of {@code sharedAggregate}. */
    private record Read(AggregateDefinition sharedAggregate, Slice fragment) {
        Read withSites(IntRanges sites) {
            return new Read(sharedAggregate, new Slice(fragment.definition(), sites, fragment.dates()));
        }
    }

    /** The keys of {@code sitesByRead} have no sites. */
    private record Interval(long announcedVersion, Map<Read, IntRanges> sitesByRead) {}

    /**
     * Records that a fragment was read from the rows of {@code sharedAggregate}. It ignores a version that precedes the remembered
     * announcements, such as an offline site's.
     */
    synchronized void recordRead(AggregateDefinition sharedAggregate, Slice fragment, long version) {
        if (!intervals.isEmpty()
                && version >= intervals.getFirst().announcedVersion()
                && intervals.getLast().sitesByRead().size() < MAX_READS_PER_INTERVAL) {
            intervals
                    .getLast()
                    .sitesByRead()
                    .merge(
                            new Read(sharedAggregate, fragment).withSites(IntRanges.EMPTY),
                            fragment.sites(),
                            IntRanges::union);
        }
    }

    /** Starts the recurring reads of {@code siteIds} at an announced version. The future completes when all have ended, also in a failure. */
    public CompletableFuture<?> prefetchAggregates(
            ReaderFactory readerFactory, SiteRegistry sites, IntRanges siteIds, long version) {
        return CompletableFuture.allOf(startInterval(version).stream()
                .map(read -> read.withSites(read.fragment().sites().intersect(siteIds)))
                .map(read -> readerFactory.startBackgroundRead(
                        sites,
                        read.sharedAggregate(),
                        read.fragment(),
                        SharedAggregateReads.createWithoutGroup(version)))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Returns the reads to repeat at {@code announcedVersion}. */
    private synchronized List<Read> startInterval(long announcedVersion) {
        List<Read> due = new ArrayList<>();
        if (intervals.size() == INTERVAL_COUNT) {
            intervals.stream()
                    .flatMap(interval -> interval.sitesByRead().keySet().stream())
                    .distinct()
                    .map(read -> read.withSites(findRecurringSites(read)))
                    .filter(read -> !read.fragment().sites().isEmpty())
                    .forEach(due::add);
            intervals.removeFirst();
        }
        intervals.addLast(new Interval(announcedVersion, new HashMap<>()));
        return due;
    }

    private synchronized IntRanges findRecurringSites(Read read) {
        IntRanges neverMissed = IntRanges.ALL;
        IntRanges missedAtMostOnce = IntRanges.ALL;
        for (Interval interval : intervals) {
            IntRanges sites = interval.sitesByRead().getOrDefault(read, IntRanges.EMPTY);
            missedAtMostOnce = missedAtMostOnce.intersect(sites).union(neverMissed);
            neverMissed = neverMissed.intersect(sites);
        }
        return missedAtMostOnce;
    }
}
