package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * An immutable set of rows of a {@link CellTable}, all of one site. A base segment holds the cells of a partition at
 * some version. A patch holds signed differences if the definition is additive, and otherwise replacement cells.
 *
 * @param id the label of the rows in this hub's table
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

    Segment withId(long localId) {
        return new Segment(localId, globalId, siteId, dates, isBase, rowCount);
    }

    Segment withRowCount(long actualRowCount) {
        return new Segment(id, globalId, siteId, dates, isBase, actualRowCount);
    }
}
