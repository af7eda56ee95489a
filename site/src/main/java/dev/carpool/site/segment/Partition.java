package dev.carpool.site.segment;

import dev.carpool.core.IntRanges;
import dev.carpool.engine.table.ColumnSegment;
import dev.carpool.storage.segment.Segment;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One table's rows on a range of dates, and their base aggregates, all at one version.
 *
 * @param aggregates by their index in {@link SegmentedTable#getBaseAggregates}. One whose sums overflow is absent.
 * @param changeCount the rows of the change log on these dates, after that version
 */
public record Partition(ColumnSegment rows, Map<Integer, Segment> aggregates, long changeCount) {
    public IntRanges getDates() {
        return rows.getDates();
    }

    long getId() {
        return rows.getRows().getId();
    }

    public long getRowCount() {
        return rows.getRows().getRowCount();
    }

    Stream<Segment> streamSegments() {
        return Stream.concat(Stream.of(rows.getRows()), aggregates.values().stream());
    }

    Partition addChanges(long addedCount) {
        return addedCount == 0 ? this : new Partition(rows, aggregates, changeCount + addedCount);
    }
}
