package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The cells of one definition, site and set of dates, at the versions held. Its aggregate's lock guards it. */
final class Partition {
    final int siteId;
    final IntRanges dates;
    final NavigableMap<Long, Revision> revisions = new TreeMap<>();

    /** The site's history that the revisions belong to. */
    long incarnation;

    /** The bytes that the base segment cost on the site's link. */
    volatile long transferBytes;

    /**
     * The work in flight that adds revisions, by version. Versions do not wait for each other: a slow site would then
     * serve one for each round trip, while several arrive.
     */
    final NavigableMap<Long, Update> updates = new TreeMap<>();

    /** Other hubs learn of the newest revision when this passes their cursor. */
    long offerSequence;

    long offerNanos;
    long offeredVersion;

    /**
     * The cells at one version.
     *
     * @param referenceVersion the last version, at most this one, that changed a reference column of the definition
     * @param segments a base, then patches in the order in which they apply
     */
    record Revision(long version, long referenceVersion, List<Segment> segments, long usedNanos) {
        Revision(long version, long referenceVersion, List<Segment> segments) {
            this(version, referenceVersion, List.copyOf(segments), System.nanoTime());
        }
    }

    Partition(int siteId, IntRanges dates) {
        this.siteId = siteId;
        this.dates = dates;
    }

    /** Offers the newest revision to other hubs. */
    void offer(long sequence) {
        offerSequence = sequence;
        offerNanos = System.nanoTime();
        offeredVersion = revisions.lastKey();
    }
}
