package dev.carpool.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The versions at which a site does not know its database's state, because it has applied several transactions as one
 * commit. No query may read the site at such a version. It is immutable.
 *
 * <p>A new merge never contains a version that the site has closed. So whoever has the intervals from the time at which a
 * version was closed needs no later ones to read it.
 *
 * @param intervals ascending and disjoint
 */
public record MergeIntervals(List<Interval> intervals) {
    public static final MergeIntervals EMPTY = new MergeIntervals(List.of());

    static final int MAX_INTERVAL_COUNT = 256;

    /** The versions strictly between two readable ones. {@code endVersion} is that of the merged commit. */
    public record Interval(long startVersion, long endVersion) {}

    /** Returns one interval, or none if no version lies between the two. */
    public static MergeIntervals of(long startVersion, long endVersion) {
        return endVersion - startVersion > 1
                ? new MergeIntervals(List.of(new Interval(startVersion, endVersion)))
                : EMPTY;
    }

    /** Throws {@link MergedVersionException} if an interval contains {@code version}. */
    public void checkReadable(int siteId, long version) {
        for (Interval interval : intervals.reversed()) {
            if (version >= interval.endVersion) {
                return;
            }
            if (version > interval.startVersion) {
                throw new MergedVersionException(siteId, version, interval);
            }
        }
    }

    /** Returns the intervals that contain {@code version} or a later one. */
    public MergeIntervals selectFrom(long version) {
        return new MergeIntervals(intervals.stream()
                .filter(interval -> interval.endVersion > version)
                .toList());
    }

    /** Returns the versions of both. Above MAX_INTERVAL_COUNT, it also covers the smallest gaps of the older half. */
    public MergeIntervals union(MergeIntervals other) {
        if (other.intervals.isEmpty()) {
            return this;
        }
        List<Interval> sorted = new ArrayList<>(Stream.concat(intervals.stream(), other.intervals.stream())
                .sorted(Comparator.comparingLong(Interval::startVersion))
                .toList());
        for (int index = 0; index + 1 < sorted.size(); ) {
            if (getGapAfter(sorted, index) < 0) {
                joinWithNext(sorted, index);
            } else {
                index++;
            }
        }
        while (sorted.size() > MAX_INTERVAL_COUNT) {
            joinWithNext(
                    sorted,
                    IntStream.range(0, MAX_INTERVAL_COUNT / 2)
                            .boxed()
                            .min(Comparator.comparingLong(index -> getGapAfter(sorted, index)))
                            .orElseThrow());
        }
        return new MergeIntervals(List.copyOf(sorted));
    }

    private static long getGapAfter(List<Interval> sorted, int index) {
        return sorted.get(index + 1).startVersion - sorted.get(index).endVersion;
    }

    private static void joinWithNext(List<Interval> sorted, int index) {
        Interval first = sorted.get(index);
        Interval next = sorted.remove(index + 1);
        sorted.set(index, new Interval(first.startVersion, Math.max(first.endVersion, next.endVersion)));
    }
}
