package dev.carpool.engine.compute;

import dev.carpool.core.IntRanges;
import dev.carpool.storage.segment.Segment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One site's rows or aggregate rows at one version: the segments plus the signed changes, on some dates.
 *
 * @param segments have disjoint dates. They may differ in their columns, but each has those that the read needs.
 * @param changes for rows, {@link Segment#WEIGHT} and table columns, where each negative row matches a row of the
 *     segments; for aggregate rows, signed aggregate rows of an additive definition. Its rows on other dates may hold any values.
 * @param dates ignored for a segment without a date column
 */
public record SiteRows(List<Segment> segments, @Nullable Segment changes, IntRanges dates) {
    /** Counts the rows of the segments on the dates. */
    public long countRows() {
        long rowCount = 0;
        for (Segment segment : segments) {
            int blockCount = segment.getSpan().intersects(dates) ? segment.getBlockCount() : 0;
            for (int block = 0; block < blockCount; block++) {
                rowCount += segment.getDateRuns(block).countRows(dates);
            }
        }
        return rowCount;
    }
}
