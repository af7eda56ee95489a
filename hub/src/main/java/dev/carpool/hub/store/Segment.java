package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An immutable set of rows of a {@link CellTable}, all of one site. A base segment holds the cells of a partition at
 * some version. A patch holds signed differences if the definition is additive, and otherwise replacement cells.
 *
 * @param id the key of its blocks in this hub's table
 * @param globalId the same in the copies that other hubs hold
 * @param dates a superset of the dates of the rows
 */
record Segment(long id, long globalId, int siteId, IntRanges dates, boolean isBase, long rowCount) {
    static Segment create(long id, int siteId, IntRanges dates, boolean isBase, long rowCount) {
        return new Segment(id, ThreadLocalRandom.current().nextLong(), siteId, dates, isBase, rowCount);
    }

    static long countRows(Collection<Segment> segments) {
        return segments.stream().mapToLong(Segment::rowCount).sum();
    }

    static List<Long> getIds(Collection<Segment> segments) {
        return segments.stream().map(Segment::id).toList();
    }

    /** Splits segments into at most groupCount lists of similar size. A site's segments stay together and in order. */
    static List<List<Segment>> splitBySite(List<Segment> segments, int groupCount) {
        Map<Integer, List<Segment>> bySite =
                segments.stream().collect(Collectors.groupingBy(Segment::siteId, TreeMap::new, Collectors.toList()));
        List<List<Segment>> groups = Stream.<List<Segment>>generate(ArrayList::new)
                .limit(Math.min(groupCount, bySite.size()))
                .toList();
        bySite.values().stream()
                .sorted(Comparator.comparingLong(siteSegments -> -countRows(siteSegments)))
                .forEach(siteSegments -> Collections.min(groups, Comparator.comparingLong(Segment::countRows))
                        .addAll(siteSegments));
        return groups.stream().filter(group -> !group.isEmpty()).toList();
    }

    Segment withId(long localId) {
        return new Segment(localId, globalId, siteId, dates, isBase, rowCount);
    }

    Segment withRowCount(long actualRowCount) {
        return new Segment(id, globalId, siteId, dates, isBase, actualRowCount);
    }
}
