package dev.carpool.core;

/** The requested version lies inside one of a site's {@link MergeIntervals}. */
public final class MergedVersionException extends CarpoolException {
    private static final long serialVersionUID = 1;

    private final transient MergeIntervals.Interval interval;

    MergedVersionException(int siteId, long version, MergeIntervals.Interval interval) {
        super(
                ErrorCode.SNAPSHOT_TOO_OLD,
                "Site %d cannot be read at snapshot_version=%d: it has merged its database's transactions between versions %d and %d"
                        .formatted(siteId, version, interval.startVersion(), interval.endVersion()));
        this.interval = interval;
    }

    public MergeIntervals.Interval getInterval() {
        return interval;
    }
}
