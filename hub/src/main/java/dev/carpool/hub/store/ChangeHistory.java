package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.hub.link.SiteGateway.TableChanges;
import dev.carpool.hub.store.StandbyProtocol.IntervalOffer;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What changed at one site over a contiguous span of versions: the dates always, and rows where subscribed. */
final class ChangeHistory {
    private static final long MAX_LOG_BYTES = 8 << 20;
    private static final int MAX_INTERVALS = 4096;
    private static final int MAX_CACHED_SPANS = 256;

    private final NavigableMap<Long, Interval> intervalsByEnd = new TreeMap<>();
    private final Map<Span, IntRanges> changedDatesCache = new HashMap<>();
    private long logBytes;

    /** Signed rows: the commit version, the weight, then {@code columns}. */
    record LogPart(List<String> columns, List<byte[]> chunks) {}

    private record Span(String table, long low, long high) {}

    private record Interval(
            long fromVersion, Map<String, List<String>> columns, Map<String, TableChanges> changes, long addedNanos) {
        long getLogBytes() {
            return changes.values().stream()
                    .mapToLong(change -> ChunkCodec.getByteCount(change.chunks()))
                    .sum();
        }
    }

    /** Appends the changes after fromVersion, which is where the history ends unless it is empty. */
    void append(
            long fromVersion, long toVersion, Map<String, List<String>> columns, Map<String, TableChanges> changes) {
        Interval interval = new Interval(fromVersion, columns, changes, System.nanoTime());
        intervalsByEnd.put(toVersion, interval);
        logBytes += interval.getLogBytes();
        while (intervalsByEnd.size() > 1 && (logBytes > MAX_LOG_BYTES || intervalsByEnd.size() > MAX_INTERVALS)) {
            mergeOldest();
        }
    }

    /** Returns the intervals that end after a version, oldest first. */
    List<IntervalOffer> createOffers(long afterVersion) {
        return intervalsByEnd.tailMap(afterVersion, false).entrySet().stream()
                .map(entry -> new IntervalOffer(
                        entry.getValue().fromVersion(),
                        entry.getKey(),
                        entry.getValue().columns(),
                        entry.getValue().changes()))
                .toList();
    }

    /** Appends another hub's interval, which starts at or before the end of this history and ends after it. */
    void appendOffer(IntervalOffer offer) {
        if (intervalsByEnd.isEmpty() || intervalsByEnd.lastKey() == offer.fromVersion()) {
            append(offer.fromVersion(), offer.toVersion(), offer.columns(), offer.changes());
            return;
        }
        // The rows of the overlap would be replayed twice, so only the dates are kept.
        Map<String, TableChanges> dates = new HashMap<>();
        offer.changes().forEach((table, changes) -> dates.put(table, new TableChanges(changes.dates(), List.of())));
        append(intervalsByEnd.lastKey(), offer.toVersion(), Map.of(), dates);
    }

    /** Returns a superset of the dates that changed after low and up to high; ALL if the history does not span that. */
    IntRanges getChangedDates(String table, long low, long high) {
        if (!spans(low, high)) {
            return IntRanges.ALL;
        }
        if (changedDatesCache.size() >= MAX_CACHED_SPANS) {
            changedDatesCache.clear();
        }
        return changedDatesCache.computeIfAbsent(
                new Span(table, low, high),
                _ -> streamIntervals(low, high)
                        .flatMap(
                                interval -> Stream.ofNullable(interval.changes().get(table)))
                        .map(TableChanges::dates)
                        .reduce(IntRanges.EMPTY, IntRanges::union));
    }

    /** Returns a superset of the rows of some dates that changed after low and up to high; null if one is not logged. */
    @Nullable
    List<LogPart> findLog(String table, Set<String> columns, IntRanges dates, long low, long high) {
        if (!spans(low, high)) {
            return null;
        }
        List<LogPart> parts = new ArrayList<>();
        for (Interval interval : streamIntervals(low, high).toList()) {
            TableChanges changes = interval.changes().get(table);
            if (changes != null && !changes.dates().intersect(dates).isEmpty()) {
                List<String> loggedColumns = interval.columns().get(table);
                if (loggedColumns == null || !loggedColumns.containsAll(columns)) {
                    return null;
                }
                parts.add(new LogPart(loggedColumns, changes.chunks()));
            }
        }
        return parts;
    }

    /** Drops the rows of intervals added before cutoffNanos. Their dates stay, so untouched cells stay valid. */
    void trim(long cutoffNanos) {
        while (intervalsByEnd.size() > 1
                && intervalsByEnd
                                        .higherEntry(intervalsByEnd.firstKey())
                                        .getValue()
                                        .addedNanos()
                                - cutoffNanos
                        < 0) {
            mergeOldest();
        }
    }

    private void mergeOldest() {
        Interval oldest = intervalsByEnd.pollFirstEntry().getValue();
        Interval next = intervalsByEnd.firstEntry().getValue();
        Map<String, TableChanges> merged = new HashMap<>();
        for (Interval interval : List.of(oldest, next)) {
            logBytes -= interval.getLogBytes();
            interval.changes()
                    .forEach((table, changes) -> merged.merge(
                            table,
                            new TableChanges(changes.dates(), List.of()),
                            (left, right) -> new TableChanges(left.dates().union(right.dates()), List.of())));
        }
        intervalsByEnd.put(
                intervalsByEnd.firstKey(), new Interval(oldest.fromVersion(), Map.of(), merged, next.addedNanos()));
    }

    private boolean spans(long low, long high) {
        return !intervalsByEnd.isEmpty()
                && intervalsByEnd.firstEntry().getValue().fromVersion() <= low
                && high <= intervalsByEnd.lastKey();
    }

    private Stream<Interval> streamIntervals(long low, long high) {
        return intervalsByEnd.tailMap(low, false).values().stream()
                .takeWhile(interval -> interval.fromVersion() < high);
    }
}
