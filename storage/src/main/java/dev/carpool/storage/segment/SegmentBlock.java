package dev.carpool.storage.segment;

import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.ColumnForm;
import dev.carpool.storage.columnar.DateRuns;
import dev.carpool.storage.columnar.PackedColumn;
import dev.carpool.storage.columnar.ValueBounds;
import dev.carpool.storage.columnar.ValueSet;
import org.jspecify.annotations.Nullable;

/** One block of a segment. It caches nothing, so each read decodes its page, or the requested rows of it. */
public record SegmentBlock(int siteId, Segment segment, int blockIndex) implements Block {
    @Override
    public int getSiteId() {
        return siteId;
    }

    @Override
    public DateRuns getDateRuns() {
        return segment.getDateRuns(blockIndex);
    }

    @Override
    public PackedColumn getColumn(ColumnForm form) {
        return form.convert(segment.readColumn(blockIndex, form.name()));
    }

    @Override
    public boolean isDecoded(ColumnForm form) {
        return false;
    }

    @Override
    public long[] readRows(ColumnForm form, int[] rows) {
        return form.convert(segment.readRows(blockIndex, form.name(), rows)).getStoredValues();
    }

    /** Returns whether reading a number of rows decodes the whole column. */
    public boolean decodesAllRows(int readRowCount) {
        return segment.decodesAllRows(blockIndex, readRowCount);
    }

    @Override
    public @Nullable ValueBounds findBounds(String name) {
        return segment.findBounds(blockIndex, name);
    }

    @Override
    public int[] findRows(String name, ValueSet values) {
        return segment.findRows(blockIndex, name, values);
    }

    /** Returns whether a column has one value for each run of rows. */
    public boolean hasRuns(String name) {
        return segment.hasRuns(blockIndex, name);
    }

    /** Returns null unless an index finds the rows, and decodes at most maxShare of the column for that. */
    public int @Nullable [] findIndexedRows(String name, ValueSet values, double maxShare) {
        return segment.findIndexedRows(blockIndex, name, values, maxShare);
    }
}
