package dev.carpool.protocol;

import java.util.Comparator;

/**
 * A committed entry of the query log. The leader reports its latest one to the hubs, which store the highest, so that a
 * restarted coordinator can tell whether a log is old without trusting its own disk.
 */
public record CommitMark(long term, long index) implements Comparable<CommitMark> {
    public static final CommitMark NONE = new CommitMark(0, -1);

    private static final Comparator<CommitMark> LOG_ORDER =
            Comparator.comparingLong(CommitMark::term).thenComparingLong(CommitMark::index);

    @Override
    public int compareTo(CommitMark other) {
        return LOG_ORDER.compare(this, other);
    }

    public CommitMark max(CommitMark other) {
        return compareTo(other) >= 0 ? this : other;
    }
}
