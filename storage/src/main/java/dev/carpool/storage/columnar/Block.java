package dev.carpool.storage.columnar;

/** Immutable rows of one site, sorted by date if they have one. A block is thread-safe, and may load its columns on demand. */
public interface Block {
    int getSiteId();

    DateRuns getDateRuns();

    /** Returns a column in a representation. Scans read the date column only if their layout has no date. */
    PackedColumn getColumn(ColumnForm form);

    /** Returns the ranges of a column of numbers. */
    default ValueRanges getValueRanges(String name) {
        return ValueRanges.compute(this, name);
    }

    default int getRowCount() {
        return getDateRuns().getRowCount();
    }
}
