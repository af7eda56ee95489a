package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.storage.version.StoreReader;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The changed tables and dates between two versions. Advances ask for consecutive intervals, so those of a diff mostly
 * follow from them without a statement. It is thread-safe.
 */
final class ChangedDates {
    private static final int MAX_INTERVAL_COUNT = 8192;

    private final NavigableMap<Long, Interval> intervalsByStart = new TreeMap<>();
    private long incarnation;
    private long catalogVersion;

    private record Interval(long endVersion, Map<String, IntRanges> datesByTable) {}

    Map<String, IntRanges> getChangedDates(StoreReader reader, long earlierVersion, long laterVersion) {
        Map<String, IntRanges> datesByTable = new TreeMap<>();
        long version = earlierVersion;
        while (version < laterVersion) {
            Interval interval = getInterval(reader, version, laterVersion);
            interval.datesByTable().forEach((table, dates) -> datesByTable.merge(table, dates, IntRanges::union));
            version = interval.endVersion();
        }
        return datesByTable;
    }

    /** Returns an interval from {@code startVersion} that ends at {@code maxVersion} or before. */
    private Interval getInterval(StoreReader reader, long startVersion, long maxVersion) {
        long endVersion;
        synchronized (this) {
            if (incarnation != reader.getIncarnation() || catalogVersion != reader.getCatalogVersion()) {
                catalogVersion = reader.getCatalogVersion();
                incarnation = reader.getIncarnation();
                intervalsByStart.clear();
            }
            Interval known = intervalsByStart.get(startVersion);
            if (known != null && known.endVersion() <= maxVersion) {
                return known;
            }
            Long nextStart = known == null ? intervalsByStart.higherKey(startVersion) : null;
            endVersion = nextStart == null ? maxVersion : Math.min(nextStart, maxVersion);
        }
        Interval interval = new Interval(endVersion, reader.findChangedDates(startVersion, endVersion));
        synchronized (this) {
            if (incarnation == reader.getIncarnation() && catalogVersion == reader.getCatalogVersion()) {
                intervalsByStart.put(startVersion, interval);
                if (intervalsByStart.size() > MAX_INTERVAL_COUNT) {
                    intervalsByStart.pollFirstEntry();
                }
            }
        }
        return interval;
    }
}
