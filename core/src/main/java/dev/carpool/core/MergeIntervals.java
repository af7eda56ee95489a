package dev.carpool.core;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
 * @param byTable by declared name, the versions during which the site followed its database without that table. While it still
 *     does, its report of a version has an interval that ends just above that version and its last commit.
 */
public record MergeIntervals(
        List<Interval> intervals,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, MergeIntervals> byTable) {
    public static final MergeIntervals EMPTY = new MergeIntervals(List.of());

    /** The end of a table's interval that still lasts. Only the site's own store has it. */
    public static final long NO_END = Long.MAX_VALUE;

    static final int MAX_INTERVAL_COUNT = 256;

    /** The versions strictly between two readable ones. {@code endVersion} is that of the merged commit. */
    public record Interval(long startVersion, long endVersion) {}

    public MergeIntervals {
        byTable = Objects.requireNonNullElse(byTable, Map.of());
    }

    public MergeIntervals(List<Interval> intervals) {
        this(intervals, Map.of());
    }

    /** Returns one interval, or none if no version lies between the two. */
    public static MergeIntervals of(long startVersion, long endVersion) {
        return endVersion - startVersion > 1
                ? new MergeIntervals(List.of(new Interval(startVersion, endVersion)))
                : EMPTY;
    }

    /** Throws {@link MergedVersionException} if an interval of the whole site contains {@code version}. */
    public void checkReadable(int siteId, long version) {
        findInterval(version).ifPresent(interval -> {
            throw new MergedVersionException(siteId, version, interval);
        });
    }

    /**
     * Also checks the intervals of some tables, which it gets only if there are any. One that does not end by
     * {@code lastClosedVersion} may go on, so the site counts as unavailable.
     */
    public void checkReadable(
            int siteId, Supplier<Stream<String>> declaredNames, long version, long lastClosedVersion) {
        checkReadable(siteId, version);
        if (byTable.isEmpty()) {
            return;
        }
        declaredNames
                .get()
                .forEach(name -> getTableMerges(name).findInterval(version).ifPresent(interval -> {
                    throw interval.endVersion <= lastClosedVersion
                            ? new MergedVersionException(siteId, version, interval)
                            : new CarpoolException(
                                    ErrorCode.CONNECTION_FAILURE,
                                    "Site %d has not followed table %s since version=%d; carpool status shows the cause"
                                            .formatted(siteId, name, interval.startVersion));
                }));
    }

    public Optional<Interval> findInterval(long version) {
        for (Interval interval : intervals.reversed()) {
            if (version > interval.startVersion) {
                return version < interval.endVersion ? Optional.of(interval) : Optional.empty();
            }
        }
        return Optional.empty();
    }

    public MergeIntervals getTableMerges(String declaredName) {
        return byTable.getOrDefault(declaredName, EMPTY);
    }

    /** Returns the intervals that contain {@code version} or a later one. */
    public MergeIntervals selectFrom(long version) {
        return new MergeIntervals(
                intervals.stream()
                        .filter(interval -> interval.endVersion > version)
                        .toList(),
                mapTables((_, merges) -> merges.selectFrom(version)));
    }

    /** Makes {@code endVersion} the end of each interval without one, of the tables that satisfy {@code isEnded}. */
    public MergeIntervals endTableIntervals(Predicate<String> isEnded, long endVersion) {
        return new MergeIntervals(intervals, mapTables((name, merges) -> {
            if (!isEnded.test(name) || !merges.isOpen()) {
                return merges;
            }
            List<Interval> ended = new ArrayList<>(merges.intervals);
            ended.addAll(of(ended.removeLast().startVersion, endVersion).intervals);
            return new MergeIntervals(List.copyOf(ended));
        }));
    }

    /** Returns whether the last interval has {@link #NO_END}. */
    public boolean isOpen() {
        return !intervals.isEmpty() && intervals.getLast().endVersion == NO_END;
    }

    private Map<String, MergeIntervals> mapTables(BiFunction<String, MergeIntervals, MergeIntervals> function) {
        if (byTable.isEmpty()) {
            return byTable;
        }
        Map<String, MergeIntervals> mapped = new TreeMap<>(byTable);
        mapped.replaceAll(function);
        mapped.values().removeIf(merges -> merges.intervals.isEmpty());
        return mapped;
    }

    /** Returns the versions of both. Above MAX_INTERVAL_COUNT, it also covers the smallest gaps of the older half. */
    public MergeIntervals union(MergeIntervals other) {
        if (other.equals(EMPTY)) {
            return this;
        }
        Map<String, MergeIntervals> tables = new TreeMap<>(byTable);
        other.byTable.forEach((name, merges) -> tables.merge(name, merges, MergeIntervals::union));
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
        return new MergeIntervals(List.copyOf(sorted), tables);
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
