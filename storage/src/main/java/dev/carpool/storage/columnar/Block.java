package dev.carpool.storage.columnar;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.SqlType;
import org.jspecify.annotations.Nullable;

/** Immutable rows of one site, sorted by date if they have one. A block is thread-safe, and may load its columns on demand. */
public interface Block {
    int getSiteId();

    DateRuns getDateRuns();

    /** Returns a column in a representation. Scans read the date column only if their layout has no date. */
    PackedColumn getColumn(ColumnForm form);

    /** Returns whether {@link #getColumn} would return without decoding a page. */
    default boolean isDecoded(ColumnForm form) {
        return true;
    }

    /** Returns the integers of some rows of a column. Ascending rows are read fastest. */
    default long[] readRows(ColumnForm form, int[] rows) {
        long[] values = new long[rows.length];
        getColumn(form).readRows(rows, rows.length, values);
        return values;
    }

    /** Returns the bounds of a column of numbers, if they are known without reading it. */
    default @Nullable ValueBounds findBounds(String name) {
        return null;
    }

    /** Returns the ascending rows in which a column has one of some values. */
    default int[] findRows(String name, ValueSet values) {
        return getColumn(new ColumnForm(name, null, values.isText() ? new ValueDictionary(SqlType.TEXT) : null))
                .findRows(values, getRowCount());
    }

    /** Like {@link #findRows}, but may return null if a scan of {@link #getColumn} is cheaper. */
    default int @Nullable [] findFewRows(String name, ValueSet values) {
        return findRows(name, values);
    }

    /**
     * Returns the rows in which a column has one of some keys. The result decodes only those rows of its columns.
     *
     * @param clusterName null, or a column of numbers: each row then brings the adjacent rows of its date that equal it there
     */
    default Block selectKeys(String keyName, ValueSet keys, @Nullable String clusterName) {
        return RowRanges.select(this, findRows(keyName, keys), clusterName).toBlock(this);
    }

    /** Returns the rows on some dates. */
    default Block retainDates(IntRanges dates) {
        return getDateRuns().countRows(dates) == getRowCount()
                ? this
                : RowRanges.selectDates(getDateRuns(), dates).toBlock(this);
    }

    /** Returns the ranges of a column of numbers. */
    default ValueRanges getValueRanges(String name) {
        return ValueRanges.compute(this, name);
    }

    default int getRowCount() {
        return getDateRuns().getRowCount();
    }
}
