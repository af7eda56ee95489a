package dev.carpool.transport.protocol;

import dev.carpool.core.IntRanges;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The added columns of each range of dates at a version, for a hub that has the given columns at that version.
 *
 * @param givenColumns may be empty
 * @param ranges for a table without a date column, one range, whose dates are ignored
 * @param modelId the models of an earlier transfer, which the hub has and the site may continue with; 0 if there are none
 */
public record ColumnRequest(
        String table,
        long version,
        List<String> givenColumns,
        List<String> addedColumns,
        List<IntRanges> ranges,
        long modelId) {
    public ColumnRequest {
        givenColumns = List.copyOf(givenColumns);
        addedColumns = List.copyOf(addedColumns);
        ranges = List.copyOf(ranges);
        if (addedColumns.isEmpty() || !Collections.disjoint(givenColumns, addedColumns)) {
            throw new IllegalArgumentException(
                    "addedColumns=%s is empty or overlaps givenColumns=%s".formatted(addedColumns, givenColumns));
        }
    }

    public ColumnRequest(
            String table, long version, List<String> givenColumns, List<String> addedColumns, List<IntRanges> ranges) {
        this(table, version, givenColumns, addedColumns, ranges, 0);
    }

    public ColumnRequest withModelId(long newModelId) {
        return new ColumnRequest(table, version, givenColumns, addedColumns, ranges, newModelId);
    }

    /** Returns the given columns, then the added ones. */
    public List<String> getColumns() {
        return Stream.concat(givenColumns.stream(), addedColumns.stream()).toList();
    }
}
